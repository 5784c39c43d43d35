package dev.mover.storage.transfer;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CatchUpResponse;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.Copies;
import dev.mover.replication.LogStatus;
import dev.mover.storage.peer.GetChangesResponse;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.RestoreProgress;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings a STAGING copy up to its source: by Append while the source retains the changes, and
 * otherwise by a bulk copy, which is incremental after the first, and Verify.
 */
final class CatchUpRound implements Runnable {
  /** After this many Appends that each reached the source's version, any one Append is accepted. */
  private static final int MAX_COMPLETE_APPEND_COUNT = 3;

  private static final int MAX_PAUSED_APPEND_COUNT = 4;

  /** Returns the result of each member that succeeded, by node id. They are a majority. */
  @FunctionalInterface
  interface BulkCopier {
    Map<String, RestoreProgress> restoreMembers(Replica replica, InboundMove move, LogStatus status)
        throws IOException, InterruptedException;
  }

  private final NamespaceGroup group;
  private final BulkCopier copier;
  private final Replica replica;
  private final InboundMove move;
  private final boolean isAppendOnly;
  private @Nullable Stopwatch sinceGateClosed;
  private volatile CatchUpResponse result =
      CatchUpResponse.newBuilder().setFailure("the round ended unexpectedly").build();

  CatchUpRound(
      NamespaceGroup group,
      BulkCopier copier,
      Replica replica,
      InboundMove move,
      boolean isAppendOnly) {
    this.copier = copier;
    this.group = group;
    this.replica = replica;
    this.move = move;
    this.isAppendOnly = isAppendOnly;
  }

  /** Returns the outcome fields of the response, once the round has ended. */
  CatchUpResponse getResult() {
    return result;
  }

  @Override
  public void run() {
    try {
      CatchUpResponse.Builder response = CatchUpResponse.newBuilder().setCaughtUp(catchUp());
      if (sinceGateClosed != null) {
        response.setGateClosedMillis(sinceGateClosed.elapsed().toMillis());
      }
      result = response.build();
    } catch (IOException | InterruptedException e) {
      result =
          CatchUpResponse.newBuilder()
              .setFailure(String.valueOf(e.getMessage()))
              .setFailureIsPermanent(e instanceof PermanentTransferException)
              .build();
    }
  }

  private boolean catchUp() throws IOException, InterruptedException {
    int completeCount = 0;
    long passEndVersion = 0;
    for (int stepCount = 1; replica.getRecord().getState() == CopyState.STAGING; stepCount++) {
      GetChangesResponse changes = advanceCopy();
      if (ChangeFeed.isComplete(changes)
          && (isAppendOnly
              || changes.getGateClosed()
              || ++completeCount > MAX_COMPLETE_APPEND_COUNT
              || ChangeFeed.isSmallRemainder(changes))) {
        move.getConvergence().reset();
        return true;
      }
      if (isAppendOnly && stepCount == MAX_PAUSED_APPEND_COUNT) {
        throw new IOException("the remainder is too large for a pause");
      }
      if (changes.getRemainingBytes() > 0 && replica.getRecord().getVersion() >= passEndVersion) {
        passEndVersion = changes.getVersion();
        move.getConvergence().recordRemainder(changes.getRemainingBytes(), System.nanoTime());
      }
    }
    return false;
  }

  private GetChangesResponse advanceCopy() throws IOException, InterruptedException {
    CopyRecord record = replica.getRecord();
    if (Copies.isVerified(record)) {
      GetChangesResponse changes = fetchChanges(record.getVersion(), false);
      if (changes.getRange().getChangesCount() > 0) {
        commitRange(
            NamespaceCommand.newBuilder().setAppend(changes.getRange()), changes.getRange());
      }
      if (changes.hasRange()) {
        // Also without changes: the coordinator may have missed an earlier round's mismatch.
        checkReplicaDigest(changes.getRange());
        return changes;
      }
      restageCopy(changes.getVersion());
    }
    if (isAppendOnly) {
      throw new IOException("the remainder needs a bulk copy, which does not fit a pause");
    }
    return copyInBulk();
  }

  private GetChangesResponse copyInBulk() throws IOException, InterruptedException {
    group.checkLeader();
    LogStatus status = group.getStatus();
    long startNanos = System.nanoTime();
    long startBytes = move.getTransferredBytes();
    Map<String, RestoreProgress> members = copier.restoreMembers(replica, move, status);
    long baseVersion =
        members.values().stream().mapToLong(RestoreProgress::getVersion).min().orElseThrow();
    GetChangesResponse changes = fetchChanges(baseVersion, true);
    if (changes.hasRange()) {
      for (RestoreProgress member : members.values()) {
        checkDigest(changes.getRange(), member.getVersion(), member.getDigest());
      }
      NamespaceCommand.Verify.Builder verify =
          NamespaceCommand.Verify.newBuilder()
              .addAllMembers(members.keySet())
              .setVoterCount(status.voterIds().size())
              .setRange(changes.getRange())
              .setReceipts(changes.getReceipts());
      commitRange(NamespaceCommand.newBuilder().setVerify(verify), changes.getRange());
      checkReplicaDigest(changes.getRange());
    } else {
      restageCopy(changes.getVersion());
      move.getConvergence()
          .recordObsoleteRestore(
              move.getTransferredBytes() - startBytes, System.nanoTime() - startNanos);
    }
    return changes;
  }

  private GetChangesResponse fetchChanges(long baseVersion, boolean includeReceipts)
      throws IOException {
    // An idle store is closed, and opening it takes time proportional to its size.
    var _ = readReplicaState();
    Stopwatch sinceRequest = Stopwatch.createStarted();
    GetChangesResponse changes = move.fetchChanges(baseVersion, includeReceipts);
    if (changes.getGateClosed()) {
      sinceGateClosed = sinceRequest;
    }
    return changes;
  }

  /** Lets the members overwrite their replicas. A rejection means that the copy has advanced. */
  private void restageCopy(long sourceVersion) throws IOException {
    group.propose(
        NamespaceCommand.newBuilder()
            .setCopy(replica.getId())
            .setRestage(NamespaceCommand.Restage.newBuilder().setSourceVersion(sourceVersion)));
  }

  private void commitRange(NamespaceCommand.Builder command, ChangeRange range) throws IOException {
    CommandResult committed = group.propose(command.setCopy(replica.getId()));
    if (!committed.getRejection().isEmpty()) {
      throw new IOException(committed.getRejection());
    }
    move.addTransferredBytes(range.getSerializedSize());
  }

  private void checkReplicaDigest(ChangeRange range) throws IOException {
    VersionedDigest state = readReplicaState();
    if (state != null) {
      checkDigest(range, state.version(), state.digest().toBytes());
    }
  }

  /** Returns null if the leader's replica is incomplete. A member that verified it repairs it. */
  private @Nullable VersionedDigest readReplicaState() throws IOException {
    if (replica.getFlushedVersion() < 0 || replica.getFault().isPresent()) {
      return null;
    }
    try (ReplicaHandle handle = replica.acquireHandle()) {
      return handle.getStore().getVersionedDigest();
    }
  }

  private static void checkDigest(ChangeRange range, long version, ByteString digest)
      throws PermanentTransferException {
    if (version == range.getBaseVersion() + range.getChangesCount()
        && !digest.equals(range.getDigest())) {
      throw new PermanentTransferException(
          "the destination's digest differs from the source's at version " + version);
    }
  }
}
