package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ResourceRecord;

/**
 * Changes the name of a resource.
 *
 * <pre>
 * directory   BeginRename    reserves the new name and keeps the old one
 * namespace   RENAME write   records the new name, and refuses requests for the old one
 * directory   CommitRename   routes the new name and frees the old one
 * </pre>
 *
 * <p>A rename that has begun only rolls forward. The directory holds both names until the namespace
 * has the new one, so no two current copies record the same name and a rebuild finds no conflict.
 * The write is versioned, so a move carries it like a push.
 */
final class RenameTransitions {
  private final DirectoryTables tables;
  private final ResourceTransitions resources;

  RenameTransitions(DirectoryTables tables, ResourceTransitions resources) {
    this.tables = tables;
    this.resources = resources;
  }

  void beginRename(DirectoryCommand command) throws GuardException {
    DirectoryCommand.BeginRename begin = command.getBeginRename();
    ResourceRecord resource = resources.requireResource(begin.getResourceId());
    String newName = begin.getNewName();
    require(
        Resources.isLive(resource),
        "%s is %s and cannot be renamed",
        resource.getName(),
        resource.getState());
    require(
        resource.getName().equals(begin.getExpectedName()),
        "%s was renamed to %s",
        begin.getExpectedName(),
        resource.getName());
    if (!resource.getPendingName().isEmpty()) {
      require(
          resource.getPendingName().equals(newName),
          "%s is being renamed to %s",
          resource.getName(),
          resource.getPendingName());
      return;
    }
    if (!ResourceNames.isSameName(resource.getName(), newName)) {
      resources.requireAvailableName(newName);
    }
    if (!resource.getName().equals(newName)) {
      tables.putResource(setPendingName(resource, newName, tables.getEpochFloor()));
      tables.appendEvent(command, "repository.rename", resource.getName(), "to " + newName);
    }
  }

  void commitRename(DirectoryCommand.CommitRename commit) throws GuardException {
    ResourceRecord resource = resources.requireResource(commit.getResourceId());
    String newName = resource.getPendingName();
    if (newName.isEmpty() || commit.getNameVersion() != resource.getNameVersion()) {
      return;
    }
    require(Resources.isLive(resource), "%s was purged", resource.getName());
    tables.putResource(resource.toBuilder().setName(newName).clearPendingName());
    for (CopyLocation copy : resource.getCopiesList()) {
      tables
          .moves
          .find(copy.getMoveId())
          .ifPresent(move -> tables.putMove(move.toBuilder().setResourceName(newName)));
    }
  }

  /** The epoch floor keeps the version above those that an erased directory allocated. */
  static ResourceRecord.Builder setPendingName(
      ResourceRecord resource, String name, long epochFloor) {
    return resource.toBuilder()
        .setPendingName(name)
        .setNameVersion(Math.max(resource.getNameVersion(), epochFloor) + 1);
  }
}
