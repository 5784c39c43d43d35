package dev.mover.gateway.api.cluster;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.directory.Redundancy;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The capacity, health and placement state of namespaces, and their removal. */
public final class NamespaceRoutes {
  record NamespaceView(
      String name,
      String state,
      boolean open,
      boolean available,
      int replicaCount,
      int configuredReplicaCount,
      long resourceCount,
      long copyCount,
      long freeBytes,
      long capacityBytes,
      double writesPerSecond,
      Map<String, String> labels,
      @Nullable ReplacementView replacement,
      List<String> uncheckedNodes,
      List<NodeView> members) {
    record ReplacementView(String node, String spare) {}

    static NamespaceView from(NamespaceStatus status) {
      NamespaceRecord namespace = status.getRecord();
      String state =
          status.getLost()
              ? NamespaceRecord.Condition.LOST.name()
              : namespace.getCondition() == NamespaceRecord.Condition.NORMAL
                  ? namespace.getState().name()
                  : namespace.getCondition().name();
      Redundancy redundancy = Redundancy.ofReadyMembers(status);
      return new NamespaceView(
          namespace.getName(),
          state,
          state.equals(NamespaceRecord.State.OPEN.name()),
          status.getAvailable(),
          redundancy.replicaCount(),
          redundancy.configuredReplicaCount(),
          namespace.getResourceCount(),
          namespace.getCopyCount(),
          status.getFreeBytes(),
          status.getCapacityBytes(),
          status.getWritesPerSecond(),
          PlacementRoutes.parseLabels(namespace.getLabelsList()),
          namespace.hasReplacement()
              ? new ReplacementView(
                  namespace.getReplacement().getOldNodeId(),
                  namespace.getReplacement().getSpare().getNodeId())
              : null,
          namespace.getUncheckedNodesList().stream().map(NodeAddress::getNodeId).toList(),
          NodeView.listMembers(status));
    }
  }

  private final DirectoryClient directory;
  private final Topology topology;
  private final Coordinators coordinators;

  public NamespaceRoutes(DirectoryClient directory, Topology topology, Coordinators coordinators) {
    this.coordinators = coordinators;
    this.directory = directory;
    this.topology = topology;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet(
            "/namespaces", request -> Page.ofAll(listStatuses().map(NamespaceView::from))),
        ApiRoute.forGet("/namespaces/{namespace}", this::showNamespace),
        ApiRoute.forPost(
            "/namespaces/{namespace}/open",
            request -> setState(request, NamespaceRecord.State.OPEN)),
        ApiRoute.forPost(
            "/namespaces/{namespace}/close",
            request -> setState(request, NamespaceRecord.State.CLOSED)),
        ApiRoute.forPost("/namespaces/{namespace}/remove", this::removeNamespace),
        ApiRoute.forPost(
            "/namespaces/{namespace}/declare-lost",
            this::declareLost,
            "dryRun",
            "acceptDataLoss",
            "skipUnreadableCopies"));
  }

  /** This gateway can reach every namespace that it has listed, even without the directory. */
  private Stream<NamespaceStatus> listStatuses() throws IOException {
    return topology.refreshCompleteView().getNamespacesList().stream();
  }

  private NamespaceView showNamespace(ApiRequest request) throws IOException {
    return NamespaceView.from(getStatus(request.pathVariable()));
  }

  private Object removeNamespace(ApiRequest request) throws IOException {
    new NamespaceRemoval(directory, topology, request, getStatus(request.pathVariable()))
        .removeNamespace();
    return Map.of();
  }

  private LossView declareLost(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    boolean dryRun = parameters.getBooleanOrDefault("dryRun", false);
    if (!dryRun && !parameters.getBooleanOrDefault("acceptDataLoss", false)) {
      throw HttpError.invalidArgument(
          "field 'acceptDataLoss' must be true: the namespace's data is given up even if its disks return; 'dryRun' lists what is lost");
    }
    String name = request.pathVariable();
    if (listStatuses().noneMatch(namespace -> namespace.getRecord().getName().equals(name))) {
      // The response of the declaration that has removed the namespace may have been lost.
      Map<String, LossView.ResourceLoss> settled =
          LossDeclaration.readSettledResources(directory, name);
      if (!settled.isEmpty()) {
        return LossView.from(name, dryRun, settled.values());
      }
    }
    LossDeclaration declaration =
        new LossDeclaration(
            directory,
            topology,
            coordinators,
            request,
            getStatus(request.pathVariable()).getRecord());
    return dryRun
        ? declaration.previewLoss()
        : declaration.declareLoss(parameters.getBooleanOrDefault("skipUnreadableCopies", false));
  }

  private NamespaceStatus getStatus(String name) throws IOException {
    return listStatuses()
        .filter(namespace -> namespace.getRecord().getName().equals(name))
        .findFirst()
        .orElseThrow(() -> HttpError.notFound("namespace '" + name + "' does not exist"));
  }

  private Object setState(ApiRequest request, NamespaceRecord.State state) throws IOException {
    DirectoryCommand.SetNamespaceState.Builder change =
        DirectoryCommand.SetNamespaceState.newBuilder()
            .setNamespace(request.pathVariable())
            .setState(state);
    DirectoryCalls.executeOrThrow(directory, request.createCommand().setSetNamespaceState(change));
    return showNamespace(request);
  }
}
