package dev.mover.protocol.plan;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.directory.DailyWindows;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.PriorityQueue;

/**
 * Estimates how long drains take. A model of bytes and moves, which overlap, is scaled by how this
 * cluster's latest drains compare with it. journal/drain-plans.md has the fit of the constants.
 */
public final class DrainDurations {
  private static final long ASSUMED_BYTES_PER_SECOND = 200L << 20;
  private static final long ASSUMED_MOVES_PER_SECOND = 500;
  private static final long ASSUMED_MOVE_MILLIS = 150;

  /** The listing, the slow start and the last move. */
  private static final long START_MILLIS = 750;

  /** Keeps the first moments of a drain from dominating its estimate. */
  private static final double SMOOTHING_MILLIS = 1000;

  private static final int MAX_SAMPLE_COUNT = 8;

  /** A drain with less assumed work says little about the cluster's speed. */
  private static final long MIN_SAMPLE_MILLIS = 1000;

  private record Sample(long elapsedMillis, long assumedMillis) {}

  private final List<Sample> samples;
  private final long nowMillis;

  DrainDurations(List<DrainRecord> drains, long nowMillis) {
    this.nowMillis = nowMillis;
    samples =
        drains.stream()
            .filter(
                drain ->
                    drain.getState() == DrainRecord.State.COMPLETED
                        && drain.getMaxBytesPerSecond() == 0)
            .sorted(Comparator.comparingLong(DrainRecord::getFinishedAtMillis).reversed())
            .map(drain -> createSample(drain, drain.getMovedBytes(), drain.getFinishedAtMillis()))
            .filter(sample -> sample.assumedMillis() >= MIN_SAMPLE_MILLIS)
            .limit(MAX_SAMPLE_COUNT)
            .toList();
  }

  /**
   * Returns the assumed duration of the remaining work, corrected by the speed of the work done
   * since the drain's rate baseline.
   *
   * @param activeBytes the bytes that the unfinished moves have transferred
   */
  public static long estimateRemainingMillis(DrainRecord drain, long activeBytes, long nowMillis) {
    long copiedBytes = Math.min(drain.getPlannedBytes(), drain.getMovedBytes() + activeBytes);
    Sample sample = createSample(drain, copiedBytes, nowMillis);
    double correction =
        (sample.elapsedMillis() + SMOOTHING_MILLIS) / (sample.assumedMillis() + SMOOTHING_MILLIS);
    long workMillis =
        assumeMillis(
            drain,
            drain.getRemainingCount() - drain.getFailedCount(),
            drain.getPlannedBytes() - copiedBytes);
    return DailyWindows.computeElapsedMillis(
        drain.getWindow(), nowMillis, Math.round(correction * workMillis));
  }

  /** Returns the time until the running ones of {@code plan} end, with the limits of the first. */
  public static Optional<Long> estimateRemainingMillis(ClusterWork work, List<DrainRecord> plan) {
    List<DrainRecord> running =
        plan.stream().filter(drain -> drain.getState() == DrainRecord.State.RUNNING).toList();
    if (running.isEmpty()) {
      return Optional.empty();
    }
    DrainRecord first = running.getFirst();
    PlanDrainRequest limits =
        PlanDrainRequest.newBuilder()
            .setConcurrency(first.getConcurrency())
            .setMaxBytesPerSecond(first.getMaxBytesPerSecond())
            .setWindow(first.getWindow())
            .build();
    List<PlanDrainResponse.Source> sources =
        running.stream()
            .map(
                drain ->
                    PlanDrainResponse.Source.newBuilder()
                        .setResourceCount(drain.getRemainingCount())
                        .setBytes(Math.max(0, drain.getPlannedBytes() - drain.getMovedBytes()))
                        .build())
            .toList();
    return Optional.of(
        new DrainDurations(work.drains(), work.nowMillis())
            .estimatePlanMillis(
                limits, sources, DrainAdmission.countSlots(work.listDestinations(first))));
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

  /** Returns the time until the last of {@code sources} has moved, {@code slotCount} at a time. */
  long estimatePlanMillis(
      PlanDrainRequest request, List<PlanDrainResponse.Source> sources, int slotCount) {
    PriorityQueue<Long> slotEndsMillis = new PriorityQueue<>(Collections.nCopies(slotCount, 0L));
    for (PlanDrainResponse.Source source : sources) {
      long assumedMillis =
          assumeUnlimitedMillis(
              request.getConcurrency(), source.getResourceCount(), source.getBytes());
      slotEndsMillis.add(slotEndsMillis.remove() + Math.round(computeCorrection() * assumedMillis));
    }
    long totalBytes = sources.stream().mapToLong(PlanDrainResponse.Source::getBytes).sum();
    long workMillis =
        Math.max(
            Collections.max(slotEndsMillis),
            computeCopyMillis(totalBytes, request.getMaxBytesPerSecond()));
    return DailyWindows.computeElapsedMillis(
        request.getWindow(), nowMillis, START_MILLIS + workMillis);
  }

  String describeAssumptions() {
    return String.format(
        Locale.ROOT,
        "the estimate assumes %.0f MiB/s and %.0f moves/s for each source, %s",
        ASSUMED_BYTES_PER_SECOND / computeCorrection() / (1 << 20),
        ASSUMED_MOVES_PER_SECOND / computeCorrection(),
        samples.isEmpty()
            ? "since no unlimited drain has measured this cluster"
            : "as measured by the latest drains (" + samples.size() + ")");
  }

  private double computeCorrection() {
    return (samples.stream().mapToLong(Sample::elapsedMillis).sum() + SMOOTHING_MILLIS)
        / (samples.stream().mapToLong(sample -> START_MILLIS + sample.assumedMillis()).sum()
            + SMOOTHING_MILLIS);
  }

  private static Sample createSample(DrainRecord drain, long copiedBytes, long endMillis) {
    DrainRecord.ProgressSample baseline = drain.getRateBaseline();
    return new Sample(
        Math.max(0, endMillis - baseline.getTimeMillis()),
        assumeMillis(
            drain,
            drain.getMovedCount() - baseline.getMovedCount(),
            Math.max(0, copiedBytes - baseline.getCopiedBytes())));
  }

  private static long assumeMillis(DrainRecord drain, long moveCount, long sizeBytes) {
    return Math.max(
        assumeUnlimitedMillis(drain.getConcurrency(), moveCount, sizeBytes),
        computeCopyMillis(sizeBytes, drain.getMaxBytesPerSecond()));
  }

  private static long assumeUnlimitedMillis(int concurrency, long moveCount, long sizeBytes) {
    long serialMillis = concurrency == 0 ? 0 : moveCount * ASSUMED_MOVE_MILLIS / concurrency;
    return Math.max(
        Math.max(serialMillis, 1000 * moveCount / ASSUMED_MOVES_PER_SECOND),
        computeCopyMillis(sizeBytes, ASSUMED_BYTES_PER_SECOND));
  }

  /** Returns 0 if {@code bytesPerSecond} is 0, which is unlimited. */
  private static long computeCopyMillis(long sizeBytes, long bytesPerSecond) {
    return bytesPerSecond == 0 ? 0 : Math.round(1000.0 * sizeBytes / bytesPerSecond);
  }
}
