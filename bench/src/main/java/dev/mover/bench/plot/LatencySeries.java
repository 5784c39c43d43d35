package dev.mover.bench.plot;

import dev.mover.bench.load.MeasurementWindow;
import dev.mover.bench.load.OperationKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Push latencies per interval of intended start times, and the events of a run. Thread-safe. */
public final class LatencySeries implements MeasurementWindow.Listener {
  /** The pushes that were due in the interval whose middle is {@code offsetSeconds}. */
  record Point(double offsetSeconds, double p50Millis, double p99Millis, double maxMillis) {}

  record Event(double offsetSeconds, String label) {}

  private final long intervalNanos;
  private final Map<Long, Histogram> latencyMicrosByIndex = new TreeMap<>();
  private final List<Event> events = new ArrayList<>();
  private OptionalLong originNanos = OptionalLong.empty();

  public LatencySeries(Duration interval) {
    intervalNanos = interval.toNanos();
  }

  /** Makes the current time the origin. Pushes that were due earlier are not recorded. */
  public synchronized void startRecording() {
    originNanos = OptionalLong.of(System.nanoTime());
  }

  public synchronized void addEvent(String label) {
    events.add(new Event((System.nanoTime() - originNanos.orElseThrow()) / 1e9, label));
  }

  @Override
  public void recordSuccess(Set<OperationKind> kinds, long intendedStartNanos, long latencyNanos) {
    if (kinds.contains(OperationKind.PUSH)) {
      recordPush(intendedStartNanos, latencyNanos);
    }
  }

  Duration getInterval() {
    return Duration.ofNanos(intervalNanos);
  }

  synchronized List<Event> getEvents() {
    return List.copyOf(events);
  }

  synchronized List<Point> computePoints() {
    List<Point> points = new ArrayList<>();
    latencyMicrosByIndex.forEach(
        (index, micros) ->
            points.add(
                new Point(
                    (index + 0.5) * intervalNanos / 1e9,
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getMaxValue() / 1e3)));
    return points;
  }

  private synchronized void recordPush(long intendedStartNanos, long latencyNanos) {
    long offsetNanos = originNanos.isPresent() ? intendedStartNanos - originNanos.getAsLong() : -1;
    if (offsetNanos >= 0) {
      latencyMicrosByIndex
          .computeIfAbsent(offsetNanos / intervalNanos, _ -> new Histogram(2))
          .recordValue(latencyNanos / 1000);
    }
  }
}
