package dev.mover.faults.simulator;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Virtual time and the only source of randomness of a run. Everything runs on one thread. */
final class EventLoop {
  private record Event(long timeMillis, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private final Trace trace;
  private final SplittableRandom random;
  private long nowMillis;
  private long nextSequence;
  private long nextId = 1;

  EventLoop(long seed, Trace trace) {
    this.trace = trace;
    random = new SplittableRandom(seed);
  }

  long getTimeMillis() {
    return nowMillis;
  }

  long getTimeNanos() {
    return nowMillis * 1_000_000;
  }

  void scheduleAction(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, nextSequence++, action));
  }

  /** Runs {@code action} at random intervals while {@code condition} holds. */
  void repeatAction(int meanIntervalMillis, BooleanSupplier condition, Runnable action) {
    scheduleAction(
        1 + drawInteger(2 * meanIntervalMillis),
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
            repeatAction(meanIntervalMillis, condition, action);
          }
        });
  }

  void advanceTime(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    while (!events.isEmpty() && events.element().timeMillis() <= endMillis) {
      runNextEvent();
    }
    nowMillis = Math.max(nowMillis, endMillis);
  }

  /** Lets an event wait for a reply. Later events run inside this call. */
  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      runNextEvent();
    }
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowMillis = event.timeMillis();
    event.action().run();
  }

  int drawInteger(int bound) {
    return random.nextInt(bound);
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(drawInteger(elements.size()));
  }

  /** Passes a random element to {@code action}, unless the list is empty. */
  <T> void applyToAny(List<T> elements, Consumer<T> action) {
    if (!elements.isEmpty()) {
      action.accept(drawElement(elements));
    }
  }

  String generateId() {
    return "0".repeat(16) + HexFormat.of().toHexDigits(nextId++);
  }

  void recordEvent(String node, String kind, Object detail) {
    trace.addEvent(nowMillis, node, kind, detail);
  }
}
