package dev.mover.gateway.api.drain;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.MoreCollectors;
import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.DirectoryMethods;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class DrainRoutesTest {
  private static final String NAME = "acme/web";
  private static final String FORMER_OWNER_ID = "a".repeat(32);
  private static final String CURRENT_OWNER_ID = "b".repeat(32);

  private final List<String> plannedResourceIds = new CopyOnWriteArrayList<>();
  private volatile DirectoryPage lookupResult = createLookupResult(FORMER_OWNER_ID, 1);

  @Test
  void drainSelectsTheCurrentOwnerOfANameWhileTheCacheHasTheFormerOne() throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      registerMethods(server);
      DirectoryClient directory = new DirectoryClient(client, List.of(server.getAddress()));
      try (DirectoryCache cache = DirectoryCache.start(directory);
          Topology topology = Topology.start(client, directory)) {
        assertThat(cache.findByName(NAME)).isPresent();
        lookupResult = createLookupResult(CURRENT_OWNER_ID, 2);
        assertThat(cache.findCachedByName(NAME))
            .map(ResourceRoute::getId)
            .contains(FORMER_OWNER_ID);
        Coordinators coordinators = new Coordinators(client, topology, directory);
        DrainInspector inspector = new DrainInspector(directory, topology, coordinators);

        requestPlan(
            new DrainRoutes(new DrainStarter(directory, cache, topology, coordinators), inspector));
      }
    }

    assertThat(plannedResourceIds).containsExactly(CURRENT_OWNER_ID);
  }

  /** Makes {@code server} a coordinator, and a directory without a change stream. */
  private void registerMethods(RpcServer server) {
    ClusterView view =
        ClusterView.newBuilder()
            .setDirectoryFeatureLevel(FeatureLevel.CURRENT)
            .addCoordinators(
                NodeHeartbeat.newBuilder()
                    .setNode(NodeAddress.newBuilder().setAddress(server.getAddress())))
            .build();
    server.register(DirectoryMethods.GET_CLUSTER_VIEW, _ -> view);
    server.register(DirectoryMethods.QUERY, _ -> lookupResult);
    server.register(
        CoordinatorMethods.PLAN_DRAIN,
        request -> {
          plannedResourceIds.addAll(request.getResourceIdsList());
          return PlanDrainResponse.getDefaultInstance();
        });
  }

  private static void requestPlan(DrainRoutes routes) throws IOException {
    ApiRoute route =
        routes.getRoutes().stream()
            .filter(candidate -> candidate.path().equals("/drains/plan"))
            .collect(MoreCollectors.onlyElement());
    JsonNode fields =
        new ObjectMapper().valueToTree(Map.of("namespace", "ns-1", "names", List.of(NAME)));
    var _ =
        route
            .handler()
            .handleRequest(
                new ApiRequest(
                    Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY),
                    /* pathVariable= */ "",
                    new Parameters(fields, /* isQuery= */ false, route.fieldNames()),
                    "localhost",
                    new MemoryBudget(64 << 20).getAccount(MemoryPool.WORK)));
  }

  private static DirectoryPage createLookupResult(String resourceId, long revision) {
    return DirectoryPage.newBuilder()
        .addResources(
            ResourceRecord.newBuilder()
                .setId(resourceId)
                .setName(NAME)
                .setState(ResourceRecord.State.LIVE)
                .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY))
                .setRoute(Route.newBuilder().setNamespace("ns-1").setEpoch(1))
                .setRevision(revision))
        .build();
  }
}
