package dev.mover.storage.replica;

import com.google.common.annotations.VisibleForTesting;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MeasuredUsage;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background work on open replicas. Checkpoints flush whatever is dirty; this flushes a few
 * replicas sooner, so that the files of a lightly loaded node are current, and bounds the open
 * stores.
 */
public final class ReplicaMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMaintenance.class);
  private static final long FLUSH_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();
  private static final int MAX_EARLY_FLUSH_COUNT = 16;
  private static final int CLOSE_CONCURRENCY = 16;
  private static final int COMPACTION_CONCURRENCY = 4;

  /** The most that a store writes before it deletes the files that the output replaces. */
  private static final long MAX_COMPACTION_BYTES = 512 << 20;

  private static final double MAX_BUFFERING_FRACTION = 0.75;

  private record Usage(Replica replica, long idleNanos, long heapBytes) {}

  private final ReplicaSet replicas;
  private final int maxOpenReplicas;
  private final MeasuredUsage heapUsage;
  private final Semaphore compactionPermits = new Semaphore(COMPACTION_CONCURRENCY);
  private final Set<Replica> compactingReplicas = ConcurrentHashMap.newKeySet();
  private final Map<Replica, Long> compactedVersions = new WeakHashMap<>();
  private final RecentUseFilter heapFilter = new RecentUseFilter();
  private final RecentUseFilter compactionFilter = new RecentUseFilter();

  public ReplicaMaintenance(ReplicaSet replicas, int maxOpenReplicas, MemoryBudget budget) {
    this.heapUsage = new MeasuredUsage(budget, MemoryPool.OPEN_REPLICAS);
    this.replicas = replicas;
    this.maxOpenReplicas = maxOpenReplicas;
  }

  public void flushIdleReplicas() throws IOException {
    Failpoints.reach("storage.optionalFlush");
    if (replicas.isDeletingInBulk()) {
      // The replicas are likely to follow, and each syncfs would also write the metadata of the
      // deletions in place. A checkpoint still flushes them.
      return;
    }
    flushOldCopies();
    long nowNanos = System.nanoTime();
    List<Replica> openReplicas = replicas.getOpenReplicas();
    Predicate<Replica> isIdle =
        replica -> nowNanos - replica.getLastChangeNanos() > FLUSH_DELAY_NANOS;
    if (openReplicas.stream().filter(isIdle.negate()).filter(this::awaitsFlush).count()
        > MAX_EARLY_FLUSH_COUNT) {
      // Replicas become dirty faster than this flushes them, so it would only cost I/O.
      return;
    }
    ParallelTasks.runAll(
        openReplicas.stream()
            .filter(isIdle)
            .filter(this::awaitsFlush)
            .limit(MAX_EARLY_FLUSH_COUNT)
            .toList(),
        COMPACTION_CONCURRENCY,
        replica -> {
          try {
            replica.flush();
          } catch (ReplicaUnavailableException e) {
            LOG.debug("The flush is left to the next checkpoint", e);
          }
        });
  }

  private boolean awaitsFlush(Replica replica) {
    return replica.getFlushedVersion() < replica.getRecord().getVersion()
        && replica.getFault().isEmpty()
        && !isLeftToSweep(replica);
  }

  /**
   * Closes the stores that are idle, and the least recently used ones past either limit. A store
   * that buffers unflushed changes is left to the next checkpoint, whose flushes share their syncs,
   * unless such stores take most of the memory.
   */
  public void closeIdleReplicas() throws IOException {
    long nowNanos = System.nanoTime();
    List<Replica> openReplicas = replicas.getOpenReplicas();
    openReplicas.stream()
        .filter(heapFilter.beginRun(openReplicas.size()))
        .forEach(Replica::measureHeap);
    List<Usage> usages =
        openReplicas.stream()
            .map(
                replica ->
                    new Usage(
                        replica,
                        nowNanos - replica.getLastUseNanos(),
                        replica.getMeasuredHeapBytes()))
            .sorted(Comparator.comparingLong(Usage::idleNanos))
            .toList();
    long maxBytes = heapUsage.getLimitBytes();
    long totalBytes = 0;
    List<Usage> closableUsages = new ArrayList<>();
    for (Usage usage : usages) {
      if (usage.replica().hasUnflushedChanges()
          && usage.replica().canDeferFlush()
          && totalBytes + usage.heapBytes() <= MAX_BUFFERING_FRACTION * maxBytes) {
        totalBytes += usage.heapBytes();
      } else {
        closableUsages.add(usage);
      }
    }
    int keptCount = 0;
    for (Usage usage : closableUsages) {
      totalBytes += usage.heapBytes();
      if (usage.idleNanos() < IDLE_TIMEOUT_NANOS
          && keptCount < maxOpenReplicas
          && totalBytes <= maxBytes) {
        keptCount++;
      }
    }
    heapUsage.setBytes(totalBytes);
    ParallelTasks.runAll(
        closableUsages.subList(keptCount, closableUsages.size()),
        CLOSE_CONCURRENCY,
        usage -> usage.replica().closeIfIdle(nowNanos - usage.idleNanos()));
  }

  /** Lets each current replica that was flushed since its last compaction compact its files. */
  public void compactReplicas() {
    List<Replica> openReplicas = replicas.getOpenReplicas();
    for (Replica replica :
        openReplicas.stream().filter(compactionFilter.beginRun(openReplicas.size())).toList()) {
      long version = replica.getFlushedVersion();
      // A move opens its source only to copy it, unless clients also write to it.
      boolean isOnlyCopied = replica.isMovingOut() && replica.getLastChangeNanos() == 0;
      if ((!isOnlyCopied || replica.hasReplacedFiles())
          && (compactedVersions.getOrDefault(replica, replica.getRewriter().getCompactVersion())
                  < version
              || replica.getReader().needsMaintenance())
          && compactingReplicas.add(replica)) {
        compactedVersions.put(replica, version);
        compactionPermits.acquireUninterruptibly();
        WorkerThreads.startTask(() -> compactReplica(replica));
      }
    }
  }

  /** The sweep can verify these without a flush, so one that it has reached is skipped. */
  private void flushOldCopies() {
    for (Replica replica : replicas.getOpenReplicas()) {
      if (replica.isUnflushedOldCopy() && !isLeftToSweep(replica) && replica.canDeferFlush()) {
        BackgroundScheduler.PROCESS.awaitMetadataWrite();
        if (replica.isUnflushedOldCopy()) {
          replica.flushOldCopy();
        }
      }
    }
  }

  /**
   * While copies are being deleted, this one is likely to follow. A checkpoint still flushes it.
   */
  private boolean isLeftToSweep(Replica replica) {
    CopyRecord record = replica.getRecord();
    // The sweep would have to read the whole image again.
    boolean isVolumeInQuarantine =
        record.getState() == CopyState.QUARANTINED
            && record.getSpec().getKind() == ResourceKind.VOLUME;
    return record.hasSuccessor()
        && replica.canDeferFlush()
        && (isVolumeInQuarantine || replicas.hasRecentDeletion());
  }

  /** A compaction that could use the reserved space is left until after the next flush. */
  private void compactIfSpaceSuffices(CopyStore store, boolean isPinned) throws IOException {
    long sizeBytes = Math.min(store.getSizeBytes(), MAX_COMPACTION_BYTES);
    if (store.hasReplacedFiles()) {
      // They free about as much space as a merge can take.
      store.runMaintenance(isPinned);
      return;
    }
    Optional<DiskSpace.Reservation> reservation =
        replicas.getDiskSpace().tryReserve(SpacePriority.CONTENT, sizeBytes);
    if (reservation.isPresent()) {
      try (var _ = reservation.get()) {
        store.runMaintenance(isPinned);
      }
    }
  }

  @VisibleForTesting
  void compactReplica(Replica replica) {
    try (ReplicaHandle handle = replica.acquireHandle()) {
      CopyRecord record = replica.getRecord();
      if ((Copies.isCurrent(record) || Copies.isVerified(record)) && replica.getFault().isEmpty()) {
        compactIfSpaceSuffices(
            handle.getStore(), record.getPinEpoch() != 0 || Copies.isVerified(record));
      }
    } catch (CorruptCopyException e) {
      replica.reportDamage(e);
    } catch (ReplicaUnavailableException e) {
      LOG.debug("Compaction is skipped", e);
    } catch (IOException e) {
      LOG.warn("Compaction of {} failed: {}", replica.getPath(), e.toString());
    } finally {
      compactingReplicas.remove(replica);
      compactionPermits.release();
    }
  }
}
