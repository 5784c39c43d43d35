package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.ReserveName;
import dev.mover.protocol.ForkRecord;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts, shows and cancels the copy of a repository or a volume to a new one. */
public record ForkRoutes(
    DirectoryClient directory, Topology topology, Router router, Duration lease) {
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(15);

  enum State {
    COPYING,
    COMPLETED,
    ABORTED
  }

  /**
   * The JSON form of a fork's creation.
   *
   * @param id that of the new resource
   * @param sourceVersion the version of the source that it holds, once it is COMPLETED
   */
  record ForkView(
      String id,
      String name,
      String kind,
      String namespace,
      boolean readOnly,
      State state,
      String sourceId,
      String sourceName,
      @Nullable Long sourceVersion,
      @Nullable String failureReason) {
    static ForkView from(ResourceRecord resource) {
      ForkRecord fork = resource.getFork();
      State state =
          Resources.wasCommitted(resource)
              ? State.COMPLETED
              : resource.getState() == ResourceRecord.State.RESERVED
                  ? State.COPYING
                  : State.ABORTED;
      return new ForkView(
          resource.getId(),
          resource.getName(),
          ResourceView.formatKind(resource.getSpec().getKind()),
          resource.getRoute().getNamespace(),
          resource.getSpec().getReadOnly(),
          state,
          fork.getSourceId(),
          fork.getSourceName(),
          fork.hasPoint() ? fork.getPoint().getVersion() : null,
          state != State.ABORTED
              ? null
              : fork.getFailureReason().isEmpty() ? "it was interrupted" : fork.getFailureReason());
    }
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/repositories/copy",
            request -> startFork(request, ResourceKind.REPOSITORY),
            "name",
            "newName",
            "namespace",
            "readOnly"),
        ApiRoute.forPost(
            "/volumes/copy",
            request -> startFork(request, ResourceKind.VOLUME),
            "name",
            "newName",
            "namespace",
            "readOnly",
            "temporary"),
        ApiRoute.forGet("/copy-jobs/{id}", this::showFork, "waitMillis"),
        ApiRoute.forPost("/copy-jobs/{id}/cancel", this::cancelFork),
        ApiRoute.forPost("/copy-jobs/{id}/renew", this::renewLease));
  }

  private ForkView startFork(ApiRequest request, ResourceKind kind) throws IOException {
    ReserveName.Builder reservation =
        ReserveName.newBuilder()
            .setResourceId(RandomIds.generateId())
            .setName(request.parameters().getResourceName("newName"))
            .setNamespace(request.parameters().getStringOrEmpty("namespace"));
    boolean isReadOnly = request.parameters().getBooleanOrDefault("readOnly", false);
    if (kind == ResourceKind.VOLUME
        && request.parameters().getBooleanOrDefault("temporary", false)) {
      reservation.setForkLeaseMillis(lease.toMillis());
    }
    ResourceRecord source =
        DirectoryCalls.getResource(directory, request.parameters().getString("name"), kind);
    UpgradeCheck.checkAllNodesUpgraded(topology, "a copy");
    // A volume keeps its hash key, so that no chunk is hashed again.
    reservation
        .setForkSourceId(source.getId())
        .setSpec(source.getSpec().toBuilder().setReadOnly(isReadOnly));
    return ForkView.from(
        new ResourceCreator(directory, topology)
            .withDeadline(router.createHoldDeadline())
            .beginFork(request, reservation.build()));
  }

  private ForkView showFork(ApiRequest request) throws IOException {
    return LongPoll.waitUntil(
        LongPoll.parseTimeout(request),
        () -> ForkView.from(getResource(request)),
        fork -> fork.state() != State.COPYING);
  }

  private ForkView renewLease(ApiRequest request) throws IOException {
    DirectoryCommand.Builder command = request.createCommand();
    command
        .getRenewLeaseBuilder()
        .setResourceId(getResource(request).getId())
        .setLeaseMillis(lease.toMillis());
    return ForkView.from(DirectoryCalls.executeOrThrow(directory, command).getResource());
  }

  /** The fork's log decides, so a fork that is already finished stays. */
  private ForkView cancelFork(ApiRequest request) throws IOException {
    ResourceRecord resource = getResource(request);
    if (resource.getState() != ResourceRecord.State.RESERVED) {
      return ForkView.from(resource);
    }
    CopyRecord copy =
        topology
            .getClient(resource.getRoute().getNamespace())
            .call(
                StorageMethods.EXECUTE,
                Copies.createDiscard(
                    Copies.createId(resource.getId(), resource.getRoute().getEpoch())),
                DISCARD_TIMEOUT)
            .getRecord();
    DirectoryCommand.Builder command = request.createCommand();
    if (Copies.wasActivated(copy)) {
      command.mergeFrom(Resources.createCommit(copy).build());
    } else {
      command.getAbortCreateBuilder().setResourceId(resource.getId()).setReason("it was cancelled");
    }
    return ForkView.from(DirectoryCalls.executeOrThrow(directory, command).getResource());
  }

  /** A rebuilt directory does not know that a resource was a fork, so any LIVE one is accepted. */
  private ResourceRecord getResource(ApiRequest request) throws IOException {
    return directory
        .findResource(request.pathVariable())
        .filter(resource -> resource.hasFork() || Resources.isLive(resource))
        .orElseThrow(
            () -> HttpError.notFound("no copy has the id '" + request.pathVariable() + "'"));
  }
}
