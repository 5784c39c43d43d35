package dev.mover.runtime.background;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.LongConsumer;

/** A device or a link with one FIFO queue, open-loop clients, and a simulated clock. */
final class SimulatedResource {
  static final long STEP_NANOS = 250_000;
  private static final long PERIOD_NANOS = 100_000_000;

  enum Model {
    /** Serves one request at a time. */
    SERIAL,
    /** Gets its tokens every 100 ms, and keeps those of one period, like Linux's blk-throttle. */
    PERIODIC_BUCKET,
    /** Gets tokens continuously, and stalls for 100 ms without them, like some hypervisors. */
    STALLING_BUCKET
  }

  /** {@code utilization} is that of the busier dimension, and includes the clients. */
  record Result(
      double utilization, double clientP90Millis, double clientP99Millis, double clientMaxMillis) {}

  private record Request(long byteCount, long startNanos, LongConsumer latencyListener) {}

  final Random random = new Random(1);
  double bytesPerSecond;
  double operationsPerSecond;
  double clientRequestsPerSecond = 200;
  long clientRequestBytes = 4096;
  long nowNanos;
  long submittedBytes;
  long completedBytes;
  long completedCount;

  private final Model model;
  private final Queue<Request> queue = new ArrayDeque<>();
  private final List<Runnable> stepListeners = new ArrayList<>();
  private double byteTokens;
  private double operationTokens;
  private long stallEndNanos;

  SimulatedResource(Model model, double bytesPerSecond, double operationsPerSecond) {
    this.model = model;
    this.bytesPerSecond = bytesPerSecond;
    this.operationsPerSecond = operationsPerSecond;
  }

  void addStepListener(Runnable listener) {
    stepListeners.add(listener);
  }

  void submitRequest(long byteCount, LongConsumer latencyListener) {
    submittedBytes += byteCount;
    queue.add(new Request(byteCount, nowNanos, latencyListener));
  }

  Result runFor(double seconds) {
    long previousBytes = completedBytes;
    long previousCount = completedCount;
    List<Long> latenciesNanos = new ArrayList<>(List.of(0L));
    for (long endNanos = nowNanos + (long) (seconds * 1e9); nowNanos < endNanos; ) {
      nowNanos += STEP_NANOS;
      double expectedCount = clientRequestsPerSecond * STEP_NANOS / 1e9;
      for (double time = random.nextExponential();
          time < expectedCount;
          time += random.nextExponential()) {
        submitRequest(clientRequestBytes, latenciesNanos::add);
      }
      stepListeners.forEach(Runnable::run);
      refillTokens();
      serveRequests();
    }
    latenciesNanos.sort(null);
    return new Result(
        Math.max(
                (completedBytes - previousBytes) / bytesPerSecond,
                (completedCount - previousCount) / operationsPerSecond)
            / seconds,
        latenciesNanos.get(latenciesNanos.size() * 90 / 100) / 1e6,
        latenciesNanos.get(latenciesNanos.size() * 99 / 100) / 1e6,
        latenciesNanos.getLast() / 1e6);
  }

  private void refillTokens() {
    long refillNanos = model == Model.PERIODIC_BUCKET ? PERIOD_NANOS : STEP_NANOS;
    if (nowNanos % refillNanos != 0) {
      return;
    }
    double maxSeconds = (model == Model.SERIAL ? STEP_NANOS : 2 * PERIOD_NANOS) / 1e9;
    // A serial device saves tokens only for the request that it is serving.
    long headBytes = queue.isEmpty() ? 0 : queue.element().byteCount();
    byteTokens =
        Math.min(
            byteTokens + bytesPerSecond * refillNanos / 1e9,
            bytesPerSecond * maxSeconds + headBytes);
    operationTokens =
        Math.min(
            operationTokens + operationsPerSecond * refillNanos / 1e9,
            operationsPerSecond * maxSeconds + 1);
  }

  private void serveRequests() {
    while (!queue.isEmpty() && nowNanos >= stallEndNanos) {
      Request request = queue.element();
      if (byteTokens < request.byteCount() || operationTokens < 1) {
        stallEndNanos = model == Model.STALLING_BUCKET ? nowNanos + PERIOD_NANOS : 0;
        return;
      }
      queue.remove();
      byteTokens -= (double) request.byteCount();
      operationTokens--;
      completedBytes += request.byteCount();
      completedCount++;
      request.latencyListener().accept(nowNanos - request.startNanos());
    }
  }
}
