package dev.mover.protocol.plan;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeBottleneck;
import dev.mover.protocol.directory.DailyWindows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which drains may begin moves now. A plan runs its drains in order, one for each available
 * destination and one more for each that its own source limits, and divides its bandwidth among
 * them. A drain gives up its slot while it cannot begin a move, so that its last moves overlap with
 * the next drain and a blocked drain delays no other. Every coordinator derives the same decisions
 * from the directory's listing.
 */
public final class DrainAdmission {
  /**
   * What one drain may do until the next listing.
   *
   * @param drain the record that the scheduler follows: PAUSED while the drain waits, and with its
   *     share of the plan's bandwidth
   * @param limit WINDOW or PLAN while the drain waits, and otherwise NONE
   */
  public record Decision(DrainRecord drain, LiveDrain.Limit limit) {}

  /** The moves of all drains pass through the directory's one log. */
  private static final int MAX_SLOT_COUNT = 16;

  /** A decision is in force until the next listing, which follows within about a second. */
  private static final long VALIDITY_MILLIS = 2_000;

  private final ClusterWork work;
  private final Map<String, LiveDrain.Limit> limitsByDrainId = new HashMap<>();
  private final Map<String, List<DrainRecord>> slotUsersByPlanId = new HashMap<>();
  private final Map<String, Integer> copyingCountsByPlanId = new HashMap<>();

  public DrainAdmission(ClusterWork work) {
    this.work = work;
    Map<String, Integer> moveCountsByNamespace = new HashMap<>();
    for (MoveRecord move : work.unfinishedMoves()) {
      moveCountsByNamespace.merge(move.getSource().getNamespace(), 1, Integer::sum);
      moveCountsByNamespace.merge(move.getDestination().getNamespace(), 1, Integer::sum);
    }
    for (DrainRecord drain :
        work.drains().stream()
            .sorted(Comparator.comparingInt(DrainRecord::getPlanIndex))
            .toList()) {
      LiveDrain.Limit limit = findLimit(drain);
      limitsByDrainId.put(drain.getId(), limit);
      boolean isAdmitted =
          drain.getState() == DrainRecord.State.RUNNING && limit == LiveDrain.Limit.NONE;
      if (isAdmitted
          && usesSlot(drain, moveCountsByNamespace.getOrDefault(drain.getNamespace(), 0))) {
        slotUsersByPlanId.computeIfAbsent(drain.getPlanId(), _ -> new ArrayList<>()).add(drain);
      }
      if (drain.getActiveCount() > 0 || (isAdmitted && drain.getRemainingCount() > 0)) {
        copyingCountsByPlanId.merge(drain.getPlanId(), 1, Integer::sum);
      }
    }
  }

  public Decision getDecision(DrainRecord drain) {
    LiveDrain.Limit limit = limitsByDrainId.getOrDefault(drain.getId(), LiveDrain.Limit.NONE);
    DrainRecord.Builder effective = drain.toBuilder();
    if (limit != LiveDrain.Limit.NONE) {
      effective.setState(DrainRecord.State.PAUSED);
    }
    if (!drain.getPlanId().isEmpty() && drain.getMaxBytesPerSecond() > 0) {
      effective.setMaxBytesPerSecond(
          Math.max(
              1,
              drain.getMaxBytesPerSecond()
                  / copyingCountsByPlanId.getOrDefault(drain.getPlanId(), 1)));
    }
    return new Decision(effective.build(), limit);
  }

  /** Returns how many drains of a plan with {@code destinations} run at a time, at least. */
  static int countSlots(List<NamespaceStatus> destinations) {
    return Math.clamp(
        destinations.stream().filter(NamespaceStatus::getAvailable).count(), 1, MAX_SLOT_COUNT);
  }

  private LiveDrain.Limit findLimit(DrainRecord drain) {
    if (drain.getState() != DrainRecord.State.RUNNING || drain.getRemainingCount() == 0) {
      return LiveDrain.Limit.NONE;
    }
    if (!DailyWindows.isOpen(drain.getWindow(), work.nowMillis())
        || !DailyWindows.isOpen(drain.getWindow(), work.nowMillis() + VALIDITY_MILLIS)) {
      return LiveDrain.Limit.WINDOW;
    }
    return drain.getPlanId().isEmpty() || hasFreeSlot(drain)
        ? LiveDrain.Limit.NONE
        : LiveDrain.Limit.PLAN;
  }

  /**
   * Once the destinations are the limit, the sources report none, and the additional drains wait
   * again.
   */
  private boolean hasFreeSlot(DrainRecord drain) {
    List<DrainRecord> users = slotUsersByPlanId.getOrDefault(drain.getPlanId(), List.of());
    List<NamespaceStatus> destinations = work.listDestinations(drain);
    boolean hasIdleDestination =
        destinations.stream().anyMatch(status -> status.getAvailable() && !isSaturated(status));
    long limitedCount =
        users.stream()
            .flatMap(user -> work.findNamespace(user.getNamespace()).stream())
            .filter(DrainAdmission::isSaturated)
            .count();
    return users.size()
        < Math.min(
            MAX_SLOT_COUNT, countSlots(destinations) + (hasIdleDestination ? limitedCount : 0));
  }

  private static boolean isSaturated(NamespaceStatus status) {
    return status.getReportsList().stream()
        .anyMatch(report -> report.getBottleneck() != NodeBottleneck.NODE_BOTTLENECK_NONE);
  }

  /** A drain that has moved resources, but has no move now, waits for something else. */
  private boolean usesSlot(DrainRecord drain, int unfinishedMoveCount) {
    return drain.getRemainingCount() > drain.getFailedCount() + unfinishedMoveCount
        && (drain.getActiveCount() > 0 || drain.getMovedCount() == 0)
        && work.findNamespace(drain.getNamespace())
            .filter(NamespaceStatus::getAvailable)
            .isPresent();
  }
}
