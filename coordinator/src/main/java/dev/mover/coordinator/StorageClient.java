package dev.mover.coordinator;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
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
  /** Longer than an election, so that a failover is not reported as a failure. */
  static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(5);

  /** For calls whose duration grows with the data. Keepalives detect a dead peer much earlier. */
  private static final Duration BULK_TIMEOUT = Duration.ofHours(6);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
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
    GroupClient group = locator.getClient(namespace);
    Stopwatch sinceFirstFailure = Stopwatch.createUnstarted();
    while (true) {
      String address = group.getLeaderAddress();
      try {
        return group.getRpcClient().call(address, method, request, BULK_TIMEOUT);
      } catch (RpcException e) {
        group.reportFailure(address, e);
        if (!isOutage(e) || sinceFirstFailure.elapsed().compareTo(FAILOVER_TIMEOUT) > 0) {
          throw e;
        }
      }
      if (sinceFirstFailure.isRunning()) {
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      } else {
        sinceFirstFailure.start();
      }
    }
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

  /** Returns whether the failure concerns the whole namespace rather than one request. */
  static boolean isOutage(RpcException failure) {
    return switch (failure.getStatus()) {
      case NOT_LEADER, UNAVAILABLE, OVERLOADED, UNREACHABLE, TIMEOUT, DISCONNECTED -> true;
      case INVALID, CORRUPT, INTERNAL, LOST -> false;
    };
  }
}
