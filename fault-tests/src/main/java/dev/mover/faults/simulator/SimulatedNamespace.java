package dev.mover.faults.simulator;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.Route;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReceiptLog;
import dev.mover.protocol.namespace.Remainders;
import dev.mover.protocol.plan.CurrentCopyCheck;
import dev.mover.protocol.recovery.NamespaceReconciler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A namespace's leader: the requests that it serves, and the steps that it takes by itself. */
final class SimulatedNamespace {
  static final Duration MAX_PAUSE = Duration.ofSeconds(2);

  private final String name;
  private final SimulatedCluster cluster;
  private final SkewedClock clock;
  private NamespaceLog log;

  SimulatedNamespace(String name, SimulatedCluster cluster, NamespaceLog log) {
    this.name = name;
    this.cluster = cluster;
    this.log = log;
    this.clock = cluster.createClock();
  }

  String getName() {
    return name;
  }

  NamespaceLog getLog() {
    return log;
  }

  void recoverFrom(NamespaceLog survivor) {
    log = log.rebuildFrom(survivor);
  }

  void executeCommand(NamespaceCommand request, Consumer<CommandResult> respond) {
    if (log.isAwaitingSealCheck() && NamespaceReconciler.needsSealCheck(request)) {
      return;
    }
    NamespaceCommand.Builder command =
        request.toBuilder()
            .setTimeMillis(clock.getTimeMillis())
            .setFeatureLevel(cluster.getFeatureLevel());
    CopyFiles files = log.getFiles(request.getCopy());
    if (request.hasSeal()) {
      completeSeal(command.getSealBuilder(), log.getRecord(request.getCopy()), files);
    } else if (Remainders.isLacking(log.getRecord(request.getCopy()), request.getActivate())) {
      cluster.getLoop().recordEvent(name, "remainder fetched", request.getCopy());
      NamespaceLog roundLog = log;
      new SimulatedTransferRound(
              cluster,
              roundLog,
              request.getCopy(),
              /* appendOnly= */ true,
              _ -> roundLog.proposeCommand(command.build(), respond))
          .performNextAction();
      return;
    } else if (request.hasReclaim()) {
      Optional<String> rejection = checkCurrentCopy(request);
      if (rejection.isPresent()) {
        respond.accept(
            CommandResult.newBuilder()
                .setRecord(log.getRecord(request.getCopy()))
                .setRejection(rejection.get())
                .build());
        return;
      }
      command
          .getReclaimBuilder()
          .addAllMembers(CopyFiles.MEMBERS)
          .addAllReports(files.inspectReplicas(InspectRequest.Depth.DIGEST));
    } else if (request.hasResolve()) {
      command
          .getResolveBuilder()
          .addAllCurrentReports(files.inspectReplicas(InspectRequest.Depth.DIGEST));
    }
    log.proposeCommand(command.build(), respond);
  }

  /** A leader lacks the remainder after a restart, and omits one that is too large. */
  private void completeSeal(
      NamespaceCommand.Seal.Builder seal, CopyRecord record, CopyFiles files) {
    List<Change> changes = files.getChanges();
    int baseVersion = (int) seal.getVersion();
    seal.setSourceDigest(files.getDigest()).setRequiresNoRecoveryFence(true);
    if (!Copies.isPinnedBy(record, seal.getDestination().getEpoch())
        || !Remainders.isAllowed(record, baseVersion)
        || baseVersion >= changes.size()
        || cluster.getNetwork().drawFault(0.3)) {
      return;
    }
    CopyFiles base = new CopyFiles();
    base.restoreSnapshot(changes.subList(0, baseVersion));
    seal.setSourceDigest(base.getDigest())
        .getRemainderBuilder()
        .setBaseVersion(baseVersion)
        .addAllChanges(changes.subList(baseVersion, changes.size()))
        .setDigest(files.getDigest())
        .setAttributes(record.getAttributes());
    if (seal.getSourceDigest().equals(seal.getDigest())) {
      sendRemainder(record.getId().getResourceId(), seal.getDestination(), seal.getRemainder());
    }
  }

  private void sendRemainder(String resourceId, Route route, ChangeRange remainder) {
    cluster
        .getNetwork()
        .sendRequest(
            route.getNamespace(),
            _ -> {
              NamespaceLog destination = cluster.getNamespace(route.getNamespace()).getLog();
              Remainders.createAppend(
                      destination.getRecord(Copies.createId(resourceId, route.getEpoch())),
                      remainder)
                  .ifPresent(append -> destination.proposeCommand(append, _ -> {}));
            },
            _ -> {},
            () -> {});
  }

  InspectResponse inspectCopy(CopyId id) {
    InspectResponse.Builder response = InspectResponse.newBuilder().setRecord(log.getRecord(id));
    CopyState state = response.getRecord().getState();
    if (state != CopyState.DELETED && state != CopyState.ABSENT) {
      return response
          .addAllReports(log.getFiles(id).inspectReplicas(InspectRequest.Depth.CONTENT))
          .build();
    }
    for (String member : CopyFiles.MEMBERS) {
      response
          .addReportsBuilder()
          .setNodeId(member)
          .setCondition(ReplicaReport.Condition.MISSING)
          .setHasNoFiles(true);
    }
    return response.build();
  }

  AccessResponse serveRead(CopyId id) {
    CopyRecord record = log.getRecord(id);
    return createResponse(Admission.checkRead(record, 0), record, ByteString.EMPTY);
  }

  void serveWrite(WriteRequest request, Consumer<AccessResponse> respond) {
    if (log.isAwaitingSealCheck()) {
      return;
    }
    CopyRecord record = log.getRecord(request.getCredential().getCopy());
    ReceiptLog receipts = log.getState().getReceipts(record.getId());
    switch (Admission.checkWrite(record, receipts, request, clock.getTimeMillis())) {
      case Admission.Refused(AccessResponse.Status status) ->
          respond.accept(createResponse(status, record, ByteString.EMPTY));
      case Admission.Replayed(Receipt receipt) -> {
        cluster.getLoop().recordEvent(name, "write deduplicated", request);
        respond.accept(createResponse(AccessResponse.Status.OK, record, receipt.getOutcome()));
      }
      case Admission.Accepted(Attributes attributes) ->
          log.proposeCommand(
              createWrite(record, request, attributes),
              result ->
                  respond.accept(
                      createResponse(
                          result.getRejection().isEmpty()
                              ? AccessResponse.Status.OK
                              : AccessResponse.Status.RETRY,
                          result.getRecord(),
                          attributes.toByteString())));
    }
  }

  /** Ends every pause. It is called at random times, which covers every clock rate. */
  void expirePauses() {
    for (CopyRecord copy : log.listRecords(record -> record.getState() == CopyState.PAUSED)) {
      NamespaceCommand.Builder resume = NamespaceCommand.newBuilder().setCopy(copy.getId());
      resume.getResumeBuilder().setPauseNumber(copy.getPauseNumber());
      executeCommand(resume.build(), _ -> {});
    }
  }

  void activateSuccessors() {
    log.listRecords(record -> record.getState() == CopyState.SEALED)
        .forEach(cluster::sendActivation);
  }

  /** Returns the leader's rejection of {@code reclaim}. */
  private Optional<String> checkCurrentCopy(NamespaceCommand reclaim) {
    String resourceId = reclaim.getCopy().getResourceId();
    return CurrentCopyCheck.findRejection(
        reclaim.getReclaim(),
        route ->
            cluster
                .getNamespace(route.getNamespace())
                .inspectCopy(Copies.createId(resourceId, route.getEpoch())));
  }

  private static NamespaceCommand createWrite(
      CopyRecord record, WriteRequest request, Attributes attributes) {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(record.getId());
    Change.Builder change =
        command.getWriteBuilder().setBaseVersion(record.getVersion()).addChangesBuilder();
    change
        .getReceiptBuilder()
        .setRequestId(request.getRequestId())
        .setVersion(record.getVersion() + 1)
        .setOutcome(attributes.toByteString());
    if (request.getOperation() == WriteRequest.Operation.CONTENT) {
      change.setBody(request.getRequestId());
    } else {
      change.setAttributes(attributes);
    }
    return command.build();
  }

  private static AccessResponse createResponse(
      AccessResponse.Status status, CopyRecord record, ByteString outcome) {
    return AccessResponse.newBuilder()
        .setStatus(status)
        .setRecord(record)
        .setOutcome(outcome)
        .build();
  }
}
