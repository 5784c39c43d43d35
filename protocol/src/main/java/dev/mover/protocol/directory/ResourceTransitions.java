package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.RecordDeleted;
import dev.mover.protocol.DirectoryCommand.RecordDiverged;
import dev.mover.protocol.DirectoryCommand.ReserveName;
import dev.mover.protocol.DirectoryCommand.SetClosed;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceRecord.State;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The life cycle of a resource and its name.
 *
 * <pre>
 * RESERVED -CommitCreate-> LIVE -RecordDeleted(purged)-> PURGED -last copy deleted-> RELEASED
 * RESERVED -AbortCreate-> RELEASED
 * </pre>
 *
 * <p>A copy is listed before any namespace can create it, because its epoch is allocated by the
 * same command. It leaves the list only after every member of its namespace has unlinked it. The
 * name is released exactly when the list becomes empty, so no name is reused while a copy exists.
 * After a rename, each old copy reserves its own name ({@link RenameTransitions}).
 */
final class ResourceTransitions {
  private static final Pattern RESOURCE_ID = Pattern.compile("[0-9a-f]{32}");

  private final DirectoryTables tables;
  private final NamespaceTransitions namespaces;
  private final MoveTransitions moves;
  private final DrainProgress drainProgress;

  ResourceTransitions(
      DirectoryTables tables,
      NamespaceTransitions namespaces,
      MoveTransitions moves,
      DrainProgress drainProgress) {
    this.tables = tables;
    this.namespaces = namespaces;
    this.moves = moves;
    this.drainProgress = drainProgress;
  }

  void reserveName(DirectoryCommand command) throws GuardException {
    ReserveName reserve = command.getReserveName();
    String id = reserve.getResourceId();
    Optional<ResourceRecord> existing = tables.resources.find(id);
    if (existing.isPresent()) {
      require(
          existing.get().getName().equals(reserve.getName()),
          "resource id %s belongs to %s",
          id,
          existing.get().getName());
      return;
    }
    require(
        RESOURCE_ID.matcher(id).matches(),
        "resource id must be 32 lowercase hexadecimal digits, but is '%s'",
        id);
    requireValidSpec(reserve.getSpec());
    requireAvailableName(reserve.getName(), id);
    if (reserve.getNamespace().isEmpty()) {
      require(
          false,
          "no namespace is open to placement and has free space and all its replicas%s",
          PlacementTransitions.describeRequirement(tables, reserve.getName()));
    }
    PlacementTransitions.requirePermitted(
        tables, namespaces.requireOpen(reserve.getNamespace()), reserve.getName());

    Route route =
        Route.newBuilder()
            .setNamespace(reserve.getNamespace())
            .setEpoch(tables.getEpochFloor() + 1)
            .build();
    ResourceRecord.Builder resource =
        ResourceRecord.newBuilder()
            .setId(id)
            .setName(reserve.getName())
            .setSpec(reserve.getSpec())
            .setState(State.RESERVED)
            .setRoute(route)
            .setLastEpoch(route.getEpoch())
            .setCreatedAtMillis(command.getTimeMillis());
    if (command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4
        && !reserve.getForkSourceId().isEmpty()) {
      beginFork(command, resource);
    }
    Resources.putCopy(resource, route, Role.CURRENT, "");
    tables.putResource(resource);
    drainProgress.markChanged(route.getNamespace());
  }

  private void beginFork(DirectoryCommand command, ResourceRecord.Builder fork)
      throws GuardException {
    ResourceRecord source = requireResource(command.getReserveName().getForkSourceId());
    require(
        Resources.isLive(source),
        "%s is %s and cannot be copied",
        source.getName(),
        source.getState());
    require(
        !source.getClosed(),
        "%s is deleted or closed; restore or reopen it first",
        source.getName());
    fork.getForkBuilder().setSourceId(source.getId()).setSourceName(source.getName());
    long leaseMillis = command.getReserveName().getForkLeaseMillis();
    if (leaseMillis != 0) {
      require(fork.getSpec().getReadOnly(), "a temporary copy must be a read-only volume");
      fork.getForkBuilder().setExpiresAtMillis(command.getTimeMillis() + leaseMillis);
    }
    tables.appendEvent(
        command, Resources.formatAction(source, "copy"), source.getName(), "to " + fork.getName());
  }

  void renewLease(DirectoryCommand command) throws GuardException {
    DirectoryCommand.RenewLease renewal = command.getRenewLease();
    ResourceRecord.Builder fork = requireResource(renewal.getResourceId()).toBuilder();
    require(fork.getFork().getExpiresAtMillis() != 0, "%s is not temporary", fork.getName());
    fork.getForkBuilder().setExpiresAtMillis(command.getTimeMillis() + renewal.getLeaseMillis());
    tables.putResource(fork);
  }

  void commitCreate(DirectoryCommand.CommitCreate commit) throws GuardException {
    ResourceRecord resource = requireResource(commit.getResourceId());
    if (resource.getState() == State.RESERVED) {
      ResourceRecord.Builder updated = resource.toBuilder().setState(State.LIVE);
      if (resource.hasFork() && commit.hasForkPoint()) {
        updated.getForkBuilder().setPoint(commit.getForkPoint());
        if (commit.getForkPoint().getVolumeSizeBytes() != 0) {
          updated.getSpecBuilder().setVolumeSizeBytes(commit.getForkPoint().getVolumeSizeBytes());
        }
      }
      tables.putResource(updated);
    } else {
      require(
          Resources.wasCommitted(resource), "the creation of %s was aborted", resource.getName());
    }
  }

  void abortCreate(String resourceId, String reason) throws GuardException {
    ResourceRecord resource = requireResource(resourceId);
    require(
        !Resources.wasCommitted(resource), "the creation of %s is committed", resource.getName());
    if (resource.getState() == State.RESERVED) {
      ResourceRecord.Builder updated = resource.toBuilder();
      if (resource.hasFork()) {
        updated.getForkBuilder().setFailureReason(reason);
      }
      removeCopy(updated.build(), resource.getCopies(0));
    }
  }

  void setClosed(DirectoryCommand command) throws GuardException {
    SetClosed update = command.getSetClosed();
    ResourceRecord resource = requireResource(update.getResourceId());
    if (Resources.isLive(resource) && update.getVersion() >= resource.getClosedVersion()) {
      ResourceRecord.Builder updated =
          Resources.applyClosedHint(resource, update, command.getTimeMillis());
      if (update.getPrecedesPurge() && command.getFeatureLevel() >= FeatureLevel.RELEASE_0_3) {
        updated.setRevision(tables.appendChange(resource.getId()));
      }
      tables.putResource(updated);
    }
  }

  void setVolumeSize(DirectoryCommand.SetVolumeSize hint) throws GuardException {
    ResourceRecord.Builder volume = requireResource(hint.getResourceId()).toBuilder();
    long sizeBytes = volume.getSpec().getVolumeSizeBytes();
    if (hint.getSizeBytes() > sizeBytes || hint.getLostSizeBytes() == sizeBytes) {
      volume.getSpecBuilder().setVolumeSizeBytes(hint.getSizeBytes());
      requireValidSpec(volume.getSpec());
      tables.putResource(volume);
    }
  }

  void recordDeleted(DirectoryCommand command) throws GuardException {
    RecordDeleted deleted = command.getRecordDeleted();
    Optional<CopyLocation> listed = findListedCopy(deleted.getCopy());
    if (listed.isEmpty()) {
      return;
    }
    CopyLocation copy = listed.get();
    require(
        deleted.getPurged() != Resources.isLeftByMove(copy),
        "the copy with epoch %d has role %s, but purged is %s",
        copy.getRoute().getEpoch(),
        copy.getRole(),
        deleted.getPurged());
    String namespace = copy.getRoute().getNamespace();
    require(
        !deleted.hasHistoryNumber()
            || deleted.getHistoryNumber() >= tables.namespaces.get(namespace).getHistoryNumber(),
        "namespace %s was recovered after it reported the purge",
        namespace);
    if (copy.getRole() == Role.STAGING) {
      // Only an ACTIVE copy can be purged, so the destination was activated.
      moves.switchRoute(tables.moves.get(copy.getMoveId()));
    } else if (copy.getRole() == Role.OLD || copy.getRole() == Role.DIVERGED) {
      moves.finishMove(copy.getMoveId(), MoveRecord.State.COMPLETED, "", command.getTimeMillis());
    }
    String resourceId = deleted.getCopy().getResourceId();
    if (deleted.getPurged() && deleted.getReplicasRemain()) {
      ResourceRecord resource = tables.resources.get(resourceId);
      ResourceRecord.Builder updated = resource.toBuilder();
      Resources.putCopy(updated, copy.getRoute(), Role.PURGED, "");
      putRemainingCopies(resource, updated, copy);
    } else {
      deleteCopy(command, resourceId, copy, deleted.getDetail());
    }
  }

  /** Records that the destination of an aborted move has a tombstone. */
  void recordDiscarded(DirectoryCommand command, MoveRecord move) {
    Resources.findCopy(tables.resources.get(move.getResourceId()), move.getDestination().getEpoch())
        .ifPresent(
            copy -> deleteCopy(command, move.getResourceId(), copy, move.getFailureReason()));
  }

  void recordDiverged(DirectoryCommand command) throws GuardException {
    RecordDiverged diverged = command.getRecordDiverged();
    Optional<CopyLocation> listed = findListedCopy(diverged.getCopy());
    if (listed.isEmpty() || listed.get().getRole() == Role.DIVERGED) {
      return;
    }
    CopyLocation copy = listed.get();
    require(
        copy.getRole() == Role.OLD,
        "the copy with epoch %d has role %s and cannot diverge",
        copy.getRoute().getEpoch(),
        copy.getRole());
    moves.finishMove(
        copy.getMoveId(), MoveRecord.State.DIVERGED, diverged.getReason(), command.getTimeMillis());
    ResourceRecord.Builder resource =
        tables.resources.get(diverged.getCopy().getResourceId()).toBuilder();
    Resources.putCopy(resource, copy.getRoute(), Role.DIVERGED, copy.getMoveId());
    tables.putResource(resource);
    tables.appendEvent(
        command,
        "copy.diverge",
        resource.getName(),
        describeCopy(resource.getId(), copy, diverged.getReason()));
  }

  private void deleteCopy(
      DirectoryCommand command, String resourceId, CopyLocation copy, String detail) {
    ResourceRecord resource = tables.resources.get(resourceId);
    removeCopy(resource, copy);
    if (Resources.isLeftByMove(copy)) {
      tables.archiveMove(copy.getMoveId());
    }
    String action =
        copy.getRole() == Role.ABORTED
            ? "copy.discard"
            : Resources.isLeftByMove(copy) ? DirectoryTables.COPY_DELETE_ACTION : "resource.purge";
    tables.appendEvent(command, action, resource.getName(), describeCopy(resourceId, copy, detail));
  }

  /** The only function that removes a copy or releases a name. */
  private void removeCopy(ResourceRecord resource, CopyLocation copy) {
    putRemainingCopies(resource, Resources.removeCopy(resource, copy.getRoute().getEpoch()), copy);
  }

  /** Stores {@code updated}, in which {@code copy} of {@code resource} is removed or PURGED. */
  private void putRemainingCopies(
      ResourceRecord resource, ResourceRecord.Builder updated, CopyLocation copy) {
    boolean current = copy.getRoute().equals(resource.getRoute()) && copy.getRole() != Role.PURGED;
    if (updated.getCopiesCount() == 0) {
      updated.setState(State.RELEASED);
    } else if (current) {
      updated.setState(State.PURGED);
    }
    tables.putResource(updated);
    if (current) {
      // A move that began concurrently can never pin the purged copy.
      tables.moves.find(resource.getOpenMoveId()).ifPresent(moves::requestCancellation);
      drainProgress.recordResourceRemoved(resource);
    }
  }

  private Optional<CopyLocation> findListedCopy(CopyId id) throws GuardException {
    ResourceRecord resource = requireResource(id.getResourceId());
    require(
        id.getEpoch() >= 1 && id.getEpoch() <= resource.getLastEpoch(),
        "epoch %d of %s was never allocated",
        id.getEpoch(),
        resource.getName());
    return Resources.findCopy(resource, id.getEpoch());
  }

  ResourceRecord requireResource(String id) throws GuardException {
    return requireFound(tables.resources.find(id), "resource", id);
  }

  void requireAvailableName(String name, String resourceId) throws GuardException {
    Optional<String> violation = ResourceNames.findViolation(name);
    require(violation.isEmpty(), "%s", violation.orElse(""));
    Optional<ResourceRecord> owner = tables.findResourceByName(name);
    require(owner.isEmpty(), "%s", owner.map(ResourceTransitions::describeConflict).orElse(""));
    require(
        !tables.resourceIndex.contains(IndexKeys.getPendingNameKey(name)),
        "name %s is reserved by an unfinished rename",
        name);
    List<String> formerOwnerIds =
        tables.resourceIndex.listAll(IndexKeys.getReservedNamePrefix(name));
    require(
        formerOwnerIds.isEmpty() || formerOwnerIds.contains(resourceId),
        "name %s is reserved until the sweep has reclaimed the old copies of %s, which had that name",
        name,
        formerOwnerIds.stream()
            .findFirst()
            .map(id -> tables.resources.get(id).getName())
            .orElse(""));
  }

  private static String describeConflict(ResourceRecord owner) {
    if (owner.getState() == State.RESERVED) {
      return "name "
          + owner.getName()
          + " is reserved by an unfinished "
          + (owner.hasFork() ? "copy" : "create");
    }
    if (owner.getState() == State.PURGED || owner.getClosed()) {
      return "name "
          + owner.getName()
          + " is reserved until every copy of the deleted or closed resource is reclaimed";
    }
    return owner.getName() + " already exists";
  }

  private static void requireValidSpec(ResourceSpec spec) throws GuardException {
    boolean valid =
        switch (spec.getKind()) {
          case REPOSITORY -> spec.getVolumeSizeBytes() == 0;
          case VOLUME -> spec.getVolumeSizeBytes() > 0;
          case RESOURCE_KIND_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    require(
        valid,
        "kind %s with a volume size of %d bytes is invalid",
        spec.getKind(),
        spec.getVolumeSizeBytes());
  }

  private static String describeCopy(String resourceId, CopyLocation copy, String detail) {
    return "resource "
        + resourceId
        + " epoch "
        + copy.getRoute().getEpoch()
        + " in "
        + copy.getRoute().getNamespace()
        + (detail.isEmpty() ? "" : ": " + detail);
  }
}
