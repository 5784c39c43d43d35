package dev.mover.storage.transfer;

import dev.mover.protocol.FeatureLevel;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.storage.peer.CloseSnapshotRequest;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the {@link SnapshotService} sessions of one transfer, which all of its receivers share. It
 * opens and renews the primary's. The other senders open theirs when they are asked for a piece.
 */
final class SnapshotSessions implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSessions.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

  private final RpcClient client;
  private final TransferPlan plan;
  private final OpenSnapshotResponse snapshot;
  private final @Nullable PeriodicTask renewal;

  private SnapshotSessions(RpcClient client, TransferPlan plan, OpenSnapshotResponse snapshot) {
    this.client = client;
    this.plan = plan;
    this.snapshot = snapshot;
    renewal =
        snapshot.getInline().getIsComplete()
            ? null
            : PeriodicTask.start(
                "snapshot-renewal", RENEWAL_INTERVAL, RENEWAL_INTERVAL, this::renewSession);
  }

  /** Opens a snapshot on the first of {@code senders}, which are addresses. */
  static SnapshotSessions open(
      RpcClient client, List<String> senders, OpenSnapshotRequest.Builder request)
      throws IOException {
    return open(client, senders, PeerMethods.OPEN_SNAPSHOT, request);
  }

  static SnapshotSessions open(
      RpcClient client,
      List<String> senders,
      RpcMethod<OpenSnapshotRequest, OpenSnapshotResponse> method,
      OpenSnapshotRequest.Builder request)
      throws IOException {
    String primary = senders.getFirst();
    String sessionId = RandomIds.generateId();
    OpenSnapshotResponse snapshot =
        client.call(
            primary,
            method,
            request.setSessionId(sessionId).build(),
            NamespaceGroup.BULK_CALL_TIMEOUT);
    if (snapshot.getStatus() == OpenSnapshotResponse.Status.DAMAGED) {
      throw new CorruptCopyException("the replica on " + primary + " is damaged");
    }
    if (snapshot.getStatus() != OpenSnapshotResponse.Status.OPEN) {
      throw new RemoteSnapshot.NoReplicaException(primary);
    }
    TransferPlan plan =
        TransferPlan.newBuilder()
            .setSessionId(sessionId)
            .setSourceCopy(request.getCopy())
            .setUsesBulkStreams(snapshot.getGroupFeatureLevel() >= FeatureLevel.RELEASE_0_4)
            .addAllSenders(senders)
            .setFeatureLevel(snapshot.getFeatureLevel())
            .build();
    return new SnapshotSessions(client, plan, snapshot);
  }

  /** Returns the plan for a single receiver. */
  TransferPlan getPlan() {
    return plan;
  }

  OpenSnapshotResponse getSnapshot() {
    return snapshot;
  }

  /** Does not wait, because a sender that is silent would delay the cutover. */
  @Override
  public void close() {
    if (renewal != null) {
      renewal.close();
      CloseSnapshotRequest request =
          CloseSnapshotRequest.newBuilder().setSessionId(plan.getSessionId()).build();
      for (String sender : plan.getSendersList()) {
        WorkerThreads.startTask(() -> sendClose(client, sender, request));
      }
    }
  }

  static void sendClose(RpcClient client, String sender, CloseSnapshotRequest request) {
    try {
      client.call(sender, PeerMethods.CLOSE_SNAPSHOT, request, NamespaceGroup.BULK_CALL_TIMEOUT);
    } catch (RpcException e) {
      LOG.debug("Snapshot session {} on {} is left to expire", request.getSessionId(), sender, e);
    }
  }

  private void renewSession() throws RpcException {
    client.call(
        plan.getSenders(0),
        PeerMethods.OPEN_SNAPSHOT,
        OpenSnapshotRequest.newBuilder().setSessionId(plan.getSessionId()).setRenewal(true).build(),
        NamespaceGroup.BULK_CALL_TIMEOUT);
  }
}
