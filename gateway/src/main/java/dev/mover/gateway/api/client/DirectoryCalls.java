package dev.mover.gateway.api.client;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Turns the directory's rejections into HTTP errors. */
public final class DirectoryCalls {
  /** Whether the directory has accepted a command on the thread of the current request. */
  private static final ScopedValue<AtomicBoolean> HAS_ACCEPTED_COMMAND = ScopedValue.newInstance();

  private DirectoryCalls() {}

  /**
   * Runs {@code handler}. Once the directory has accepted one of its commands, LOST is no longer a
   * refusal: the namespaces may have the effect, which a rebuild of the directory keeps.
   */
  public static Object runHandler(ApiRoute.Handler handler, ApiRequest request) throws IOException {
    AtomicBoolean hasAcceptedCommand = new AtomicBoolean();
    try {
      return ScopedValue.where(HAS_ACCEPTED_COMMAND, hasAcceptedCommand)
          .call(() -> handler.handleRequest(request));
    } catch (RpcException e) {
      if (e.getStatus() == RpcException.Status.LOST && hasAcceptedCommand.get()) {
        throw HttpError.unavailable(
            "the operation has begun and may have taken effect, but " + e.getMessage());
      }
      throw e;
    }
  }

  @CanIgnoreReturnValue
  public static DirectoryResult executeOrThrow(
      DirectoryClient directory, DirectoryCommand.Builder command) throws IOException {
    DirectoryResult result = directory.execute(command.build());
    checkAccepted(result);
    return result;
  }

  /** A lost directory still serves its view of the nodes, whose namespaces are incomplete. */
  public static ClusterView checkNotLost(ClusterView cluster) throws RpcException {
    if (!cluster.getDirectoryLoss().isEmpty()) {
      throw new RpcException(RpcException.Status.LOST, cluster.getDirectoryLoss());
    }
    return cluster;
  }

  public static ResourceRecord getResource(DirectoryClient directory, String name)
      throws IOException {
    return directory.findResourceByName(name).orElseThrow(() -> createNotFound(name));
  }

  public static ResourceRecord getResource(
      DirectoryClient directory, String name, ResourceKind kind) throws IOException {
    ResourceRecord resource = getResource(directory, name);
    if (resource.getSpec().getKind() != kind) {
      throw HttpError.notFound(
          "'%s' is a %s, not a %s"
              .formatted(
                  name,
                  Ascii.toLowerCase(resource.getSpec().getKind().name()),
                  Ascii.toLowerCase(kind.name())));
    }
    return resource;
  }

  /** Call for an empty listing that is filtered by {@code namespace}, which may be empty. */
  public static void checkNamespaceFilter(Topology topology, String namespace) throws HttpError {
    if (!namespace.isEmpty() && topology.getMembers(namespace).isEmpty()) {
      throw HttpError.notFound("namespace '" + namespace + "' does not exist");
    }
  }

  /** Returns the namespaces, removed ones included, that have former members. */
  public static List<NamespaceRecord> listUncheckedNamespaces(
      DirectoryClient directory, ClusterView cluster) throws IOException {
    List<NamespaceRecord> namespaces = new ArrayList<>();
    if (cluster.getDirectoryFeatureLevel() >= FeatureLevel.RELEASE_0_4) {
      directory.forEachPage(
          DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.UNCHECKED_NODES).build(),
          page -> namespaces.addAll(page.getNamespacesList()));
    }
    return namespaces;
  }

  public static HttpError createNotFound(String name) {
    return HttpError.notFound("no repository or volume is named '" + name + "'");
  }

  public static void checkAccepted(DirectoryResult result) throws HttpError {
    if (!result.getRejection().isEmpty()) {
      throw result.getNotFound()
          ? HttpError.notFound(result.getRejection())
          : HttpError.refused(result.getRejection());
    }
    if (HAS_ACCEPTED_COMMAND.isBound()) {
      HAS_ACCEPTED_COMMAND.get().set(true);
    }
  }

  /** Adds an event for an action that needs the directory anyway. See {@link AuditRecorder}. */
  public static void recordEvent(
      DirectoryClient directory, ApiRequest request, String action, String subject, String detail)
      throws IOException {
    AuditEvent.Builder event =
        AuditEvent.newBuilder().setAction(action).setSubject(subject).setDetail(detail);
    executeOrThrow(directory, request.createCommand().setRecordEvent(event));
  }
}
