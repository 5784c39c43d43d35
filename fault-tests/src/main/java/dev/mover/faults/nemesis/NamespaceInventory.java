package dev.mover.faults.nemesis;

import com.google.protobuf.Message;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.load.CopyInventory;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks each namespace's leader for a resource's copies. A namespace without a leader is skipped.
 */
record NamespaceInventory(FaultCluster cluster) implements CopyInventory {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceInventory.class);
  private static final int MAX_EPOCH = 256;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  record Copy(String namespace, CopyRecord record) {}

  @Override
  public List<String> listCopies(String resourceId) {
    CopyIds ids =
        CopyIds.newBuilder()
            .addAllIds(
                LongStream.rangeClosed(1, MAX_EPOCH)
                    .mapToObj(epoch -> Copies.createId(resourceId, epoch))
                    .toList())
            .build();
    return cluster.getCluster().getNamespaces().stream()
        .flatMap(namespace -> callLeader(namespace, StorageMethods.GET_COPIES, ids).stream())
        .flatMap(response -> response.getRecordsList().stream())
        .filter(copy -> copy.getState() != CopyState.ABSENT && copy.getState() != CopyState.DELETED)
        .map(copy -> Copies.formatId(copy.getId()) + " " + copy.getState())
        .toList();
  }

  /** Returns the copy of {@code resourceId} in {@code state} that has the highest epoch. */
  Optional<Copy> findCopy(String resourceId, CopyState state) {
    ListCopiesRequest request =
        ListCopiesRequest.newBuilder()
            .setAfter(Copies.createId(resourceId, 0))
            .setLimit(MAX_EPOCH)
            .build();
    return cluster.getCluster().getNamespaces().stream()
        .flatMap(
            namespace ->
                callLeader(namespace, StorageMethods.LIST_COPIES, request).stream()
                    .flatMap(response -> response.getRecordsList().stream())
                    .filter(record -> record.getId().getResourceId().equals(resourceId))
                    .map(record -> new Copy(namespace, record)))
        .filter(copy -> copy.record().getState() == state)
        .max(Comparator.comparingLong(copy -> copy.record().getId().getEpoch()));
  }

  /** Returns the committed record, or empty if {@code namespace} does not answer. */
  Optional<CopyRecord> readCopy(String namespace, CopyId id) {
    return callLeader(namespace, StorageMethods.GET_COPIES, CopyIds.newBuilder().addIds(id).build())
        .map(response -> response.getRecords(0));
  }

  private <Q extends Message, R extends Message> Optional<R> callLeader(
      String namespace, RpcMethod<Q, R> method, Q request) {
    Optional<String> leaderId = cluster.findLeader(namespace);
    if (leaderId.isEmpty()) {
      return Optional.empty();
    }
    try {
      String address = cluster.getCluster().getNode(leaderId.get()).getConfig().listenAddress();
      return Optional.of(cluster.getRpcClient().call(address, method, request, TIMEOUT));
    } catch (IOException e) {
      LOG.debug("Node {} did not return its records", leaderId.get(), e);
      return Optional.empty();
    }
  }
}
