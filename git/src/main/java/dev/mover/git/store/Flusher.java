package dev.mover.git.store;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.verify.ConnectivityCheck;
import dev.mover.git.pack.write.PackMerger;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.refs.PackedRefsPager;
import dev.mover.git.refs.RefPager;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.protocol.Change;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileTree;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.FlushException;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves applied changes into the files, merges packs and verifies the result. Thread-safe.
 *
 * <p>{@code fileLock} guards the state file and the ref files. {@code mergeLock} is the right to
 * replace packs; its holders work for a long time, so a flush never waits for it.
 */
final class Flusher {
  private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);

  /** Applying more again would hold up the next change. Their own flush pages the refs. */
  private static final int MAX_REBASED_UPDATE_COUNT = 10_000;

  /** The cache of one object reader. */
  private static final int WALK_BASE_BYTES = 1 << 20;

  private final MemoryAccount account;
  private final RepositoryFiles files;
  private final PackDirectory packs;
  private final AppliedState applied;
  private final ReentrantLock mergeLock = new ReentrantLock();
  private final Object fileLock = new Object();
  private volatile RepositoryState flushed;
  private boolean unlistedPacksPossible = true;

  /** A commit failed, so the state file may list packs that {@link #flushed} does not. */
  private boolean commitOutcomeUnknown;

  Flusher(RepositoryFiles files, AppliedState applied, MemoryAccount account) {
    this.account = account;
    this.files = files;
    this.packs = files.getPacks();
    this.applied = applied;
    this.flushed = applied.getState();
  }

  RepositoryState getFlushedState() {
    return flushed;
  }

  void flushChanges() throws IOException {
    synchronized (fileLock) {
      if (!files.isInitialized()
          || !applied.getState().versionedDigest().equals(flushed.versionedDigest())) {
        boolean mayReplacePacks = mergeLock.tryLock();
        try {
          commitBatch(applied.beginFlush(), mayReplacePacks);
        } finally {
          if (mayReplacePacks) {
            mergeLock.unlock();
          }
        }
      }
      files.completePendingWrites(flushed.refState().refs().getRefCount());
      pageRefs();
    }
  }

  /** Applies a repack. The flush before it puts every replaced object in a pack file. */
  void applyRepack(Change change, DecodedChange decoded) throws IOException {
    synchronized (fileLock) {
      try {
        flushChanges();
      } catch (CorruptCopyException e) {
        throw e;
      } catch (IOException e) {
        throw new FlushException(e);
      }
      applied.applyChange(change, decoded);
    }
  }

  /** Deletes the packs that repacks have replaced, if this replica is whole without them. */
  void deleteReplacedPacks() throws IOException {
    mergeLock.lock();
    try {
      flushChanges();
      ReplacedPacks replaced = new ReplacedPacks(files, flushed.repacks().getReplacedPacksList());
      Failpoints.reach("git.repack.flushed");
      // This also finds a ref of another program, which may need a replaced pack.
      verifyFiles(/* checkContent= */ true, /* refsKnown= */ true);
      verifyConnectivity(/* storesResults= */ false);
      try (AppliedState.View view = applied.openView()) {
        replaced.deleteFiles(view);
      }
      Failpoints.reach("git.repack.deleted");
      synchronized (fileLock) {
        applied.recordDeletedPacks(replaced.records().size());
        commitBatch(applied.beginFlush(), false);
      }
    } finally {
      mergeLock.unlock();
    }
  }

  void runMaintenance(boolean pinned, ReachabilityStore reachability) throws IOException {
    mergeLock.lock();
    try {
      List<StoredPack> inputs = MergePolicy.selectForMaintenance(flushed.packs(), pinned);
      while (!inputs.isEmpty()) {
        long objectCount = inputs.stream().mapToLong(pack -> pack.record().getObjectCount()).sum();
        long sizeBytes =
            Math.min(objectCount * PackMerger.BYTES_PER_OBJECT, account.getMaxReservationBytes());
        try (AppliedState.View before = applied.openView()) {
          try (MemoryReservation _ = account.reserve(sizeBytes, Deadline.NONE)) {
            mergePacks(inputs);
          }
          reachability.followMerge(before.reader());
        }
        inputs = MergePolicy.selectForMaintenance(flushed.packs(), pinned);
      }
      synchronized (fileLock) {
        files.packLooseRefs(flushed.refState().refs().getRefCount());
        pageRefs();
        if (unlistedPacksPossible && !commitOutcomeUnknown) {
          // After damage to a merge's record, the unlisted pack is the only one with its objects.
          packs.verifySizes(flushed.packs());
          applied.deleteUnlistedPacks();
          // A crash can lose a .keep file.
          packs.markKept(flushed.packs());
          unlistedPacksPossible = false;
        }
      }
    } finally {
      mergeLock.unlock();
    }
  }

  /** A patched pack is opened again, so that new readers use nothing cached from its damage. */
  void patchPacks(List<SnapshotSource> peers) throws IOException {
    mergeLock.lock();
    try {
      for (StoredPack pack : flushed.packs()) {
        if (new PackPatcher(packs, peers).patchPack(pack)) {
          PackMerge reopened =
              new PackMerge(List.of(packs.openPack(pack.record())), List.of(pack), 0, true);
          synchronized (fileLock) {
            checkInputsAreCurrent(reopened, applied.getState());
            flushed = flushed.withMerge(reopened);
            applied.finishMerge(reopened);
          }
        }
      }
    } finally {
      mergeLock.unlock();
    }
  }

  /**
   * Replaces the damaged packs with one from {@link PackReconstructor}, if no object is missing.
   */
  void reconstructPacks(List<SnapshotSource> peers, SavedDataTarget target) throws IOException {
    mergeLock.lock();
    try {
      replaceDamagedPacks(peers, target);
    } finally {
      mergeLock.unlock();
    }
  }

  private void replaceDamagedPacks(List<SnapshotSource> peers, SavedDataTarget target)
      throws IOException {
    // A view that is opened later retains all of these.
    List<StoredPack> localPacks = flushed.packs();
    try (AppliedState.View view = applied.openView();
        UnindexedPacks unindexed = new UnindexedPacks(packs, target.spaceCheck())) {
      long pruneVersion = view.state().repacks().getPruneVersion();
      PackReconstructor reconstructor =
          new PackReconstructor(
              packs, localPacks, PackReconstructor.selectPrunedPeers(peers, pruneVersion));
      List<StoredPack> damaged = reconstructor.getDamagedPacks();
      if (damaged.isEmpty()) {
        return;
      }
      target.spaceCheck().checkSpace(damaged.stream().mapToLong(StoredPack::getSizeBytes).sum());
      PackMerge merge;
      try {
        merge = writeReconstructedPack(reconstructor, view.state(), unindexed, target);
      } catch (CorruptCopyException e) {
        reconstructor.copyUnindexedPacks(unindexed);
        if (unindexed.getCopies().isEmpty()) {
          throw e;
        }
        // A peer's pack may also hold the objects of the intact packs.
        target
            .spaceCheck()
            .checkSpace(localPacks.stream().mapToLong(StoredPack::getSizeBytes).sum());
        merge = writeReconstructedPack(reconstructor, view.state(), unindexed, target);
      }
      commitMerge(merge);
      LOG.warn(
          "Reconstructed {} packs, and saved their files in {}",
          damaged.size(),
          target.directory());
    }
  }

  /** Leaves no file of the new pack if it throws. */
  private PackMerge writeReconstructedPack(
      PackReconstructor reconstructor,
      RepositoryState state,
      UnindexedPacks unindexed,
      SavedDataTarget target)
      throws IOException {
    String packId = RandomIds.generateId();
    try {
      StoredPack pack = reconstructor.writePack(packId, state, unindexed.getCopies(), account);
      PackMerge merge =
          new PackMerge(List.of(pack), reconstructor.getDamagedPacks(), 0, /* isProven= */ false);
      checkConnectivity(merge);
      reconstructor.saveDamagedPacks(target.directory());
      return merge;
    } catch (IOException | RuntimeException e) {
      packs.deletePack(packs.openPack(PackRecord.newBuilder().setId(packId).build()));
      throw e;
    }
  }

  /** {@code refsKnown} is false if the refs in memory were loaded from modified files. */
  void verifyFiles(boolean checkContent, boolean refsKnown) throws IOException {
    synchronized (fileLock) {
      commitIfStateFileIsUnknown();
      if (checkContent) {
        files.reloadCachedFiles();
      }
      files.verifyMetadata(refsKnown ? flushed.refState().refs() : null);
      packs.verifySizes(flushed.packs());
    }
    if (checkContent) {
      mergeLock.lock();
      try {
        packs.verifyChecksums(flushed.packs(), PackDirectory.CHUNK_CONCURRENCY);
      } finally {
        mergeLock.unlock();
      }
    }
  }

  /** Like {@link #verifyFiles} without content and {@link #compareRefFiles}, in one scan. */
  void verifyListedFiles(FileTree tree, boolean refsKnown) throws IOException {
    synchronized (fileLock) {
      commitIfStateFileIsUnknown();
      files.verifyStateFile();
      files.createRefVerifier().verifyListedRefs(tree, flushed.refState().refs(), refsKnown);
      packs.verifySizes(flushed.packs());
    }
  }

  private void commitIfStateFileIsUnknown() throws IOException {
    if (!files.isInitialized() || commitOutcomeUnknown) {
      commitBatch(applied.beginFlush(), false);
    }
  }

  /** Compares each ref in the files with the flushed state, without relying on the digest. */
  void compareRefFiles() throws IOException {
    synchronized (fileLock) {
      RefTable refs = flushed.refState().refs();
      files.completePendingWrites(refs.getRefCount());
      files.createRefVerifier().verifyEachRef(refs);
    }
  }

  /**
   * Walks the current state. A finding of damage durably withdraws the stored results.
   *
   * @param storesResults commit the results if only they are missing. Otherwise the next flush does
   */
  void verifyConnectivity(boolean storesResults) throws IOException {
    long walkedVersion;
    try {
      walkedVersion = checkConnectivity(PackMerge.NONE);
    } catch (CorruptCopyException e) {
      withdrawWalkResults(e);
      throw e;
    }
    synchronized (fileLock) {
      boolean lacksProof = !applied.getState().isProven();
      applied.recordWalk(walkedVersion);
      if (lacksProof || (storesResults && !flushed.hasWalkResults())) {
        commitBatch(applied.beginFlush(), false);
      }
    }
  }

  private void withdrawWalkResults(CorruptCopyException damage) {
    synchronized (fileLock) {
      applied.recordFailedWalk();
      try {
        if (files.isInitialized() && !flushed.walkResults().equals(WalkResults.NONE)) {
          commitState(flushed.withoutWalkResults(), List.of());
        }
      } catch (IOException e) {
        damage.addSuppressed(e);
      }
    }
  }

  /**
   * Returns empty if every flushed pack has a result, and the flushed packs hold its dependencies
   * and the tip of every flushed ref. Otherwise returns a hash of the flushed state.
   */
  Optional<ByteString> findUnwalkedContent() throws IOException {
    RepositoryState state;
    AppliedState.View view;
    // Packs are deleted, and ref pages released, only after they have left the flushed state.
    synchronized (fileLock) {
      state = flushed;
      if (!state.refState().refs().tryRetainPages()) {
        throw new IOException("the store is closed");
      }
      view = new AppliedState.View(state, state.openReader());
    }
    try (view) {
      return state.hasWalkResults() && applied.getState().hasWalkResults() && hasAllTips(view)
          ? Optional.empty()
          : Optional.of(ConnectivityProof.hashManifest(state.toManifest()));
    }
  }

  private static boolean hasAllTips(AppliedState.View view) throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    for (ObjectId root : view.state().listRoots()) {
      meter.awaitSliceIfDue();
      if (view.reader().findObject(root) == null) {
        return false;
      }
    }
    return true;
  }

  /** Walks the current state as {@code merge} would leave it, and returns its version. */
  @CanIgnoreReturnValue
  private long checkConnectivity(PackMerge merge) throws IOException {
    try (MemoryReservation share = reserveForWalk();
        AppliedState.View view = applied.openView()) {
      checkInputsAreCurrent(merge, view.state());
      RepositoryState state = view.state().withMerge(merge);
      List<Pack> allPacks = new ArrayList<>(Lists.transform(state.packs(), StoredPack::pack));
      allPacks.addAll(state.listMemoryPacks());
      new ConnectivityCheck(
              allPacks,
              List.of(),
              account.budget(),
              sizeBytes -> releaseIfBlocking(share, sizeBytes))
          .checkRoots(state.listRoots());
      state.verifyReflog(allPacks);
      return state.versionedDigest().version();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * A sweep has many repositories walked at once, each by several threads. Those threads wait for
   * working memory, so the walks take turns in an earlier pool.
   */
  private MemoryReservation reserveForWalk() throws IOException {
    MemoryAccount walks = account.budget().getAccount(MemoryPool.CONNECTIVITY_CHECKS);
    long objectCount =
        flushed.packs().stream().mapToLong(pack -> pack.record().getObjectCount()).sum();
    long sizeBytes = WALK_BASE_BYTES + objectCount * PackMerger.BYTES_PER_OBJECT;
    return walks.reserve(Math.min(sizeBytes, walks.getMaxReservationBytes()), Deadline.NONE);
  }

  /** Releases a walk's {@code share} if {@code awaitedBytes} may not fit beside those of walks. */
  private void releaseIfBlocking(MemoryReservation share, long awaitedBytes) {
    long walkBytes = account.budget().getMaxBytes(MemoryPool.CONNECTIVITY_CHECKS);
    if (awaitedBytes > account.getMaxReservationBytes() - walkBytes) {
      share.close();
    }
  }

  /** Moves the leaves of a large ref table to the current packed-refs file, if that is new. */
  void pageRefs() throws IOException {
    synchronized (fileLock) {
      RefTable refs = flushed.refState().refs();
      if (!PackedRefsPager.isOutdated(refs, files.getDirectory())
          || applied.getUnflushedUpdateCount() > MAX_REBASED_UPDATE_COUNT) {
        return;
      }
      RefPager pager = PackedRefsPager.open(files.getDirectory());
      try {
        RefTable paged = refs.withPages(pager);
        applied.rebaseRefs(paged);
        flushed = flushed.withRefs(paged);
      } catch (UncheckedIOException e) {
        pager.abort();
        LOG.warn("Verification will report unreadable refs: {}", e.getMessage());
      }
    }
  }

  private void commitBatch(AppliedState.FlushBatch batch, boolean mayReplacePacks)
      throws IOException {
    RepositoryState state = batch.state();
    if (!files.isInitialized()) {
      packs.createDirectories();
    }
    PackMerge merge = PackMerge.NONE;
    if (!state.memoryPacks().isEmpty()) {
      List<StoredPack> smallPacks =
          mayReplacePacks && state.packs().containsAll(flushed.packs())
              ? MergePolicy.selectForFlush(flushed.packs(), state.getMemoryPackBytes())
              : List.of();
      merge = PackMerge.mergeUnflushedPacks(state, smallPacks, packs::writeMergedPack);
    }
    commitState(state.withMerge(merge), RefUpdate.coalesceAll(batch.updates()));
    applied.finishFlush(batch, merge);
    deletePacks(merge.replaced());
  }

  private void mergePacks(List<StoredPack> inputs) throws IOException {
    packs.verifyChecksums(inputs, 1);
    StoredPack merged = packs.writeMergedPack(StoredPack.openVerifiedPacks(inputs));
    commitMerge(new PackMerge(List.of(merged), inputs, 0, true));
  }

  private void commitMerge(PackMerge merge) throws IOException {
    // The commit repeats this fsync, but then holds fileLock only briefly.
    DurableFiles.sync(Lists.transform(PackDirectory.listFiles(merge.merged()), packs::getPath));
    Failpoints.reach("git.merge.packSynced");
    synchronized (fileLock) {
      try {
        checkInputsAreCurrent(merge, applied.getState());
      } catch (RetryableException e) {
        deletePacks(merge.merged());
        throw e;
      }
      commitState(flushed.withMerge(merge), List.of());
      applied.finishMerge(merge);
    }
    deletePacks(merge.replaced());
  }

  private static void checkInputsAreCurrent(PackMerge merge, RepositoryState state)
      throws RetryableException {
    if (!state.packs().containsAll(merge.replaced())) {
      throw new RetryableException("a repack has replaced the packs meanwhile");
    }
  }

  private void commitState(RepositoryState state, List<RefUpdate> updates) throws IOException {
    try {
      if (files.isInitialized()) {
        files.commitState(state, updates);
      } else {
        files.initialize(state, /* verifyRefs= */ false);
      }
    } catch (IOException e) {
      commitOutcomeUnknown = true;
      unlistedPacksPossible = true;
      throw e;
    }
    commitOutcomeUnknown = false;
    flushed = state;
  }

  private void deletePacks(List<StoredPack> replaced) throws IOException {
    for (StoredPack pack : replaced) {
      packs.deletePack(pack);
    }
  }
}
