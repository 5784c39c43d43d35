package dev.mover.bench.load;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;

/** Creates phases with given latencies. */
public final class TestPhases {
  private TestPhases() {}

  /** Returns 1,000 each of pushes, volume writes and {@code slowKind}. The others take 1 ms. */
  public static Timeline.Phase createPhase(
      OperationKind slowKind, int slowCount, Duration latency) {
    Timeline timeline = new Timeline(Map::of);
    for (OperationKind kind :
        EnumSet.of(OperationKind.PUSH, OperationKind.VOLUME_WRITE, slowKind)) {
      LatencyRecorder recorder = timeline.getWindow().getRecorder(kind);
      for (int index = 0; index < 1000; index++) {
        recorder.recordOffer();
        recorder.recordSuccess(
            (kind == slowKind && index < slowCount ? latency : Duration.ofMillis(1)).toNanos());
      }
    }
    return timeline.endPhase();
  }
}
