package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireIdentifier;
import static dev.mover.protocol.directory.Table.joinKey;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.RegisterNamespace;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceRecord.Condition;
import dev.mover.protocol.NamespaceRecord.State;
import java.util.Collection;
import java.util.Optional;

/**
 * Registers namespaces, and detects a group whose disks were all erased.
 *
 * <p>A namespace with an empty log serves only after the directory has confirmed its incarnation.
 * So an <em>established</em> one, whose log has held state, was confirmed by some directory:
 *
 * <ul>
 *   <li>If this directory has no record of it, or its log names another directory, then this
 *       directory has lost state.
 *   <li>If this directory records another incarnation under a name, the reporter is refused and
 *       stays empty, and the namespace is LOST until the recorded one returns.
 * </ul>
 *
 * <p>A record from feature level 1 has no incarnation. It takes the first that is established, or
 * an empty one if the directory knows of no data in the namespace.
 */
final class IncarnationTransitions {
  private static final String LOSS_KEY = "loss";
  private static final String PREDECESSOR_KEY = "predecessor";

  private enum Assessment {
    /** The report contradicts this directory, or an earlier one has. */
    DIRECTORY_LOST,
    FENCED,
    /** The name belongs to another incarnation. */
    FOREIGN,
    /** An empty incarnation under a free name. */
    NEW,
    RECORDED
  }

  private final DirectoryTables tables;
  private final DrainProgress drainProgress;

  IncarnationTransitions(DirectoryTables tables, DrainProgress drainProgress) {
    this.tables = tables;
    this.drainProgress = drainProgress;
  }

  void registerNamespace(DirectoryCommand command) throws GuardException {
    RegisterNamespace report = command.getRegisterNamespace();
    String name = report.getNamespace();
    requireIdentifier("namespace", name);
    require(report.getMembersCount() > 0, "namespace %s has no members", name);
    if (assessReport(report) == Assessment.DIRECTORY_LOST) {
      recordLoss(command);
      return;
    }
    boolean wasLost = Namespaces.isLost(getRecord(name));
    boolean isNew = assessReport(report) == Assessment.NEW;
    NamespaceRecord updated = computeRecord(report);
    tables.namespaces.put(name, updated);
    if (isNew) {
      new PlacementTransitions(tables).applyPolicy();
    }
    if (!wasLost && Namespaces.isLost(updated)) {
      drainProgress.failDrain(name, Namespaces.describeLoss(name), command.getTimeMillis());
      tables.appendEvent(
          command, "namespace.lost", name, "refused incarnation " + report.getIncarnationId());
    } else if (wasLost && !Namespaces.isLost(updated)) {
      tables.appendEvent(
          command, "namespace.return", name, "incarnation " + report.getIncarnationId());
    }
  }

  /** A lagging member may go on naming one of {@code directoryIds} after a rebuild. */
  void recordPredecessors(Collection<String> directoryIds) {
    directoryIds.forEach(id -> tables.metadata.put(joinKey(PREDECESSOR_KEY, id), ""));
  }

  /** Ends the loss. Each established namespace must have a record by now. */
  void adoptNamespaces() {
    tables.metadata.delete(LOSS_KEY);
  }

  Optional<String> findLoss() {
    return tables.metadata.find(LOSS_KEY);
  }

  boolean needsRegistration(RegisterNamespace report) {
    return assessReport(report) == Assessment.DIRECTORY_LOST
        ? findLoss().isEmpty()
        : !computeRecord(report).equals(getRecord(report.getNamespace()));
  }

  IncarnationVerdict decideVerdict(RegisterNamespace report) {
    return switch (assessReport(report)) {
      case DIRECTORY_LOST, NEW -> IncarnationVerdict.UNDECIDED;
      case FENCED -> IncarnationVerdict.FENCED;
      case FOREIGN -> IncarnationVerdict.REFUSED;
      case RECORDED -> IncarnationVerdict.CONFIRMED;
    };
  }

  private Assessment assessReport(RegisterNamespace report) {
    NamespaceRecord namespace = getRecord(report.getNamespace());
    if (namespace.getFencedIncarnationIdsList().contains(report.getIncarnationId())) {
      return Assessment.FENCED;
    }
    if (findLoss().isPresent() || namesAnotherDirectory(report)) {
      return Assessment.DIRECTORY_LOST;
    }
    if (namespace.getName().isEmpty()) {
      return report.getEstablished() ? Assessment.DIRECTORY_LOST : Assessment.NEW;
    }
    if (isRecorded(namespace, report)) {
      return Assessment.RECORDED;
    }
    return namespace.getState() == State.REMOVED && !report.getEstablished()
        ? Assessment.NEW
        : Assessment.FOREIGN;
  }

  private boolean namesAnotherDirectory(RegisterNamespace report) {
    String id = report.getDirectoryId();
    return !id.isEmpty()
        && !id.equals(tables.metadata.find(DirectoryTables.DIRECTORY_ID).orElse(""))
        && !tables.metadata.contains(joinKey(PREDECESSOR_KEY, id));
  }

  private boolean isRecorded(NamespaceRecord namespace, RegisterNamespace report) {
    if (report.getIncarnationId().isEmpty()) {
      return true; // The reporter, or the leader that proposed the report, is at feature level 1.
    }
    if (Namespaces.isFenced(namespace)) {
      return false;
    }
    if (!namespace.getIncarnationId().isEmpty()) {
      return namespace.getIncarnationId().equals(report.getIncarnationId());
    }
    if (report.getEstablished()) {
      return true;
    }
    return namespace.getState() == State.REMOVED
        ? namespace.getMembersList().equals(report.getMembersList())
        : !holdsData(namespace);
  }

  /** Reservations and inbound moves do not count, since their copies may not exist yet. */
  private boolean holdsData(NamespaceRecord namespace) {
    String liveResources = IndexKeys.getNamespaceKey(namespace.getName(), "");
    return namespace.getCopyCount() > namespace.getResourceCount() + namespace.getInboundMoveCount()
        || !tables.resourceIndex.listPage(liveResources, "", 1).values().isEmpty();
  }

  private NamespaceRecord computeRecord(RegisterNamespace report) {
    NamespaceRecord.Builder namespace = getRecord(report.getNamespace()).toBuilder();
    switch (assessReport(report)) {
      case NEW -> {
        // After a loss, an operator decides whether the same hosts receive data again.
        State state =
            namespace.getCondition() == Condition.DECLARED_LOST ? State.CLOSED : State.OPEN;
        setMembers(namespace, report)
            .setName(report.getNamespace())
            .setState(state)
            .setIncarnationId(report.getIncarnationId())
            .clearSuspensionId()
            .clearHistoryNumber()
            .clearReplacement()
            .clearCondition();
      }
      case RECORDED -> {
        namespace.clearSuspensionId();
        if (report.hasHistoryNumber()) {
          namespace.setHistoryNumber(report.getHistoryNumber());
        }
        if (report.getMembershipIndex() > namespace.getMembershipIndex()) {
          if (report.getRecordsFormerMembers()) {
            Namespaces.recordFormerMembers(namespace, report.getMembersList());
          }
          setMembers(namespace, report);
        }
        if (!report.getIncarnationId().isEmpty()) {
          namespace.setIncarnationId(report.getIncarnationId()).clearCondition();
        }
      }
      case FOREIGN -> {
        if (namespace.getCondition() == Condition.NORMAL && namespace.getState() != State.REMOVED) {
          namespace.setCondition(Condition.LOST);
        }
      }
      case DIRECTORY_LOST, FENCED -> {}
    }
    return namespace.build();
  }

  private void recordLoss(DirectoryCommand command) {
    if (findLoss().isPresent()) {
      return;
    }
    RegisterNamespace report = command.getRegisterNamespace();
    String evidence =
        namesAnotherDirectory(report)
            ? "namespace %s belongs to directory %s"
                .formatted(report.getNamespace(), report.getDirectoryId())
            : "namespace %s holds data, but is not registered".formatted(report.getNamespace());
    tables.metadata.put(LOSS_KEY, evidence);
    tables.appendEvent(command, "directory.lost", report.getNamespace(), evidence);
  }

  private NamespaceRecord getRecord(String name) {
    return tables.namespaces.find(name).orElse(NamespaceRecord.getDefaultInstance());
  }

  private static NamespaceRecord.Builder setMembers(
      NamespaceRecord.Builder namespace, RegisterNamespace report) {
    return namespace
        .clearMembers()
        .addAllMembers(report.getMembersList())
        .setMembershipIndex(report.getMembershipIndex());
  }
}
