package dev.mover.coordinator;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.Empty;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.NamespaceProber;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the namespaces whose leader reaches the directory but does not answer this coordinator. */
final class ReachabilityProbe {
  static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final int CONCURRENCY = 256;

  /** So many rounds outlast the heartbeat of a leader that has stopped. */
  private static final int MIN_FAILURE_COUNT = 4;

  private final RpcClient client;
  private final Multiset<String> consecutiveFailures = ConcurrentHashMultiset.create();

  ReachabilityProbe(RpcClient client) {
    this.client = client;
  }

  /** One thread calls this periodically. */
  void runRound(List<NamespaceStatus> namespaces) throws IOException {
    Set<String> failedNames = ConcurrentHashMap.newKeySet();
    ParallelTasks.runAll(
        namespaces,
        CONCURRENCY,
        status -> {
          List<NodeAddress> leaders = listLeaders(status);
          if (!leaders.isEmpty() && leaders.stream().noneMatch(this::isReachable)) {
            failedNames.add(status.getRecord().getName());
          }
        });
    consecutiveFailures.retainAll(failedNames);
    consecutiveFailures.addAll(failedNames);
  }

  List<String> listUnreachableNamespaces() {
    return consecutiveFailures.entrySet().stream()
        .filter(entry -> entry.getCount() >= MIN_FAILURE_COUNT)
        .map(Multiset.Entry::getElement)
        .sorted()
        .toList();
  }

  private static List<NodeAddress> listLeaders(NamespaceStatus status) {
    List<String> leaderIds =
        status.getReportsList().stream()
            .filter(StorageReport::getLeader)
            .map(StorageReport::getNodeId)
            .toList();
    return status.getRecord().getMembersList().stream()
        .filter(member -> leaderIds.contains(member.getNodeId()))
        .toList();
  }

  private boolean isReachable(NodeAddress member) {
    try {
      client.call(
          member.getAddress(), StorageMethods.GET_STATUS, Empty.getDefaultInstance(), CALL_TIMEOUT);
      return true;
    } catch (RpcException e) {
      return !NamespaceProber.isDown(e) && e.getStatus() != RpcException.Status.TIMEOUT;
    }
  }
}
