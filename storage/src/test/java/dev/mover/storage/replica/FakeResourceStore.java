package dev.mover.storage.replica;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.runtime.file.FileTree;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.UnsyncedReplica;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A format for one replica whose only content is its version. */
public final class FakeResourceStore implements ResourceStore {
  ResourceKind kind = ResourceKind.VOLUME;
  long storedVersion = -1;
  long heapBytes;
  long sizeBytes;
  int maintenanceCount;
  public volatile Runnable openHook = () -> {};
  public volatile Runnable applyHook = () -> {};
  volatile Runnable flushHook = () -> {};

  public CopyStore storeVersion(long version) {
    storedVersion = version;
    return new FakeCopyStore(version);
  }

  @Override
  public ResourceKind getKind() {
    return kind;
  }

  @Override
  public CopyStore create(Path directory, ResourceSpec spec) {
    return storeVersion(0);
  }

  @Override
  public Optional<CopyStore> open(Path directory, ResourceSpec spec) {
    openHook.run();
    return storedVersion < 0 ? Optional.empty() : Optional.of(new FakeCopyStore(storedVersion));
  }

  @Override
  public CopyStore restore(
      Path directory, ResourceSpec spec, SnapshotSource source, boolean recheckExisting) {
    throw new UnsupportedOperationException();
  }

  /** The snapshot is its version, in one byte. */
  @Override
  public UnsyncedReplica writeReplica(Path directory, ResourceSpec spec, SnapshotSource source)
      throws IOException {
    Files.createDirectory(directory);
    long version = source.fetch(ByteString.EMPTY).read();
    if (version < 0) {
      throw new CorruptCopyException("the snapshot is empty");
    }
    return new UnsyncedReplica(new VersionedDigest(version, Digest.EMPTY), 0, List.of(directory));
  }

  @Override
  public void rebaseReplica(Path damagedDirectory, Path baseDirectory, ResourceSpec spec) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void readStoredPiece(
      Path directory, ResourceSpec spec, ByteString request, OutputStream response) {
    throw new UnsupportedOperationException();
  }

  @Override
  public DivergedReplica openDiverged(Path directory, ResourceSpec spec) {
    throw new UnsupportedOperationException();
  }

  private final class FakeCopyStore implements CopyStore {
    private volatile long version;

    FakeCopyStore(long version) {
      this.version = version;
    }

    @Override
    public VersionedDigest getVersionedDigest() {
      return new VersionedDigest(version, Digest.EMPTY);
    }

    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public long getHeapBytes() {
      return heapBytes;
    }

    @Override
    public void apply(Change change, PayloadFiles payloads) {
      applyHook.run();
      version = change.getReceipt().getVersion();
    }

    @Override
    public void flush() {
      flushHook.run();
    }

    @Override
    public PreparedWrite prepareWrite(InputStream body, PayloadFiles payloads) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<WriteDecision> decideWrites(List<PreparedWrite> writes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void read(InputStream request, OutputStream response) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean canReadWithChanges() {
      return true;
    }

    /** Responds with the version of each change, in one byte. */
    @Override
    public void readWithChanges(List<Change> changes, InputStream request, OutputStream response)
        throws IOException {
      for (Change change : changes) {
        response.write((int) change.getReceipt().getVersion());
      }
    }

    @Override
    public CopySnapshot openSnapshot() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void verify(boolean checkContent) {}

    @Override
    public Optional<ByteString> findUnwalkedContent() {
      return Optional.empty();
    }

    @Override
    public ByteString verifyOldCopy(FileTree files, boolean isVerified) {
      return ByteString.EMPTY;
    }

    @Override
    public void runMaintenance(boolean pinned) {
      maintenanceCount++;
    }

    @Override
    public void close() {}
  }
}
