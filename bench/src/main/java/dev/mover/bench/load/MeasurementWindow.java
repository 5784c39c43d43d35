package dev.mover.bench.load;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** The operations whose intended start lies in one phase of a run. Thread-safe. */
public final class MeasurementWindow {
  /** A blocking client operation. */
  public interface Operation {
    void run() throws IOException;
  }

  /** Receives every successful operation, on the thread that ran it. */
  public interface Listener {
    void recordSuccess(Set<OperationKind> kinds, long intendedStartNanos, long latencyNanos);
  }

  private final Listener listener;
  private final LongAdder unsentCount = new LongAdder();
  private final Map<OperationKind, LatencyRecorder> recorders =
      Maps.toMap(EnumSet.allOf(OperationKind.class), _ -> new LatencyRecorder());

  MeasurementWindow(Listener listener) {
    this.listener = listener;
  }

  /**
   * Runs {@code operation}, records it under each of {@code kinds}, and returns whether it
   * succeeded.
   */
  @CanIgnoreReturnValue
  public boolean measureOperation(
      long intendedStartNanos, Set<OperationKind> kinds, Operation operation) {
    recordOffer(kinds);
    try {
      operation.run();
    } catch (IOException e) {
      return false; // The retry policy has recorded the cause.
    }
    long latencyNanos = System.nanoTime() - intendedStartNanos;
    kinds.forEach(kind -> getRecorder(kind).recordSuccess(latencyNanos));
    listener.recordSuccess(kinds, intendedStartNanos, latencyNanos);
    return true;
  }

  /** Records an operation that the generator did not send. It counts as failed. */
  void recordUnsentOperation(Set<OperationKind> kinds) {
    recordOffer(kinds);
    unsentCount.increment();
  }

  long getUnsentCount() {
    return unsentCount.sum();
  }

  private void recordOffer(Set<OperationKind> kinds) {
    kinds.forEach(kind -> getRecorder(kind).recordOffer());
  }

  LatencyRecorder getRecorder(OperationKind kind) {
    return Objects.requireNonNull(recorders.get(kind));
  }
}
