package dev.mover.bench.fleet;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;

/** The mean growth per second of the counters of the machines of one role, during one period. */
public record MachineUsage(int machineCount, Map<Counter, Double> rates) {
  static MachineUsage computeUsage(
      Collection<MachineSamples> machines, long startMillis, long endMillis) {
    return new MachineUsage(
        machines.size(),
        Maps.toMap(
            EnumSet.allOf(Counter.class),
            counter ->
                machines.stream()
                    .mapToDouble(samples -> samples.computeRate(counter, startMillis, endMillis))
                    .average()
                    .orElse(0)));
  }

  public double getRate(Counter counter) {
    return Objects.requireNonNull(rates.get(counter));
  }
}
