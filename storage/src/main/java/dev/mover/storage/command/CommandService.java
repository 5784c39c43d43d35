package dev.mover.storage.command;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.Digest;
import dev.mover.protocol.ExecuteBatchRequest;
import dev.mover.protocol.ExecuteBatchResponse;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.RestoreProgress;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.RecoveryRules;
import dev.mover.protocol.recovery.NamespaceReconciler;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.RestoreRequest;
import dev.mover.storage.reclaim.ReclaimService;
import dev.mover.storage.reclaim.ReportCollector;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaLayout;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.state.NamespaceState;
import dev.mover.storage.transfer.RemainderService;
import dev.mover.storage.transfer.SealService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Proposes the commands of coordinators and gateways, adding what only the leader can know. */
public final class CommandService {
  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;
  private final ReportCollector inspections;
  private final ReclaimService reclaims;
  private final RetentionTimers retentionTimers;
  private final SealService seals;
  private final RemainderService remainders;

  public CommandService(
      NamespaceGroup group,
      NamespaceState state,
      ReportCollector inspections,
      NamespaceLocator namespaces,
      RetentionTimers retentionTimers,
      RemainderService remainders) {
    this.remainders = remainders;
    this.seals = new SealService(group, state.getReplicas(), namespaces);
    this.retentionTimers = retentionTimers;
    this.reclaims = new ReclaimService(group, inspections, namespaces);
    this.group = group;
    this.state = state;
    this.replicas = state.getReplicas();
    this.inspections = inspections;
  }

  public CommandResult handleCommand(NamespaceCommand request)
      throws IOException, InterruptedException {
    CopyId id = request.getCopy();
    NamespaceCommand.Builder command = prepareCommand(request);
    switch (request.getOperationCase()) {
      case CREATE -> checkSpec(request.getCreate().getSpec());
      case STAGE_FORK -> {
        checkSpec(request.getStageFork().getSpec());
        checkValid(
            command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4,
            "a copy needs every member of the namespace to be upgraded");
      }
      case PIN, STAGE, SEAL, ACTIVATE, RETIRE -> {
        return seals.isBusySeal(command)
            ? seals.sealBusyCopy(command)
            : proposeMoveSteps(List.of(completeMoveStep(command))).getFirst();
      }

      case RECLAIM -> {
        return reclaims.reclaimCopy(command.build());
      }
      case RESOLVE ->
          command
              .getResolveBuilder()
              .clearCurrentReports()
              .addAllCurrentReports(inspectCopy(id).getReportsList());
      case KEEP_REPLICA ->
          checkValid(
              command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4,
              "KeepReplica needs every member of the namespace to be upgraded");
      case RECOVER -> {
        return recoverCopy(command);
      }
      case SUPERSEDE ->
          checkValid(
              command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4,
              "SUPERSEDE needs every member of the namespace to be upgraded");
      case PAUSE, RESUME, ABORT, DISCARD, SET_NAME, STORE_BACKUP -> {}
      case QUARANTINE, PURGE -> {
        return Objects.requireNonNull(endRetentions(List.of(command.build())).get(id));
      }
      case WRITE,
          RESTAGE,
          EXPIRE_CHANGES,
          VERIFY,
          APPEND,
          FAST_FORWARD,
          FINISH_FORK,
          SET_RECOVERY_FENCE,
          MARK_CLOSED_BEFORE_RECOVERY,
          RECORD_SEAL_CHECK,
          OPERATION_NOT_SET ->
          checkValid(false, "only the leader proposes " + request.getOperationCase());
    }
    return group.propose(command);
  }

  public ExecuteBatchResponse handleBatch(ExecuteBatchRequest batch)
      throws IOException, InterruptedException {
    group.checkLeader();
    ExecuteBatchResponse.Builder response = ExecuteBatchResponse.newBuilder();
    List<NamespaceCommand.Builder> commands = new ArrayList<>();
    List<ExecuteBatchResponse.Outcome.Builder> outcomes = new ArrayList<>();
    Map<Integer, CompletableFuture<ExecuteBatchResponse.Outcome>> busySeals = new HashMap<>();
    for (NamespaceCommand request : batch.getCommandsList()) {
      ExecuteBatchResponse.Outcome.Builder outcome = response.addOutcomesBuilder();
      try {
        NamespaceCommand.Builder command = prepareCommand(request);
        if (seals.isBusySeal(command)) {
          busySeals.put(
              response.getOutcomesCount() - 1,
              CompletableFuture.supplyAsync(() -> sealBusyCopy(command), WorkerThreads::startTask));
        } else {
          commands.add(completeMoveStep(command));
          outcomes.add(outcome);
        }
      } catch (IOException e) {
        outcome.setFailure(String.valueOf(e.getMessage()));
      }
    }
    List<CommandResult> results = proposeMoveSteps(commands);
    for (int index = 0; index < results.size(); index++) {
      outcomes.get(index).setResult(results.get(index));
    }
    busySeals.forEach((index, outcome) -> response.setOutcomes(index, outcome.join()));
    return response.build();
  }

  /** Runs beside the rest of its batch, so that the writers wait for no other copy. */
  private ExecuteBatchResponse.Outcome sealBusyCopy(NamespaceCommand.Builder command) {
    ExecuteBatchResponse.Outcome.Builder outcome = ExecuteBatchResponse.Outcome.newBuilder();
    try {
      return outcome.setResult(seals.sealBusyCopy(command)).build();
    } catch (IOException e) {
      return outcome.setFailure(String.valueOf(e.getMessage())).build();
    }
  }

  private NamespaceCommand.Builder prepareCommand(NamespaceCommand request) throws IOException {
    String id = Copies.formatId(request.getCopy());
    checkValid(
        request.hasStoreBackup() || ReplicaLayout.parseName(id).isPresent(),
        "malformed copy id " + id);
    group.checkLeader();
    if (NamespaceReconciler.needsSealCheck(request)) {
      state.requireSealCheck();
    }
    return request.toBuilder().setFeatureLevel(group.getStatus().featureLevel());
  }

  /** Accepts the commands of a move that needs no pause. */
  @CanIgnoreReturnValue
  private NamespaceCommand.Builder completeMoveStep(NamespaceCommand.Builder command)
      throws IOException, InterruptedException {
    if (command.hasStage()) {
      checkSpec(command.getStage().getSpec());
    } else if (command.hasSeal()) {
      seals.completeSeal(command);
    } else if (command.hasActivate()) {
      remainders.prepareActivation(command);
    } else if (!Copies.isBatchable(command)) {
      checkValid(false, "a batch cannot include " + command.getOperationCase());
    }
    return command;
  }

  /** See {@link StorageMethods#RECLAIM_BATCH}. */
  public ExecuteBatchResponse handleReclaimBatch(ExecuteBatchRequest batch) throws IOException {
    checkValid(batch.getCommandsCount() > 0, "the batch is empty");
    NamespaceCommand first = batch.getCommands(0);
    List<NamespaceCommand> commands = new ArrayList<>();
    for (NamespaceCommand request : batch.getCommandsList()) {
      checkValid(
          first.hasQuarantine() ? request.hasQuarantine() : request.getReclaim().hasCurrent(),
          "a batch must have only Quarantines, or only Reclaims with a current copy");
      commands.add(prepareCommand(request).build());
    }
    Map<CopyId, CommandResult> results =
        first.hasQuarantine()
            ? endRetentions(commands)
            : reclaims.reclaimSmallCopies(commands, first.getReclaim().getCurrent().getNamespace());
    ExecuteBatchResponse.Builder response = ExecuteBatchResponse.newBuilder();
    for (NamespaceCommand command : commands) {
      ExecuteBatchResponse.Outcome.Builder outcome = response.addOutcomesBuilder();
      Optional.ofNullable(results.get(command.getCopy())).ifPresent(outcome::setResult);
    }
    return response.build();
  }

  /** The guard compares wall clocks. This member's running time must also cover the retention. */
  private Map<CopyId, CommandResult> endRetentions(List<NamespaceCommand> commands)
      throws IOException {
    if (commands.stream().anyMatch(CommandService::hasRetention)) {
      // A new leader may not have applied the close or the Retire that the command follows.
      group.getLog().awaitReadIndex();
    }
    Map<CopyId, CommandResult> results = new HashMap<>();
    List<NamespaceCommand.Builder> dueCommands = new ArrayList<>();
    for (NamespaceCommand command : commands) {
      findRetentionRejection(command)
          .ifPresentOrElse(
              rejection -> results.put(command.getCopy(), rejection),
              () -> dueCommands.add(command.toBuilder()));
    }
    Streams.forEachPair(
        dueCommands.stream().map(NamespaceCommand.Builder::getCopy),
        group.proposeAll(dueCommands).stream(),
        results::put);
    return results;
  }

  private Optional<CommandResult> findRetentionRejection(NamespaceCommand command)
      throws IOException {
    if (!hasRetention(command)) {
      return Optional.empty();
    }
    CopyRecord copy = state.getRecords().getRecord(command.getCopy());
    long remainingMillis =
        retentionTimers.getRemainingMillis(copy, getRetentionMillis(command, copy));
    if (remainingMillis == 0) {
      return Optional.empty();
    }
    return Optional.of(
        CommandResult.newBuilder()
            .setRecord(copy)
            .setRejection(
                "its retention counts only the running time of node %s, and ends in %d min"
                    .formatted(group.getNodeId(), Math.ceilDiv(remainingMillis, 60_000)))
            .build());
  }

  private static boolean hasRetention(NamespaceCommand command) {
    return command.getQuarantine().getNotBeforeMillis() != 0
        || command.getPurge().getNotBeforeMillis() != 0;
  }

  private static long getRetentionMillis(NamespaceCommand command, CopyRecord copy) {
    if (command.hasQuarantine()) {
      return command.getQuarantine().getNotBeforeMillis() - copy.getRetiredAtMillis();
    }
    return command.getPurge().getRetentionMillis();
  }

  /** Lets the writes that wait for a copy share the commit of its Activate, or use the next one. */
  private List<CommandResult> proposeMoveSteps(List<NamespaceCommand.Builder> commands)
      throws IOException {
    List<Replica> activatedReplicas = new ArrayList<>();
    for (NamespaceCommand.Builder command : commands) {
      Replica replica =
          command.hasActivate() ? replicas.findReplica(command.getCopy()).orElse(null) : null;
      if (replica != null) {
        CommandResult prediction = Copies.predictResult(replica.getRecord(), command.build());
        if (prediction.getRejection().isEmpty()) {
          replica.setPendingActivation(prediction.getRecord());
          activatedReplicas.add(replica);
        }
      }
    }
    try {
      return Streams.zip(
              commands.stream(),
              group.proposeAll(commands).stream(),
              CommandService::acceptRepetition)
          .toList();
    } finally {
      activatedReplicas.forEach(replica -> replica.setPendingActivation(null));
    }
  }

  /** The source's leader usually precedes the coordinator, whose move may stay in its batch. */
  private static CommandResult acceptRepetition(
      NamespaceCommand.Builder command, CommandResult result) {
    return command.hasActivate() && Copies.wasActivated(result.getRecord())
        ? result.toBuilder().clearRejection().build()
        : result;
  }

  /** The coordinator repeats a rejected Recover, while the members repair their replicas. */
  private CommandResult recoverCopy(NamespaceCommand.Builder command) throws IOException {
    if (command.getRecover().getIsFromOldCopy()) {
      return group.propose(command);
    }
    InspectResponse inspection =
        inspections.inspectCopy(
            InspectRequest.newBuilder()
                .setCopy(command.getCopy())
                .setDepth(InspectRequest.Depth.LOCATION)
                .build());
    CopyRecord record = inspection.getRecord();
    Optional<String> obstacle = RecoveryRules.findObstacle(record, inspection.getReportsList());
    if (obstacle.isEmpty()) {
      return group.propose(command);
    }
    Optional<NamespaceCommand.FastForward> fastForward =
        RecoveryRules.planFastForward(record, inspection.getReportsList(), command.getRecover());
    Optional<RecoveryRules.CatchUp> catchUp =
        RecoveryRules.planCatchUp(record, inspection.getReportsList());
    String rejection = obstacle.get();
    if (fastForward.isPresent()) {
      record = group.propose(command.setFastForward(fastForward.get())).getRecord();
    } else if (catchUp.isPresent()) {
      rejection = pollCatchUp(record.getId(), catchUp.get());
    }
    return CommandResult.newBuilder().setRecord(record).setRejection(rejection).build();
  }

  /** Starts {@code catchUp} unless it is running, and describes its state. */
  private String pollCatchUp(CopyId id, RecoveryRules.CatchUp catchUp) throws RpcException {
    RestoreRequest request =
        RestoreRequest.newBuilder()
            .setCopy(id)
            .setPeer(group.getMember(catchUp.senderId()))
            .setMinimumVersion(catchUp.version())
            .build();
    RestoreProgress progress =
        group
            .getClient()
            .call(
                group.getMember(catchUp.receiverId()).getAddress(),
                PeerMethods.RESTORE_REPLICA,
                request,
                NamespaceGroup.CALL_TIMEOUT);
    return "the recovery waits for node %s to copy version %d from node %s%s"
        .formatted(
            catchUp.receiverId(),
            catchUp.version(),
            catchUp.senderId(),
            progress.getFinished() && !progress.getFailure().isEmpty()
                ? ": " + progress.getFailure()
                : "");
  }

  private InspectResponse inspectCopy(CopyId id) throws IOException {
    return inspections.inspectCopy(
        InspectRequest.newBuilder().setCopy(id).setDepth(InspectRequest.Depth.DIGEST).build());
  }

  private static void checkSpec(ResourceSpec spec) throws RpcException {
    checkValid(
        spec.getKind() == ResourceKind.REPOSITORY
            || (spec.getKind() == ResourceKind.VOLUME && spec.getVolumeSizeBytes() > 0),
        "invalid resource kind " + spec.getKind() + " or size " + spec.getVolumeSizeBytes());
    checkValid(
        spec.getKind() != ResourceKind.VOLUME
            || spec.getVolumeHashKey().size() == Digest.HASH_KEY_BYTES,
        "a volume needs a hash key of " + Digest.HASH_KEY_BYTES + " bytes");
  }

  private static void checkValid(boolean condition, String message) throws RpcException {
    if (!condition) {
      throw new RpcException(RpcException.Status.INVALID, message);
    }
  }
}
