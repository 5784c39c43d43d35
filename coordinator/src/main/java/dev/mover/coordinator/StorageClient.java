package dev.mover.coordinator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.mover.directory.Topology;
import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** A coordinator's calls to the leaders of namespaces. Thread-safe. */
final class StorageClient {
  static final Duration FAILOVER_TIMEOUT = GroupClient.FAILOVER_TIMEOUT;

  private static final int PAGE_SIZE = 2_000;
  private static final int FIRST_PAGE_SIZE = 64;

  /** On dedicated connections, each move in progress would need a handshake and a thread. */
  private static final Set<RpcMethod<?, ?>> MULTIPLEXED_METHODS =
      Set.of(
          StorageMethods.EXECUTE,
          StorageMethods.EXECUTE_BATCH,
          StorageMethods.RECLAIM_BATCH,
          StorageMethods.INSPECT_BATCH,
          StorageMethods.TRANSFER_BATCH,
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

  /**
   * Passes pages of the current copies, in the order of their random ids, to {@code consumer} until
   * it returns false. It omits the copies whose size needs the disk after {@code sizeDeadline}.
   * Until then the first pages are small.
   *
   * @return whether every copy was passed
   */
  @CanIgnoreReturnValue
  boolean listCandidates(
      String namespace, Deadline sizeDeadline, Predicate<List<Candidate>> consumer)
      throws IOException {
    boolean isComplete = true;
    ListCopiesRequest.Builder request =
        ListCopiesRequest.newBuilder()
            .setIncludeSizes(true)
            .setIsBackground(sizeDeadline.equals(Deadline.NONE))
            .setLimit(FIRST_PAGE_SIZE);
    while (true) {
      request.setSizeTimeoutMillis(Math.max(0, sizeDeadline.getRemainingNanos() / 1_000_000));
      ListCopiesResponse page =
          callBulkMethod(namespace, StorageMethods.LIST_COPIES, request.build());
      List<Candidate> candidates = new ArrayList<>();
      for (int index = 0; index < page.getRecordsCount(); index++) {
        CopyId id = page.getRecords(index).getId();
        request.setAfter(id);
        if (Copies.isCurrent(page.getRecords(index))) {
          long sizeBytes = page.getSizeBytes(index);
          if (sizeBytes >= 0) {
            candidates.add(Candidate.from(page.getRecords(index), sizeBytes));
          }
          isComplete &= sizeBytes >= 0;
        }
      }
      if (!consumer.test(candidates) || !page.getHasMore()) {
        return isComplete && !page.getHasMore();
      }
      request.setLimit(
          sizeDeadline.isExpired() ? PAGE_SIZE : Math.min(2 * request.getLimit(), PAGE_SIZE));
    }
  }

  /** Returns an empty list for a namespace that is not upgraded. */
  List<BusyCopies.BusyCopy> listBusyCopies(String namespace) throws RpcException {
    return isUpgraded(namespace)
        ? callLeader(
                namespace,
                StorageMethods.LIST_BUSY_COPIES,
                Empty.getDefaultInstance(),
                FAILOVER_TIMEOUT)
            .getCopiesList()
        : List.of();
  }

  private <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> selectTransport(
      String namespace, RpcMethod<Q, R> method) {
    return MULTIPLEXED_METHODS.contains(method) && isUpgraded(namespace)
        ? method.toMultiplexed()
        : method;
  }
}
