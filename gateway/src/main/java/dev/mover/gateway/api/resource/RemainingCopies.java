package dev.mover.gateway.api.resource;

import com.google.common.collect.ImmutableList;
import dev.mover.directory.Topology;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.ReconcileResponse;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Finds the data of a resource that a purge or a prune does not remove. */
final class RemainingCopies {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(15);
  private static final int NAMESPACE_CONCURRENCY = 16;

  /** {@code state} is that of a copy, or SAVED for files that a repair has set aside. */
  record View(String namespace, long epoch, String state, String detail) {}

  private RemainingCopies() {}

  /** Lists the saved files of {@code resourceId}. No record names their namespaces. */
  static List<View> listSavedData(Topology topology, String resourceId) throws IOException {
    List<String> namespaces =
        topology.getNamespaces().stream()
            .map(NamespaceStatus::getRecord)
            .filter(record -> record.getCondition() == NamespaceRecord.Condition.NORMAL)
            .map(NamespaceRecord::getName)
            .toList();
    Queue<View> views = new ConcurrentLinkedQueue<>();
    ParallelTasks.runAllCalls(
        namespaces,
        NAMESPACE_CONCURRENCY,
        namespace -> views.addAll(listSavedData(topology, namespace, resourceId)));
    return ImmutableList.sortedCopyOf(
        Comparator.comparing(View::namespace).thenComparing(View::detail), views);
  }

  private static List<View> listSavedData(Topology topology, String namespace, String resourceId) {
    ReconcileRequest request =
        ReconcileRequest.newBuilder()
            .setScanDirectories(true)
            .setSkipDeletions(true)
            .setResourceId(resourceId)
            .build();
    ReconcileResponse listing;
    try {
      listing =
          topology.getClient(namespace).call(StorageMethods.RECONCILE, request, LISTING_TIMEOUT);
    } catch (RpcException e) {
      return List.of(new View(namespace, 0, "UNKNOWN", "not searched: " + e.getMessage()));
    }
    return Stream.concat(
            Stream.concat(listing.getSavedList().stream(), listing.getUnexplainedList().stream())
                .filter(report -> report.getPath().contains(resourceId))
                .map(
                    report ->
                        new View(
                            namespace, 0, "SAVED", report.getNodeId() + ":" + report.getPath())),
            listing.getUnreachableNodesList().stream()
                .map(
                    node ->
                        new View(
                            namespace, 0, "UNKNOWN", "not searched: " + node + " does not answer")))
        .toList();
  }
}
