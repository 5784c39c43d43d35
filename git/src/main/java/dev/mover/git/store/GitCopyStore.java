package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.mover.git.fetch.UploadPackService;
import dev.mover.git.lfs.LfsCatalog;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.RepackHistory;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.refs.Ref;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.Change;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.file.FileTree;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.FlushException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.spi.WriteBuffer;
import dev.mover.storage.spi.WriteDecision;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One open replica of a repository. */
final class GitCopyStore implements CopyStore {

  private static final int OVERHEAD_BYTES = 4 << 10;
  private static final int MAX_SNAPSHOT_MEMORY_BYTES = 1 << 20;

  private final Path directory;
  private final MemoryAccount account;
  private final AppliedState applied;
  private final Flusher flusher;
  private final ReachabilityStore reachability;
  private final RepackGate repackGate = new RepackGate();
  private final AnnouncedPushes announcedPushes = new AnnouncedPushes();
  private final LfsCatalog lfsCatalog = new LfsCatalog();

  /**
   * How the ref files differed from the flushed digest at open, or null. Such a replica follows the
   * log and keeps the difference on disk, but serves nothing.
   */
  private final @Nullable String mismatch;

  /** Takes ownership of the ref pages of {@code state}. */
  GitCopyStore(
      RepositoryFiles files,
      RepositoryState state,
      @Nullable String mismatch,
      MemoryBudget budget) {
    this.account =
        budget.getAccount(MemoryPool.WORK, String.valueOf(files.getDirectory().getFileName()));
    this.directory = files.getDirectory();
    this.applied = new AppliedState(state, files.getPacks(), account);
    this.flusher = new Flusher(files, applied, account);
    this.reachability = new ReachabilityStore(applied, ReachabilityFile.locate(directory));
    this.mismatch = mismatch;
  }

  @Override
  public VersionedDigest getVersionedDigest() {
    return applied.getState().versionedDigest();
  }

  @Override
  public long getVolumeSizeBytes() {
    return 0;
  }

  @Override
  public long getSizeBytes() {
    return applied.getState().getSizeBytes();
  }

  @Override
  public long getHeapBytes() {
    RepositoryState state = applied.getState();
    return OVERHEAD_BYTES
        + reachability.getHeapBytes()
        + lfsCatalog.getHeapBytes()
        + state.refState().lfsIndex().toBytes().size()
        + state.refState().refs().getHeapBytes()
        + state.refState().reflog().toBytes().size()
        + state.packs().stream().mapToLong(pack -> pack.pack().getHeapBytes()).sum();
  }

  /** Many ref updates are flushed at once, which lets them leave the heap. */
  @Override
  public void apply(Change change, PayloadFiles payloads) throws IOException {
    DecodedChange decoded = new DecodedChange(change, payloads);
    RefUpdateSize size = decoded.measureLargeRefUpdates();
    try (MemoryReservation _ = reserveIfLarge(size, () -> {})) {
      if (decoded.findRepack() != null) {
        flusher.applyRepack(change, decoded);
        reachability.discardIndex();
      } else {
        applied.applyChange(change, decoded);
      }
      if (size.isLarge()) {
        flushAfterApply();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void flush() throws IOException {
    try {
      flusher.flushChanges();
    } catch (NoSuchFileException e) {
      throw new CorruptCopyException("the directory of " + e.getFile() + " is missing", e);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public PreparedWrite prepareWrite(
      InputStream body, PayloadFiles payloads, ProgressListener listener) throws IOException {
    checkIntact();
    InputStream input = new BufferedInputStream(body, 512);
    WriteHeader header = GitRequests.parseHeader(input, WriteHeader.parser());
    try {
      if (header.hasRepack()) {
        ByteStreams.exhaust(input);
        return PreparedRepack.prepare(
            header.getRepack(), applied, repackGate, announcedPushes, account, payloads, listener);
      }
      return receiveWrite(header, input, payloads, listener);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private RepositoryWrite receiveWrite(
      WriteHeader header, InputStream input, PayloadFiles payloads, ProgressListener listener)
      throws IOException {
    RepackGate.Ticket ticket = repackGate.beginWrite();
    try (AppliedState.View view = openView()) {
      return RepositoryWrite.receive(header, input, view, ticket, lfsCatalog, payloads, listener);
    } catch (IOException | RuntimeException e) {
      ticket.close();
      throw e;
    }
  }

  @Override
  public List<WriteDecision> decideWrites(List<PreparedWrite> writes) throws IOException {
    checkIntact();
    for (PreparedWrite write : writes) {
      if (write instanceof PreparedRepack repack) {
        if (writes.size() > 1) {
          throw new RetryableException("a repack is decided alone");
        }
        return List.of(repack.decide());
      }
    }
    repackGate.admitWrites(
        Lists.transform(writes, write -> ((RepositoryWrite) write).getTicket()),
        getVersionedDigest().version());
    RefUpdateSize size = RefUpdateSize.ZERO;
    for (PreparedWrite write : writes) {
      size = size.plus(((RepositoryWrite) write).getUpdateSize());
    }
    try (MemoryReservation _ = reserveIfLarge(size, () -> reportProgress(writes))) {
      return applied.decideWrites(writes);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void read(InputStream request, OutputStream response, ReadFallback fallback)
      throws IOException {
    try (AppliedState.View view = openView()) {
      new UploadPackService(
              view.state().refState(),
              view.reader(),
              reachability,
              lfsCatalog,
              announcedPushes::recordPush,
              fallback)
          .serveRead(request, response);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public Optional<ByteString> tryReadFromMemory(long minimumVersion, ByteString request) {
    RepositoryState state = applied.getState();
    return mismatch == null && state.versionedDigest().version() >= minimumVersion
        ? UploadPackService.tryAdvertiseFromMemory(state.refState(), request)
        : Optional.empty();
  }

  @Override
  public long findResponseBaseVersion(long version) {
    return applied.findPackBaseVersion(version);
  }

  @Override
  public void patchDamage(List<SnapshotSource> peers, SavedDataTarget target) throws IOException {
    flusher.patchPacks(peers);
  }

  @Override
  public void reconstructFiles(List<SnapshotSource> peers, SavedDataTarget target)
      throws IOException {
    checkIntact();
    try {
      flusher.reconstructPacks(peers, target);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public CopySnapshot openSnapshot() throws IOException {
    if (applied.getState().getMemoryPackBytes() > MAX_SNAPSHOT_MEMORY_BYTES) {
      flush();
    }
    return RepositorySnapshot.open(openView(), ReachabilityFile.locate(directory));
  }

  @Override
  public void verify(boolean checkContent) throws IOException {
    try {
      flusher.verifyFiles(checkContent, mismatch == null);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void verifyOverwrittenData() throws IOException {
    try (AppliedState.View view = applied.openView()) {
      ForeignFiles.list(directory).verifyRedundant(view.reader());
    }
  }

  @Override
  public void repairConfiguration(SavedDataTarget target) throws IOException {
    RepositoryFiles.repairConfig(directory, target.directory());
  }

  @Override
  public ByteString hashRefs() throws IOException {
    try {
      flusher.compareRefFiles();
      return hashAppliedRefs();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public ByteString verifyOldCopy(FileTree files, boolean isVerified) throws IOException {
    try {
      flusher.verifyListedFiles(files, mismatch == null);
      try (AppliedState.View view = applied.openView()) {
        ForeignFiles.select(files).verifyRedundant(view.reader());
      }
      return hashAppliedRefs();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void verifyBeforeRedo(List<Change> uncommittedChanges) throws IOException {
    verify(false);
    verifyOverwrittenData();
  }

  @Override
  public void verifyStructure() throws IOException {
    checkIntact();
    flusher.verifyConnectivity(/* storesResults= */ false);
  }

  @Override
  public Optional<ByteString> findUnwalkedContent() throws IOException {
    checkIntact();
    try {
      return flusher.findUnwalkedContent();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void verifyInFull() throws IOException {
    verify(true);
    checkIntact();
    flusher.verifyConnectivity(/* storesResults= */ true);
  }

  @Override
  public void runMaintenance(boolean pinned) throws IOException {
    checkIntact();
    try {
      if (hasReplacedFiles()) {
        reachability.deleteIndex();
        flusher.deleteReplacedPacks();
      }
      flusher.runMaintenance(pinned, reachability);
    } catch (RetryableException _) {
      // The next maintenance follows the repack that has discarded this merge.
      return;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    reachability.runMaintenance(pinned);
  }

  @Override
  public boolean needsMaintenance() {
    return reachability.needsMaintenance() || hasReplacedFiles();
  }

  @Override
  public boolean hasReplacedFiles() {
    return applied.getState().repacks().getReplacedPacksCount() > 0;
  }

  @Override
  public long getRepackedVersion() {
    RepackHistory repacks = applied.getState().repacks();
    return repacks.getReplacedPacksCount() > 0 ? 0 : repacks.getRepackVersion();
  }

  @Override
  public Optional<WriteBuffer> findWriteBuffer() {
    return Optional.of(this::reopenAfterRename);
  }

  private CopyStore reopenAfterRename(Path directory) throws IOException {
    RepositoryState flushed = flusher.getFlushedState();
    Manifest manifest = flushed.toManifest();
    RepositoryFiles files = new RepositoryFiles(directory);
    files.recoverManifest();
    files.verifyContentOfManifest(manifest);
    GitCopyStore store =
        new GitCopyStore(
            files,
            RepositoryState.fromManifest(manifest, flushed.refState().refs(), files.getPacks()),
            mismatch,
            account.budget());
    store.applied.copyUnflushedChanges(applied);
    return store;
  }

  @Override
  public boolean keepsReadsAfterClose() {
    return true;
  }

  @Override
  public void discardOverwrittenData(long maxVersion) {}

  @Override
  public boolean needsSyncToApply() {
    return false;
  }

  @Override
  public boolean needsRedo() {
    return false;
  }

  /** Opens the files that current readers may still need. */
  @Override
  public void close() {
    reachability.close();
    applied.close();
    PackDirectory.openRetainedFiles(applied.getState().packs());
  }

  /** See {@link Flusher#pageRefs}. */
  void pageRefs() throws IOException {
    flusher.pageRefs();
  }

  private ByteString hashAppliedRefs() throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    try (AppliedState.View view = applied.openView()) {
      ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
      for (Ref ref : view.state().refState().refs()) {
        meter.awaitSliceIfDue();
        hasher.putString(ref.getId().name() + ref.getName() + "\0", ISO_8859_1);
      }
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  private void flushAfterApply() throws IOException {
    try {
      flush();
    } catch (CorruptCopyException e) {
      throw e;
    } catch (IOException e) {
      throw new FlushException(e);
    }
  }

  private @Nullable MemoryReservation reserveIfLarge(
      RefUpdateSize size, MemoryAccount.WaitListener listener) throws IOException {
    return size.isLarge()
        ? size.reserveMemory(account, applied.getState().refState().refs(), listener)
        : null;
  }

  private static void reportProgress(List<PreparedWrite> writes) {
    for (PreparedWrite write : writes) {
      try {
        ((RepositoryWrite) write).reportProgress();
      } catch (IOException _) {
        // One client's failure must not fail the batch. Its deadline is checked before the commit.
      }
    }
  }

  private AppliedState.View openView() throws IOException {
    checkIntact();
    return applied.openView();
  }

  private void checkIntact() throws CorruptCopyException {
    if (mismatch != null) {
      throw new CorruptCopyException(mismatch);
    }
  }
}
