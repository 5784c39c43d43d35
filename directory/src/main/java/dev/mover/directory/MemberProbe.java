package dev.mover.directory;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLException;

/** The guard of every command that gives up a namespace: no member may run with its data. */
public record MemberProbe(RpcClient client, NamespaceRecord namespace) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Longer than the directory keeps the last heartbeat of a stopped node. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(8);

  /** Lists the storage reports of the heartbeats that the directory holds. */
  @FunctionalInterface
  public interface ReportSource {
    List<StorageReport> listReports() throws IOException;
  }

  /**
   * Returns the message for operators if a member may run with its data. Asks the members and the
   * directory, since either it or the caller may be cut off from them.
   */
  public Optional<String> findRunningMember(ReportSource heartbeats) throws IOException {
    Queue<String> refusals = new ConcurrentLinkedQueue<>();
    ParallelTasks.runAll(
        namespace.getMembersList(),
        Math.max(1, namespace.getMembersCount()),
        member -> probeMember(member).ifPresent(refusals::add));
    if (!refusals.isEmpty()) {
      return Optional.of(refusals.remove());
    }
    Deadline deadline = Deadline.after(SETTLE_TIMEOUT);
    while (true) {
      Optional<String> refusal =
          heartbeats.listReports().stream()
              .flatMap(report -> assessReport(report).stream())
              .findAny();
      if (refusal.isEmpty() || deadline.isExpired()) {
        return refusal;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private Optional<String> probeMember(NodeAddress member) {
    Deadline deadline = Deadline.after(SETTLE_TIMEOUT);
    while (true) {
      try {
        return assessReport(
            client.call(
                member.getAddress(),
                StorageMethods.GET_STATUS,
                Empty.getDefaultInstance(),
                CALL_TIMEOUT));
      } catch (RpcException e) {
        if (!isFromRunningNode(e)) {
          return Optional.empty();
        }
        if (!e.isUnregisteredMethod() || deadline.isExpired()) {
          return Optional.of(
              "namespace %s may not be lost: node %s is starting or refuses the call (%s). Repeat the command once it has started, or correct or stop it"
                  .formatted(namespace.getName(), member.getNodeId(), e.getMessage()));
        }
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Returns whether a process has answered, with an error or with other credentials. */
  private static boolean isFromRunningNode(RpcException failure) {
    return switch (failure.getStatus()) {
      case UNREACHABLE ->
          failure.getCause() instanceof ProtocolException
              || failure.getCause() instanceof SSLException;
      case TIMEOUT, DISCONNECTED -> false;
      case NOT_LEADER, UNAVAILABLE, OVERLOADED, INVALID, CORRUPT, LOST, INTERNAL -> true;
    };
  }

  private Optional<String> assessReport(StorageReport report) {
    return Namespaces.runsWithData(namespace, report)
        ? Optional.of(
            "namespace %s is not lost: node %s runs with its data. If the other members are gone, use `node rebuild-group`"
                .formatted(namespace.getName(), report.getNodeId()))
        : Optional.empty();
  }
}
