package dev.mover.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.AbortCreate;
import dev.mover.protocol.DirectoryCommand.AbortMove;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DirectoryCommand.CancelMove;
import dev.mover.protocol.DirectoryCommand.CommitCreate;
import dev.mover.protocol.DirectoryCommand.CommitMove;
import dev.mover.protocol.DirectoryCommand.RecordDeleted;
import dev.mover.protocol.DirectoryCommand.RecordDiverged;
import dev.mover.protocol.DirectoryCommand.RecordRetired;
import dev.mover.protocol.DirectoryCommand.RegisterNamespace;
import dev.mover.protocol.DirectoryCommand.ReleaseMove;
import dev.mover.protocol.DirectoryCommand.ReserveName;
import dev.mover.protocol.DirectoryCommand.SetClosed;
import dev.mover.protocol.DirectoryCommand.SetNamespaceState;
import dev.mover.protocol.DirectoryCommand.StartDrain;
import dev.mover.protocol.DirectoryCommand.UpdateDrain;
import dev.mover.protocol.DirectoryCommand.UpdateMove;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceSpec;
import java.util.List;
import java.util.function.UnaryOperator;

/** A directory with namespaces ns-1 to ns-3, and factories of its commands. */
final class DirectoryScript {
  final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  final DirectoryStateMachine state;

  DirectoryScript() {
    this(Long.MAX_VALUE);
  }

  DirectoryScript(long historyCapacity) {
    state = new DirectoryStateMachine(store, historyCapacity);
    List.of("ns-1", "ns-2", "ns-3")
        .forEach(name -> assertAccepted(registerNamespace(name, "node-1", 1)));
  }

  DirectoryResult assertAccepted(DirectoryCommand.Builder command) {
    DirectoryResult result = state.apply(command.build());
    assertThat(result.getRejection()).isEmpty();
    return result;
  }

  void assertRejected(DirectoryCommand.Builder command, String expectedMessage) {
    List<KeyValueStore.KeyValue> before = dumpState();
    assertThat(state.apply(command.build()).getRejection()).contains(expectedMessage);
    assertThat(dumpState()).isEqualTo(before);
  }

  void assertAcceptedWithoutEffect(DirectoryCommand.Builder command) {
    List<KeyValueStore.KeyValue> before = dumpState();
    assertAccepted(command);
    assertThat(dumpState()).isEqualTo(before);
  }

  List<KeyValueStore.KeyValue> dumpState() {
    return store.scan("", "", Integer.MAX_VALUE);
  }

  void createResource(String id, String name, String namespace) {
    assertAccepted(reserveName(id, name, namespace));
    assertAccepted(commitCreate(id));
  }

  void switchMove(String moveId) {
    assertAccepted(commitMove(moveId));
    assertAccepted(recordRetired(moveId));
  }

  IncarnationVerdict reportEmpty(String namespace, String incarnationId) {
    return applyReport(createReport(namespace, incarnationId));
  }

  IncarnationVerdict reportEstablished(String namespace, String incarnationId) {
    return applyReport(createReport(namespace, incarnationId).setEstablished(true));
  }

  IncarnationVerdict applyReport(RegisterNamespace.Builder report) {
    assertAccepted(DirectoryCommand.newBuilder().setRegisterNamespace(report));
    assertThat(state.needsRegistration(report.build())).isFalse();
    return state.decideVerdict(report.build());
  }

  NamespaceRecord getNamespace(String name) {
    return state.findNamespace(name).orElseThrow();
  }

  MoveRecord getMove(String id) {
    return runQuery(query -> query.setMoveIds(DirectoryQuery.Ids.newBuilder().addIds(id)))
        .getMoves(0);
  }

  DrainRecord getDrain(String namespace) {
    return runQuery(query -> query.setDrain(namespace)).getDrains(0);
  }

  List<String> listNames(UnaryOperator<DirectoryQuery.Builder> selector) {
    return runQuery(selector).getResourcesList().stream().map(ResourceRecord::getName).toList();
  }

  DirectoryPage runQuery(UnaryOperator<DirectoryQuery.Builder> selector) {
    return state.query(selector.apply(DirectoryQuery.newBuilder()).build());
  }

  /** Sets the fields that a current leader sets. */
  static DirectoryCommand.Builder reviseRules(DirectoryCommand.Builder command) {
    return command.setFeatureLevel(FeatureLevel.CURRENT);
  }

  static String formatId(int number) {
    return "%032x".formatted(number);
  }

  static DirectoryCommand.Builder registerNamespace(
      String name, String nodeId, long membershipIndex) {
    return DirectoryCommand.newBuilder()
        .setRegisterNamespace(
            RegisterNamespace.newBuilder()
                .setNamespace(name)
                .addMembers(NodeAddress.newBuilder().setNodeId(nodeId))
                .setMembershipIndex(membershipIndex));
  }

  static RegisterNamespace.Builder createReport(String namespace, String incarnationId) {
    return registerNamespace(namespace, "node-1", 1)
        .getRegisterNamespaceBuilder()
        .setIncarnationId(incarnationId);
  }

  static DirectoryCommand.Builder setNamespaceState(String name, NamespaceRecord.State state) {
    return DirectoryCommand.newBuilder()
        .setSetNamespaceState(SetNamespaceState.newBuilder().setNamespace(name).setState(state));
  }

  static DirectoryCommand.Builder reserveName(String id, String name, String namespace) {
    return DirectoryCommand.newBuilder()
        .setReserveName(
            ReserveName.newBuilder()
                .setResourceId(id)
                .setName(name)
                .setNamespace(namespace)
                .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY)));
  }

  static DirectoryCommand.Builder commitCreate(String id) {
    return DirectoryCommand.newBuilder()
        .setCommitCreate(CommitCreate.newBuilder().setResourceId(id));
  }

  static DirectoryCommand.Builder abortCreate(String id) {
    return DirectoryCommand.newBuilder().setAbortCreate(AbortCreate.newBuilder().setResourceId(id));
  }

  static DirectoryCommand.Builder setClosed(String id, boolean closed, long version) {
    return DirectoryCommand.newBuilder()
        .setSetClosed(
            SetClosed.newBuilder().setResourceId(id).setClosed(closed).setVersion(version));
  }

  static DirectoryCommand.Builder beginMove(String moveId, String resourceId, String destination) {
    return beginDrainMove("", moveId, resourceId, destination);
  }

  static DirectoryCommand.Builder beginDrainMove(
      String drainId, String moveId, String resourceId, String destination) {
    return DirectoryCommand.newBuilder()
        .setBeginMove(
            BeginMove.newBuilder()
                .setDrainId(drainId)
                .setMoveId(moveId)
                .setResourceId(resourceId)
                .setDestination(destination));
  }

  static DirectoryCommand.Builder updateMove(
      String moveId, MoveRecord.State state, MoveProgress.Builder progress) {
    return DirectoryCommand.newBuilder()
        .setUpdateMove(
            UpdateMove.newBuilder().setMoveId(moveId).setState(state).setProgress(progress));
  }

  static DirectoryCommand.Builder releaseMove(String moveId) {
    return DirectoryCommand.newBuilder().setReleaseMove(ReleaseMove.newBuilder().setMoveId(moveId));
  }

  static DirectoryCommand.Builder cancelMove(String moveId) {
    return DirectoryCommand.newBuilder().setCancelMove(CancelMove.newBuilder().setMoveId(moveId));
  }

  static DirectoryCommand.Builder commitMove(String moveId) {
    return DirectoryCommand.newBuilder().setCommitMove(CommitMove.newBuilder().setMoveId(moveId));
  }

  static DirectoryCommand.Builder recordRetired(String moveId) {
    return DirectoryCommand.newBuilder()
        .setRecordRetired(RecordRetired.newBuilder().setMoveId(moveId));
  }

  static DirectoryCommand.Builder abortMove(String moveId, boolean discarded) {
    return DirectoryCommand.newBuilder()
        .setAbortMove(
            AbortMove.newBuilder()
                .setMoveId(moveId)
                .setReason("disk full")
                .setDestinationDiscarded(discarded));
  }

  static DirectoryCommand.Builder recordDeleted(String id, long epoch) {
    return DirectoryCommand.newBuilder()
        .setRecordDeleted(
            RecordDeleted.newBuilder()
                .setCopy(CopyId.newBuilder().setResourceId(id).setEpoch(epoch)));
  }

  static DirectoryCommand.Builder recordPurged(String id, long epoch) {
    return recordDeleted(id, epoch)
        .mergeRecordDeleted(RecordDeleted.newBuilder().setPurged(true).build());
  }

  static DirectoryCommand.Builder recordDiverged(String id, long epoch) {
    return DirectoryCommand.newBuilder()
        .setRecordDiverged(
            RecordDiverged.newBuilder()
                .setCopy(CopyId.newBuilder().setResourceId(id).setEpoch(epoch))
                .setReason("digest mismatch"));
  }

  static DirectoryCommand.Builder startDrain(
      String drainId, String namespace, int concurrency, String... resourceIds) {
    return DirectoryCommand.newBuilder()
        .setStartDrain(
            StartDrain.newBuilder()
                .setDrainId(drainId)
                .setNamespace(namespace)
                .setConcurrency(concurrency)
                .addAllResourceIds(List.of(resourceIds)));
  }

  static DirectoryCommand.Builder updateDrain(String namespace, UpdateDrain.Action action) {
    return DirectoryCommand.newBuilder()
        .setUpdateDrain(UpdateDrain.newBuilder().setNamespace(namespace).setAction(action));
  }
}
