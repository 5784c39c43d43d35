package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ResourceRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Changes the name of a resource.
 *
 * <pre>
 * directory   BeginRename    reserves the new name and keeps the old one
 * namespace   RENAME write   records the new name, and refuses requests for the old one
 * directory   CommitRename   routes the new name, and frees the old one unless an old copy has it
 * </pre>
 *
 * <p>A rename that has begun only rolls forward. The directory holds both names until the namespace
 * has the new one, so no two current copies record the same name and a rebuild finds no conflict.
 * The write is versioned, so a move carries it like a push. An old copy keeps the name that it had
 * at its Seal, and reserves it until the copy is deleted.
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
      resources.requireAvailableName(newName, resource.getId());
    }
    if (!resource.getName().equals(newName)) {
      for (CopyLocation copy : resource.getCopiesList()) {
        if (copy.getRole() == CopyLocation.Role.CURRENT
            || copy.getRole() == CopyLocation.Role.STAGING) {
          PlacementTransitions.requirePermitted(
              tables, tables.namespaces.get(copy.getRoute().getNamespace()), newName);
        }
      }
      ResourceRecord.Builder updated = setPendingName(resource, newName, tables.getEpochFloor());
      if (DirectoryCommands.hasRevisedRules(command)) {
        reserveNames(updated, Resources::isOldCopy, List.of(resource.getName()));
      }
      tables.putResource(updated);
      tables.appendEvent(
          command, Resources.formatAction(resource, "rename"), resource.getName(), "to " + newName);
    }
  }

  void commitRename(DirectoryCommand command) throws GuardException {
    DirectoryCommand.CommitRename commit = command.getCommitRename();
    ResourceRecord resource = resources.requireResource(commit.getResourceId());
    String newName = resource.getPendingName();
    if (newName.isEmpty() || commit.getNameVersion() != resource.getNameVersion()) {
      return;
    }
    require(Resources.isLive(resource), "%s was purged", resource.getName());
    if (DirectoryCommands.hasRevisedRules(command) && commit.getConflictingNameVersion() > 0) {
      tables.putResource(setPendingName(resource, newName, commit.getConflictingNameVersion()));
      return;
    }
    ResourceRecord.Builder updated = resource.toBuilder().setName(newName).clearPendingName();
    if (DirectoryCommands.hasRevisedRules(command) && !newName.equals(resource.getName())) {
      commit
          .getSealedNamesMap()
          .forEach(
              (epoch, name) ->
                  reserveNames(
                      updated, copy -> copy.getRoute().getEpoch() == epoch, List.of(name)));
      // Another copy that was sealed during the rename has either name, if the write was repeated.
      reserveNames(
          updated,
          copy -> Resources.isSealedBefore(copy, commit.getEpoch()),
          List.of(resource.getName(), newName));
    }
    tables.putResource(updated);
    for (CopyLocation copy : resource.getCopiesList()) {
      tables
          .moves
          .find(copy.getMoveId())
          .ifPresent(move -> tables.putMove(move.toBuilder().setResourceName(newName)));
    }
  }

  /** Repairs names that a group has lost. The set of names that are taken does not change. */
  void rotateNames(DirectoryCommand command) throws GuardException {
    List<ResourceRecord> cycle = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    for (DirectoryCommand.RotateNames.Entry entry : command.getRotateNames().getEntriesList()) {
      ResourceRecord resource = resources.requireResource(entry.getResourceId());
      require(ids.add(resource.getId()), "%s is listed twice", resource.getName());
      require(
          Resources.isLive(resource)
              && resource.getPendingName().isEmpty()
              && resource.getNameVersion() == entry.getNameVersion(),
          "%s was renamed or purged meanwhile",
          resource.getName());
      cycle.add(resource);
    }
    // The name index has one owner per key, so each resource first takes a name that is invalid.
    cycle.forEach(
        resource -> tables.putResource(resource.toBuilder().setName("/" + resource.getId())));
    for (int index = 0; index < cycle.size(); index++) {
      ResourceRecord resource = cycle.get(index);
      String newName = cycle.get((index + 1) % cycle.size()).getName();
      ResourceRecord.Builder updated =
          setPendingName(resource, newName, tables.getEpochFloor()).setName(newName);
      reserveNames(updated, Resources::isOldCopy, List.of(resource.getName()));
      tables.putResource(updated);
      tables.appendEvent(
          command, Resources.formatAction(resource, "rename"), resource.getName(), "to " + newName);
    }
  }

  /** A copy that already reserves a name was sealed before an earlier rename. */
  private static void reserveNames(
      ResourceRecord.Builder resource, Predicate<CopyLocation> copyFilter, List<String> names) {
    for (int index = 0; index < resource.getCopiesCount(); index++) {
      CopyLocation copy = resource.getCopies(index);
      if (copy.getReservedNamesCount() == 0 && copyFilter.test(copy)) {
        resource.setCopies(index, copy.toBuilder().addAllReservedNames(names));
      }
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
