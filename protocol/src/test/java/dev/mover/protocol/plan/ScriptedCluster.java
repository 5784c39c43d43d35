package dev.mover.protocol.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.Change;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.Digest;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.directory.InMemoryKeyValueStore;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.protocol.namespace.ReceiptLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** One resource in the production state machines. A test applies each step by hand. */
final class ScriptedCluster {
  static final String RESOURCE_ID = "a".repeat(32);
  static final ByteString DIGEST = Digest.EMPTY.toBytes();
  static final MovePolicy MOVE_POLICY =
      new MovePolicy(Duration.ofMillis(500), Duration.ofSeconds(20), Duration.ofSeconds(60));

  private DirectoryStateMachine directory = new DirectoryStateMachine(new InMemoryKeyValueStore());
  private final Map<String, NamespaceStateMachine> namespaces = new HashMap<>();
  final Set<String> unreachableNamespaces = new HashSet<>();
  final Set<String> laggingNamespaces = new HashSet<>();
  final Set<String> modifiedNamespaces = new HashSet<>();
  ByteString sourceDigest = DIGEST;
  int featureLevel = FeatureLevel.CURRENT;
  long nowMillis = 1_000;
  long coordinatorSkewMillis;
  private int moveCount;

  /** Reserves the resource in ns-1. */
  ScriptedCluster() {
    updateDirectory(command -> command.getInitializeBuilder().setDirectoryId("a"));
    for (String name : List.of("ns-1", "ns-2", "ns-3")) {
      namespaces.put(name, new NamespaceStateMachine());
      updateDirectory(
          command ->
              command
                  .getRegisterNamespaceBuilder()
                  .setNamespace(name)
                  .addMembers(NodeAddress.newBuilder().setNodeId(name).setAddress(name + ":1")));
    }
    updateDirectory(
        command ->
            command
                .getReserveNameBuilder()
                .setResourceId(RESOURCE_ID)
                .setName("acme/web")
                .setNamespace("ns-1")
                .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY)));
  }

  static ScriptedCluster createWithResource() {
    ScriptedCluster cluster = new ScriptedCluster();
    cluster.updateFirstCopy(
        command ->
            command
                .setFeatureLevel(FeatureLevel.CURRENT)
                .getCreateBuilder()
                .setName("acme/web")
                .setSpec(cluster.getResource().getSpec()));
    cluster.updateDirectory(command -> command.getCommitCreateBuilder().setResourceId(RESOURCE_ID));
    return cluster;
  }

  MoveRecord beginMove(String destination, boolean hold) {
    String moveId = "move-" + ++moveCount;
    return updateDirectory(
            command ->
                command
                    .getBeginMoveBuilder()
                    .setMoveId(moveId)
                    .setResourceId(RESOURCE_ID)
                    .setDestination(destination)
                    .setHold(hold))
        .getMove();
  }

  MoveProcedure createProcedure(MoveRecord move) {
    return new MoveProcedure(move, MOVE_POLICY, /* allowsRemainder= */ true, nowMillis);
  }

  /** Runs at most {@code planCount} plans, and returns the names of their steps. */
  List<String> runMove(MoveProcedure procedure, int planCount) {
    List<String> names = new ArrayList<>();
    for (int index = 0;
        index < planCount
            && procedure.planNext(nowMillis + coordinatorSkewMillis) instanceof Plan.Run run;
        index++) {
      for (Step step : run.steps()) {
        names.add(getName(step));
        procedure.acceptReply(step, executeStep(step), nowMillis);
      }
    }
    return names;
  }

  List<String> runMove(MoveProcedure procedure) {
    return runMove(procedure, 100);
  }

  List<String> runSweep(SweepProcedure procedure, int stepCount) {
    List<String> names = new ArrayList<>();
    while (names.size() < stepCount) {
      Optional<Step> step = procedure.planNext(nowMillis + coordinatorSkewMillis);
      if (step.isEmpty()) {
        break;
      }
      names.add(getName(step.get()));
      procedure.acceptReply(step.get(), executeStep(step.get()));
    }
    return names;
  }

  List<String> runSweep(SweepProcedure procedure) {
    return runSweep(procedure, 100);
  }

  void writeFirstCopy(boolean closed) {
    long version = getCopy("ns-1", 1).getVersion();
    Attributes.Builder attributes =
        Attributes.newBuilder().setClosed(closed).setClosedAtMillis(nowMillis);
    updateFirstCopy(
        command ->
            command
                .getWriteBuilder()
                .setBaseVersion(version)
                .addChanges(Change.newBuilder().setAttributes(attributes)));
  }

  void updateFirstCopy(Consumer<NamespaceCommand.Builder> operation) {
    NamespaceCommand.Builder command =
        NamespaceCommand.newBuilder().setCopy(Copies.createId(RESOURCE_ID, 1));
    operation.accept(command);
    assertThat(namespaces.get("ns-1").apply(command.build()).getRejection()).isEmpty();
  }

  DirectoryResult updateDirectory(Consumer<DirectoryCommand.Builder> operation) {
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder().setTimeMillis(nowMillis).setFeatureLevel(featureLevel);
    operation.accept(command);
    DirectoryResult result = directory.apply(command.build());
    assertThat(result.getRejection()).isEmpty();
    return result;
  }

  CopyRecord getCopy(String namespace, long epoch) {
    return namespaces.get(namespace).getRecord(Copies.createId(RESOURCE_ID, epoch));
  }

  ReceiptLog getReceipts(String namespace, CopyId id) {
    return namespaces.get(namespace).getReceipts(id);
  }

  ResourceRecord getResource() {
    DirectoryQuery.Ids.Builder ids = DirectoryQuery.Ids.newBuilder().addIds(RESOURCE_ID);
    return directory.query(DirectoryQuery.newBuilder().setResourceIds(ids).build()).getResources(0);
  }

  MoveRecord readMove(MoveRecord move) {
    DirectoryQuery.Ids.Builder ids = DirectoryQuery.Ids.newBuilder().addIds(move.getId());
    return directory.query(DirectoryQuery.newBuilder().setMoveIds(ids).build()).getMoves(0);
  }

  /** Replaces the directory with an empty one that knows of its loss. */
  void eraseDirectory() {
    directory = new DirectoryStateMachine(new InMemoryKeyValueStore());
    updateDirectory(
        command ->
            command
                .getRegisterNamespaceBuilder()
                .setNamespace("ns-1")
                .setEstablished(true)
                .addMembers(NodeAddress.getDefaultInstance()));
  }

  void eraseNamespace(String name) {
    namespaces.put(name, new NamespaceStateMachine());
  }

  /** Returns the action that takes the namespace back to its present records. */
  Runnable saveNamespace(String name) {
    List<CopyCheckpoint> checkpoint = namespaces.get(name).createCheckpoint();
    return () -> namespaces.put(name, NamespaceStateMachine.fromCheckpoint(checkpoint));
  }

  DirectoryPage queryDirectory(DirectoryQuery query) {
    return directory.query(query);
  }

  boolean isDirectoryLost() {
    return directory.findLoss().isPresent();
  }

  NamespaceStateMachine getNamespace(String name) {
    return namespaces.get(name);
  }

  Reply executeStep(Step step) {
    if (step instanceof Step.UpdateDirectory && directory.findLoss().isPresent()) {
      return new Reply.Failure("the directory is lost");
    }
    if (step instanceof Step.NamespaceStep request
        && unreachableNamespaces.contains(request.namespace())) {
      return new Reply.Failure(request.namespace() + " is unreachable");
    }
    return switch (step) {
      case Step.Execute(String namespace, NamespaceCommand command) ->
          executeCommand(namespace, command.toBuilder());
      case Step.ReadCopy(String namespace, CopyId id) ->
          new Reply.CopyReply(
              CommandResult.newBuilder().setRecord(getCopy(namespace, id.getEpoch())).build());
      case Step.TransferRound(String namespace, CopyId id) -> transferChanges(namespace, id);
      case Step.AppendRemainder(String namespace, CopyId id, _) -> transferChanges(namespace, id);
      case Step.Inspect(String namespace, CopyId id) ->
          new Reply.InspectReply(inspectCopy(namespace, id.getEpoch()));
      case Step.UpdateDirectory(DirectoryCommand command) ->
          new Reply.DirectoryReply(
              directory.apply(
                  command.toBuilder()
                      .setTimeMillis(nowMillis)
                      .setFeatureLevel(featureLevel)
                      .build()));
    };
  }

  private InspectResponse inspectCopy(String namespace, long epoch) {
    CopyRecord copy = getCopy(namespace, epoch);
    return InspectResponse.newBuilder()
        .setRecord(copy)
        .addReports(createReport(namespace, copy))
        .build();
  }

  private Reply executeCommand(String namespace, NamespaceCommand.Builder command) {
    if (command.hasSeal()) {
      command.getSealBuilder().setSourceDigest(sourceDigest);
    } else if (command.hasReclaim()) {
      CopyRecord copy = getCopy(namespace, command.getCopy().getEpoch());
      Optional<String> rejection =
          CurrentCopyCheck.findRejection(
              command.getReclaim(), route -> inspectCopy(route.getNamespace(), route.getEpoch()));
      if (rejection.isPresent()) {
        return new Reply.CopyReply(
            CommandResult.newBuilder().setRecord(copy).setRejection(rejection.get()).build());
      }
      command.getReclaimBuilder().addMembers(namespace).addReports(createReport(namespace, copy));
    }
    return new Reply.CopyReply(
        namespaces
            .get(namespace)
            .apply(command.setTimeMillis(nowMillis).setFeatureLevel(featureLevel).build()));
  }

  private Reply transferChanges(String namespace, CopyId id) {
    Route route = getCopy(namespace, id.getEpoch()).getPredecessor();
    CopyRecord source = getCopy(route.getNamespace(), route.getEpoch());
    NamespaceCommand.Builder verify = NamespaceCommand.newBuilder().setCopy(id);
    verify
        .getVerifyBuilder()
        .addMembers(namespace)
        .setVoterCount(1)
        .getRangeBuilder()
        .setBaseVersion(source.getVersion())
        .setDigest(DIGEST)
        .setAttributes(source.getAttributes());
    CopyRecord record = namespaces.get(namespace).apply(verify.build()).getRecord();
    return new Reply.TransferReply(
        TransferRoundResponse.newBuilder().setRecord(record).setCaughtUp(true).build());
  }

  private ReplicaReport createReport(String namespace, CopyRecord copy) {
    if (copy.getState() == CopyState.DELETED) {
      return ReplicaReport.newBuilder()
          .setNodeId(namespace)
          .setCondition(
              laggingNamespaces.contains(namespace)
                  ? ReplicaReport.Condition.UNREACHABLE
                  : ReplicaReport.Condition.MISSING)
          .build();
    }
    return ReplicaReport.newBuilder()
        .setNodeId(namespace)
        .setVersion(copy.getVersion())
        .setDigest(DIGEST)
        .setCondition(
            modifiedNamespaces.contains(namespace)
                ? ReplicaReport.Condition.MODIFIED
                : ReplicaReport.Condition.INTACT)
        .build();
  }

  private static String getName(Step step) {
    return switch (step) {
      case Step.Execute execute -> execute.command().getOperationCase().name();
      case Step.UpdateDirectory update -> update.command().getOperationCase().name();
      case Step.ReadCopy _ -> "READ";
      case Step.TransferRound _ -> "TRANSFER_ROUND";
      case Step.AppendRemainder _ -> "APPEND";
      case Step.Inspect _ -> "INSPECT";
    };
  }
}
