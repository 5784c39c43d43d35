package dev.mover.protocol.plan;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.Redundancy;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** The dry run of a drain: assigns every resource by the drain's rule, and estimates the time. */
public final class DrainEstimator {

  private static final long ASSUMED_BYTES_PER_SECOND = 200L << 20;
  private static final long ASSUMED_MOVE_OVERHEAD_MILLIS = 150;
  private static final int MAX_ASSUMED_CONCURRENCY = 256;

  /** Keeps the first moments of a drain from dominating its estimate. */
  private static final double SMOOTHING_MILLIS = 1000;

  private DrainEstimator() {}

  /** {@code sizesBytes} has the size of one replica of each resource in the drained namespace. */
  public static PlanDrainResponse planDrain(
      PlanDrainRequest request, Collection<Long> sizesBytes, List<NamespaceStatus> namespaces) {
    List<NamespaceStatus> permitted =
        DrainScheduler.listPermitted(
            namespaces, request.getNamespace(), request.getDestinationsList());
    Placement placement = new Placement(permitted);
    Map<String, LongSummaryStatistics> placed = new HashMap<>();
    LongSummaryStatistics unplaced = new LongSummaryStatistics();
    long totalBytes = 0;
    for (long sizeBytes : sizesBytes.stream().sorted(Comparator.reverseOrder()).toList()) {
      totalBytes += sizeBytes;
      placement
          .chooseNamespace(sizeBytes, _ -> true)
          .map(name -> placed.computeIfAbsent(name, _ -> new LongSummaryStatistics()))
          .orElse(unplaced)
          .accept(sizeBytes);
    }
    return PlanDrainResponse.newBuilder()
        .setResourceCount(sizesBytes.size())
        .setTotalBytes(totalBytes)
        .setEstimatedMillis(estimateMillis(request, sizesBytes.size(), totalBytes))
        .setFits(unplaced.getCount() == 0)
        .setDetail(
            describePlan(request, permitted, unplaced) + describeShortages(request, namespaces))
        .addAllDestinations(
            permitted.stream().map(status -> describeDestination(status, placed)).toList())
        .build();
  }

  /** Returns whether the destinations have space for all that is on the source's disks. */
  public static boolean fitsWholeDisk(PlanDrainRequest request, List<NamespaceStatus> namespaces) {
    Placement placement =
        new Placement(
            DrainScheduler.listPermitted(
                namespaces, request.getNamespace(), request.getDestinationsList()));
    return namespaces.stream()
        .anyMatch(
            source ->
                source.getRecord().getName().equals(request.getNamespace())
                    && source.getCapacityBytes() > 0
                    && placement.hasTotalSpace(
                        source.getCapacityBytes() - source.getFreeBytes(),
                        source.getRecord().getResourceCount()));
  }

  /** Scales the totals of {@code samplePlan} to {@code resourceCount} resources. */
  public static PlanDrainResponse extrapolatePlan(
      PlanDrainResponse samplePlan, long resourceCount) {
    double factor =
        Math.max(1, (double) resourceCount / Math.max(1, samplePlan.getResourceCount()));
    return samplePlan.toBuilder()
        .setResourceCount(resourceCount)
        .setTotalBytes(Math.round(factor * samplePlan.getTotalBytes()))
        .setEstimatedMillis(Math.round(factor * samplePlan.getEstimatedMillis()))
        .clearDestinations()
        .build();
  }

  /**
   * Returns the assumed duration of the remaining work, corrected by the speed of the work done
   * since the drain's rate baseline.
   *
   * @param activeBytes the bytes that the unfinished moves have transferred
   */
  public static long estimateRemainingMillis(DrainRecord drain, long activeBytes, long nowMillis) {
    PlanDrainRequest limits =
        PlanDrainRequest.newBuilder()
            .setConcurrency(drain.getConcurrency())
            .setMaxBytesPerSecond(drain.getMaxBytesPerSecond())
            .build();
    DrainRecord.ProgressSample baseline = drain.getRateBaseline();
    long copiedBytes = Math.min(drain.getPlannedBytes(), drain.getMovedBytes() + activeBytes);
    long assumedMillis =
        estimateMillis(
            limits,
            drain.getMovedCount() - baseline.getMovedCount(),
            Math.max(0, copiedBytes - baseline.getCopiedBytes()));
    long elapsedMillis = Math.max(0, nowMillis - baseline.getTimeMillis());
    double correction = (elapsedMillis + SMOOTHING_MILLIS) / (assumedMillis + SMOOTHING_MILLIS);
    long remainingCount = drain.getRemainingCount() - drain.getFailedCount();
    return Math.round(
        correction * estimateMillis(limits, remainingCount, drain.getPlannedBytes() - copiedBytes));
  }

  /** Returns the rate at which bytes have arrived since the baseline of a running drain, or 0. */
  public static long computeBytesPerSecond(DrainRecord drain, long activeBytes, long nowMillis) {
    DrainRecord.ProgressSample baseline = drain.getRateBaseline();
    long copiedBytes = Math.max(0, drain.getMovedBytes() + activeBytes - baseline.getCopiedBytes());
    double elapsedMillis =
        Math.max(SMOOTHING_MILLIS, (double) (nowMillis - baseline.getTimeMillis()));
    return drain.getState() == DrainRecord.State.RUNNING
        ? Math.round(1000.0 * copiedBytes / elapsedMillis)
        : 0;
  }

  private static PlanDrainResponse.Destination describeDestination(
      NamespaceStatus status, Map<String, LongSummaryStatistics> placed) {
    String name = status.getRecord().getName();
    LongSummaryStatistics sizes = placed.getOrDefault(name, new LongSummaryStatistics());
    return PlanDrainResponse.Destination.newBuilder()
        .setNamespace(name)
        .setResourceCount(sizes.getCount())
        .setBytes(sizes.getSum())
        .setFreeBytes(status.getFreeBytes())
        .build();
  }

  private static long estimateMillis(PlanDrainRequest request, long moveCount, long totalBytes) {
    int concurrency =
        request.getConcurrency() > 0
            ? Math.min(request.getConcurrency(), MAX_ASSUMED_CONCURRENCY)
            : MAX_ASSUMED_CONCURRENCY;
    return Math.ceilDiv(moveCount, concurrency) * ASSUMED_MOVE_OVERHEAD_MILLIS
        + Math.round(1000.0 * totalBytes / getBytesPerSecond(request));
  }

  private static long getBytesPerSecond(PlanDrainRequest request) {
    long limit = request.getMaxBytesPerSecond();
    return limit > 0 ? Math.min(limit, ASSUMED_BYTES_PER_SECOND) : ASSUMED_BYTES_PER_SECOND;
  }

  private static String describePlan(
      PlanDrainRequest request, List<NamespaceStatus> permitted, LongSummaryStatistics unplaced) {
    if (unplaced.getCount() == 0) {
      return String.format(
          Locale.ROOT,
          "the estimate assumes %.1f MiB/s and %d ms of overhead per move",
          getBytesPerSecond(request) / (double) (1 << 20),
          ASSUMED_MOVE_OVERHEAD_MILLIS);
    }
    if (permitted.stream().noneMatch(NamespaceStatus::getAvailable)) {
      return "no destination is available and accepts placement";
    }
    return "%d resources with %d bytes fit no destination"
        .formatted(unplaced.getCount(), unplaced.getSum());
  }

  /** Explains each destination that the plan leaves out because it lacks members. */
  private static String describeShortages(
      PlanDrainRequest request, List<NamespaceStatus> namespaces) {
    StringBuilder text = new StringBuilder();
    for (NamespaceStatus status : namespaces) {
      String name = status.getRecord().getName();
      Redundancy redundancy = Redundancy.ofNamespace(status);
      boolean isRequested =
          request.getDestinationsCount() == 0
              ? !name.equals(request.getNamespace())
              : request.getDestinationsList().contains(name);
      if (isRequested && !redundancy.isFull()) {
        text.append("; ").append(redundancy.describeShortage(name));
      }
    }
    return text.toString();
  }
}
