package dev.mover.coordinator;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.SetClosed;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.SweepProcedure;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the resources that may need cleanup by comparing each namespace's records with the
 * directory, one page at a time. Only those resources are kept in memory. Thread-safe.
 */
final class SweepCandidates {
  private final ClusterAccess cluster;
  private final SweepReport report;
  private final Map<String, ResourceRecord> resourcesById = new ConcurrentHashMap<>();
  private final Map<String, Map<Route, CopyRecord>> recordsByResourceId = new ConcurrentHashMap<>();

  SweepCandidates(ClusterAccess cluster, SweepReport report) {
    this.cluster = cluster;
    this.report = report;
  }

  /** Adds resources from a directory index. Their copies may be absent from every listing. */
  void addSubset(DirectoryQuery.Subset subset) throws IOException {
    cluster.forEachResource(
        DirectoryQuery.newBuilder().setResourceSubset(subset),
        resource -> resourcesById.put(resource.getId(), resource));
  }

  /** Adds the resources whose copies in {@code namespace} are in a state that needs a sweep. */
  void scanNamespace(String namespace) throws IOException {
    cluster
        .storage()
        .listCopies(
            namespace,
            ListCopiesRequest.newBuilder().setExcludeIdle(true),
            page -> addCandidates(namespace, page.getRecordsList()));
  }

  /** Compares every record of {@code namespace} with the directory. */
  void reportUnlistedCopies(String namespace, NameReconciler names, boolean dryRun)
      throws IOException {
    cluster
        .storage()
        .listCopies(
            namespace,
            ListCopiesRequest.newBuilder(),
            page -> reportUnlisted(namespace, page.getRecordsList(), names, dryRun));
  }

  Collection<ResourceRecord> getResources() {
    return resourcesById.values();
  }

  Map<Route, CopyRecord> getRecords(ResourceRecord resource) {
    return recordsByResourceId.getOrDefault(resource.getId(), Map.of());
  }

  private void addCandidates(String namespace, List<CopyRecord> records) throws IOException {
    Map<String, ResourceRecord> resources = readResources(records);
    for (CopyRecord record : records) {
      ResourceRecord resource = findResource(resources, record);
      Route route = createRoute(namespace, record);
      if (listsCopy(resource, route) && SweepProcedure.isCandidate(record)) {
        resourcesById.put(resource.getId(), resource);
        // The record of a moving copy is outdated within milliseconds, so it is read again later.
        if (record.getPinEpoch() == 0 && record.getState() != CopyState.STAGING) {
          recordsByResourceId
              .computeIfAbsent(resource.getId(), _ -> new ConcurrentHashMap<>())
              .put(route, record);
        }
      }
    }
  }

  private void reportUnlisted(
      String namespace, List<CopyRecord> records, NameReconciler names, boolean dryRun)
      throws IOException {
    Map<String, ResourceRecord> resources = readResources(records);
    for (CopyRecord record : records) {
      names.reconcileName(namespace, record, findResource(resources, record));
      reconcileClosedHint(namespace, record, findResource(resources, record), dryRun);
      if (!dryRun) {
        reconcileSizeHint(namespace, record, findResource(resources, record));
      }
    }
    List<CopyId> ids =
        records.stream()
            .filter(
                record ->
                    !listsCopy(findResource(resources, record), createRoute(namespace, record)))
            .map(CopyRecord::getId)
            .toList();
    if (ids.isEmpty()) {
      return;
    }
    // The copies are read again, since a sweep may have deleted them after the listing.
    for (CopyRecord record : cluster.storage().readCopies(namespace, ids)) {
      if (record.getState() != CopyState.DELETED) {
        report.addUnlistedCopy(
            SweptCopy.newBuilder()
                .setName(findResource(resources, record).getName())
                .setNamespace(namespace)
                .setCopy(record.getId())
                .setState(record.getState())
                .setReason(
                    relistOldCopy(namespace, record, findResource(resources, record), dryRun))
                .build());
      }
    }
  }

  /**
   * Lists a resource as open again if its namespace has lost the deletion. A lost restoration is
   * only reported, because a resource that the directory lists as open is never purged.
   */
  private void reconcileClosedHint(
      String namespace, CopyRecord listed, ResourceRecord resource, boolean dryRun)
      throws IOException {
    if (!resource.getRoute().getNamespace().equals(namespace)
        || Resources.findClosedHintRepair(resource, listed).isEmpty()) {
      return;
    }
    CopyRecord copy = cluster.storage().readCopies(namespace, List.of(listed.getId())).getFirst();
    SetClosed hint = Resources.findClosedHintRepair(resource, copy).orElse(null);
    if (hint == null) {
      return;
    }
    if (hint.getClosed()) {
      report.addError(
          namespace,
          "%s is deleted or closed, because a recovery has lost its restoration; it is kept until you restore it, or delete or close it again"
              .formatted(resource.getName()));
      return;
    }
    String obstacle =
        dryRun
            ? "the next sweep lists it as open"
            : cluster
                .directory()
                .execute(DirectoryCommand.newBuilder().setSetClosed(hint).build())
                .getRejection();
    if (!obstacle.isEmpty()) {
      report.addError(
          namespace,
          "%s is listed as closed, but a recovery has lost that write; %s"
              .formatted(resource.getName(), obstacle));
    }
  }

  /** A gateway may have failed between a resize and its hint, or a recovery has lost either. */
  private void reconcileSizeHint(String namespace, CopyRecord listed, ResourceRecord resource)
      throws IOException {
    long hintBytes = resource.getSpec().getVolumeSizeBytes();
    if (listed.getSpec().getVolumeSizeBytes() == hintBytes
        || !resource.getRoute().equals(createRoute(namespace, listed))) {
      return;
    }
    // Only a record that was read after the hint proves that the hint is too high.
    CopyRecord copy = cluster.storage().readCopies(namespace, List.of(listed.getId())).getFirst();
    if (Copies.isCurrent(copy)) {
      DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
      command
          .getSetVolumeSizeBuilder()
          .setResourceId(resource.getId())
          .setSizeBytes(copy.getSpec().getVolumeSizeBytes())
          .setLostSizeBytes(hintBytes);
      var _ = cluster.executeRepair(command);
    }
  }

  /** Lists {@code copy} again if it is an old copy. Returns the reason why this sweep keeps it. */
  private String relistOldCopy(
      String namespace, CopyRecord copy, ResourceRecord resource, boolean dryRun)
      throws IOException {
    if (!Resources.canRelist(resource, copy)) {
      return "the directory has no record of this copy, so it is never deleted";
    }
    String moveId = RandomIds.generateId();
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command.getRelistCopyBuilder().setMoveId(moveId).setNamespace(namespace).setCopy(copy);
    String obstacle = dryRun ? "the next sweep lists it again" : cluster.executeRepair(command);
    return "a rollback has brought back this old copy; "
        + (obstacle.isEmpty() ? "the next sweep checks it as move " + moveId : obstacle);
  }

  private Map<String, ResourceRecord> readResources(List<CopyRecord> records) throws IOException {
    DirectoryQuery.Ids.Builder ids = DirectoryQuery.Ids.newBuilder();
    records.forEach(record -> ids.addIds(record.getId().getResourceId()));
    Map<String, ResourceRecord> resources = new HashMap<>();
    cluster.forEachResource(
        DirectoryQuery.newBuilder().setResourceIds(ids),
        resource -> resources.put(resource.getId(), resource));
    return resources;
  }

  private static ResourceRecord findResource(
      Map<String, ResourceRecord> resources, CopyRecord record) {
    return resources.getOrDefault(
        record.getId().getResourceId(), ResourceRecord.getDefaultInstance());
  }

  private static Route createRoute(String namespace, CopyRecord record) {
    return Route.newBuilder().setNamespace(namespace).setEpoch(record.getId().getEpoch()).build();
  }

  private static boolean listsCopy(ResourceRecord resource, Route route) {
    return resource.getCopiesList().stream().anyMatch(copy -> copy.getRoute().equals(route));
  }
}
