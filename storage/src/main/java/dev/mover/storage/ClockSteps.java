package dev.mover.storage;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The steps of the wall clock against the monotonic one. A wrong time server steps the clocks of
 * all nodes alike, so their agreement does not show that a retention has passed. Thread-safe.
 */
final class ClockSteps {
  /** Above the error of a reading that a pause of the process interrupts. */
  private static final long MIN_STEP_MILLIS = 60_000;

  private final LongSupplier wallMillis;
  private final LongSupplier monotonicMillis;

  /** The wall clock's lead over the monotonic one, from each monotonic time on. */
  private final NavigableMap<Long, Long> offsetsMillis = new TreeMap<>();

  ClockSteps(LongSupplier wallMillis, LongSupplier monotonicMillis) {
    this.wallMillis = wallMillis;
    this.monotonicMillis = monotonicMillis;
    offsetsMillis.put(Long.MIN_VALUE, wallMillis.getAsLong() - monotonicMillis.getAsLong());
  }

  synchronized void sampleClocks() {
    long nowMillis = monotonicMillis.getAsLong();
    long offsetMillis = wallMillis.getAsLong() - nowMillis;
    if (Math.abs(offsetMillis - offsetsMillis.lastEntry().getValue()) >= MIN_STEP_MILLIS) {
      offsetsMillis.put(nowMillis, offsetMillis);
    }
  }

  /**
   * Returns whether only a forward step has made the wall clock reach {@code endMillis}. A step no
   * longer counts once the whole period from {@code startMillis} has elapsed after it.
   */
  synchronized boolean isShortened(long startMillis, long endMillis) {
    sampleClocks();
    long periodStartMillis = monotonicMillis.getAsLong() - Math.max(endMillis - startMillis, 0);
    long stepMillis =
        offsetsMillis.lastEntry().getValue()
            - Collections.min(
                offsetsMillis.tailMap(offsetsMillis.floorKey(periodStartMillis)).values());
    return stepMillis > 0 && wallMillis.getAsLong() - stepMillis < endMillis;
  }
}
