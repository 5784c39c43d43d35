package dev.mover.faults.simulator;

import dev.mover.protocol.Change;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.GetChangesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.Remainders;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.transfer.Convergence;
import dev.mover.protocol.transfer.TransferFailure;
import dev.mover.protocol.transfer.TransferRoundProcedure;
import dev.mover.protocol.transfer.TransferRoundProcedure.Action;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Performs the actions of one {@link TransferRoundProcedure} as the destination's leader. */
final class SimulatedTransferRound {
  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final Network network;
  private final NamespaceLog log;
  private final CopyId id;
  private final CopyRecord initialRecord;
  private final TransferRoundProcedure procedure;
  private final Consumer<Reply> respond;

  SimulatedTransferRound(
      SimulatedCluster cluster,
      NamespaceLog log,
      CopyId id,
      boolean appendOnly,
      Consumer<Reply> respond) {
    this.cluster = cluster;
    this.loop = cluster.getLoop();
    this.network = cluster.getNetwork();
    this.log = log;
    this.id = id;
    this.initialRecord = log.getRecord(id);
    this.procedure = new TransferRoundProcedure(id, appendOnly, new Convergence());
    this.respond = respond;
  }

  void performNextAction() {
    switch (procedure.planNext(log.getRecord(id), loop.getTimeNanos())) {
      case Action.FetchChanges(long baseVersion, boolean includeReceipts) ->
          fetchChanges(
              (int) baseVersion,
              includeReceipts,
              /* isSnapshot= */ false,
              changes -> {
                procedure.acceptChanges(changes);
                performNextAction();
              });
      case Action.CopyInBulk _ ->
          fetchChanges(0, /* includeReceipts= */ false, /* isSnapshot= */ true, this::copySnapshot);
      case Action.Propose(NamespaceCommand command) ->
          log.proposeCommand(
              command,
              result -> {
                procedure.acceptResult(result, loop.getTimeNanos());
                performNextAction();
              });
      case Action.ReadReplica _ -> {
        CopyFiles files = log.getFiles(id);
        procedure.acceptReplica(
            files.isComplete() ? files.getChanges().size() : -1, files.getDigest());
        performNextAction();
      }
      case Action.Finish(TransferRoundResponse outcome) -> sendResponse(outcome);
    }
  }

  private void copySnapshot(GetChangesResponse snapshot) {
    new SimulatedBulkCopy(
            cluster,
            log,
            id,
            snapshot.getRange().getChangesList(),
            outcome -> {
              procedure.acceptBulkCopy(outcome);
              performNextAction();
            })
        .startNextAttempt();
  }

  private void fetchChanges(
      int baseVersion,
      boolean includeReceipts,
      boolean isSnapshot,
      Consumer<GetChangesResponse> onChanges) {
    Runnable failRound =
        () -> {
          procedure.acceptFailure(
              TransferFailure.createTransient("the source is unavailable or not pinned"));
          performNextAction();
        };
    network.<Optional<GetChangesResponse>>sendRequest(
        initialRecord.getPredecessor().getNamespace(),
        reply -> {
          Optional<GetChangesResponse> changes = readSource(baseVersion, includeReceipts);
          if (isSnapshot || changes.isEmpty()) {
            reply.accept(changes);
          } else {
            serveChanges(baseVersion, changes.get(), reply);
          }
        },
        changes -> changes.ifPresentOrElse(onChanges, failRound),
        failRound);
  }

  /** A sealed source has only its remainder, as after a restart of all its members. */
  private void serveChanges(
      int baseVersion, GetChangesResponse changes, Consumer<Optional<GetChangesResponse>> reply) {
    NamespaceLog source = getSourceLog();
    CopyRecord record = source.getRecord(Copies.getPredecessorId(initialRecord));
    Optional<ChangeRange> remainder = source.getState().findRemainder(record.getId(), baseVersion);
    GetChangesResponse response;
    if (remainder.isPresent()) {
      response = changes.toBuilder().setRange(remainder.get()).build();
    } else if (record.hasSuccessor() && changes.getRange().getChangesCount() > 0) {
      response = changes.toBuilder().clearRange().build();
    } else {
      response = injectSourceFault(changes);
    }
    Remainders.planExpiry(record, response)
        .ifPresentOrElse(
            expiry ->
                source.proposeCommand(
                    expiry,
                    result ->
                        reply.accept(
                            Optional.of(response).filter(_ -> result.getRejection().isEmpty()))),
            () -> reply.accept(Optional.of(response)));
  }

  private NamespaceLog getSourceLog() {
    return cluster.getNamespace(initialRecord.getPredecessor().getNamespace()).getLog();
  }

  private Optional<GetChangesResponse> readSource(int baseVersion, boolean includeReceipts) {
    NamespaceLog source = getSourceLog();
    CopyRecord record = source.getRecord(Copies.getPredecessorId(initialRecord));
    if (record.getPinEpoch() != id.getEpoch()) {
      return Optional.empty();
    }
    CopyFiles files = source.getFiles(record.getId());
    List<Change> changes = files.getChanges();
    GetChangesResponse.Builder response =
        GetChangesResponse.newBuilder().setVersion(record.getVersion());
    if (baseVersion > changes.size()) {
      // A stale round has read the destination's replicas after their activation.
      InvariantViolation.checkInvariant(
          record.hasSuccessor() || cluster.hasLostEntries(),
          "a destination is ahead of its unsealed source",
          record);
      return Optional.of(response.build());
    }
    response
        .getRangeBuilder()
        .setBaseVersion(baseVersion)
        .addAllChanges(changes.subList(baseVersion, changes.size()))
        .setDigest(files.getDigest())
        .setAttributes(record.getAttributes());
    if (includeReceipts) {
      response.setReceipts(
          source.getState().getReceipts(record.getId()).getHistory(record.getVersion()));
    }
    return Optional.of(response.build());
  }

  /** A source defers changes under a bandwidth limit, and loses them when it restarts. */
  private GetChangesResponse injectSourceFault(GetChangesResponse changes) {
    if (network.drawFault(0.05)) {
      return GetChangesResponse.newBuilder().setDeferred(true).build();
    }
    return changes.getRange().getChangesCount() > 0 && network.drawFault(0.2)
        ? changes.toBuilder().clearRange().build()
        : changes;
  }

  private void sendResponse(TransferRoundResponse outcome) {
    InvariantViolation.checkInvariant(
        !outcome.getFailure().contains("digest differs") || cluster.hasLostEntries(),
        "a transfer altered its copy",
        outcome);
    // A poll that ends before the round does has no outcome.
    TransferRoundResponse.Builder response =
        network.drawFault(0.2) ? TransferRoundResponse.newBuilder() : outcome.toBuilder();
    respond.accept(new Reply.TransferReply(response.setRecord(log.getRecord(id)).build()));
  }
}
