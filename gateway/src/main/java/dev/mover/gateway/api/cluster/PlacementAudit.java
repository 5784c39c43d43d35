package dev.mover.gateway.api.cluster;

import dev.mover.directory.DirectoryClient;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.PlacementRules;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One search for the copies that break a placement rule. It reads the current copies that do, and
 * the resources that have further copies.
 */
public final class PlacementAudit {
  /** {@code prefix} is that of the rule. */
  public record Violation(String name, String namespace, CopyLocation.Role role, String prefix) {}

  private final DirectoryClient directory;
  private final int maxCount;
  private final Map<String, NamespaceRecord> namespacesByName = new TreeMap<>();
  private final Set<Violation> violations = new LinkedHashSet<>();

  public PlacementAudit(DirectoryClient directory, ClusterView cluster, int maxCount) {
    this.directory = directory;
    this.maxCount = maxCount;
    cluster.getNamespacesList().stream()
        .filter(status -> status.getRecord().getExcludedPrefixesCount() > 0)
        .forEach(status -> namespacesByName.put(status.getRecord().getName(), status.getRecord()));
  }

  /** Returns at most {@code maxCount}, the current copies first. */
  public List<Violation> listViolations() throws IOException {
    if (namespacesByName.isEmpty()) {
      return List.of();
    }
    // Read first, because a reservation that is committed meanwhile is then listed by name.
    readPages(DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.RESERVED));
    for (NamespaceRecord namespace : namespacesByName.values()) {
      NamespaceStatus status = NamespaceStatus.newBuilder().setRecord(namespace).build();
      for (String prefix : new PlacementRules(List.of(status)).listPrefixes()) {
        DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
        query.getResourcesBuilder().setNamespace(namespace.getName()).setNamePrefix(prefix);
        readPages(query);
      }
    }
    readPages(
        DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.WITH_LEFTOVER_COPIES));
    DirectoryQuery.Builder moves = DirectoryQuery.newBuilder();
    moves.getMovesBuilder().setUnfinished(true);
    readPages(moves);
    return violations.stream().limit(maxCount).toList();
  }

  private void readPages(DirectoryQuery.Builder query) throws IOException {
    while (violations.size() < maxCount) {
      DirectoryPage page = directory.query(query.build());
      page.getResourcesList().forEach(this::checkResource);
      page.getMovesList().stream()
          .filter(Moves::isOpen)
          .forEach(
              move ->
                  checkCopy(
                      move.getResourceName(), move.getDestination(), CopyLocation.Role.STAGING));
      if (page.getNextCursor().isEmpty()) {
        return;
      }
      query.setCursor(page.getNextCursor());
    }
  }

  private void checkResource(ResourceRecord resource) {
    resource
        .getCopiesList()
        .forEach(copy -> checkCopy(resource.getName(), copy.getRoute(), copy.getRole()));
  }

  private void checkCopy(String name, Route route, CopyLocation.Role role) {
    NamespaceRecord namespace =
        namespacesByName.getOrDefault(route.getNamespace(), NamespaceRecord.getDefaultInstance());
    PlacementRules.findViolatedPrefix(namespace, name)
        .ifPresent(
            prefix -> violations.add(new Violation(name, route.getNamespace(), role, prefix)));
  }
}
