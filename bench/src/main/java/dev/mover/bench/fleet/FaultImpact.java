package dev.mover.bench.fleet;

import dev.mover.bench.fleet.FleetResult.Second;
import java.util.ArrayList;
import java.util.List;

/**
 * What clients saw from the start of one fault until the start of the next.
 *
 * @param offsetSeconds the time from the drain request to the fault
 * @param stallMillis the slowest push or volume write
 * @param backlogSeconds how long after the fault's end writes that took over a second still began
 */
public record FaultImpact(
    Fault fault, double offsetSeconds, double stallMillis, double backlogSeconds) {
  private static final double SLOW_WRITE_MILLIS = 1000;

  /** The record of bench/fleet/faults.sh. Times are since the epoch. */
  public record Fault(String target, String kind, String host, long startMillis, long endMillis) {}

  /** {@code faults} and {@code seconds} are in ascending order of time. */
  static List<FaultImpact> measureAll(
      List<Fault> faults, List<Second> seconds, long drainStartMillis) {
    List<FaultImpact> impacts = new ArrayList<>();
    long limitSecond = Long.MAX_VALUE;
    for (Fault fault : faults.reversed()) {
      // A write that began just before the fault may be the one that waits longest.
      long firstSecond = (fault.startMillis() - 250) / 1000;
      double stallMillis = 0;
      double backlogSeconds = 0;
      for (Second second : seconds) {
        if (second.epochSecond() >= firstSecond && second.epochSecond() < limitSecond) {
          double slowestMillis = second.findSlowestWriteMillis();
          stallMillis = Math.max(stallMillis, slowestMillis);
          if (slowestMillis > SLOW_WRITE_MILLIS) {
            backlogSeconds = Math.max(0, second.epochSecond() + 1 - fault.endMillis() / 1e3);
          }
        }
      }
      impacts.addFirst(
          new FaultImpact(
              fault, (fault.startMillis() - drainStartMillis) / 1e3, stallMillis, backlogSeconds));
      limitSecond = firstSecond;
    }
    return impacts;
  }
}
