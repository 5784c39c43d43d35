package dev.mover.bench.load;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The latencies of successful operations, by the second of their intended start. Thread-safe. */
public final class LatencySeries implements MeasurementWindow.Listener {
  private final long epochOffsetNanos =
      TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime();
  private final Map<Long, Map<OperationKind, LatencyRecorder>> recorders =
      new ConcurrentHashMap<>();

  @Override
  public void recordSuccess(Set<OperationKind> kinds, long intendedStartNanos, long latencyNanos) {
    Map<OperationKind, LatencyRecorder> recordersOfSecond =
        recorders.computeIfAbsent(
            TimeUnit.NANOSECONDS.toSeconds(epochOffsetNanos + intendedStartNanos),
            _ -> new ConcurrentHashMap<>());
    for (OperationKind kind : kinds) {
      LatencyRecorder recorder =
          recordersOfSecond.computeIfAbsent(kind, _ -> new LatencyRecorder(2));
      recorder.recordOffer();
      recorder.recordSuccess(latencyNanos);
    }
  }

  /** The keys are seconds since the epoch. Call after the load has stopped. */
  public Map<Long, Map<OperationKind, LatencyRecorder.Snapshot>> createSnapshots() {
    return Maps.transformValues(
        recorders, kinds -> Maps.transformValues(kinds, LatencyRecorder::createSnapshot));
  }
}
