package dev.mover.bench.drain;

import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.Timeline;
import dev.mover.bench.resource.TrackedResource;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;

/** The consecutive writes of one probe to one resource. Not thread-safe. */
public final class ProbeHistory {
  private record Write(double startMillis, double latencyMillis) {}

  private final List<Write> writes = new ArrayList<>();

  /**
   * Makes one probe write, records it here and in {@code timeline}, and returns whether it
   * succeeded.
   */
  @CanIgnoreReturnValue
  public boolean measureWrite(TrackedResource resource, Timeline timeline) {
    double startMillis = Duration.between(Instant.EPOCH, Instant.now()).toNanos() / 1e6;
    long startNanos = System.nanoTime();
    boolean succeeded =
        timeline
            .getWindow()
            .measureOperation(startNanos, Set.of(OperationKind.PROBE_WRITE), resource::writeProbe);
    recordWrite(startMillis, (System.nanoTime() - startNanos) / 1e6);
    return succeeded;
  }

  /** {@code startMillis} is wall-clock time, which the coordinator on the same host also uses. */
  public void recordWrite(double startMillis, double latencyMillis) {
    writes.add(new Write(startMillis, latencyMillis));
  }

  int getWriteCount() {
    return writes.size();
  }

  double getSlowestWriteMillis() {
    return writes.stream().mapToDouble(Write::latencyMillis).max().orElse(0);
  }

  /**
   * Returns the slowest write that overlaps the cutover minus the median write. Returns nothing if
   * the probe started after the cutover did, since it would have seen only a part of the pause.
   */
  public OptionalDouble computeCutoverDelayMillis(long firstPauseAtMillis, long activatedAtMillis) {
    if (writes.isEmpty() || writes.getFirst().startMillis() > firstPauseAtMillis) {
      return OptionalDouble.empty();
    }
    double medianMillis =
        Quantiles.median().compute(writes.stream().mapToDouble(Write::latencyMillis).toArray());
    return findSlowestWriteMillis(firstPauseAtMillis, activatedAtMillis).stream()
        .map(latencyMillis -> Math.max(0, latencyMillis - medianMillis))
        .findAny();
  }

  /** Returns the latency of the slowest write that overlaps the wall-clock interval. */
  OptionalDouble findSlowestWriteMillis(long startMillis, long endMillis) {
    // endMillis is truncated, so the interval may have ended up to 1 ms after it.
    return writes.stream()
        .filter(
            write ->
                write.startMillis() < endMillis + 1
                    && write.startMillis() + write.latencyMillis() >= startMillis)
        .mapToDouble(Write::latencyMillis)
        .max();
  }
}
