package dev.mover.bench.fleet;

import com.google.common.primitives.Doubles;
import dev.mover.bench.fleet.FleetResult.MemberHost;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * The time that each resource of a source namespace needs at least, if every byte is read and sent
 * once, and the members share the bytes.
 *
 * @param operationSeconds 0 unless the disks have a limit of operations. Those of the copies, which
 *     every member has, do not overlap with reading the bytes.
 */
public record DrainLimit(double linkSeconds, double diskSeconds, double operationSeconds) {
  /**
   * The measured minimum for a cold copy: seven reads to check or send it, one write to unlink it.
   */
  public static final int OPERATIONS_PER_COPY = 8;

  /**
   * Subtracts half of the clients' use from each capacity, because that use falls to 0 as their
   * resources leave.
   *
   * @param members the live members of one namespace
   * @param getClientRate returns the rate of a member's counter before the drain
   */
  static DrainLimit computeLimit(
      Map<MemberHost, MachineSamples> members,
      BiFunction<MachineSamples, Counter, Double> getClientRate) {
    double linkRate = 0;
    double diskRate = 0;
    double operationSeconds = 0;
    long sizeBytes = 0;
    for (Map.Entry<MemberHost, MachineSamples> member : members.entrySet()) {
      MemberHost host = member.getKey();
      MachineSamples samples = member.getValue();
      sizeBytes = host.copyBytes();
      linkRate +=
          subtractClients(
              host.uplinkBytesPerSecond(), getClientRate.apply(samples, Counter.SENT_BYTES));
      diskRate +=
          subtractClients(
              host.diskBytesPerSecond(), getClientRate.apply(samples, Counter.DISK_READ_BYTES));
      if (host.diskOperationsPerSecond() > 0) {
        double clientRate =
            getClientRate.apply(samples, Counter.DISK_READS)
                + getClientRate.apply(samples, Counter.DISK_WRITES);
        operationSeconds =
            Math.max(
                operationSeconds,
                host.copyCount()
                    * OPERATIONS_PER_COPY
                    / subtractClients(host.diskOperationsPerSecond(), clientRate));
      }
    }
    double diskSeconds = sizeBytes / diskRate;
    return new DrainLimit(
        sizeBytes / linkRate,
        diskSeconds,
        operationSeconds == 0 ? 0 : operationSeconds + diskSeconds);
  }

  /** Returns the time of the scarcest resource. */
  public double findMaxSeconds() {
    return Doubles.max(linkSeconds, diskSeconds, operationSeconds);
  }

  private static double subtractClients(long capacity, double clientRate) {
    return capacity - Math.min((double) capacity, clientRate) / 2;
  }
}
