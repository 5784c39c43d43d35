package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;

import com.google.common.base.Throwables;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ProgressMonitor;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.FullDisk;
import dev.mover.storage.spi.InsufficientSpaceException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the {@link PendingChanges} of a replica are written, and runs the threads that write
 * them in ascending order. Short runs wait for a flush, or for {@link WriteBackPool} to need their
 * memory, and then for the scheduler. Long ones are written at once. Thread-safe.
 *
 * <p>Without disk space, the changes stay in memory until the next attempt. Any other failure is
 * permanent.
 */
final class WriteBack {
  private static final int MAX_WORKER_COUNT = 4;

  /** Each scattered chunk is a request to the device, behind which the log's next sync waits. */
  private static final int MAX_BATCH_GROUP_COUNT = 16;

  private static final int MAX_SCATTERED_BATCH_BYTES = 64 << 10;
  private static final int SWEPT_GROUPS_PER_WORKER = 4 * MAX_BATCH_GROUP_COUNT;
  private static final int URGENT_GROUPS_PER_WORKER = 2;

  /** The long runs that a leader may have yet to write when it accepts another: 32 MiB. */
  private static final int MAX_URGENT_GROUP_COUNT = 64;

  private static final Duration SPACE_RETRY_INTERVAL = Duration.ofSeconds(1);

  private record Batch(List<PendingGroup> groups, boolean isUrgent) {}

  /** Groups in the order of an elevator that only ascends. */
  private static final class GroupQueue {
    final NavigableSet<Integer> indexes = new TreeSet<>();
    int position;
  }

  private final PendingChanges changes;
  private final GroupWriter writer;
  private final WriteBackPool pool;
  private final Lock lock = new ReentrantLock();
  private final Condition progress = lock.newCondition();
  private final GroupQueue urgentGroups = new GroupQueue();
  private final GroupQueue sweptGroups = new GroupQueue();
  private final Set<Integer> runningGroups = new HashSet<>();
  private int workerCount;
  private boolean isClosed;
  private volatile boolean isWriting;
  private volatile boolean isSweeping;
  private volatile @Nullable Throwable failure;
  private volatile @Nullable IOException spaceFailure;
  private volatile long spaceFailureNanos;

  WriteBack(PendingChanges changes, GroupWriter writer, WriteBackPool pool) {
    this.changes = changes;
    this.writer = writer;
    this.pool = pool;
  }

  static boolean isSpaceFailure(IOException error) {
    return error instanceof InsufficientSpaceException || FullDisk.isNoSpaceError(error);
  }

  long getHeapBytes() {
    return changes.getHeapBytes();
  }

  /** Returns whether a sweep has groups left. */
  boolean isSweeping() {
    return isSweeping;
  }

  /** Returns false after a failure that another attempt would repeat. */
  boolean canWrite() {
    return failure == null
        && (spaceFailure == null
            || System.nanoTime() - spaceFailureNanos > SPACE_RETRY_INTERVAL.toNanos());
  }

  /** Precedes a change. Waits while the pool is over its limit. */
  void awaitMemory() throws IOException {
    checkFailure();
    pool.awaitMemory();
  }

  /** Follows a change. */
  void recordChange(VolumeChange change) {
    for (ChunkRun run : change.getRunsList()) {
      if (PendingChanges.isWrittenAtOnce(run) && canWrite()) {
        queueGroups(urgentGroups, changes.listGenerations(ChunkRange.ofRun(run)), 0);
      }
    }
    pool.recordChange(this);
  }

  /** Starts writing every pending group. */
  void startSweep() {
    queueGroups(sweptGroups, changes.listGenerations(ChunkRange.ALL), 0);
  }

  /**
   * Waits while the replica's writes are far behind. A leader does this before it accepts a write,
   * so that a slow volume delays its own client and not the log's apply thread.
   */
  void awaitBacklog() {
    if (!isWriting) {
      return;
    }
    lock.lock();
    try {
      while (isWriting
          && (urgentGroups.indexes.size() > MAX_URGENT_GROUP_COUNT || pool.isScarce())) {
        progress.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Writes the changes applied so far. */
  void writeAll() throws IOException {
    writeGroups(sweptGroups, ChunkRange.ALL);
  }

  /** Writes the changes to the groups of {@code range} without waiting for the scheduler. */
  void writeUrgently(ChunkRange range) throws IOException {
    writeGroups(urgentGroups, range);
  }

  /** Waits until no thread uses the files. The changes stay pending. */
  void stopWriting() {
    lock.lock();
    try {
      isClosed = true;
      clearQueues();
      while (!runningGroups.isEmpty()) {
        progress.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
    pool.removeReplica(this);
  }

  /** The caller takes part, so that a short flush needs no other thread. */
  private void writeGroups(GroupQueue queue, ChunkRange range) throws IOException {
    checkFailure();
    List<PendingGroup> groups = changes.listGenerations(range);
    queueGroups(queue, groups, 1);
    try {
      for (PendingGroup group : groups) {
        for (Batch batch = awaitBatch(group); batch != null; batch = awaitBatch(group)) {
          writeBatch(batch);
        }
        ProgressMonitor.recordProgress();
      }
    } finally {
      queueGroups(queue, List.of(), 0);
    }
  }

  /** Returns null once {@code group} is written. */
  private @Nullable Batch awaitBatch(PendingGroup group) throws IOException {
    lock.lock();
    try {
      while (changes.isPending(group)) {
        checkFailure();
        if (!isQueued(group.getIndex())) {
          throw spaceFailure != null ? spaceFailure : new IOException("the replica is closed");
        }
        Batch batch = takeBatch();
        if (batch != null) {
          return batch;
        }
        progress.awaitUninterruptibly();
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  private boolean isQueued(int index) {
    return runningGroups.contains(index)
        || urgentGroups.indexes.contains(index)
        || sweptGroups.indexes.contains(index);
  }

  /** {@code callerCount} is 1 if the caller will write too. */
  private void queueGroups(GroupQueue queue, List<PendingGroup> groups, int callerCount) {
    lock.lock();
    try {
      if (isClosed || failure != null) {
        return;
      }
      groups.forEach(group -> queue.indexes.add(group.getIndex()));
      int neededCount =
          Math.ceilDiv(urgentGroups.indexes.size(), URGENT_GROUPS_PER_WORKER)
              + Math.ceilDiv(sweptGroups.indexes.size(), SWEPT_GROUPS_PER_WORKER);
      for (; workerCount + callerCount < Math.min(neededCount, MAX_WORKER_COUNT); workerCount++) {
        WorkerThreads.startTask(this::runWorker);
      }
      recordProgress();
    } finally {
      lock.unlock();
    }
  }

  private void runWorker() {
    while (true) {
      Batch batch;
      lock.lock();
      try {
        batch = takeBatch();
        if (batch == null) {
          workerCount--;
          return;
        }
      } finally {
        lock.unlock();
      }
      writeBatch(batch);
    }
  }

  private @Nullable Batch takeBatch() {
    List<PendingGroup> groups = takeGroups(urgentGroups);
    boolean isUrgent = !groups.isEmpty();
    groups = isUrgent ? groups : takeGroups(sweptGroups);
    if (groups.isEmpty()) {
      recordProgress();
      return null;
    }
    return new Batch(groups, isUrgent);
  }

  private List<PendingGroup> takeGroups(GroupQueue queue) {
    List<PendingGroup> groups = takeGroupsFrom(queue, queue.position);
    return groups.isEmpty() ? takeGroupsFrom(queue, 0) : groups;
  }

  private List<PendingGroup> takeGroupsFrom(GroupQueue queue, int startIndex) {
    List<PendingGroup> groups = new ArrayList<>();
    long costBytes = 0;
    for (Integer index = queue.indexes.ceiling(startIndex);
        index != null && costBytes < BackgroundScheduler.MAX_OPERATION_BYTES;
        index = queue.indexes.higher(index)) {
      if (runningGroups.contains(index)) {
        continue;
      }
      PendingGroup group = changes.sealGroup(index);
      // After a failed attempt, that is the earlier of two generations.
      if (!changes.hasOpenGeneration(index)) {
        urgentGroups.indexes.remove(index);
        sweptGroups.indexes.remove(index);
      }
      if (group != null) {
        groups.add(group);
        runningGroups.add(index);
        queue.position = index + 1;
        costBytes += estimateCostBytes(group);
      }
    }
    return groups;
  }

  /** Returns the group's share of a batch whose contiguous data would be one operation. */
  private static long estimateCostBytes(PendingGroup group) {
    long scatteredBytes =
        (long) group.getDataBytes()
            * (BackgroundScheduler.MAX_OPERATION_BYTES / MAX_SCATTERED_BATCH_BYTES);
    return Math.clamp(
        scatteredBytes,
        BackgroundScheduler.MAX_OPERATION_BYTES / MAX_BATCH_GROUP_COUNT,
        GROUP_BYTES);
  }

  private void writeBatch(Batch batch) {
    Throwable error = null;
    try {
      writer.writeGroups(batch.groups, !batch.isUrgent && !pool.isScarce());
      changes.removeGroups(batch.groups);
    } catch (IOException | RuntimeException e) {
      error = e;
    }
    lock.lock();
    try {
      batch.groups.forEach(group -> runningGroups.remove(group.getIndex()));
      if (error != null) {
        recordFailure(error);
      }
      recordProgress();
    } finally {
      lock.unlock();
    }
    pool.recordProgress();
    if (error != null) {
      Failpoints.reachUnchecked("volume.writeBack.failed", "");
    }
  }

  private void recordFailure(Throwable error) {
    if (error instanceof IOException ioError && isSpaceFailure(ioError)) {
      spaceFailureNanos = System.nanoTime();
      spaceFailure = ioError;
    } else {
      failure = Throwables.getRootCause(error);
    }
    clearQueues();
  }

  private void clearQueues() {
    urgentGroups.indexes.clear();
    sweptGroups.indexes.clear();
    recordProgress();
  }

  private void recordProgress() {
    isSweeping = !sweptGroups.indexes.isEmpty();
    isWriting = isSweeping || !urgentGroups.indexes.isEmpty() || !runningGroups.isEmpty();
    progress.signalAll();
  }

  private void checkFailure() throws IOException {
    if (failure != null) {
      throw new IOException("an earlier write to the replica failed: " + failure, failure);
    }
  }
}
