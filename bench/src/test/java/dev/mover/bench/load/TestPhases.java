package dev.mover.bench.load;

import java.time.Duration;
import java.util.Map;

/** Creates phases with given latencies. */
public final class TestPhases {
  private TestPhases() {}

  /** Returns a phase with 1,000 pushes and 1,000 volume writes, of which the others take 1 ms. */
  public static Timeline.Phase createPhase(
      OperationKind slowKind, int slowCount, Duration latency) {
    Timeline timeline = new Timeline(Map::of);
    for (OperationKind kind :
        new OperationKind[] {OperationKind.PUSH, OperationKind.VOLUME_WRITE}) {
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
