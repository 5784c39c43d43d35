package dev.mover.storage.transfer;

import com.google.common.collect.Lists;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.transfer.BulkCopyOutcome;
import dev.mover.protocol.transfer.BulkCopyProcedure;
import dev.mover.protocol.transfer.MemberLags;
import dev.mover.protocol.transfer.TransferFailure;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/**
 * Runs a {@link BulkCopyProcedure} on the destination's leader. A later attempt reuses the bytes
 * that an earlier one has verified.
 */
final class BulkCopyService implements TransferRound.BulkCopier {
  /** The calls for such copies share one connection, on which larger ones would delay cutovers. */
  static final long MAX_TINY_COPY_BYTES = 128 << 10;

  private final NamespaceGroup group;
  private final NamespaceLocator namespaces;
  private final RelayService relays;
  private final MemberLags lags = new MemberLags();
  private final LeftOutMembers leftOutMembers;

  BulkCopyService(NamespaceGroup group, NamespaceLocator namespaces, RelayService relays) {
    this.group = group;
    this.namespaces = namespaces;
    this.relays = relays;
    leftOutMembers = new LeftOutMembers(group);
  }

  @Override
  public BulkCopyOutcome restoreMembers(Replica replica, InboundMove move)
      throws IOException, InterruptedException {
    group.checkLeader();
    GetChangesResponse source = move.fetchSourceState();
    move.getConvergence().beginBulkCopy(source.getSizeBytes(), System.nanoTime());
    if (move.getPrimary().isEmpty() && source.getSizeBytes() <= MAX_TINY_COPY_BYTES) {
      // The leader has just opened its replica, which costs its disk more than sending the copy.
      move.setPrimary(namespaces.getClient(move.getSourceNamespace()).getLeaderAddress());
    }
    BulkCopyProcedure procedure =
        new BulkCopyProcedure(rankSenders(replica.getRecord(), move), move.getPrimary());
    while (procedure.findOutcome().isEmpty()) {
      move.setPrimary(procedure.getSenders().getFirst());
      try (SnapshotSessions sessions =
          openSnapshot(procedure.getSenders(), replica, move, source)) {
        procedure.acceptAttempt(
            new BulkCopy(group, move, lags, relays.getLateRelay(), leftOutMembers)
                .run(replica.getId(), source, sessions));
      } catch (IOException e) {
        TransferFailure.Kind kind =
            RemoteSnapshot.isCorruption(e)
                ? TransferFailure.Kind.CORRUPT_SOURCE
                : TransferFailure.Kind.TRANSIENT;
        procedure.acceptAttempt(
            new BulkCopyOutcome.Failed(new TransferFailure(kind, String.valueOf(e.getMessage()))));
      }
    }
    return procedure.findOutcome().orElseThrow();
  }

  private List<String> rankSenders(CopyRecord record, InboundMove move) {
    List<NodeAddress> members = namespaces.getMembers(move.getSourceNamespace());
    return relays
        .getSelector()
        .rankSenders(
            Lists.transform(members, NodeAddress::getAddress),
            record.getId().getResourceId().hashCode(),
            System.nanoTime());
  }

  private SnapshotSessions openSnapshot(
      List<String> senders, Replica replica, InboundMove move, GetChangesResponse source)
      throws IOException {
    OpenSnapshotRequest.Builder request =
        OpenSnapshotRequest.newBuilder()
            .setCopy(move.getSourceCopy())
            .setMinimumVersion(source.getVersion())
            .setAwaitsRepair(true)
            .setAcceptsModifiedOldCopy(true)
            .setAcceptsInline(
                group.getStatus().featureLevel() >= FeatureLevel.RELEASE_0_4
                    && Files.notExists(replica.getPath()));
    BandwidthLimit limit = move.getBandwidthLimit();
    long inlineBytes = Math.min(source.getSizeBytes(), SnapshotSource.PIECE_BYTES);
    try (SourceBandwidth.Charge charge =
        relays.getBandwidth().beginCharge(limit, replica.getId(), inlineBytes)) {
      SnapshotSessions sessions =
          openSessions(
              senders,
              move.getRequest().getSourceIsUpgraded()
                      && source.getSizeBytes() <= MAX_TINY_COPY_BYTES
                  ? PeerMethods.OPEN_SNAPSHOT.toMultiplexed()
                  : PeerMethods.OPEN_SNAPSHOT,
              request);
      charge.recordBytes(sessions.getSnapshot().getSerializedSize());
      return sessions;
    }
  }

  private SnapshotSessions openSessions(
      List<String> senders,
      RpcMethod<OpenSnapshotRequest, OpenSnapshotResponse> method,
      OpenSnapshotRequest.Builder request)
      throws IOException {
    try {
      return SnapshotSessions.open(group.getClient(), senders, method, request);
    } catch (RpcException e) {
      relays.getSelector().recordFailure(senders.getFirst(), System.nanoTime());
      throw e;
    }
  }
}
