package dev.mover.coordinator;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Renames a repository to the name that its current copy records, after a rebuild from a survivor
 * has lost a rename in the directory or in the namespace. Until then, both names answer 404.
 */
record NameReconciler(ClusterAccess cluster, SweepReport report, boolean dryRun) {
  /** {@code listed} is a record of {@code namespace} that was read before {@code resource}. */
  void reconcileName(String namespace, CopyRecord listed, ResourceRecord resource)
      throws IOException {
    if (lacksFirstRename(namespace, listed, resource)) {
      repeatRename(namespace, resource);
      return;
    }
    if (!hasOtherName(namespace, listed, resource)) {
      return;
    }
    // No rename can have run if the directory is unchanged around a second read of the copy.
    CopyRecord copy = cluster.storage().readCopies(namespace, List.of(listed.getId())).getFirst();
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
    query.getResourceIdsBuilder().addIds(resource.getId());
    if (!hasOtherName(namespace, copy, resource)
        || !cluster.directory().query(query.build()).getResourcesList().equals(List.of(resource))) {
      return;
    }
    String recordedName = copy.getAttributes().getName();
    String obstacle = dryRun ? "the next sweep renames it" : repairName(resource, recordedName);
    if (!obstacle.isEmpty()) {
      report.addError(
          namespace,
          "%s is unreachable, because its copy records the name %s; %s"
              .formatted(resource.getName(), recordedName, obstacle));
    }
  }

  /** The copy serves under any name, but a rebuild of the directory would use the recorded one. */
  private void repeatRename(String namespace, ResourceRecord resource) throws IOException {
    // The listed record may precede a rename that has finished.
    if (!lacksFirstRename(namespace, readCurrentCopy(resource), resource)) {
      return;
    }
    String obstacle = dryRun ? "the next sweep corrects it" : rotateNames(List.of(resource));
    if (!obstacle.isEmpty()) {
      report.addError(
          namespace,
          "the copy of %s records its former name; %s".formatted(resource.getName(), obstacle));
    }
  }

  /** Returns the directory's rejection, which is empty if the repair has begun. */
  private String repairName(ResourceRecord resource, String recordedName) throws IOException {
    List<ResourceRecord> cycle = findNameCycle(resource, recordedName);
    if (cycle.isEmpty()) {
      DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setActor("sweep");
      command
          .getBeginRenameBuilder()
          .setResourceId(resource.getId())
          .setExpectedName(resource.getName())
          .setNewName(recordedName);
      return cluster.directory().execute(command.build()).getRejection();
    }
    return rotateNames(cycle);
  }

  private String rotateNames(List<ResourceRecord> cycle) throws IOException {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    for (ResourceRecord member : cycle) {
      command
          .getRotateNamesBuilder()
          .addEntriesBuilder()
          .setResourceId(member.getId())
          .setNameVersion(member.getNameVersion());
    }
    return cluster.executeRepair(command);
  }

  /**
   * Follows the owners of the recorded names. Returns the cycle that leads back to {@code first};
   * only {@code first} if its recorded name belongs to another for good, so that it keeps the
   * directory's; and nothing if the name is free or may become free. Each copy is read after its
   * resource, whose {@code name_version} therefore shows any concurrent rename.
   */
  private List<ResourceRecord> findNameCycle(ResourceRecord first, String recordedName)
      throws IOException {
    Map<String, ResourceRecord> cycleById = new LinkedHashMap<>(Map.of(first.getId(), first));
    String name = recordedName;
    while (!ResourceNames.isSameName(name, first.getName())) {
      ResourceRecord owner = cluster.directory().findResourceByName(name).orElse(null);
      if (owner == null
          || !Resources.isLive(owner)
          || !owner.getPendingName().isEmpty()
          || cycleById.containsKey(owner.getId())) {
        return List.of();
      }
      CopyRecord copy = readCurrentCopy(owner);
      if (!hasOtherName(owner.getRoute().getNamespace(), copy, owner)) {
        return cycleById.size() == 1 && Copies.isCurrent(copy) ? List.of(first) : List.of();
      }
      cycleById.put(owner.getId(), owner);
      name = copy.getAttributes().getName();
    }
    return List.copyOf(cycleById.values());
  }

  /** Returns an ABSENT record if the namespace, which may not be the swept one, does not answer. */
  private CopyRecord readCurrentCopy(ResourceRecord resource) {
    Route route = resource.getRoute();
    try {
      return cluster
          .storage()
          .readCopies(
              route.getNamespace(), List.of(Copies.createId(resource.getId(), route.getEpoch())))
          .getFirst();
    } catch (IOException e) {
      report.addError(route.getNamespace(), String.valueOf(e.getMessage()));
      return CopyRecord.getDefaultInstance();
    }
  }

  /** A copy that has never been renamed serves any name. */
  private static boolean hasOtherName(String namespace, CopyRecord copy, ResourceRecord resource) {
    return copy.getAttributes().getNameVersion() > 0 && isNameDifferent(namespace, copy, resource);
  }

  private static boolean lacksFirstRename(
      String namespace, CopyRecord copy, ResourceRecord resource) {
    return copy.getAttributes().getNameVersion() == 0
        && resource.getNameVersion() > 0
        && isNameDifferent(namespace, copy, resource);
  }

  private static boolean isNameDifferent(
      String namespace, CopyRecord copy, ResourceRecord resource) {
    return Copies.isCurrent(copy)
        && Resources.isLive(resource)
        && resource.getRoute().getNamespace().equals(namespace)
        && resource.getRoute().getEpoch() == copy.getId().getEpoch()
        && resource.getPendingName().isEmpty()
        && !ResourceNames.isSameName(resource.getName(), copy.getAttributes().getName());
  }
}
