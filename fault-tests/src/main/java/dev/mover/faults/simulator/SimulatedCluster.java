package dev.mover.faults.simulator;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.directory.InMemoryKeyValueStore;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The directory and the namespaces of one run, and the calls that reach them over the network. */
final class SimulatedCluster {
  static final String DIRECTORY = "directory";
  static final List<String> NAMESPACES = List.of("ns-1", "ns-2", "ns-3");

  private record DirectoryEntry(long timeMillis, DirectoryCommand command) {}

  private final EventLoop loop;
  private final int featureLevel;
  private final Network network;
  private final Checker checker;
  private final List<DirectoryEntry> directoryLog = new ArrayList<>();
  private final List<SimulatedNamespace> namespaces = new ArrayList<>();
  private final List<SkewedClock> clocks = new ArrayList<>();
  private final SkewedClock directoryClock;
  private DirectoryStateMachine directory = new DirectoryStateMachine(new InMemoryKeyValueStore());
  private long directoryHistoryId;

  SimulatedCluster(EventLoop loop, int featureLevel, Checker checker) {
    this.loop = loop;
    this.featureLevel = featureLevel;
    this.network = new Network(loop);
    this.directoryClock = createClock();
    this.checker = checker;
    DirectoryCommand.Builder initialize = DirectoryCommand.newBuilder();
    initialize.getInitializeBuilder().setDirectoryId(loop.generateId());
    applyDirectoryCommand(initialize.build());
    NAMESPACES.forEach(this::startNamespace);
  }

  /** Sends a planner's step, as the coordinator's executor does. */
  void sendStep(Step step, Consumer<Reply> onReply) {
    network.sendRequest(
        step instanceof Step.NamespaceStep request ? request.namespace() : DIRECTORY,
        respond -> serveStep(step, respond),
        onReply,
        () -> onReply.accept(new Reply.Failure("timeout")));
  }

  void sendActivation(CopyRecord sealedSource) {
    String namespace = sealedSource.getSuccessor().getNamespace();
    sendStep(new Step.Execute(namespace, Copies.createActivation(sealedSource)), _ -> {});
  }

  /** Calls {@code onAccepted} only if the reply arrives and the command was accepted. */
  void sendCommand(
      Consumer<DirectoryCommand.Builder> operation, Consumer<DirectoryResult> onAccepted) {
    DirectoryCommand.Builder command =
        DirectoryCommand.newBuilder().setRequestId(loop.generateId());
    operation.accept(command);
    sendStep(
        new Step.UpdateDirectory(command.build()),
        reply -> {
          if (reply instanceof Reply.DirectoryReply(DirectoryResult result)
              && result.getRejection().isEmpty()) {
            onAccepted.accept(result);
          }
        });
  }

  void sendCommand(Consumer<DirectoryCommand.Builder> operation) {
    sendCommand(operation, _ -> {});
  }

  /** Calls {@code onReply} only if the reply arrives. */
  void sendQuery(DirectoryQuery query, Consumer<DirectoryPage> onReply) {
    network.sendRequest(DIRECTORY, respond -> serveQuery(query, respond), onReply, () -> {});
  }

  void serveQuery(DirectoryQuery query, Consumer<DirectoryPage> respond) {
    if (isDirectoryServing()) {
      respond.accept(readDirectory(query));
    }
  }

  /** Starts a history of the directory that lacks the entries after {@code timeMillis}. */
  void recoverDirectory(long timeMillis) {
    directoryLog.removeIf(entry -> entry.timeMillis() > Math.max(timeMillis, 0));
    directory = new DirectoryStateMachine(new InMemoryKeyValueStore());
    directoryLog.forEach(entry -> directory.apply(entry.command()));
    directoryHistoryId++;
  }

  boolean isDirectoryServing() {
    return directory
        .findReconciliation()
        .map(pass -> pass.getIsComplete() && pass.getHistoryId() == directoryHistoryId)
        .orElse(directoryHistoryId == 0);
  }

  /** Returns whether any group has lost committed entries. */
  boolean hasLostEntries() {
    return directoryHistoryId > 0
        || namespaces.stream().anyMatch(namespace -> namespace.getLog().getRebuildCount() > 0);
  }

  DirectoryStateMachine getDirectory() {
    return directory;
  }

  long getDirectoryHistoryId() {
    return directoryHistoryId;
  }

  /** Reads without the network, for checkers and for choosing the target of an operation. */
  DirectoryPage readDirectory(DirectoryQuery query) {
    return directory.query(query);
  }

  SkewedClock createClock() {
    clocks.add(new SkewedClock(loop));
    return clocks.getLast();
  }

  List<SkewedClock> getClocks() {
    return clocks;
  }

  SimulatedNamespace getNamespace(String name) {
    return namespaces.get(NAMESPACES.indexOf(name));
  }

  List<SimulatedNamespace> getNamespaces() {
    return namespaces;
  }

  int getFeatureLevel() {
    return featureLevel;
  }

  EventLoop getLoop() {
    return loop;
  }

  Network getNetwork() {
    return network;
  }

  Checker getChecker() {
    return checker;
  }

  private void startNamespace(String name) {
    SimulatedNamespace namespace =
        new SimulatedNamespace(name, this, new NamespaceLog(name, loop, network, checker));
    namespaces.add(namespace);
    DirectoryCommand.Builder register = DirectoryCommand.newBuilder();
    register
        .getRegisterNamespaceBuilder()
        .setNamespace(name)
        .addMembers(NodeAddress.newBuilder().setNodeId(name + "-a").setAddress(name + ":1"));
    applyDirectoryCommand(register.build());
    int meanPauseMillis = (int) SimulatedNamespace.MAX_PAUSE.toMillis() / 2;
    loop.repeatAction(
        loop.drawElement(List.of(100, meanPauseMillis)), () -> true, namespace::expirePauses);
    loop.repeatAction(1_000, () -> true, namespace::activateSuccessors);
  }

  private void serveStep(Step step, Consumer<Reply> respond) {
    switch (step) {
      case Step.Execute(String name, NamespaceCommand command) ->
          getNamespace(name)
              .executeCommand(command, result -> respond.accept(new Reply.CopyReply(result)));
      case Step.ReadCopy(String name, CopyId id) -> {
        CopyRecord record = getNamespace(name).getLog().getRecord(id);
        respond.accept(new Reply.CopyReply(CommandResult.newBuilder().setRecord(record).build()));
      }
      case Step.TransferRound(String name, CopyId id) ->
          new SimulatedTransferRound(
                  this, getNamespace(name).getLog(), id, /* appendOnly= */ false, respond)
              .performNextAction();
      case Step.AppendRemainder(String name, CopyId id, _) ->
          new SimulatedTransferRound(
                  this, getNamespace(name).getLog(), id, /* appendOnly= */ true, respond)
              .performNextAction();
      case Step.Inspect(String name, CopyId id) ->
          respond.accept(new Reply.InspectReply(getNamespace(name).inspectCopy(id)));
      case Step.UpdateDirectory(DirectoryCommand command) ->
          respond.accept(
              isDirectoryServing()
                  ? new Reply.DirectoryReply(applyDirectoryCommand(command))
                  : new Reply.Failure("the directory is reconciling"));
    }
  }

  DirectoryResult applyDirectoryCommand(DirectoryCommand command) {
    DirectoryCommand entry =
        command.toBuilder()
            .setTimeMillis(directoryClock.getTimeMillis())
            .setFeatureLevel(featureLevel)
            .build();
    directoryLog.add(new DirectoryEntry(loop.getTimeMillis(), entry));
    DirectoryResult result = directory.apply(entry);
    String suffix = result.getRejection().isEmpty() ? "" : " rejected";
    loop.recordEvent(DIRECTORY, command.getOperationCase().name() + suffix, command);
    checker.checkDirectoryResult(result);
    return result;
  }
}
