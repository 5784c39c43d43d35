package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;
import static dev.mover.protocol.directory.GuardException.requireIdentifier;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.AbortMove;
import dev.mover.protocol.DirectoryCommand.BeginRebuild;
import dev.mover.protocol.DirectoryCommand.FinishRebuild;
import dev.mover.protocol.DirectoryCommand.ReconcileResource;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceRecord.Condition;
import dev.mover.protocol.NamespaceRecord.State;
import dev.mover.protocol.Reconciliation;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import java.util.List;

/**
 * Refills a directory that was erased, or has lost entries.
 *
 * <pre>
 * lost -BeginRebuild-> lost, with an epoch floor -ReconcileResource…-> -FinishRebuild-> serving
 * recovered -RecordReconciliation-> with an epoch floor -ReconcileResource…, RecordReconciliation-> serving
 * </pre>
 *
 * <p>Such a directory serves nobody, so only these commands change it. Each may be repeated, and
 * all are rejected once the rebuild has finished.
 */
final class RebuildTransitions {
  private static final String BEGUN_KEY = "rebuild-begun";

  private final DirectoryTables tables;
  private final IncarnationTransitions incarnations;
  private final MoveTransitions moves;
  private final DrainProgress drainProgress;

  RebuildTransitions(
      DirectoryTables tables,
      IncarnationTransitions incarnations,
      MoveTransitions moves,
      DrainProgress drainProgress) {
    this.tables = tables;
    this.incarnations = incarnations;
    this.moves = moves;
    this.drainProgress = drainProgress;
  }

  /** Returns what namespaces store for a rebuild. It leaves out all that a drain changes. */
  DirectoryConfiguration describeConfiguration() {
    DirectoryConfiguration.Builder configuration = DirectoryConfiguration.newBuilder();
    for (NamespaceRecord namespace : tables.namespaces.listAll("")) {
      configuration.addNamespaces(copyCounts(NamespaceRecord.getDefaultInstance(), namespace));
    }
    for (DrainRecord drain : tables.drains.listAll("")) {
      if (!drain.getPartial() && drain.getState() != DrainRecord.State.COMPLETED) {
        DrainRecord.Builder backup = configuration.addDrainsBuilder();
        backup
            .setId(drain.getId())
            .setNamespace(drain.getNamespace())
            .setState(drain.getState())
            .addAllDestinations(drain.getDestinationsList())
            .setConcurrency(drain.getConcurrency())
            .setMaxBytesPerSecond(drain.getMaxBytesPerSecond())
            .setPlanId(drain.getPlanId())
            .setPlanIndex(drain.getPlanIndex())
            .setStartedAtMillis(drain.getStartedAtMillis());
        if (drain.hasWindow()) {
          backup.setWindow(drain.getWindow());
        }
      }
    }
    for (String moveId : tables.moveIndex.listAll(IndexKeys.REQUESTED_MOVES)) {
      if (tables.moves.get(moveId).getCancelRequested()) {
        configuration.addCancelledMoveIds(moveId);
      } else {
        configuration.addReleasedMoveIds(moveId);
      }
    }
    if (tables.getPlacementPolicy().getVersion() > 0) {
      configuration.setPlacementPolicy(tables.getPlacementPolicy());
    }
    return configuration.addAllGatewayIds(tables.gateways.listAll("")).build();
  }

  boolean hasBegun() {
    return tables.metadata.contains(BEGUN_KEY);
  }

  void beginRebuild(BeginRebuild begin) throws GuardException {
    require(incarnations.findLoss().isPresent(), "the directory has not lost its state");
    require(
        hasBegun() || tables.resources.listPage("", "", 1).values().isEmpty(),
        "the directory holds outdated resources; start all of its members with empty data directories first");
    tables.metadata.put(BEGUN_KEY, "");
    incarnations.recordPredecessors(begin.getPreviousDirectoryIdsList());
    raiseEpochFloor(begin.getEpochFloor());
    for (NamespaceRecord namespace : begin.getNamespacesList()) {
      String name = namespace.getName();
      tables.namespaces.put(name, copyCounts(getNamespace(name), namespace));
    }
    new PlacementTransitions(tables).mergePolicy(begin.getPlacementPolicy());
  }

  /** Also takes the registrations and the removals that only the backups have. */
  void recordReconciliation(Reconciliation pass, long timeMillis) {
    tables.putReconciliation(
        pass.toBuilder().clearEpochFloor().clearNamespaces().clearPlacementPolicy().build());
    raiseEpochFloor(pass.getEpochFloor());
    for (NamespaceRecord backup : pass.getNamespacesList()) {
      String name = backup.getName();
      NamespaceRecord own = getNamespace(name);
      if (Namespaces.hasLostFence(own, backup)) {
        drainProgress.failDrain(name, "the namespace was removed or declared lost", timeMillis);
        own = copyCounts(own, backup);
      } else if (own.getName().isEmpty()
          || (own.getState() == State.REMOVED
              && !own.getIncarnationId().equals(backup.getIncarnationId()))) {
        own = copyCounts(own, backup);
      }
      if (!Namespaces.isInUse(own) && own.getCopyCount() > 0) {
        // Only declare-lost settles the copies that are listed in a fenced incarnation.
        own = own.toBuilder().setState(State.CLOSED).setCondition(Condition.DECLARED_LOST).build();
      }
      tables.namespaces.put(name, own);
    }
    new PlacementTransitions(tables).mergePolicy(pass.getPlacementPolicy());
  }

  private NamespaceRecord requireNamespace(String name) throws GuardException {
    return requireFound(tables.namespaces.find(name), "namespace", name);
  }

  private NamespaceRecord getNamespace(String name) {
    return tables.namespaces.find(name).orElse(NamespaceRecord.getDefaultInstance());
  }

  /** A rebuild keeps the records of an earlier run: they are only a more stale view. */
  void reconcileResource(DirectoryCommand command) throws GuardException {
    ReconcileResource update = command.getReconcileResource();
    long timeMillis = command.getTimeMillis();
    boolean isRecovery = !hasBegun();
    require(!isRecovery || tables.isReconciling(), "no rebuild is in progress");
    ResourceRecord.Builder resource = update.getResource().toBuilder();
    ResourceRecord replaced =
        tables.resources.find(resource.getId()).orElse(ResourceRecord.getDefaultInstance());
    if (!isRecovery && replaced.hasSpec()) {
      return;
    }
    require(replaced.equals(update.getReplaced()), "%s has changed", replaced.getName());
    for (MoveRecord move : update.getMovesList()) {
      var _ = requireNamespace(move.getSource().getNamespace());
      var _ = requireNamespace(move.getDestination().getNamespace());
    }
    if (!replaced.getOpenMoveId().isEmpty()
        && !replaced.getOpenMoveId().equals(resource.getOpenMoveId())) {
      moves.abortMove(
          AbortMove.newBuilder()
              .setMoveId(replaced.getOpenMoveId())
              .setReason("a recovery of the directory has lost its end")
              .setDestinationFenced(true)
              .build(),
          timeMillis);
    }
    boolean isTaken = isNameTaken(resource, isRecovery && !Resources.isLive(replaced));
    if (isTaken || resource.getName().isEmpty()) {
      resource.setName(ResourceNames.createSubstitute(resource.getId()));
    }
    if (((isTaken && update.getWritesSubstitute()) || (isRecovery && !replaced.hasSpec()))
        && resource.getState() == ResourceRecord.State.LIVE) {
      resource =
          RenameTransitions.setPendingName(
              resource.build(), resource.getName(), tables.getEpochFloor());
    }
    if (resource.getState() == ResourceRecord.State.PURGED) {
      // Gateways that have missed the purge drop the route.
      resource.setRevision(tables.appendChange(resource.getId()));
    }
    tables.putResource(replaced.hasSpec() ? resource : resource.setCreatedAtMillis(timeMillis));
    if (isRecovery) {
      if (!resource.getRoute().equals(replaced.getRoute()) || !Resources.isLive(resource.build())) {
        drainProgress.recordResourceRemoved(replaced);
      }
      resource
          .getCopiesList()
          .forEach(copy -> drainProgress.markChanged(copy.getRoute().getNamespace()));
      tables.appendEvent(
          command,
          "resource.reconcile",
          resource.getName(),
          "epoch %d in %s"
              .formatted(resource.getRoute().getEpoch(), resource.getRoute().getNamespace()));
    }
    for (MoveRecord move : update.getMovesList()) {
      boolean hasEnded =
          move.getState() == MoveRecord.State.ABORTED
              || move.getState() == MoveRecord.State.DIVERGED;
      putMove(resource, move.toBuilder().setFinishedAtMillis(hasEnded ? timeMillis : 0));
    }
  }

  /**
   * Lists an old copy again, after a rollback of its namespace has undone its deletion. The sweep
   * then checks it like any other old copy, and so keeps it as DIVERGED if its sealed digest was
   * lost. The directory serves meanwhile.
   */
  void relistCopy(DirectoryCommand command) throws GuardException {
    DirectoryCommand.RelistCopy relist = command.getRelistCopy();
    CopyRecord copy = relist.getCopy();
    String namespace = relist.getNamespace();
    String id = copy.getId().getResourceId();
    ResourceRecord resource = requireFound(tables.resources.find(id), "resource", id);
    requireIdentifier("move id", relist.getMoveId());
    require(!tables.moves.contains(relist.getMoveId()), "move %s exists", relist.getMoveId());
    NamespaceTransitions.requireNormal(requireNamespace(namespace));
    require(
        Resources.canRelist(resource, copy),
        "the copy with epoch %d is listed, or is not the source of a committed move of %s",
        copy.getId().getEpoch(),
        resource.getName());

    Route route =
        Route.newBuilder().setNamespace(namespace).setEpoch(copy.getId().getEpoch()).build();
    ResourceRecord.Builder updated = resource.toBuilder();
    if (resource.getState() == ResourceRecord.State.RELEASED) {
      // It becomes PURGED again, under a substitute if its name has been reused.
      updated.setState(ResourceRecord.State.PURGED);
      if (isNameTaken(updated, /* includesPendingNames= */ true)) {
        updated.setName(ResourceNames.createSubstitute(resource.getId()));
      }
    }
    CopyLocation.Builder location =
        CopyLocation.newBuilder()
            .setRoute(route)
            .setRole(CopyLocation.Role.OLD)
            .setMoveId(relist.getMoveId());
    String copyName = copy.getAttributes().getName();
    if (!copyName.isEmpty() && !copyName.equals(updated.getName())) {
      location.addReservedNames(copyName);
    }
    long earlierCopyCount =
        resource.getCopiesList().stream()
            .filter(other -> other.getRoute().getEpoch() < route.getEpoch())
            .count();
    tables.putResource(updated.addCopies(Math.toIntExact(earlierCopyCount), location));
    putMove(
        updated,
        MoveRecord.newBuilder()
            .setId(relist.getMoveId())
            .setSource(route)
            .setDestination(copy.getSuccessor())
            .setState(MoveRecord.State.SWITCHED)
            .setCommitted(true)
            .setSwitchedAtMillis(copy.getRetiredAtMillis()));
    tables.appendEvent(
        command,
        "copy.relist",
        updated.getName(),
        "epoch %s in %s, as move %s".formatted(route.getEpoch(), namespace, relist.getMoveId()));
  }

  private boolean isNameTaken(ResourceRecord.Builder resource, boolean includesPendingNames) {
    String name = resource.getName();
    return tables
            .findResourceByName(name)
            .filter(owner -> !owner.getId().equals(resource.getId()))
            .isPresent()
        || (includesPendingNames
            && tables.resourceIndex.contains(IndexKeys.getPendingNameKey(name)));
  }

  private void putMove(ResourceRecord.Builder resource, MoveRecord.Builder move) {
    tables.putMove(
        move.setSequence(tables.incrementCounter(DirectoryTables.MOVE_SEQUENCE))
            .setResourceId(resource.getId())
            .setResourceName(resource.getName())
            .setSpec(resource.getSpec())
            // The age of the copy's content is unknown. See Resources.isRecordedTime.
            .setCreatedAtMillis(resource.getCreatedAtMillis()));
  }

  void finishRebuild(DirectoryCommand command) throws GuardException {
    FinishRebuild finish = command.getFinishRebuild();
    require(hasBegun(), "no rebuild is in progress");
    tables.metadata.delete(BEGUN_KEY);
    List<MoveRecord> unfinishedMoves =
        tables.moveIndex.listAll(IndexKeys.UNFINISHED_MOVES).stream()
            .map(tables.moves::get)
            .toList();
    for (DrainRecord drain : finish.getDrainsList()) {
      recreateDrain(
          drain,
          unfinishedMoves.stream()
              .filter(move -> move.getDrainId().equals(drain.getId()))
              .toList());
    }
    incarnations.adoptNamespaces();
    tables.appendEvent(command, "directory.rebuild", "", "epoch floor " + tables.getEpochFloor());
  }

  private void raiseEpochFloor(long floor) {
    tables.metadata.put(
        DirectoryTables.EPOCH_FLOOR, Long.toString(Math.max(tables.getEpochFloor(), floor)));
  }

  /** The backup may lack the latest pause or cancellation, so no drain resumes by itself. */
  private void recreateDrain(DrainRecord drain, List<MoveRecord> unfinishedMoves) {
    boolean isCancelled = drain.getState() == DrainRecord.State.CANCELLED;
    tables.drainNamespaces.put(drain.getId(), drain.getNamespace());
    tables.drains.put(
        drain.getNamespace(),
        drain.toBuilder()
            .setState(isCancelled ? DrainRecord.State.CANCELLED : DrainRecord.State.PAUSED)
            .setNeedsConfirmation(true)
            .setActiveCount(unfinishedMoves.size())
            .build());
    if (isCancelled) {
      unfinishedMoves.stream().filter(Moves::isOpen).forEach(moves::requestCancellation);
    }
    drainProgress.markChanged(drain.getNamespace());
  }

  private static NamespaceRecord copyCounts(NamespaceRecord counts, NamespaceRecord namespace) {
    return namespace.toBuilder()
        .setResourceCount(counts.getResourceCount())
        .setCopyCount(counts.getCopyCount())
        .setInboundMoveCount(counts.getInboundMoveCount())
        .setRetiringMoveCount(counts.getRetiringMoveCount())
        .setReservedBytes(counts.getReservedBytes())
        .setArrivedBytes(counts.getArrivedBytes())
        .build();
  }
}
