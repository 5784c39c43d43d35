package dev.mover.gateway.api.divergence;

import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.CurrentCopyCheck;
import dev.mover.rpc.service.NamespaceLocator;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Applies the sweep's check of the current copy before an operator's deletion of an old one. */
record CurrentCopyGuard(DirectoryClient directory, NamespaceLocator namespaces) {
  /** Throws unless the resource is purged, or passes {@link CurrentCopyCheck}. */
  void checkCurrentCopy(String resourceId) throws IOException {
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
    query.getResourceIdsBuilder().addIds(resourceId);
    List<ResourceRecord> resources = directory.query(query.build()).getResourcesList();
    if (resources.isEmpty()) {
      throw createRefusal("the directory has no record of resource " + resourceId);
    }
    if (Resources.isLive(resources.getFirst())) {
      Optional<String> defect = findDefect(resourceId, resources.getFirst().getRoute());
      if (defect.isPresent()) {
        throw createRefusal(defect.get());
      }
    }
  }

  private Optional<String> findDefect(String resourceId, Route route) {
    return CurrentCopyCheck.findDefect(
        route,
        next ->
            DivergedCopy.inspectCopy(
                namespaces.getClient(next.getNamespace()),
                Copies.createId(resourceId, next.getEpoch()),
                InspectRequest.Depth.CONTENT));
  }

  private static HttpError createRefusal(String reason) {
    return HttpError.refused("the old copy is kept, because " + reason);
  }
}
