package dev.mover.coordinator;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import java.io.IOException;
import java.util.List;

/**
 * Renames a repository to the name that its current copy records, after a rebuild from a survivor
 * has lost a rename in the directory or in the namespace. Until then, both names answer 404.
 */
record NameReconciler(ClusterAccess cluster, SweepReport report, boolean dryRun) {
  /** {@code listed} is a record of {@code namespace} that was read before {@code resource}. */
  void reconcileName(String namespace, CopyRecord listed, ResourceRecord resource)
      throws IOException {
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
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setActor("sweep");
    command
        .getBeginRenameBuilder()
        .setResourceId(resource.getId())
        .setExpectedName(resource.getName())
        .setNewName(recordedName);
    String obstacle =
        dryRun
            ? "the next sweep renames it"
            : cluster.directory().execute(command.build()).getRejection();
    if (!obstacle.isEmpty()) {
      report.addError(
          namespace,
          "%s is unreachable, because its copy records the name %s; %s"
              .formatted(resource.getName(), recordedName, obstacle));
    }
  }

  /** A copy that has never been renamed serves any name. */
  private static boolean hasOtherName(String namespace, CopyRecord copy, ResourceRecord resource) {
    return copy.getAttributes().getNameVersion() > 0
        && Copies.isCurrent(copy)
        && Resources.isLive(resource)
        && resource.getRoute().getNamespace().equals(namespace)
        && resource.getRoute().getEpoch() == copy.getId().getEpoch()
        && resource.getPendingName().isEmpty()
        && !ResourceNames.isSameName(resource.getName(), copy.getAttributes().getName());
  }
}
