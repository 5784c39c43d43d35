package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;
import static dev.mover.protocol.directory.GuardException.requireIdentifier;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;

/**
 * Lists an old copy again, after a rollback of its namespace has undone its deletion. The sweep
 * then checks it like any other old copy, and so keeps it as DIVERGED if its sealed digest was
 * lost.
 */
final class RelistTransitions {
  private final DirectoryTables tables;
  private final ResourceTransitions resources;

  RelistTransitions(DirectoryTables tables, ResourceTransitions resources) {
    this.tables = tables;
    this.resources = resources;
  }

  void relistCopy(DirectoryCommand command) throws GuardException {
    DirectoryCommand.RelistCopy relist = command.getRelistCopy();
    CopyRecord copy = relist.getCopy();
    String namespace = relist.getNamespace();
    ResourceRecord resource = resources.requireResource(copy.getId().getResourceId());
    requireIdentifier("move id", relist.getMoveId());
    require(!tables.moves.contains(relist.getMoveId()), "move %s exists", relist.getMoveId());
    NamespaceTransitions.requireNormal(
        requireFound(tables.namespaces.find(namespace), "namespace", namespace));
    require(
        Resources.canRelist(resource, copy),
        "the copy with epoch %d is listed, or is not the source of a committed move of %s",
        copy.getId().getEpoch(),
        resource.getName());

    Route route =
        Route.newBuilder().setNamespace(namespace).setEpoch(copy.getId().getEpoch()).build();
    ResourceRecord.Builder updated = reviveTombstone(resource);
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
    tables.putMove(
        MoveRecord.newBuilder()
            .setId(relist.getMoveId())
            .setSequence(tables.incrementCounter(DirectoryTables.MOVE_SEQUENCE))
            .setResourceId(resource.getId())
            .setResourceName(updated.getName())
            .setSpec(resource.getSpec())
            .setSource(route)
            .setDestination(copy.getSuccessor())
            .setState(MoveRecord.State.SWITCHED)
            .setCommitted(true)
            // The age of the copy's content is unknown. See Resources.isRecordedTime.
            .setCreatedAtMillis(resource.getCreatedAtMillis())
            .setSwitchedAtMillis(copy.getRetiredAtMillis()));
    tables.appendEvent(
        command,
        "copy.relist",
        updated.getName(),
        "epoch %s in %s, as move %s".formatted(route.getEpoch(), namespace, relist.getMoveId()));
  }

  /** A RELEASED resource becomes PURGED again, under a substitute if its name has been reused. */
  private ResourceRecord.Builder reviveTombstone(ResourceRecord resource) {
    ResourceRecord.Builder updated = resource.toBuilder();
    if (resource.getState() != ResourceRecord.State.RELEASED) {
      return updated;
    }
    if (tables.findResourceByName(resource.getName()).isPresent()
        || tables.resourceIndex.contains(IndexKeys.getPendingNameKey(resource.getName()))) {
      updated.setName(ResourceNames.createSubstitute(resource.getId()));
    }
    return updated.setState(ResourceRecord.State.PURGED);
  }
}
