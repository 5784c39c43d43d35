package dev.mover.bench.fleet;

import dev.mover.bench.drain.CutoverResult;
import dev.mover.bench.load.LatencyRecorder;
import dev.mover.bench.load.OperationKind;
import dev.mover.bench.load.WindowResult;
import dev.mover.bench.resource.Correctness;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of the fleet benchmark. Rates cover the time until the source was empty, or until the
 * last switch if it never was.
 *
 * @param emptySeconds the main number; null if a copy remained on a live member's disk
 * @param movedBytes the size of the replica files of one member of each source, before the traffic
 * @param reportedBytes the drain's own count, on which no rate depends
 * @param sentBytesPerMovedByte by the interface counters, so it includes the clients' traffic
 * @param netSentBytesPerMovedByte the same without the sending rate of the reference window
 * @param peerSeconds the time of each rsync peer that ran
 * @param violations the reasons why the run does not count
 */
public record FleetResult(
    @Nullable Double emptySeconds,
    double lastSwitchSeconds,
    long movedCount,
    long movedBytes,
    long reportedBytes,
    double movedBytesPerSecond,
    double rooflineBytesPerSecond,
    double rooflinePercent,
    double sentBytesPerMovedByte,
    double netSentBytesPerMovedByte,
    List<Member> members,
    TimeTable timeTable,
    Map<String, Double> peerSeconds,
    WindowResult reference,
    WindowResult duringDrain,
    List<Second> seconds,
    List<FaultImpact> faults,
    CutoverResult cutover,
    Correctness correctness,
    boolean valid,
    List<String> violations) {
  /**
   * What a source member's host measured before the traffic, the load average included.
   *
   * @param diskOperationsPerSecond the disk's limit, or 0 if it has none
   * @param copyBytes the size of its replicas' files, without holes
   */
  public record MemberHost(
      String host,
      String namespace,
      long uplinkBytesPerSecond,
      long diskBytesPerSecond,
      long diskOperationsPerSecond,
      long copyCount,
      long copyBytes,
      boolean supportsReflinks,
      double loadAverage) {}

  /** The successful operations that began in one second, and what the source sent in it. */
  public record Second(
      long epochSecond, double sentBytes, Map<OperationKind, LatencyRecorder.Summary> operations) {
    double findSlowestWriteMillis() {
      return Stream.of(OperationKind.PUSH, OperationKind.VOLUME_WRITE)
          .map(operations::get)
          .filter(Objects::nonNull)
          .mapToDouble(LatencyRecorder.Summary::maxMillis)
          .max()
          .orElse(0);
    }
  }

  /** A live source member. {@code referenceCores} is its CPU use without a drain. */
  public record Member(
      MemberHost host, double sentBytesPerSecond, double referenceCores, double drainCores) {}
}
