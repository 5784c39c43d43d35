package dev.mover.storage.transfer;

import dev.mover.protocol.Change;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReceiptHistory;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.storage.access.WriterThrottle;
import dev.mover.storage.peer.GetChangesRequest;
import dev.mover.storage.peer.GetChangesResponse;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.ChangeBuffer;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/**
 * Gives a move's destination the recent changes of the pinned source. Runs on the source's leader.
 */
public final class ChangeFeed {
  /** A response of this size is committed about as quickly as an empty one. */
  private static final int SMALL_REMAINDER_BYTES = 256 << 10;

  private static final int SMALL_REMAINDER_CHANGE_COUNT = 64;

  /** Nothing but this timeout opens the gate after a failed round, whereas Resume ends a Pause. */
  private static final long MAX_GATE_TIMEOUT_MILLIS = 750;

  private static final int MAX_RANGE_BYTES = 4 << 20;

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final WriterThrottle throttle;

  public ChangeFeed(
      NamespaceGroup group, NamespaceState state, ReplicaSet replicas, WriterThrottle throttle) {
    this.group = group;
    this.state = state;
    this.replicas = replicas;
    this.throttle = throttle;
  }

  /** Needs no ReadIndex: any committed prefix is correct, and Seal refuses a stale version. */
  public GetChangesResponse handleGetChanges(GetChangesRequest request) throws IOException {
    group.checkLeader();
    Replica replica = replicas.findReplica(request.getCopy()).orElse(null);
    CopyRecord record = replica == null ? CopyRecord.getDefaultInstance() : replica.getRecord();
    if (replica != null && Copies.canRecoverFrom(record, request.getMoveEpoch())) {
      return describeOldCopy(record, replica.getSizeBytes());
    }
    if (replica == null || record.getPinEpoch() != request.getMoveEpoch()) {
      group.getLog().awaitReadIndex();
      throw new RpcException(
          RpcException.Status.INVALID,
          "the source is not pinned by epoch " + request.getMoveEpoch());
    }
    if (request.getWriterLimitBytesPerSecond() > 0) {
      throttle.setLimit(request.getCopy(), request.getWriterLimitBytesPerSecond());
    }
    GetChangesResponse changes = readChanges(request, replica);
    Duration gateTimeout =
        Duration.ofMillis(Math.min(request.getGateTimeoutMillis(), MAX_GATE_TIMEOUT_MILLIS));
    if (gateTimeout.isZero()
        || record.getState() != CopyState.ACTIVE
        || !isSmallRemainder(changes)
        || !replica.getWriteGate().tryClose(request.getMoveEpoch(), gateTimeout)) {
      return changes;
    }
    if (replica.getRecord().getVersion() != changes.getVersion()) {
      changes = readChanges(request, replica);
    }
    if (!isComplete(changes)) {
      replica.getWriteGate().open();
      return changes;
    }
    return changes.toBuilder().setGateClosed(true).build();
  }

  /** Returns whether {@code changes} reach the source's version. */
  static boolean isComplete(GetChangesResponse changes) {
    return changes.hasRange() && changes.getRemainingBytes() == 0;
  }

  static boolean isSmallRemainder(GetChangesResponse changes) {
    return isComplete(changes)
        && changes.getSerializedSize() <= SMALL_REMAINDER_BYTES
        && changes.getRange().getChangesCount() <= SMALL_REMAINDER_CHANGE_COUNT;
  }

  /** An old copy has no further change and no receipt, and must arrive with its sealed digest. */
  private static GetChangesResponse describeOldCopy(CopyRecord record, long sizeBytes) {
    return GetChangesResponse.newBuilder()
        .setVersion(record.getVersion())
        .setSizeBytes(sizeBytes)
        .setRange(
            ChangeRange.newBuilder()
                .setBaseVersion(record.getVersion())
                .setDigest(record.getDigest())
                .setAttributes(record.getAttributes()))
        .setReceipts(ReceiptHistory.newBuilder().setEvictedVersion(record.getVersion()))
        .build();
  }

  private GetChangesResponse readChanges(GetChangesRequest request, Replica replica)
      throws IOException {
    CopyRecord record = replica.getRecord();
    try (ReplicaHandle handle = replica.acquireHandle()) {
      GetChangesResponse.Builder response =
          GetChangesResponse.newBuilder()
              .setVersion(record.getVersion())
              .setSizeBytes(handle.getStore().getSizeBytes());
      if (request.getBaseVersion() >= 0) {
        addRange(
            response,
            replica,
            record,
            handle.getStore().getVersionedDigest(),
            request.getBaseVersion());
      }
      if (response.hasRange() && request.getIncludeReceipts()) {
        long endVersion = request.getBaseVersion() + response.getRange().getChangesCount();
        response.setReceipts(state.getRecords().getReceipts(record.getId()).getHistory(endVersion));
      }
      return response.build();
    }
  }

  /**
   * The range ends at the version of {@code record} or before it. In the latter case its attributes
   * are too new, but the source can no longer be sealed at that version.
   */
  private static void addRange(
      GetChangesResponse.Builder response,
      Replica replica,
      CopyRecord record,
      VersionedDigest storeState,
      long baseVersion)
      throws RpcException {
    ChangeRange.Builder range =
        ChangeRange.newBuilder().setBaseVersion(baseVersion).setAttributes(record.getAttributes());
    if (baseVersion >= record.getVersion()) {
      if (baseVersion != record.getVersion() || baseVersion != storeState.version()) {
        throw new RpcException(RpcException.Status.UNAVAILABLE, "the copy is between two versions");
      }
      response.setRange(range.setDigest(storeState.digest().toBytes()));
      return;
    }
    long totalBytes = 0;
    for (ChangeBuffer.Entry entry : replica.getJournal().getEntriesAfter(baseVersion)) {
      Change change = entry.change();
      if (change.getReceipt().getVersion() > record.getVersion()) {
        break;
      }
      totalBytes += change.getSerializedSize();
      if (totalBytes <= MAX_RANGE_BYTES || range.getChangesCount() == 0) {
        range.addChanges(change).setDigest(Objects.requireNonNull(entry.digest()).toBytes());
      } else {
        response.setRemainingBytes(response.getRemainingBytes() + change.getSerializedSize());
      }
    }
    if (range.getChangesCount() > 0) {
      response.setRange(range);
    }
  }
}
