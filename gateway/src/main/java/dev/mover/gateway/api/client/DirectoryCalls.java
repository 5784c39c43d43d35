package dev.mover.gateway.api.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.ResourceRecord;
import java.io.IOException;

/** Turns the directory's rejections into HTTP errors. */
public final class DirectoryCalls {
  private DirectoryCalls() {}

  @CanIgnoreReturnValue
  public static DirectoryResult executeOrThrow(
      DirectoryClient directory, DirectoryCommand.Builder command) throws IOException {
    DirectoryResult result = directory.execute(command.build());
    checkAccepted(result);
    return result;
  }

  /** A lost directory still serves its view of the nodes, whose namespaces are incomplete. */
  public static ClusterView checkNotLost(ClusterView cluster) throws HttpError {
    if (!cluster.getDirectoryLoss().isEmpty()) {
      throw HttpError.refused(cluster.getDirectoryLoss());
    }
    return cluster;
  }

  public static ResourceRecord getResource(DirectoryClient directory, String name)
      throws IOException {
    return directory.findResourceByName(name).orElseThrow(() -> createNotFound(name));
  }

  /** Call for an empty listing that is filtered by {@code namespace}, which may be empty. */
  public static void checkNamespaceFilter(Topology topology, String namespace) throws HttpError {
    if (!namespace.isEmpty() && topology.getMembers(namespace).isEmpty()) {
      throw HttpError.notFound("namespace '" + namespace + "' does not exist");
    }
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
