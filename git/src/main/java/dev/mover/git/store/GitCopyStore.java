package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.fetch.ReadService;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.refs.RefState;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.Change;
import dev.mover.storage.spi.BufferingCopyStore;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteDecision;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One open replica of a repository. */
final class GitCopyStore implements BufferingCopyStore {
  private static final Logger LOG = LoggerFactory.getLogger(GitCopyStore.class);
  private static final int TRANSFER_BYTES_PER_REF = 72;
  private static final int MAX_SNAPSHOT_MEMORY_BYTES = 1 << 20;

  private final AppliedState applied;
  private final Flusher flusher;

  /**
   * How the ref files differed from the flushed digest at open, or null. Such a replica follows the
   * log and keeps the difference on disk, but serves nothing.
   */
  private final @Nullable String mismatch;

  private volatile boolean closed;

  GitCopyStore(RepositoryFiles files, RepositoryState state, @Nullable String mismatch) {
    this.applied = new AppliedState(state, files.getPacks());
    this.flusher = new Flusher(files, applied);
    this.mismatch = mismatch;
  }

  @Override
  public VersionedDigest getVersionedDigest() {
    return applied.getState().versionedDigest();
  }

  @Override
  public long getSizeBytes() {
    RepositoryState state = applied.getState();
    return state.packs().stream().mapToLong(StoredPack::getSizeBytes).sum()
        + state.getMemoryPackBytes()
        + (long) TRANSFER_BYTES_PER_REF * state.refState().refs().getRefCount();
  }

  @Override
  public void apply(Change change, PayloadFiles payloads) throws IOException {
    applied.applyChange(change, payloads);
  }

  @Override
  public void flush() throws IOException {
    try {
      flusher.flushChanges();
    } catch (NoSuchFileException e) {
      throw new CorruptCopyException("the directory of " + e.getFile() + " is missing", e);
    }
  }

  @Override
  public PreparedWrite prepareWrite(InputStream body, PayloadFiles payloads) throws IOException {
    InputStream input = new BufferedInputStream(body, 512);
    WriteHeader header = GitRequests.parseHeader(input, WriteHeader.parser());
    return switch (header.getOperationCase()) {
      case PUSH -> {
        try (AppliedState.View view = openView()) {
          yield PreparedPush.receive(input, view, payloads);
        }
      }
      case HEAD_TARGET -> {
        checkIntact();
        yield PreparedHeadUpdate.parse(header, applied.getState().refState().refs());
      }
      case OPERATION_NOT_SET -> throw new InvalidRequestException("unknown write operation");
    };
  }

  @Override
  public List<WriteDecision> decideWrites(List<PreparedWrite> writes) throws IOException {
    checkIntact();
    List<WriteDecision> decisions = new ArrayList<>(writes.size());
    RefState refState = applied.getState().refState();
    for (PreparedWrite write : writes) {
      RepositoryWrite.Result result = ((RepositoryWrite) write).decide(refState);
      decisions.add(result.decision());
      refState = result.refState();
    }
    return decisions;
  }

  @Override
  public void read(InputStream request, OutputStream response) throws IOException {
    read(request, response, ReadFallback.NONE);
  }

  @Override
  public void read(InputStream request, OutputStream response, ReadFallback fallback)
      throws IOException {
    try (AppliedState.View view = openView()) {
      new ReadService(view.state().refState(), view.reader(), fallback)
          .serveRead(request, response);
    }
  }

  @Override
  public Optional<ByteString> tryReadFromMemory(long minimumVersion, ByteString request) {
    RepositoryState state = applied.getState();
    return mismatch == null && state.versionedDigest().version() >= minimumVersion
        ? ReadService.tryAdvertiseFromMemory(state.refState(), request)
        : Optional.empty();
  }

  @Override
  public void patchDamage(List<SnapshotSource> peers) throws IOException {
    flusher.patchPacks(peers);
  }

  @Override
  public CopySnapshot openSnapshot() throws IOException {
    if (applied.getState().getMemoryPackBytes() > MAX_SNAPSHOT_MEMORY_BYTES) {
      flush();
    }
    return RepositorySnapshot.open(openView());
  }

  @Override
  public void verify(boolean checkContent) throws IOException {
    flusher.verifyFiles(checkContent, mismatch == null);
  }

  @Override
  public void runMaintenance(boolean pinned) throws IOException {
    checkIntact();
    flusher.runMaintenance(pinned);
  }

  @Override
  public CopyStore reopenAfterRename(Path directory) throws IOException {
    RepositoryState flushed = flusher.getFlushedState();
    Manifest manifest = flushed.toManifest();
    RepositoryFiles files = new RepositoryFiles(directory);
    files.recoverManifest();
    files.verifyManifest(manifest);
    GitCopyStore store =
        new GitCopyStore(
            files,
            RepositoryState.fromManifest(manifest, flushed.refState().refs(), files.getPacks()),
            mismatch);
    store.applied.copyUnflushedChanges(applied);
    return store;
  }

  @Override
  public boolean keepsReadsAfterClose() {
    return true;
  }

  /**
   * Releases nothing, since only readers hold file descriptors, but opens all that they may need.
   */
  @Override
  public void close() {
    closed = true;
    for (ChunkedFile file : PackDirectory.listFiles(applied.getState().packs())) {
      try {
        file.content().openIfRetained();
      } catch (IOException e) {
        LOG.debug("A reader of {} will find it damaged", file.name(), e);
      }
    }
  }

  private AppliedState.View openView() throws IOException {
    checkIntact();
    AppliedState.View view = applied.openView();
    if (closed) {
      view.close();
      throw new IOException("the store is closed");
    }
    return view;
  }

  private void checkIntact() throws CorruptCopyException {
    if (mismatch != null) {
      throw new CorruptCopyException(mismatch);
    }
  }
}
