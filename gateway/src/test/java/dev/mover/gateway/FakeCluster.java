package dev.mover.gateway;

import dev.mover.gateway.auth.Catalog;
import dev.mover.gateway.routing.RouteTable;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.storage.access.WriteCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Two scripted namespaces and an in-memory directory, with one repository in the first. */
final class FakeCluster implements Catalog, RouteTable, NamespaceLocator, AutoCloseable {
  static final String RESOURCE_ID = "a".repeat(32);
  static final String NAME = "acme/web";

  final ClusterSecret secret = ClusterSecret.generate();
  final ScriptedNamespace source;
  final ScriptedNamespace destination;
  final Set<String> revokedTokenIds = ConcurrentHashMap.newKeySet();
  final Map<String, ResourceRoute> resourcesById = new ConcurrentHashMap<>();
  final Set<String> lostNamespaces = ConcurrentHashMap.newKeySet();
  volatile boolean loaded = true;
  volatile boolean reachesDirectory = true;

  /** Applies the directory's changes that the cache lacks. */
  volatile Runnable refreshAction = () -> {};

  private final RpcClient client = new RpcClient(secret);
  private final Map<String, GroupClient> groupClients = new ConcurrentHashMap<>();

  FakeCluster() throws IOException {
    source = new ScriptedNamespace(secret);
    destination = new ScriptedNamespace(secret);
    addResource(RESOURCE_ID, NAME, ResourceKind.REPOSITORY);
  }

  void addResource(String id, String name, ResourceKind kind) {
    resourcesById.put(
        id,
        ResourceRoute.newBuilder()
            .setId(id)
            .setName(name)
            .setSpec(ResourceSpec.newBuilder().setKind(kind))
            .setRoute(Route.newBuilder().setNamespace("ns-1").setEpoch(1))
            .build());
  }

  Router createRouter(Duration holdTimeout) {
    return new Router(this, this, new WriteCredentials(secret), holdTimeout, (_, _) -> {});
  }

  @Override
  public boolean isLoaded() {
    return loaded;
  }

  @Override
  public Optional<String> findDirectoryLoss() {
    return Optional.empty();
  }

  @Override
  public boolean isRevoked(String tokenId) {
    return revokedTokenIds.contains(tokenId);
  }

  @Override
  public Optional<ResourceRoute> findById(String resourceId) {
    return Optional.ofNullable(resourcesById.get(resourceId));
  }

  @Override
  public Optional<ResourceRoute> findByName(String name) {
    return resourcesById.values().stream()
        .filter(resource -> resource.getName().equalsIgnoreCase(name))
        .findFirst();
  }

  @Override
  public Optional<ResourceRoute> findCachedByName(String name) {
    return findByName(name);
  }

  @Override
  public Optional<ResourceRoute> refreshByName(String name) throws RpcException {
    if (!reachesDirectory) {
      throw new RpcException(RpcException.Status.UNREACHABLE, "scripted failure");
    }
    refreshAction.run();
    return findByName(name);
  }

  @Override
  public Optional<Route> findRoute(String resourceId) {
    return findById(resourceId).map(ResourceRoute::getRoute);
  }

  @Override
  public Optional<Route> findCachedRoute(String resourceId) {
    return findRoute(resourceId);
  }

  @Override
  public void advanceRoute(String resourceId, Route route) {
    resourcesById.computeIfPresent(
        resourceId, (id, resource) -> resource.toBuilder().setRoute(route).build());
  }

  @Override
  public List<NodeAddress> getMembers(String namespace) {
    String address = (namespace.equals("ns-1") ? source : destination).getAddress();
    return List.of(NodeAddress.newBuilder().setAddress(address).build());
  }

  @Override
  public GroupClient getClient(String namespace) {
    return groupClients.computeIfAbsent(
        namespace,
        _ -> new GroupClient(client, () -> List.of(getMembers(namespace).getFirst().getAddress())));
  }

  @Override
  public boolean isDeclaredLost(String namespace) {
    return lostNamespaces.contains(namespace);
  }

  void replaceIncarnation(String namespace) {
    groupClients.remove(namespace);
  }

  @Override
  public void close() {
    client.close();
    source.close();
    destination.close();
  }
}
