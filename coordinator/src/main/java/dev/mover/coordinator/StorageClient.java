package dev.mover.coordinator;

import com.google.protobuf.MessageLite;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A coordinator's calls to the leaders of namespaces. Thread-safe. */
final class StorageClient {
  static final Duration FAILOVER_TIMEOUT = GroupClient.FAILOVER_TIMEOUT;

  private static final int PAGE_SIZE = 2_000;

  @FunctionalInterface
  interface PageConsumer {
    void acceptPage(ListCopiesResponse page) throws IOException;
  }

  private final NamespaceLocator locator;

  StorageClient(NamespaceLocator locator) {
    this.locator = locator;
  }

  <Q extends MessageLite, R extends MessageLite> R callLeader(
      String namespace, RpcMethod<Q, R> method, Q request, Duration timeout) throws RpcException {
    return locator.getClient(namespace).call(method, request, timeout);
  }

  /** Waits for as long as the leader is working, but retries failures only during a failover. */
  <Q extends MessageLite, R extends MessageLite> R callBulkMethod(
      String namespace, RpcMethod<Q, R> method, Q request) throws RpcException {
    return locator.getClient(namespace).callBulkMethod(method, request);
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
}
