package dev.mover.faults.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Delivers requests and replies with loss, delay, duplication and reordering. */
final class Network {
  /** Longer than a pause and a call's timeout, so that messages arrive after both. */
  static final int MAX_DELAY_MILLIS = 5_000;

  private static final int CALL_TIMEOUT_MILLIS = 300;
  private static final int MAX_LATENCY_MILLIS = 10;

  private final EventLoop loop;
  private final double lossProbability;
  private final double delayProbability;
  private final double duplicationProbability;
  private final Map<String, Long> outageEndMillisByGroup = new HashMap<>();
  private boolean healed;

  Network(EventLoop loop) {
    this.loop = loop;
    this.lossProbability = loop.drawElement(List.of(0.0, 0.01, 0.05, 0.15));
    this.delayProbability = loop.drawElement(List.of(0.0, 0.02, 0.1, 0.3));
    this.duplicationProbability = loop.drawElement(List.of(0.0, 0.05, 0.5));
  }

  /**
   * Runs {@code handler} zero or more times, at any later time. Exactly one of {@code onReply} and
   * {@code onTimeout} runs, once. Returns whether the request is duplicated.
   */
  <R> boolean sendRequest(
      String group, Consumer<Consumer<R>> handler, Consumer<R> onReply, Runnable onTimeout) {
    AtomicBoolean completed = new AtomicBoolean();
    Consumer<Runnable> completeOnce =
        callback -> {
          if (!completed.getAndSet(true)) {
            callback.run();
          }
        };
    Runnable delivery =
        () -> {
          if (isAvailable(group)) {
            handler.accept(
                reply -> sendMessage(() -> completeOnce.accept(() -> onReply.accept(reply))));
          }
        };
    sendMessage(delivery);
    boolean isDuplicated = drawFault(duplicationProbability);
    if (isDuplicated) {
      loop.scheduleAction(drawLongDelayMillis(), delivery);
    }
    loop.scheduleAction(CALL_TIMEOUT_MILLIS, () -> completeOnce.accept(onTimeout));
    return isDuplicated;
  }

  /** Returns the time that a message, or a log entry, takes to arrive. */
  int drawDelayMillis() {
    return drawFault(delayProbability)
        ? drawLongDelayMillis()
        : 1 + loop.drawInteger(MAX_LATENCY_MILLIS);
  }

  /** Returns true with {@code probability} until the faults are healed. */
  boolean drawFault(double probability) {
    return !healed && loop.drawBoolean(probability);
  }

  void startOutage(String group, int durationMillis) {
    outageEndMillisByGroup.put(group, loop.getTimeMillis() + durationMillis);
  }

  void healFaults() {
    healed = true;
    outageEndMillisByGroup.clear();
  }

  boolean isHealed() {
    return healed;
  }

  private void sendMessage(Runnable delivery) {
    if (!drawFault(lossProbability)) {
      loop.scheduleAction(drawDelayMillis(), delivery);
    }
  }

  private boolean isAvailable(String group) {
    return outageEndMillisByGroup.getOrDefault(group, 0L) <= loop.getTimeMillis();
  }

  private int drawLongDelayMillis() {
    return 1 + loop.drawInteger(loop.drawBoolean(0.7) ? CALL_TIMEOUT_MILLIS / 2 : MAX_DELAY_MILLIS);
  }
}
