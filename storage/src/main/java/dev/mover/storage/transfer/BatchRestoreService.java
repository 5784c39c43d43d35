package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.storage.peer.InlineFetch;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.RestoreBatchRequest;
import dev.mover.storage.peer.RestoreBatchResponse;
import dev.mover.storage.peer.WholeSnapshot;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.replica.RestoreTransaction;
import dev.mover.storage.spi.DirectSnapshotSource;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restores the replicas of a {@link TransferBatch} on each member of the destination. */
public final class BatchRestoreService {
  private static final Logger LOG = LoggerFactory.getLogger(BatchRestoreService.class);

  /** More threads would contend for the file system's locks, and with clients for processors. */
  private static final int CONCURRENCY = 2;

  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final DiskSpace diskSpace;

  public BatchRestoreService(NamespaceGroup group, ReplicaSet replicas, DiskSpace diskSpace) {
    this.group = group;
    this.replicas = replicas;
    this.diskSpace = diskSpace;
  }

  public void registerMethods(RpcServer server) {
    server.registerStreaming(PeerMethods.RESTORE_BATCH, this::handleRestore);
  }

  /** Returns one result for each of {@code snapshots}. A copy that has failed has no files. */
  RestoreBatchResponse restoreReplicas(RestoreBatchRequest request, List<WholeSnapshot> snapshots)
      throws IOException {
    group.checkReady();
    group.getLog().awaitApplied(request.getMinimumIndex(), NamespaceGroup.CALL_TIMEOUT);
    Map<CopyId, VersionedDigest> states = new HashMap<>();
    if (diskSpace.hasSpaceForReplicas(snapshots.size(), request.getSizeBytes())) {
      Failpoints.reach("storage.beforeRestore");
      try (RestoreTransaction transaction = replicas.beginRestoreTransaction()) {
        List<WholeSnapshot> added =
            snapshots.stream().filter(snapshot -> addReplica(transaction, snapshot)).toList();
        Failpoints.reach("storage.restoreTransaction.locked");
        ParallelTasks.runAll(added, CONCURRENCY, snapshot -> writeReplica(transaction, snapshot));
        transaction
            .commitReplicas()
            .forEach((replica, state) -> states.put(replica.getId(), state));
      }
      Failpoints.reach("storage.afterRestore");
    }
    RestoreBatchResponse.Builder response = RestoreBatchResponse.newBuilder();
    for (WholeSnapshot snapshot : snapshots) {
      RestoreProgress.Builder result = response.addResultsBuilder().setFinished(true);
      VersionedDigest state = states.get(snapshot.getCopy());
      if (state == null) {
        result.setFailure("node " + group.getNodeId() + " has not restored the replica");
      } else {
        result.setVersion(state.version()).setDigest(state.digest().toBytes());
      }
    }
    return response.build();
  }

  private void handleRestore(
      RestoreBatchRequest request, RpcExchange<RestoreBatchResponse> exchange) throws IOException {
    try (MemoryReservation _ = TransferBatch.reserveMemory(request.getSizeBytes())) {
      exchange.respond(
          restoreReplicas(request, TransferBatch.readSnapshots(exchange.getRequestBody())));
    }
  }

  private boolean addReplica(RestoreTransaction transaction, WholeSnapshot snapshot) {
    try {
      transaction.addReplica(replicas.getReplica(snapshot.getCopy()));
      return true;
    } catch (ReplicaUnavailableException e) {
      LOG.debug("A copy is left to its own transfer round", e);
      return false;
    }
  }

  private void writeReplica(RestoreTransaction transaction, WholeSnapshot snapshot) {
    try {
      BackgroundScheduler.PROCESS.awaitMetadataWrite();
      transaction.writeReplica(
          replicas.getReplica(snapshot.getCopy()), new InlineSource(snapshot.getContent()));
    } catch (IOException e) {
      LOG.info("Cannot restore {}: {}", Copies.formatId(snapshot.getCopy()), e.getMessage());
    }
  }

  /** A snapshot whose first answer is complete. */
  private static final class InlineSource extends DirectSnapshotSource {
    private final InlineFetch content;

    InlineSource(InlineFetch content) {
      this.content = content;
    }

    @Override
    public InputStream fetch(ByteString request) throws IOException {
      if (!request.equals(content.getRequest())) {
        throw new IOException("the snapshot is incomplete");
      }
      return content.getResponse().newInput();
    }
  }
}
