package dev.mover.faults.simulator;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CatchUpResponse;
import dev.mover.protocol.Change;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReceiptHistory;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.Reply;
import java.util.List;
import java.util.function.Consumer;

/**
 * One round of a transfer at the destination's leader: reads the source, then Append, Restage or
 * Verify.
 */
final class TransferRound {
  private record SourceSnapshot(
      CopyRecord record, List<Change> changes, ByteString digest, ReceiptHistory receipts) {}

  private final SimulatedCluster cluster;
  private final NamespaceLog log;
  private final CopyId id;
  private final boolean appendOnly;
  private final Consumer<Reply> respond;

  TransferRound(
      SimulatedCluster cluster,
      NamespaceLog log,
      CopyId id,
      boolean appendOnly,
      Consumer<Reply> respond) {
    this.cluster = cluster;
    this.log = log;
    this.id = id;
    this.appendOnly = appendOnly;
    this.respond = respond;
  }

  void startRound() {
    CopyRecord destination = log.getRecord(id);
    Route source = destination.getPredecessor();
    if (destination.getState() != CopyState.STAGING) {
      failRound("the copy is not STAGING");
    } else if (cluster.getNetwork().drawFault(0.01)) {
      sendResponse(
          CatchUpResponse.newBuilder().setFailure("the disk is full").setFailureIsPermanent(true));
    } else {
      cluster
          .getNetwork()
          .<SourceSnapshot>sendRequest(
              source.getNamespace(),
              reply -> reply.accept(readSource(source)),
              snapshot -> proposeEntry(destination, snapshot),
              () -> failRound("the source does not answer"));
    }
  }

  private SourceSnapshot readSource(Route route) {
    NamespaceLog source = cluster.getNamespace(route.getNamespace()).getLog();
    CopyRecord record = source.getRecord(Copies.createId(id.getResourceId(), route.getEpoch()));
    CopyFiles files = source.getFiles(record.getId());
    return new SourceSnapshot(
        record,
        List.copyOf(files.getChanges()),
        files.getDigest(),
        source.getState().getReceipts(record.getId()).getHistory(record.getVersion()));
  }

  /** {@code destination} is stale by one round trip, and other rounds may have run meanwhile. */
  private void proposeEntry(CopyRecord destination, SourceSnapshot source) {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(id);
    if (source.record().getPinEpoch() != id.getEpoch()) {
      failRound("the source is not pinned");
    } else if (Copies.isVerified(destination)) {
      ChangeRange range = createRange(source, (int) destination.getVersion());
      proposeRange(command.setAppend(range), range);
    } else if (appendOnly || !restoreFiles(destination, source)) {
      failRound("the bulk copy is incomplete");
    } else {
      scheduleDelayedRestores(source);
      ChangeRange range = createRange(source, log.getFiles(id).getChanges().size());
      command
          .getVerifyBuilder()
          .addAllMembers(CopyFiles.MEMBERS)
          .setVoterCount(CopyFiles.MEMBERS.size())
          .setRange(range)
          .setReceipts(source.receipts());
      proposeRange(command, range);
    }
  }

  /** A deposed leader's restore request reaches the members later, whatever the record then is. */
  private void scheduleDelayedRestores(SourceSnapshot source) {
    cluster
        .getLoop()
        .scheduleAction(
            cluster.getNetwork().drawDelayMillis(),
            () -> {
              if (log.getRecord(id).getState() == CopyState.STAGING
                  && cluster.getNetwork().drawFault(0.95)) {
                var _ = restoreFiles(log.getRecord(id), source);
                scheduleDelayedRestores(source);
              }
            });
  }

  /** Returns whether the files are complete, at a version that {@code source} has reached. */
  private boolean restoreFiles(CopyRecord destination, SourceSnapshot source) {
    CopyFiles files = log.getFiles(id);
    if (!files.isComplete() || !Copies.retainsReplica(destination, files.getChanges().size())) {
      if (cluster.getNetwork().drawFault(0.2)) {
        cluster.getLoop().recordEvent(log.getName(), "fault: interrupted restore", id);
        files.invalidateFiles();
      } else {
        files.restoreSnapshot(source.changes());
      }
    }
    return files.isComplete() && files.getChanges().size() <= source.changes().size();
  }

  private static ChangeRange createRange(SourceSnapshot source, int baseVersion) {
    return ChangeRange.newBuilder()
        .setBaseVersion(baseVersion)
        .addAllChanges(source.changes().subList(baseVersion, source.changes().size()))
        .setDigest(source.digest())
        .setAttributes(source.record().getAttributes())
        .build();
  }

  private void proposeRange(NamespaceCommand.Builder command, ChangeRange range) {
    // A source that restarted has lost its recent changes, so the bulk copy is repeated.
    if (range.getChangesCount() > 0 && cluster.getNetwork().drawFault(0.2)) {
      command
          .getRestageBuilder()
          .setSourceVersion(range.getBaseVersion() + range.getChangesCount());
    }
    log.proposeCommand(
        command.build(),
        result ->
            sendResponse(
                CatchUpResponse.newBuilder()
                    .setFailure(result.getRejection())
                    .setCaughtUp(
                        result.getRejection().isEmpty()
                            && !command.hasRestage()
                            && !cluster.getNetwork().drawFault(0.2))));
  }

  private void failRound(String failure) {
    sendResponse(CatchUpResponse.newBuilder().setFailure(failure));
  }

  private void sendResponse(CatchUpResponse.Builder response) {
    respond.accept(new Reply.TransferReply(response.setRecord(log.getRecord(id)).build()));
  }
}
