package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.AuditRecorder.Durability;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.auth.Tokens;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.git.proto.Author;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Admission;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.volume.BlockRead;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Operations that are versioned writes to one resource, and so follow it through a move. */
public final class ResourceWriteRoutes {
  record AttachmentView(String nbdUri, String exportName, long attachment) {}

  @FunctionalInterface
  private interface ResourceOperation {
    Object runOperation(ResourceWriteRoutes routes, ApiRequest request, ResourceRoute resource)
        throws IOException;
  }

  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(10);

  private final DirectoryClient directory;
  private final NamespaceLocator namespaces;
  private final AuditRecorder audit;
  private final Authorizer authorizer;
  private final Authors authors;
  private final Router router;
  private final Tokens tokens;
  private final NbdEndpoint nbdEndpoint;

  public ResourceWriteRoutes(
      DirectoryClient directory,
      NamespaceLocator namespaces,
      AuditRecorder audit,
      Authorizer authorizer,
      Authors authors,
      Router router,
      Tokens tokens,
      NbdEndpoint nbdEndpoint) {
    this.directory = directory;
    this.namespaces = namespaces;
    this.audit = audit;
    this.authorizer = authorizer;
    this.authors = authors;
    this.router = router;
    this.tokens = tokens;
    this.nbdEndpoint = nbdEndpoint;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
                "/repositories/set-head",
                createHandler(ResourceKind.REPOSITORY, ResourceWriteRoutes::setHead),
                "name",
                "branch",
                "force")
            .withResourceScope(Scope.WRITE),
        createCloseRoute("/repositories/delete", ResourceKind.REPOSITORY, /* closed= */ true),
        createCloseRoute("/repositories/restore", ResourceKind.REPOSITORY, /* closed= */ false),
        ApiRoute.forPost(
                "/volumes/attach",
                createHandler(ResourceKind.VOLUME, ResourceWriteRoutes::attachVolume),
                "name")
            .withResourceScope(Scope.WRITE),
        ApiRoute.forPost(
                "/volumes/attach-for-import",
                createHandler(ResourceKind.VOLUME, ResourceWriteRoutes::attachForImport),
                "name",
                "force")
            .withResourceScope(Scope.WRITE),
        ApiRoute.forPost(
                "/volumes/attach-read-only", request -> beginHold().attachReadOnly(request), "name")
            .withResourceScope(Scope.READ),
        createCloseRoute("/volumes/close", ResourceKind.VOLUME, /* closed= */ true),
        createCloseRoute("/volumes/reopen", ResourceKind.VOLUME, /* closed= */ false));
  }

  private ApiRoute createCloseRoute(String path, ResourceKind kind, boolean closed) {
    return ApiRoute.forPost(
            path,
            createHandler(
                kind, (routes, request, resource) -> routes.setClosed(request, resource, closed)),
            "name")
        .withResourceScope(Scope.ADMIN);
  }

  private ApiRoute.Handler createHandler(ResourceKind kind, ResourceOperation operation) {
    return request -> {
      ResourceWriteRoutes routes = beginHold();
      return authorizer.callByName(
          request.claims(),
          kind,
          request.parameters().getString("name"),
          resource -> operation.runOperation(routes, request, resource));
    };
  }

  /** Returns the routes for one request, whose calls share one hold timeout. */
  private ResourceWriteRoutes beginHold() {
    Deadline deadline = router.createHoldDeadline();
    return new ResourceWriteRoutes(
        directory.withDeadline(deadline),
        namespaces,
        audit,
        authorizer,
        authors,
        router.withDeadline(deadline),
        tokens,
        nbdEndpoint);
  }

  private ResourceView setHead(ApiRequest request, ResourceRoute repository) throws IOException {
    String branch = request.parameters().getString("branch");
    boolean force = request.parameters().getBooleanOrDefault("force", false);
    ResourceRecord resource = DirectoryCalls.getResource(directory, repository.getName());
    if (!resource.getId().equals(repository.getId())) {
      throw new AccessException(
          FailureReason.NOT_FOUND,
          "another repository has taken the name " + repository.getName() + "; repeat the request");
    }
    Author author = authors.createAuthor(request.claims());
    audit.runRecorded(
        request,
        AuditRecorder.createEvent("repository.set-head", repository.getName(), branch),
        repository.getRoute().getNamespace(),
        Durability.REQUIRED,
        () ->
            MetadataRoutes.checkOutcome(
                router.write(
                    repository.getId(),
                    WriterFence.getDefaultInstance(),
                    GitRequests.encodeSetHead(author, branch, force))));
    return ResourceView.from(resource);
  }

  private ResourceView setClosed(ApiRequest request, ResourceRoute resource, boolean closed)
      throws IOException {
    ResourceKind kind = resource.getSpec().getKind();
    CopyRecord copy =
        audit.runRecorded(
            request,
            AuditRecorder.createEvent(formatCloseAction(kind, closed), resource.getName(), ""),
            resource.getRoute().getNamespace(),
            Durability.REQUIRED,
            () -> router.setClosed(resource, closed));
    DirectoryCommand.SetClosed.Builder hint =
        DirectoryCommand.SetClosed.newBuilder()
            .setResourceId(resource.getId())
            .setClosed(copy.getAttributes().getClosed())
            .setVersion(copy.getVersion());
    try {
      return ResourceView.from(repairClosedHint(request, sendHint(request, hint.build()), copy));
    } catch (IOException e) {
      throw createUnrecordedError(formatCloseAction(kind, closed), resource.getName(), e);
    }
  }

  private ResourceRecord sendHint(ApiRequest request, DirectoryCommand.SetClosed hint)
      throws IOException {
    return DirectoryCalls.executeOrThrow(directory, request.createCommand().setSetClosed(hint))
        .getResource();
  }

  /**
   * The directory has ignored the hint for {@code written} if it knows of a later write. A second
   * read of the copy shows whether that write was concurrent, or lost in a recovery.
   */
  private ResourceRecord repairClosedHint(
      ApiRequest request, ResourceRecord resource, CopyRecord written) throws IOException {
    if (Resources.findClosedHintRepair(resource, written).isEmpty()) {
      return resource;
    }
    CopyRecord copy =
        namespaces.readCopy(resource.getRoute().getNamespace(), written.getId(), RECORD_TIMEOUT);
    Optional<DirectoryCommand.SetClosed> hint = Resources.findClosedHintRepair(resource, copy);
    return hint.isPresent() ? sendHint(request, hint.get()) : resource;
  }

  /** A refusal would tell the client that nothing has changed, but storage has the write. */
  static HttpError createUnrecordedError(String action, String name, IOException cause) {
    return HttpError.unavailable(
        "%s of '%s' has taken effect, but the directory has not recorded it; repeat the request: %s"
            .formatted(action, name, cause.getMessage()));
  }

  private static String formatCloseAction(ResourceKind kind, boolean closed) {
    if (kind == ResourceKind.VOLUME) {
      return closed ? "volume.close" : "volume.reopen";
    }
    return closed ? "repository.delete" : "repository.restore";
  }

  private AttachmentView attachVolume(ApiRequest request, ResourceRoute volume) throws IOException {
    if (volume.getSpec().getReadOnly()) {
      return attachReadOnly(request);
    }
    String resourceId = volume.getId();
    Attributes attributes = router.attachVolume(volume);
    return createExport(request, resourceId, Scope.WRITE, attributes.getFence().getAttachment());
  }

  /** Returns no export unless the audit log has recorded the import. */
  private AttachmentView attachForImport(ApiRequest request, ResourceRoute volume)
      throws IOException {
    boolean isForced = request.parameters().getBooleanOrDefault("force", false);
    Attributes attributes;
    try {
      attributes = router.attachForImport(volume, isForced);
    } catch (AccessException e) {
      if (e.getReason() != FailureReason.FENCED) {
        throw e;
      }
      throw HttpError.refused(
          "volume '%s' is attached, so nothing was imported; close and reopen it first, or pass --force to fence its client and replace its data"
              .formatted(volume.getName()));
    }
    long attachment = attributes.getFence().getAttachment();
    boolean isFirstAttachment = Admission.countFenceChanges(attributes) == 1;
    try {
      DirectoryCalls.recordEvent(
          directory,
          request,
          isFirstAttachment ? "volume.import" : "volume.overwrite",
          volume.getName(),
          isForced ? "forced" : "");
    } catch (IOException e) {
      throw createUnrecordedError("volume.attach", volume.getName(), e);
    }
    return createExport(request, volume.getId(), Scope.WRITE, attachment);
  }

  /** Storage takes no part, so only the directory can tell that the volume has lost the name. */
  private AttachmentView attachReadOnly(ApiRequest request) throws IOException {
    ResourceRoute volume = resolveName(request, ResourceKind.VOLUME);
    try {
      if (request.claims().coversNames()) {
        volume = authorizer.resolveCurrentName(request.claims(), volume);
      }
    } catch (RpcException _) {
      // Gateways serve without the directory. A volume that answers a read still owns its name.
      try {
        var _ = router.readAttributes(volume, new BlockRead(BlockRead.Type.EXTENTS, 0, 1)::writeTo);
      } catch (AccessException e) {
        throw authorizer.confirmRefusal(request.claims(), volume, e);
      }
    }
    return createExport(request, volume.getId(), Scope.READ, 0);
  }

  private AttachmentView createExport(
      ApiRequest request, String resourceId, Scope scope, long attachment) {
    String exportName =
        tokens.encodeExportName(request.claims().deriveExport(scope, resourceId, attachment));
    String uri = nbdEndpoint.formatUri(request.serverName(), exportName);
    return new AttachmentView(uri, exportName, attachment);
  }

  private ResourceRoute resolveName(ApiRequest request, ResourceKind kind) throws IOException {
    return authorizer.resolveName(request.claims(), kind, request.parameters().getString("name"));
  }
}
