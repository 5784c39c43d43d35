package dev.mover.faults.simulator;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One namespace's log, with the production state machine and the files that follow it. A proposal
 * is applied after a delay, so other entries can be ordered between a decision and its entry.
 */
final class NamespaceLog {
  private final String name;
  private final EventLoop loop;
  private final Network network;
  private final Checker checker;
  private final Map<CopyId, CopyFiles> filesByCopy = new HashMap<>();
  private NamespaceStateMachine state = new NamespaceStateMachine();
  private int term;
  private int rebuildCount;
  private boolean isLost;

  NamespaceLog(String name, EventLoop loop, Network network, Checker checker) {
    this.name = name;
    this.loop = loop;
    this.network = network;
    this.checker = checker;
  }

  /** If the leader crashes first, the entry may or may not be applied, and no reply is sent. */
  void proposeCommand(NamespaceCommand command, Consumer<CommandResult> onApplied) {
    int proposalTerm = term;
    loop.scheduleAction(
        network.drawDelayMillis(),
        () -> {
          if (isLost) {
            return;
          }
          if (proposalTerm == term) {
            onApplied.accept(applyCommand(command));
          } else if (loop.drawBoolean(0.5)) {
            applyCommand(command);
          }
        });
  }

  /** Replaces the leader with a member that has restarted from a checkpoint. */
  void restartFromCheckpoint() {
    term++;
    state = copyState();
  }

  /** Returns the disk of a member that receives no later entry. */
  NamespaceLog createCopy() {
    NamespaceLog copy = new NamespaceLog(name, loop, network, checker);
    copy.state = copyState();
    filesByCopy.forEach((id, files) -> copy.filesByCopy.put(id, files.createCopy()));
    return copy;
  }

  /** Ends this history, and returns the next one, which has only what {@code survivor} has. */
  NamespaceLog rebuildFrom(NamespaceLog survivor) {
    isLost = true;
    term++;
    NamespaceLog rebuilt = survivor.createCopy();
    rebuilt.rebuildCount = rebuildCount + 1;
    return rebuilt;
  }

  boolean isLost() {
    return isLost;
  }

  int getTerm() {
    return term;
  }

  int getRebuildCount() {
    return rebuildCount;
  }

  boolean isAwaitingSealCheck() {
    return rebuildCount > state.getSealCheck().getRebuildCount();
  }

  private NamespaceStateMachine copyState() {
    NamespaceStateMachine copy = NamespaceStateMachine.fromCheckpoint(state.createCheckpoint());
    copy.getBackup().loadCheckpoint(state.getBackup().createCheckpoint());
    copy.loadSealCheck(state.getSealCheck());
    return copy;
  }

  String getName() {
    return name;
  }

  NamespaceStateMachine getState() {
    return state;
  }

  CopyRecord getRecord(CopyId id) {
    return state.getRecord(id);
  }

  List<CopyRecord> listRecords(Predicate<CopyRecord> filter) {
    return state.getRecords().stream().filter(filter).toList();
  }

  CopyFiles getFiles(CopyId id) {
    return filesByCopy.computeIfAbsent(id, _ -> new CopyFiles());
  }

  private CommandResult applyCommand(NamespaceCommand command) {
    CommandResult result = state.apply(command);
    String operation = command.getOperationCase().name();
    if (!result.getRejection().isEmpty()) {
      loop.recordEvent(name, operation + " rejected", command);
      return result;
    }
    loop.recordEvent(name, operation, command);
    if (command.getSeal().hasRemainder()) {
      loop.recordEvent(name, "remainder stored", command.getCopy());
    }
    if (!command.hasCopy()) {
      return result;
    }
    CopyFiles files = getFiles(command.getCopy());
    if (command.hasStage()) {
      files.invalidateFiles();
    } else if (command.hasVerify() && network.drawFault(0.1)) {
      loop.recordEvent(name, "fault: corrupt replica", command.getCopy());
      files.setDamage(CopyFiles.Damage.CORRUPT);
      loop.scheduleAction(loop.drawInteger(Network.MAX_DELAY_MILLIS), files::repairCorruption);
    }
    files.applyChanges(Copies.getChanges(command));
    checker.checkEntry(command, result.getRecord(), files);
    return result;
  }
}
