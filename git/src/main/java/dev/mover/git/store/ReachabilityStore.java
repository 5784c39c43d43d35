package dev.mover.git.store;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;

import com.google.common.collect.Lists;
import dev.mover.git.fetch.ReachabilitySource;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.ReachabilityIndex;
import dev.mover.git.pack.ReachabilityIndexer;
import dev.mover.git.pack.ReachabilityLookup;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefState;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryCache;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link ReachabilityIndex} of a replica's HEAD in memory and in its {@link
 * ReachabilityFile}. Thread-safe.
 *
 * <p>Clones and a background task update the index in memory. Like a read, that task delays no
 * repair and no deletion. Only maintenance writes the file, so an old copy stays as it is.
 */
final class ReachabilityStore implements ReachabilitySource {
  private static final Logger LOG = LoggerFactory.getLogger(ReachabilityStore.class);
  private static final Executor BUILDS = WorkerThreads.createBoundedExecutor("reachability", 1);

  /** A smaller history is walked in a few milliseconds. */
  private static final int MIN_INDEXED_OBJECT_COUNT = 1024;

  /** A smaller history gets no file, and no walk before its first clone. */
  private static final int MIN_STORED_OBJECT_COUNT = 8192;

  /** The file is replaced once a clone would walk this part of the objects. */
  private static final int STALE_OBJECT_DIVISOR = 128;

  private final AppliedState applied;
  private final ReachabilityFile file;
  private final AtomicBoolean isBuildScheduled = new AtomicBoolean();
  private final CachedIndex cached = new CachedIndex();

  /** The next maintenance writes this index. Until then the cache cannot evict it. */
  private final AtomicReference<@Nullable ReachabilityIndex> unwritten = new AtomicReference<>();

  private volatile boolean isWalking;
  private volatile boolean isClosed;

  ReachabilityStore(AppliedState applied, ReachabilityFile file) {
    this.applied = applied;
    this.file = file;
  }

  @Override
  public @Nullable ReachabilityLookup findIndex(ObjectReader reader) throws IOException {
    ReachabilityIndex index = cached.getIndex();
    if (index == null && reader.countStoredObjects() >= MIN_STORED_OBJECT_COUNT) {
      index = file.readIndex(reader.getMemory());
      if (index != null) {
        cached.setIndex(index);
      }
    }
    return index == null ? null : new ReachabilityLookup(index, reader);
  }

  @Override
  public @Nullable ReachabilityLookup updateIndex(
      ObjectId head, ObjectReader reader, ProgressListener listener) throws IOException {
    if (reader.countStoredObjects() < MIN_INDEXED_OBJECT_COUNT) {
      return null;
    }
    ReachabilityLookup previous = findIndex(reader);
    if (previous != null && previous.isComplete() && previous.getIndex().tip().equals(head)) {
      return previous;
    }
    ReachabilityIndex index = ReachabilityIndexer.indexHistory(head, previous, reader, listener);
    ReachabilityLookup lookup = new ReachabilityLookup(index, reader);
    if ((previous != null && hasMergedPack(lookup)) || precedesRepack(reader)) {
      return lookup; // It would replace the result of followMerge.
    }
    cached.setIndex(index);
    if (reader.countStoredObjects() >= MIN_STORED_OBJECT_COUNT
        && (previous == null
            || !previous.isComplete()
            || isStale(previous.getIndex().countObjects(), index.countObjects()))) {
      unwritten.set(index);
    }
    return lookup;
  }

  /**
   * Returns whether {@link #runMaintenance} has an index to write, or soon will. Maintenance keeps
   * the store open, so a long walk is not ended for idleness.
   */
  boolean needsMaintenance() {
    return isWalking || unwritten.get() != null;
  }

  /** Returns the heap that the process's cache does not account for. */
  long getHeapBytes() {
    ReachabilityIndex index = unwritten.get();
    return index == null ? 0 : index.getHeapBytes();
  }

  /**
   * Writes the index, or starts its update if the file is stale.
   *
   * @param pinned a move is copying the replica, and has the processors
   */
  void runMaintenance(boolean pinned) {
    long objectCount = countObjects(applied.getState());
    ReachabilityIndex index = unwritten.getAndSet(null);
    if (objectCount < MIN_STORED_OBJECT_COUNT) {
      return;
    }
    if (index != null) {
      file.writeIndex(index, objectCount);
    } else if (!pinned
        && isStale(file.readObjectCount(), objectCount)
        && isBuildScheduled.compareAndSet(false, true)) {
      BUILDS.execute(this::buildIndex);
    }
  }

  /** Follows a repack. The index would cover none of the new packs, and name pruned objects. */
  void discardIndex() {
    unwritten.set(null);
    cached.evict();
  }

  /** Only maintenance calls this. The next {@link #runMaintenance} starts a new index. */
  void deleteIndex() {
    discardIndex();
    file.deleteFile();
  }

  /** Ends the background task. */
  void close() {
    isClosed = true;
  }

  /** Carries the index over to a merged pack, whose inputs {@code oldReader} retains. */
  void followMerge(ObjectReader oldReader) throws IOException {
    try (AppliedState.View after = applied.openView()) {
      ObjectReader reader = after.reader();
      ReachabilityLookup previous =
          oldReader.runRestartable(() -> Optional.ofNullable(findIndex(oldReader))).orElse(null);
      // The other reader may wait for the same pool.
      oldReader.releaseMemory();
      if (previous != null
          && after.state().repacks().getReplacedPacksCount() == 0
          && previous.isComplete()
          && !new ReachabilityLookup(previous.getIndex(), reader).isComplete()) {
        ReachabilityIndex index =
            reader.runRestartable(() -> ReachabilityIndexer.followMerge(previous, reader));
        cached.setIndex(index);
        unwritten.set(index);
      }
    } catch (InvalidRequestException e) {
      LOG.debug("The reachability index {} does not fit in memory", file, e);
    }
  }

  private void buildIndex() {
    isWalking = true;
    try (AppliedState.View view = applied.openView()) {
      ObjectReader reader = view.reader();
      reader.enableEntryVerification();
      RefState refs = view.state().refState();
      Ref head = refs.refs().findRef(refs.headTarget());
      if (head == null || reader.readType(reader.locateObject(head.getId())) != OBJ_COMMIT) {
        return;
      }
      ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
      ProgressListener listener =
          () -> {
            if (isClosed) {
              throw new IOException("the store is closed");
            }
            meter.awaitSliceIfDue();
          };
      reader.setProgressListener(listener);
      reader
          .runRestartable(() -> Optional.ofNullable(updateIndex(head.getId(), reader, listener)))
          .filter(_ -> !precedesRepack(reader))
          .ifPresent(lookup -> unwritten.set(lookup.getIndex()));
    } catch (IOException | UncheckedIOException e) {
      // A clone walks the history instead, and reports any damage.
      LOG.debug("Cannot build the reachability index {}", file, e);
    } finally {
      isWalking = false;
      isBuildScheduled.set(false);
    }
  }

  private boolean hasMergedPack(ReachabilityLookup lookup) {
    List<Pack> currentPacks = Lists.transform(applied.getState().packs(), StoredPack::pack);
    return lookup.getPacks().stream().anyMatch(values -> !currentPacks.contains(values.pack()));
  }

  /** Also true after a merge of all packs, which then costs another walk. */
  private boolean precedesRepack(ObjectReader reader) {
    RepositoryState state = applied.getState();
    return state.repacks().getRepackVersion() > 0
        && !reader.getPacks().isEmpty()
        && Collections.disjoint(
            reader.getPacks(), Lists.transform(state.packs(), StoredPack::pack));
  }

  private static boolean isStale(long indexedObjectCount, long objectCount) {
    return Math.abs(objectCount - indexedObjectCount)
        >= Math.max(MIN_INDEXED_OBJECT_COUNT, objectCount / STALE_OBJECT_DIVISOR);
  }

  private static long countObjects(RepositoryState state) {
    return state.packs().stream().mapToLong(pack -> pack.record().getObjectCount()).sum();
  }

  private static final class CachedIndex extends MemoryCache.Entry {
    private volatile @Nullable ReachabilityIndex index;

    @Nullable ReachabilityIndex getIndex() {
      markReferenced();
      return index;
    }

    void setIndex(ReachabilityIndex newIndex) {
      index = newIndex;
      MemoryBudget.PROCESS.getCache().addEntry(this, newIndex.getHeapBytes());
    }

    @Override
    protected void evict() {
      index = null;
    }
  }
}
