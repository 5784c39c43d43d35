package dev.mover.storage.state;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.replica.ReplicaState;
import dev.mover.protocol.replica.ReplicaState.TruncationRequirement;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas whose latest changes are durable only in the log, which must therefore be kept.
 *
 * <p>A buffering store also keeps those changes on the heap. They may take half of their pool's
 * limit between the start of one checkpoint and the next. A checkpoint stops waiting for the {@link
 * BackgroundScheduler} once half of that has been applied since it began, and when all has, the
 * apply thread waits for them.
 */
final class UnflushedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(UnflushedReplicas.class);

  /** One sync wakes all these threads, and too many for the cores would delay Raft's keepalives. */
  private static final int MAX_FLUSH_CONCURRENCY =
      Math.min(256, 32 * Runtime.getRuntime().availableProcessors());

  /** A small checkpoint uses few threads, because the nodes of one host share its thread limit. */
  private static final int REPLICAS_PER_FLUSH_THREAD = 16;

  private static final int MIN_FLUSH_CONCURRENCY = 16;

  private static final Duration MAX_SPREAD_DURATION = Duration.ofMinutes(3);

  /** No flush starts in this part of a spread checkpoint, so a short drain ends before any. */
  private static final double SPREAD_START_FRACTION = 1.0 / 3;

  private static final Duration SPREAD_POLL_INTERVAL = Duration.ofMillis(50);

  /** This many flushes start together, so that they share their syncs. */
  private static final int SPREAD_STEP_COUNT = 64;

  private final NamespaceGroup group;
  private final Map<Replica, Long> requiredVersions = new ConcurrentHashMap<>();
  private final MemoryBudget budget;
  private final BooleanSupplier prefersLaterFlushes;
  private final Object schedulerLock = new Object();
  private final AtomicLong bufferedBytes = new AtomicLong();

  /** What was buffered when the running checkpoint began. */
  private final AtomicLong capturedBytes = new AtomicLong();

  private volatile int pinningCount;
  private volatile CompletableFuture<Void> runningFlush = CompletableFuture.completedFuture(null);

  /** While {@code prefersLaterFlushes} holds, a checkpoint is spread over the time that it has. */
  UnflushedReplicas(
      NamespaceGroup group, MemoryBudget budget, BooleanSupplier prefersLaterFlushes) {
    this.prefersLaterFlushes = prefersLaterFlushes;
    this.group = group;
    this.budget = budget;
  }

  void addReplica(Replica replica, long changeBytes) {
    requiredVersions.put(replica, replica.getRecord().getVersion());
    if (replica.mayBufferChanges()) {
      budget.addUsage(MemoryPool.UNFLUSHED_CHANGES, changeBytes);
      if (bufferedBytes.addAndGet(changeBytes) > getMaxBufferedBytes()) {
        runningFlush.join();
      }
    }
  }

  /** Begins a checkpoint, whose thread passes the result to {@link #flushReplicas}. */
  Map<Replica, Long> captureVersions() {
    capturedBytes.addAndGet(bufferedBytes.getAndSet(0));
    runningFlush = new CompletableFuture<>();
    return Map.copyOf(requiredVersions);
  }

  /** Flushes the replicas, and returns whether the log entries behind {@code versions} may go. */
  boolean flushReplicas(Map<Replica, Long> versions) throws IOException {
    AtomicInteger failureCount = new AtomicInteger();
    try {

      Stopwatch duration = Stopwatch.createStarted();
      ParallelTasks.runAll(
          Streams.mapWithIndex(
                  orderFlushes(versions).stream(),
                  (entry, index) -> {
                    if (index % SPREAD_STEP_COUNT == 0) {
                      awaitProgress(
                          SPREAD_START_FRACTION
                              + (1 - SPREAD_START_FRACTION) * index / versions.size(),
                          duration);
                    }
                    return entry;
                  })
              .iterator(),
          computeFlushConcurrency(versions.size()),
          entry -> {
            if (flushReplica(entry.getKey(), entry.getValue())) {
              requiredVersions.remove(entry.getKey(), entry.getValue());
            } else {
              failureCount.incrementAndGet();
            }
          });
    } finally {
      budget.addUsage(MemoryPool.UNFLUSHED_CHANGES, -capturedBytes.getAndSet(0));
      runningFlush.complete(null);
    }
    pinningCount = failureCount.get();
    return pinningCount == 0;
  }

  int getPinningCount() {
    return pinningCount;
  }

  /** The replicas that are moving out go last, since their deletion may spare the flush. */
  private static List<Map.Entry<Replica, Long>> orderFlushes(Map<Replica, Long> versions) {
    List<Map.Entry<Replica, Long>> staying = new ArrayList<>();
    List<Map.Entry<Replica, Long>> movingOut = new ArrayList<>();
    for (Map.Entry<Replica, Long> entry : versions.entrySet()) {
      (entry.getKey().isMovingOut() ? movingOut : staying).add(entry);
    }
    staying.addAll(movingOut);
    return staying;
  }

  /**
   * Waits until {@code fraction} of the checkpoint's time or of its memory is used, so that it ends
   * before it would stop waiting for the scheduler.
   */
  private void awaitProgress(double fraction, Stopwatch duration) {
    while (prefersLaterFlushes.getAsBoolean()
        && duration.elapsed().toMillis() < fraction * MAX_SPREAD_DURATION.toMillis()
        && bufferedBytes.get() < fraction * getMaxBufferedBytes() / 2
        && !budget.isOverLimit(MemoryPool.UNFLUSHED_CHANGES)) {
      Uninterruptibles.sleepUninterruptibly(SPREAD_POLL_INTERVAL);
    }
  }

  private long getMaxBufferedBytes() {
    return budget.getLimitBytes(MemoryPool.UNFLUSHED_CHANGES) / 2;
  }

  private static int computeFlushConcurrency(int replicaCount) {
    return Math.clamp(
        replicaCount / REPLICAS_PER_FLUSH_THREAD, MIN_FLUSH_CONCURRENCY, MAX_FLUSH_CONCURRENCY);
  }

  private boolean flushReplica(Replica replica, long version) {
    try {
      if (replica.getState().decideTruncation(version) != TruncationRequirement.NONE) {
        awaitScheduler();
        replica.flush();
      }
      return true;
    } catch (ReplicaUnavailableException e) {
      if (replica.getState().decideTruncation(version) == TruncationRequirement.NONE
          || ReplicaState.isFlushedByAll(collectPeerReports(replica.getId()), version)) {
        return true;
      }
      LOG.warn("The log is not truncated because {}", e.getMessage());
      return false;
    }
  }

  /** One flush at a time is queued, so that a shortage of memory waits for one grant at most. */
  private void awaitScheduler() {
    synchronized (schedulerLock) {
      if (bufferedBytes.get() <= getMaxBufferedBytes() / 2
          && !budget.isOverLimit(MemoryPool.UNFLUSHED_CHANGES)) {
        BackgroundScheduler.PROCESS.awaitLogWrite(0);
      }
    }
  }

  /** Returns no report unless every other member answers. */
  private List<ReplicaReport> collectPeerReports(CopyId id) {
    InspectRequest request = InspectRequest.newBuilder().setCopy(id).build();
    List<ReplicaReport> reports = new ArrayList<>();
    try {
      for (NodeAddress peer : group.getPeers()) {
        reports.add(group.inspectReplica(peer, request, NamespaceGroup.CALL_TIMEOUT));
      }
      return reports;
    } catch (RpcException e) {
      return List.of();
    }
  }
}
