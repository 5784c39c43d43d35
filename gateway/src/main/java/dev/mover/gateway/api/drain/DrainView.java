package dev.mover.gateway.api.drain;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Strings;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.directory.DailyWindows;
import dev.mover.protocol.plan.DrainDurations;
import dev.mover.protocol.plan.DrainStatus;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a drain.
 *
 * @param activeBytes the bytes that the unfinished moves have transferred
 * @param bytesPerSecond the mean since the drain was started, resumed or updated, or since its
 *     latest stall; 0 unless it is running and makes progress
 * @param planId shared by the drains that were started together; may be null
 * @param limitedBy why a running drain begins no further move; null if unknown
 * @param estimatedRemainingMillis whole seconds; null unless the drain is running and can make
 *     progress
 * @param failureReason why the drain as a whole cannot complete, or null
 * @param changeToken for {@code GET /drains/NS/changed}; null if the copies were not listed
 */
record DrainView(
    String namespace,
    DrainRecord.State state,
    List<String> to,
    @Nullable String planId,
    @Nullable String window,
    LiveDrain.@Nullable Limit limitedBy,
    int concurrency,
    long maxBytesPerSecond,
    long totalCount,
    long remainingCount,
    long activeCount,
    long movedCount,
    long failedCount,
    long movedBytes,
    long activeBytes,
    long plannedBytes,
    long bytesPerSecond,
    @Nullable Long estimatedRemainingMillis,
    long startedAtMillis,
    long finishedAtMillis,
    @Nullable String failureReason,
    List<FailureView> failures,
    @Nullable String changeToken,
    @JsonUnwrapped DrainStatus status) {

  record FailureView(String name, String reason, int attemptCount, boolean permanent) {
    static FailureView from(DrainFailure failure) {
      return new FailureView(
          failure.getResourceName(),
          failure.getReason(),
          failure.getAttemptCount(),
          failure.getPermanent());
    }
  }

  static DrainView from(
      DrainRecord drain,
      DrainStatus status,
      List<DrainFailure> failures,
      Collection<LiveMove> liveMoves,
      LiveDrain liveDrain,
      @Nullable String changeToken) {
    long activeBytes = sumTransferredBytes(liveMoves);
    boolean isWaiting =
        liveDrain.getIsStalled()
            || (liveMoves.isEmpty()
                && (status.verdict() == DrainStatus.Verdict.BLOCKED
                    || liveDrain.getLimit() == LiveDrain.Limit.PLAN
                    || !DailyWindows.isOpen(drain.getWindow(), System.currentTimeMillis())));
    return new DrainView(
        drain.getNamespace(),
        drain.getState(),
        List.copyOf(drain.getDestinationsList()),
        Strings.emptyToNull(drain.getPlanId()),
        drain.hasWindow() ? DailyWindows.formatWindow(drain.getWindow()) : null,
        liveDrain.getLimit() == LiveDrain.Limit.NONE
                || drain.getState() != DrainRecord.State.RUNNING
            ? null
            : liveDrain.getLimit(),
        drain.getConcurrency(),
        drain.getMaxBytesPerSecond(),
        drain.getMovedCount() + drain.getRemainingCount(),
        drain.getRemainingCount(),
        drain.getActiveCount(),
        drain.getMovedCount(),
        drain.getFailedCount(),
        drain.getMovedBytes(),
        activeBytes,
        drain.getPlannedBytes(),
        isWaiting
            ? 0
            : DrainDurations.computeBytesPerSecond(drain, activeBytes, System.currentTimeMillis()),
        isWaiting ? null : estimateRemainingMillis(drain, activeBytes),
        drain.getStartedAtMillis(),
        drain.getFinishedAtMillis(),
        Strings.emptyToNull(drain.getFailureReason()),
        failures.stream().map(FailureView::from).toList(),
        changeToken,
        status);
  }

  static long sumTransferredBytes(Collection<LiveMove> liveMoves) {
    return liveMoves.stream().mapToLong(LiveMove::getTransferredBytes).sum();
  }

  private static @Nullable Long estimateRemainingMillis(DrainRecord drain, long activeBytes) {
    if (drain.getState() != DrainRecord.State.RUNNING) {
      return null;
    }
    long millis =
        DrainDurations.estimateRemainingMillis(drain, activeBytes, System.currentTimeMillis());
    return Math.ceilDiv(millis, 1000) * 1000;
  }
}
