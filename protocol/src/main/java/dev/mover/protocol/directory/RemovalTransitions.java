package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.DropLostCopies;
import dev.mover.protocol.DirectoryCommand.FenceNamespace;
import dev.mover.protocol.DirectoryCommand.RecoverResource;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceRecord.Condition;
import dev.mover.protocol.NamespaceRecord.State;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.namespace.Copies;
import java.time.Instant;
import java.util.List;

/**
 * Ends an incarnation of a namespace, either empty or lost.
 *
 * <pre>
 * NORMAL, no copy -BeginRemoval-> REMOVING -FinishRemoval-> REMOVED
 * any -DeclareLost-> DECLARED_LOST -(RecoverResource | DropLostCopies)…, FinishRemoval-> REMOVED
 * </pre>
 *
 * <p>The first command fences the incarnation for ever. The name becomes free only when no copy
 * refers to it, so a new incarnation is never asked about a copy of the old one. A lost current
 * copy is not dropped while an old copy could replace it, unless the operator abandons that too.
 */
final class RemovalTransitions {
  private final DirectoryTables tables;
  private final MoveTransitions moves;
  private final ResourceTransitions resources;

  RemovalTransitions(DirectoryTables tables, MoveTransitions moves, ResourceTransitions resources) {
    this.tables = tables;
    this.moves = moves;
    this.resources = resources;
  }

  void beginRemoval(DirectoryCommand command) throws GuardException {
    NamespaceRecord namespace = requireIncarnation(command.getBeginRemoval());
    if (namespace.getCondition() == Condition.REMOVING) {
      return;
    }
    NamespaceTransitions.requireNormal(namespace);
    NamespaceTransitions.requireEmpty(namespace);
    require(
        !namespace.getIncarnationId().isEmpty(),
        "namespace %s has reported no incarnation; upgrade its nodes first",
        namespace.getName());
    fenceNamespace(command, namespace, Condition.REMOVING, "namespace.remove");
  }

  void suspendNamespace(DirectoryCommand.SuspendNamespace suspension) throws GuardException {
    String name = suspension.getNamespace();
    NamespaceRecord.Builder namespace =
        requireFound(tables.namespaces.find(name), "namespace", name).toBuilder();
    if (!suspension.getCancel()) {
      namespace.setSuspensionId(suspension.getSuspensionId());
    } else if (namespace.getSuspensionId().equals(suspension.getSuspensionId())) {
      namespace.clearSuspensionId();
    }
    tables.namespaces.put(name, namespace.build());
  }

  /** A repeat also covers the moves and the drain that a directory rebuild has restored. */
  void declareLost(DirectoryCommand command) throws GuardException {
    NamespaceRecord namespace = requireIncarnation(command.getDeclareLost());
    String name = namespace.getName();
    String suspensionId = command.getDeclareLost().getSuspensionId();
    require(
        suspensionId.isEmpty()
            || suspensionId.equals(namespace.getSuspensionId())
            || Namespaces.isFenced(namespace),
        "namespace %s is not declared lost: a member has reported, or another declaration has begun",
        name);
    fenceNamespace(command, namespace, Condition.DECLARED_LOST, "namespace.declare-lost");
    if (!tables.listUnreadNamespaces().isEmpty()) {
      // A listed move may have been followed by a lost one, so the repeat decides it.
      return;
    }
    for (String moveId : tables.moveIndex.listAll(IndexKeys.UNFINISHED_MOVES)) {
      MoveRecord move = tables.moves.get(moveId);
      if (move.getDestination().getNamespace().equals(name)) {
        tables.putMove(move.toBuilder().setDestinationLost(true));
      } else if (move.getSource().getNamespace().equals(name) && !move.getSourceLost()) {
        markSourceLost(command, move.toBuilder());
      }
    }
  }

  void recoverResource(DirectoryCommand command) throws GuardException {
    RecoverResource recovery = command.getRecoverResource();
    if (tables.moves.contains(recovery.getMoveId())) {
      return;
    }
    ResourceRecord resource = resources.requireResource(recovery.getResourceId());
    requireDeclaredLost(resource.getRoute().getNamespace());
    CopyLocation oldCopy =
        requireFound(
            listOldCopies(resource).stream()
                .filter(copy -> copy.getRoute().getEpoch() == recovery.getOldEpoch())
                .findFirst(),
            "the old copy",
            resource.getId() + "-" + recovery.getOldEpoch());
    DirectoryCommand.Builder begin = command.toBuilder();
    begin
        .getBeginMoveBuilder()
        .setMoveId(recovery.getMoveId())
        .setResourceId(resource.getId())
        .setDestination(recovery.getDestination());
    moves.beginMove(begin.build(), /* isRecovery= */ true);

    long asOfMillis = Moves.getSealTimeBoundMillis(tables.moves.get(oldCopy.getMoveId()));
    markSourceLost(
        command,
        tables.moves.get(recovery.getMoveId()).toBuilder()
            .setRecoverySource(oldCopy.getRoute())
            .setRecoveredAsOfMillis(asOfMillis));
    boolean isTimeUnknown =
        DirectoryCommands.hasRevisedRules(command)
            && !Resources.isRecordedTime(resource, asOfMillis);
    tables.appendEvent(
        command,
        "resource.recover",
        resource.getName(),
        "from epoch %d in %s, as of %s"
            .formatted(
                recovery.getOldEpoch(),
                oldCopy.getRoute().getNamespace(),
                isTimeUnknown ? "an unknown time" : Instant.ofEpochMilli(asOfMillis)));
  }

  void dropLostCopies(DirectoryCommand command) throws GuardException {
    DropLostCopies drop = command.getDropLostCopies();
    String namespace = drop.getNamespace();
    ResourceRecord resource = resources.requireResource(drop.getResourceId());
    requireDeclaredLost(namespace);
    List<CopyLocation> copies = Resources.listCopiesIn(resource, namespace);
    require(
        resource.getOpenMoveId().isEmpty() || copies.stream().allMatch(Resources::isLeftover),
        "%s has the open move %s",
        resource.getName(),
        resource.getOpenMoveId());
    require(
        copies.stream().noneMatch(copy -> copy.getRole() == Role.CURRENT)
            || listOldCopies(resource).isEmpty()
            || drop.getAbandonOldCopies(),
        "%s has an old copy to recover from",
        resource.getName());

    String settlementKey = Table.joinKey(namespace, resource.getId());
    if (drop.hasSettlement()
        && DirectoryCommands.hasRevisedRules(command)
        && !tables.settledResources.contains(settlementKey)) {
      tables.settledResources.put(settlementKey, drop.getSettlement());
    }
    if (resource.getState() == ResourceRecord.State.RESERVED && !copies.isEmpty()) {
      resources.abortCreate(resource.getId(), "namespace " + namespace + " is lost");
      return;
    }
    for (CopyLocation copy : copies) {
      DirectoryCommand.Builder deletion = command.toBuilder();
      deletion
          .getRecordDeletedBuilder()
          .setCopy(Copies.createId(resource.getId(), copy.getRoute().getEpoch()))
          .setPurged(!Resources.isLeftByMove(copy))
          .setDetail("lost with its namespace");
      resources.recordDeleted(deletion.build());
    }
  }

  void finishRemoval(DirectoryCommand command) throws GuardException {
    String name = command.getFinishRemoval().getNamespace();
    NamespaceRecord namespace = requireFound(tables.namespaces.find(name), "namespace", name);
    require(Namespaces.isFenced(namespace), "namespace %s is not fenced", name);
    NamespaceTransitions.requireEmpty(namespace);
    requireAllRead();
    if (namespace.getState() != State.REMOVED) {
      tables.namespaces.put(name, namespace.toBuilder().setState(State.REMOVED).build());
      tables.appendEvent(command, "namespace.set-state", name, State.REMOVED.name());
    }
  }

  private void fenceNamespace(
      DirectoryCommand command, NamespaceRecord namespace, Condition condition, String action) {
    String name = namespace.getName();
    if (namespace.getCondition() != condition) {
      tables.settledResources.deleteAll(Table.joinKey(name, ""));
      tables.namespaces.put(name, Namespaces.fenceIncarnation(namespace, condition));
      tables.appendEvent(command, action, name, "incarnation " + namespace.getIncarnationId());
    }
    DrainRecord drain = tables.drains.find(name).orElse(DrainRecord.getDefaultInstance());
    if (Drains.isUnfinished(drain) || drain.getState() == DrainRecord.State.FAILED) {
      String verb = condition == Condition.REMOVING ? "removed" : "declared lost";
      tables.drains.put(
          name,
          Drains.endDrain(
              drain,
              DrainRecord.State.CANCELLED,
              "the namespace was " + verb,
              command.getTimeMillis()));
    }
  }

  /**
   * The recovered copy may lack a rename, which is therefore repeated. It may also have a lower
   * version than the closed hint, which must still follow it. From feature level 3, the hint keeps
   * its version until a recovery commits, so that each attempt can compare it with its copy's.
   */
  private void markSourceLost(DirectoryCommand command, MoveRecord.Builder move) {
    ResourceRecord resource = tables.resources.get(move.getResourceId());
    if (!move.getCommitted()) {
      boolean wasRenamed = resource.getNameVersion() > 0;
      String name =
          resource.getPendingName().isEmpty() ? resource.getName() : resource.getPendingName();
      ResourceRecord.Builder updated =
          wasRenamed
              ? RenameTransitions.setPendingName(resource, name, tables.getEpochFloor())
              : resource.toBuilder();
      if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_3) {
        move.setResourceClosedVersion(resource.getClosedVersion())
            .setResourceClosedEpoch(resource.getClosedEpoch())
            .setResourceName(resource.getName());
      } else {
        updated.clearClosedVersion();
      }
      tables.putResource(updated);
    }
    tables.putMove(move.setSourceLost(true).setResourceClosed(resource.getClosed()));
  }

  private List<CopyLocation> listOldCopies(ResourceRecord resource) {
    return Resources.listOldCopies(
        resource, name -> !Namespaces.isFenced(tables.namespaces.get(name)));
  }

  private NamespaceRecord requireIncarnation(FenceNamespace fence) throws GuardException {
    String name = fence.getNamespace();
    NamespaceRecord namespace = requireFound(tables.namespaces.find(name), "namespace", name);
    require(
        namespace.getIncarnationId().equals(fence.getIncarnationId()),
        "namespace %s has incarnation '%s', expected '%s'",
        name,
        namespace.getIncarnationId(),
        fence.getIncarnationId());
    return namespace;
  }

  private void requireDeclaredLost(String name) throws GuardException {
    require(
        requireFound(tables.namespaces.find(name), "namespace", name).getCondition()
            == Condition.DECLARED_LOST,
        "namespace %s is not declared lost",
        name);
    requireAllRead();
  }

  /** An unlisted copy may be the current one, or may forward to the namespace that ends. */
  private void requireAllRead() throws GuardException {
    List<String> unreadNames = tables.listUnreadNamespaces();
    require(unreadNames.isEmpty(), "%s", Namespaces.describeUnread(unreadNames));
  }
}
