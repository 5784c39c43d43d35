package dev.mover.bench.fleet;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.mover.bench.drain.MovePhases;
import java.util.List;
import java.util.Map;

/**
 * Where the time of a drain went.
 *
 * @param limit of the source namespace that needs longest
 * @param limitWithoutClients the same if the drain had all of the capacity
 * @param emptySecondsByMember lacks the members that never became empty
 * @param usageByMachine during the whole drain; a key is a role and a host
 */
public record TimeTable(
    DrainLimit limit,
    DrainLimit limitWithoutClients,
    MovePhases moves,
    Map<String, Double> emptySecondsByMember,
    Map<String, MachineUsage> usageByMachine,
    Period reference,
    Period untilMostSwitched,
    Period remainder) {
  /** The roles, as the names of the samples files have them. */
  public static final List<String> ROLES =
      List.of("source", "destination", "directory", "gateway", "client");

  /** What the machines did during a part of the run. */
  public record Period(double seconds, Map<String, MachineUsage> usageByRole) {
    static Period measurePeriod(
        ListMultimap<String, MachineSamples> samplesByRole, long startMillis, long endMillis) {
      return new Period(
          (endMillis - startMillis) / 1e3,
          ImmutableMap.copyOf(
              Maps.transformValues(
                  samplesByRole.asMap(),
                  machines -> MachineUsage.computeUsage(machines, startMillis, endMillis))));
    }

    double sumRates(List<String> roles, Counter counter) {
      return usageByRole.entrySet().stream()
          .filter(entry -> roles.contains(entry.getKey()))
          .mapToDouble(entry -> entry.getValue().machineCount() * entry.getValue().getRate(counter))
          .sum();
    }
  }

  /** Returns the growth of {@code counter} during the drain, on all machines of {@code roles}. */
  public double sumGrowth(List<String> roles, Counter counter) {
    return untilMostSwitched.sumRates(roles, counter) * untilMostSwitched.seconds()
        + remainder.sumRates(roles, counter) * remainder.seconds();
  }

  /** Returns the nodes' CPU time during the drain, without compilation and their earlier use. */
  public double computeNetCpuMillis() {
    List<String> roles = ROLES.stream().filter(role -> !role.equals("client")).toList();
    double referenceRate =
        reference.sumRates(roles, Counter.CPU_MILLIS)
            - reference.sumRates(roles, Counter.COMPILER_MILLIS);
    return sumGrowth(roles, Counter.CPU_MILLIS)
        - sumGrowth(roles, Counter.COMPILER_MILLIS)
        - referenceRate * (untilMostSwitched.seconds() + remainder.seconds());
  }
}
