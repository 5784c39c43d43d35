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
import dev.mover.storage.spi.InsufficientSpaceException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.UnsyncedReplica;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteBackGate;
import dev.mover.storage.spi.WriteBuffer;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A format for one replica whose only content is its version. */
public final class FakeResourceStore implements ResourceStore {
  volatile boolean isMemoryExhausted;
  ResourceKind kind = ResourceKind.VOLUME;
  long storedVersion = -1;
  boolean buffersChanges;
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
  public Optional<CopyStore> openUnflushed(Path directory, ResourceSpec spec) {
    return Optional.empty();
  }

  @Override
  public CopyStore restoreReversibly(
      Path directory,
      ResourceSpec spec,
      SnapshotSource source,
      SavedDataTarget.SpaceCheck spaceCheck) {
    return restore(directory, spec, source, false);
  }

  @Override
  public void rollBackRestore(Path directory, ResourceSpec spec, long minimumVersion) {}

  @Override
  public void saveForeignData(Path directory, ResourceSpec spec) {}

  @Override
  public void saveModifiedData(
      Path directory,
      ResourceSpec spec,
      boolean isCorrupt,
      List<Change> uncommittedChanges,
      @Nullable SnapshotSource source,
      SavedDataTarget target) {}

  @Override
  public long fetchSizeBytes(SnapshotSource source) {
    return 0;
  }

  @Override
  public List<Path> upgradeReplica(Path directory) {
    return List.of();
  }

  @Override
  public DivergedReplica openDiverged(Path directory, ResourceSpec spec) {
    throw new UnsupportedOperationException();
  }

  private final class FakeCopyStore implements CopyStore {
    private final AtomicLong pendingBytes = new AtomicLong();
    private volatile long version;
    private volatile WriteBackGate gate = WriteBackGate.OPEN;

    FakeCopyStore(long version) {
      this.version = version;
    }

    @Override
    public VersionedDigest getVersionedDigest() {
      return new VersionedDigest(version, Digest.EMPTY);
    }

    @Override
    public long getVolumeSizeBytes() {
      return 0;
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
    public void apply(Change change, PayloadFiles payloads) throws IOException {
      if (isMemoryExhausted) {
        throw new InsufficientSpaceException("the memory is exhausted");
      }
      applyHook.run();
      pendingBytes.addAndGet(change.getBody().size());
      version = change.getReceipt().getVersion();
    }

    @Override
    public void flush() throws IOException {
      flushHook.run();
      gate.admitWrite(pendingBytes.get());
      pendingBytes.set(0);
    }

    @Override
    public PreparedWrite prepareWrite(
        InputStream body, PayloadFiles payloads, ProgressListener listener) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<WriteDecision> decideWrites(List<PreparedWrite> writes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void read(InputStream request, OutputStream response, ReadFallback fallback)
        throws IOException {
      response.write((int) version);
    }

    @Override
    public void setWriteBackGate(WriteBackGate newGate) {
      gate = newGate;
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
    public Optional<WriteBuffer> findWriteBuffer() {
      return buffersChanges ? Optional.of(_ -> this) : Optional.empty();
    }

    @Override
    public boolean keepsReadsAfterClose() {
      return false;
    }

    @Override
    public Optional<ByteString> tryReadFromMemory(long minimumVersion, ByteString request) {
      return Optional.empty();
    }

    @Override
    public long findResponseBaseVersion(long version) {
      return version;
    }

    @Override
    public void patchDamage(List<SnapshotSource> peers, SavedDataTarget target) {}

    @Override
    public void verifyOverwrittenData() {}

    @Override
    public ByteString hashRefs() {
      return ByteString.EMPTY;
    }

    @Override
    public void discardOverwrittenData(long maxVersion) {}

    @Override
    public void repairConfiguration(SavedDataTarget target) {}

    @Override
    public void verifyStructure() {}

    @Override
    public void verifyInFull() {
      verify(true);
      verifyStructure();
    }

    @Override
    public boolean needsSyncToApply() {
      return false;
    }

    @Override
    public boolean needsRedo() {
      return false;
    }

    @Override
    public void verifyBeforeRedo(List<Change> uncommittedChanges) {
      verify(false);
    }

    @Override
    public void reconstructFiles(List<SnapshotSource> peers, SavedDataTarget target) {
      patchDamage(peers, target);
    }

    @Override
    public void close() {}
  }
}
