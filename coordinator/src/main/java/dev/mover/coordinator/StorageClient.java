package dev.mover.coordinator;

import com.google.protobuf.MessageLite;
import dev.mover.directory.Topology;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A coordinator's calls to the leaders of namespaces. Thread-safe. */
final class StorageClient {
  static final Duration FAILOVER_TIMEOUT = GroupClient.FAILOVER_TIMEOUT;

  private static final int PAGE_SIZE = 2_000;

  /** On dedicated connections, each move in progress would need a handshake and a thread. */
  private static final Set<RpcMethod<?, ?>> MULTIPLEXED_METHODS =
      Set.of(
          StorageMethods.EXECUTE,
          StorageMethods.GET_COPIES,
          StorageMethods.TRANSFER_ROUND,
          StorageMethods.INSPECT);

  @FunctionalInterface
  interface PageConsumer {
    void acceptPage(ListCopiesResponse page) throws IOException;
  }

  private final Topology topology;

  StorageClient(Topology topology) {
    this.topology = topology;
  }

  /** Returns whether every member of {@code namespace} is known to run version 0.4.0 or later. */
  boolean isUpgraded(String namespace) {
    return topology.getNamespaces().stream()
        .filter(status -> status.getRecord().getName().equals(namespace))
        .flatMap(status -> status.getReportsList().stream())
        .anyMatch(report -> report.getBackup().getFeatureLevel() >= FeatureLevel.RELEASE_0_4);
  }

  <Q extends MessageLite, R extends MessageLite> R callLeader(
      String namespace, RpcMethod<Q, R> method, Q request, Duration timeout) throws RpcException {
    return topology.getClient(namespace).call(selectTransport(namespace, method), request, timeout);
  }

  /** Waits for as long as the leader is working, but retries failures only during a failover. */
  <Q extends MessageLite, R extends MessageLite> R callBulkMethod(
      String namespace, RpcMethod<Q, R> method, Q request) throws RpcException {
    return topology
        .getClient(namespace)
        .callBulkMethod(selectTransport(namespace, method), request);
  }

  List<CopyRecord> readCopies(String namespace, List<CopyId> ids) throws RpcException {
    CopyIds request = CopyIds.newBuilder().addAllIds(ids).build();
    return callLeader(namespace, StorageMethods.GET_COPIES, request, FAILOVER_TIMEOUT)
        .getRecordsList();
  }

  void listCopies(String namespace, ListCopiesRequest.Builder request, PageConsumer consumer)
      throws IOException {
    request.setLimit(PAGE_SIZE);
    while (true) {
      ListCopiesResponse page =
          callBulkMethod(namespace, StorageMethods.LIST_COPIES, request.build());
      consumer.acceptPage(page);
      if (!page.getHasMore()) {
        return;
      }
      request.setAfter(page.getRecordsList().getLast().getId());
    }
  }

  /** Returns the size of one replica of each current copy, by resource id. */
  Map<String, Long> readSizes(String namespace) throws IOException {
    Map<String, Long> sizesBytes = new HashMap<>();
    listCopies(
        namespace,
        ListCopiesRequest.newBuilder().setIncludeSizes(true),
        page -> {
          for (int index = 0; index < page.getRecordsCount(); index++) {
            CopyRecord record = page.getRecords(index);
            if (Copies.isCurrent(record)) {
              sizesBytes.put(record.getId().getResourceId(), page.getSizeBytes(index));
            }
          }
        });
    return sizesBytes;
  }

  private <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> selectTransport(
      String namespace, RpcMethod<Q, R> method) {
    return MULTIPLEXED_METHODS.contains(method) && isUpgraded(namespace)
        ? method.toMultiplexed()
        : method;
  }
}
