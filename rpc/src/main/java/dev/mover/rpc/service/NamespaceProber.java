package dev.mover.rpc.service;

import com.google.protobuf.Empty;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Replaces the directory's heartbeats, which are seconds old, with the members' own reports. */
public final class NamespaceProber {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final int CONCURRENCY = 256;

  private NamespaceProber() {}

  /** Returns {@code namespaces}, with new reports in those whose name {@code isSelected}. */
  public static List<NamespaceStatus> probeNamespaces(
      RpcClient client, List<NamespaceStatus> namespaces, Predicate<String> isSelected)
      throws IOException {
    Map<NodeAddress, Optional<StorageReport>> reports = new ConcurrentHashMap<>();
    ParallelTasks.runAll(
        namespaces.stream()
            .filter(status -> isSelected.test(status.getRecord().getName()))
            .flatMap(status -> status.getRecord().getMembersList().stream())
            .toList(),
        CONCURRENCY,
        member -> {
          try {
            reports.put(
                member,
                Optional.of(
                    client.call(
                        member.getAddress(),
                        StorageMethods.GET_STATUS,
                        Empty.getDefaultInstance(),
                        PROBE_TIMEOUT)));
          } catch (RpcException e) {
            // A member that is only slow keeps its heartbeat, until that expires.
            if (isDown(e)) {
              reports.put(member, Optional.empty());
            }
          }
        });
    return namespaces.stream().map(status -> replaceReports(status, reports)).toList();
  }

  /** Returns whether {@code failure} shows that no process accepts calls at the address. */
  public static boolean isDown(RpcException failure) {
    return failure.getStatus() == RpcException.Status.UNREACHABLE
        || failure.getStatus() == RpcException.Status.DISCONNECTED;
  }

  private static NamespaceStatus replaceReports(
      NamespaceStatus status, Map<NodeAddress, Optional<StorageReport>> reports) {
    List<NodeAddress> probed =
        status.getRecord().getMembersList().stream().filter(reports::containsKey).toList();
    NamespaceStatus.Builder result = status.toBuilder().clearReports();
    status.getReportsList().stream()
        .filter(
            report ->
                probed.stream().noneMatch(node -> node.getNodeId().equals(report.getNodeId())))
        .forEach(result::addReports);
    probed.stream()
        .flatMap(member -> reports.getOrDefault(member, Optional.empty()).stream())
        .filter(report -> Namespaces.isFromMember(status.getRecord(), report))
        .forEach(result::addReports);
    return result
        .setAvailable(result.getReportsList().stream().anyMatch(StorageReport::getLeader))
        .build();
  }
}
