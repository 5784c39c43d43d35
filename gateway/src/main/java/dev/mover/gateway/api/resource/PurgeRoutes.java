package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.PurgeRequest;
import dev.mover.protocol.PurgeResponse;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.SweptCopy;
import dev.mover.rpc.service.CoordinatorMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Ends the retention of one deleted repository or closed volume. */
public record PurgeRoutes(
    DirectoryClient directory, Topology topology, AuditRecorder audit, Coordinators coordinators) {
  private static final Duration PURGE_TIMEOUT = Duration.ofHours(1);

  record PurgeView(
      String id, String name, boolean nameReleased, List<RemainingCopies.View> remainingCopies) {}

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/repositories/purge",
            request -> purgeResource(request, ResourceKind.REPOSITORY),
            "name"),
        ApiRoute.forPost(
            "/volumes/purge", request -> purgeResource(request, ResourceKind.VOLUME), "name"));
  }

  private PurgeView purgeResource(ApiRequest request, ResourceKind kind) throws IOException {
    ResourceRecord resource =
        DirectoryCalls.getResource(directory, request.parameters().getString("name"));
    String noun = formatKind(kind);
    if (resource.getSpec().getKind() != kind) {
      throw HttpError.notFound(
          "'%s' is a %s, not a %s"
              .formatted(resource.getName(), formatKind(resource.getSpec().getKind()), noun));
    }
    if (!resource.getClosed() && resource.getState() != ResourceRecord.State.PURGED) {
      throw createOpenError(resource);
    }
    PurgeResponse response =
        audit.runRecorded(
            request,
            AuditRecorder.createEvent(noun + ".purge", resource.getName(), resource.getId()),
            AuditRecorder.Durability.REQUIRED,
            () -> requestPurge(resource));
    List<RemainingCopies.View> remaining = new ArrayList<>();
    for (SweptCopy copy : response.getKeptList()) {
      remaining.add(
          new RemainingCopies.View(
              copy.getNamespace(),
              copy.getCopy().getEpoch(),
              copy.getState().name(),
              copy.getReason()));
    }
    remaining.addAll(RemainingCopies.listSavedData(topology, resource.getId()));
    return new PurgeView(
        resource.getId(), resource.getName(), response.getIsNameReleased(), remaining);
  }

  private PurgeResponse requestPurge(ResourceRecord resource) throws IOException {
    PurgeResponse response =
        coordinators.callAny(
            CoordinatorMethods.PURGE,
            PurgeRequest.newBuilder().setResourceId(resource.getId()).build(),
            PURGE_TIMEOUT);
    if (response.getIsPurged()) {
      return response;
    }
    SweptCopy current =
        response.getKeptList().stream()
            .filter(copy -> copy.getCopy().getEpoch() >= resource.getRoute().getEpoch())
            .findFirst()
            .orElseThrow(() -> createOpenError(resource));
    // A step that failed may still take effect.
    throw resource.getOpenMoveId().isEmpty()
        ? HttpError.unavailable(
            "the purge of '%s' did not complete: %s"
                .formatted(resource.getName(), current.getReason()))
        : HttpError.refused(
            "'%s' has the open move %s; cancel it or wait for its end"
                .formatted(resource.getName(), resource.getOpenMoveId()));
  }

  private static HttpError createOpenError(ResourceRecord resource) {
    return HttpError.refused(
        (resource.getSpec().getKind() == ResourceKind.VOLUME
                ? "volume '%s' is not closed; run 'mover volume close' first"
                : "repository '%s' is not deleted; run 'mover repo delete' first")
            .formatted(resource.getName()));
  }

  private static String formatKind(ResourceKind kind) {
    return kind == ResourceKind.VOLUME ? "volume" : "repository";
  }
}
