package dev.mover.gateway.api.resource;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Drives renames through the directory and the namespaces. Any gateway may finish any rename. */
public record ResourceRenamer(DirectoryClient directory, Topology namespaces, Router router) {
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(1);

  public List<ApiRoute> getRoutes() {
    return List.of(
        createRoute("/repositories/rename", ResourceKind.REPOSITORY),
        createRoute("/volumes/rename", ResourceKind.VOLUME));
  }

  private ApiRoute createRoute(String path, ResourceKind kind) {
    return ApiRoute.forPost(
        path, request -> beginHold().renameResource(request, kind), "name", "newName");
  }

  /** Finishes the renames that a crash or an unavailable namespace has interrupted. */
  public void finishPendingRenames() throws IOException {
    List<ResourceRecord> pending = new ArrayList<>();
    directory.forEachPage(
        DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.RENAMING).build(),
        page -> pending.addAll(page.getResourcesList()));
    Map<String, String> failuresByNamespace = new TreeMap<>();
    for (ResourceRecord resource : pending) {
      String namespace = resource.getRoute().getNamespace();
      try {
        if (!failuresByNamespace.containsKey(namespace)) {
          finishRename(resource);
        }
      } catch (IOException e) {
        failuresByNamespace.put(namespace, String.valueOf(e.getMessage()));
      }
    }
    if (!failuresByNamespace.isEmpty()) {
      throw new IOException("renames wait for " + failuresByNamespace);
    }
  }

  /** Returns the renamer for one request, whose calls share one hold timeout. */
  private ResourceRenamer beginHold() {
    Deadline deadline = router.createHoldDeadline();
    return new ResourceRenamer(
        directory.withDeadline(deadline), namespaces, router.withDeadline(deadline));
  }

  private ResourceView renameResource(ApiRequest request, ResourceKind kind) throws IOException {
    String name = request.parameters().getString("name");
    String newName = request.parameters().getResourceName("newName");
    ResourceRecord resource = DirectoryCalls.getResource(directory, name, kind);
    if (kind == ResourceKind.VOLUME) {
      UpgradeCheck.checkAllNodesUpgraded(namespaces, "the rename of a volume");
    }
    if (resource.getPendingName().equals(resource.getName())) {
      // A rebuild or a recovery is still writing the current name to the copy.
      finishRename(resource);
    }
    DirectoryCommand.Builder begin = request.createCommand();
    begin
        .getBeginRenameBuilder()
        .setResourceId(resource.getId())
        .setExpectedName(resource.getName())
        .setNewName(newName);
    ResourceRecord begun = DirectoryCalls.executeOrThrow(directory, begin).getResource();
    try {
      return ResourceView.from(begun.getPendingName().isEmpty() ? begun : finishRename(begun));
    } catch (AccessException | RpcException e) {
      if (!HttpError.from(e).isServerError()) {
        throw e;
      }
      throw HttpError.unavailable(
          "the rename of %s to %s has begun, and finishes by itself once namespace %s and the directory answer (%s)"
              .formatted(name, newName, begun.getRoute().getNamespace(), e.getMessage()));
    }
  }

  @CanIgnoreReturnValue
  private ResourceRecord finishRename(ResourceRecord resource) throws IOException {
    CopyRecord copy = router.writePendingName(resource);
    boolean isRecorded = copy.getAttributes().getName().equals(resource.getPendingName());
    DirectoryCommand.Builder commit = DirectoryCommand.newBuilder();
    commit
        .getCommitRenameBuilder()
        .setResourceId(resource.getId())
        .setNameVersion(resource.getNameVersion())
        .setEpoch(copy.getId().getEpoch())
        .putAllSealedNames(readSealedNames(resource, copy.getId().getEpoch()))
        .setConflictingNameVersion(isRecorded ? 0 : copy.getAttributes().getNameVersion());
    ResourceRecord result = DirectoryCalls.executeOrThrow(directory, commit).getResource();
    return !isRecorded
            && result.getPendingName().equals(resource.getPendingName())
            && result.getNameVersion() > resource.getNameVersion()
        ? finishRename(result)
        : result;
  }

  /** Reads the copies below {@code currentEpoch} that were sealed during the rename. */
  private Map<Long, String> readSealedNames(ResourceRecord resource, long currentEpoch) {
    Map<Long, String> namesByEpoch = new TreeMap<>();
    for (CopyLocation location : resource.getCopiesList()) {
      long epoch = location.getRoute().getEpoch();
      if (location.getReservedNamesCount() > 0
          || !Resources.isSealedBefore(location, currentEpoch)) {
        continue;
      }

      try {
        CopyRecord copy =
            namespaces.readCopy(
                location.getRoute().getNamespace(),
                Copies.createId(resource.getId(), epoch),
                RECORD_TIMEOUT);
        if (copy.hasSuccessor() && !copy.getAttributes().getName().isEmpty()) {
          namesByEpoch.put(epoch, copy.getAttributes().getName());
        }
      } catch (RpcException _) {
        // The directory then reserves both names for this copy.
      }
    }
    return namesByEpoch;
  }
}
