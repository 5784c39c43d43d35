package dev.mover.coordinator;

import com.google.common.annotations.VisibleForTesting;
import dev.mover.rpc.server.FairQueue;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the concurrent cleanup procedures of each namespace and size class, and the share of them
 * that depends on one current namespace. So a slow namespace or a large copy delays only its own
 * kind. Each procedure runs on a virtual thread. Thread-safe.
 */
final class SweepLanes {
  /**
   * What a procedure occupies.
   *
   * @param namespace holds the copy to delete
   * @param currentNamespace holds the current copy, which is read before that deletion
   */
  record Demand(String namespace, String currentNamespace, long sizeBytes) {}

  /** The procedures of small copies mostly wait for commits, which they share. */
  enum SizeClass {
    SMALL(4_096),
    MEDIUM(128),
    LARGE(32);

    final int concurrency;

    SizeClass(int concurrency) {
      this.concurrency = concurrency;
    }

    static SizeClass fromSize(long sizeBytes) {
      return sizeBytes < 1 << 20 ? SMALL : sizeBytes < 64 << 20 ? MEDIUM : LARGE;
    }
  }

  @VisibleForTesting static final int CURRENT_NAMESPACE_SHARE_DIVISOR = 4;

  private record LaneId(String namespace, SizeClass sizeClass) {}

  private record QueuedTask(String currentNamespace, Runnable action) {}

  private final Map<LaneId, FairQueue<QueuedTask>> lanes = new HashMap<>();

  synchronized void submitTask(Demand demand, Runnable action) {
    LaneId id = new LaneId(demand.namespace(), SizeClass.fromSize(demand.sizeBytes()));
    FairQueue<QueuedTask> lane =
        lanes.computeIfAbsent(
            id, _ -> new FairQueue<>(id.sizeClass().concurrency / CURRENT_NAMESPACE_SHARE_DIVISOR));
    lane.addLast(demand.currentNamespace(), new QueuedTask(demand.currentNamespace(), action));
    startTasks(id, lane);
  }

  private void startTasks(LaneId id, FairQueue<QueuedTask> lane) {
    while (lane.hasReadyItem() && lane.getRunningCount() < id.sizeClass().concurrency) {
      QueuedTask task = lane.startFirst();
      Thread.startVirtualThread(() -> runTask(id, lane, task));
    }
  }

  private void runTask(LaneId id, FairQueue<QueuedTask> lane, QueuedTask task) {
    try {
      task.action().run();
    } finally {
      synchronized (this) {
        lane.finishItem(task.currentNamespace());
        startTasks(id, lane);
      }
    }
  }
}
