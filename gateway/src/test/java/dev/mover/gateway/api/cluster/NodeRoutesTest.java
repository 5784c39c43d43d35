package dev.mover.gateway.api.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.MoreCollectors;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.DirectoryMethods;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.protocol.GroupMember;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.MissingData;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeRoutesTest {
  private static final String NODE_ID = "directory-4";

  @Test
  void nodeThatAdvertisesAnotherSpellingOfItsAddressIsReportedAsAdded(@TempDir Path dataDirectory)
      throws IOException {
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      registerMethods(server);
      List<String> addresses = List.of(server.getAddress());
      DirectoryClient directory = new DirectoryClient(client, addresses);
      AuditRecorder audit = AuditRecorder.open(directory, dataDirectory, InstantSource.system());
      try (Topology topology = Topology.start(client, directory)) {
        NodeRoutes routes = new NodeRoutes(client, directory, audit, topology, addresses);

        assertThat(addDirectoryNode(routes, server.getAddress())).isEqualTo(Map.of("id", NODE_ID));
      }
    }
  }

  /** Makes {@code server} the new node, which already leads a directory that serves nothing. */
  private static void registerMethods(RpcServer server) {
    NodeAddress advertised =
        NodeAddress.newBuilder().setNodeId(NODE_ID).setAddress("advertised.invalid:1").build();
    GroupStatus status =
        GroupStatus.newBuilder()
            .setNode(advertised)
            .setLeaderNodeId(NODE_ID)
            .addMembers(GroupMember.newBuilder().setNode(advertised).setVoter(true))
            .build();
    server.register(GroupMethods.GET_STATUS, _ -> status);
    server.register(GroupMethods.REPLACE_MEMBER, _ -> status);
    server.register(GroupMethods.LIST_MISSING_DATA, _ -> MissingData.getDefaultInstance());
    server.register(
        DirectoryMethods.GET_CLUSTER_VIEW,
        _ -> {
          throw new RpcException(RpcException.Status.LOST, "scripted failure");
        });
  }

  private static Object addDirectoryNode(NodeRoutes routes, String address) throws IOException {
    ApiRoute route =
        routes.getRoutes().stream()
            .filter(candidate -> candidate.path().equals("/directory/nodes"))
            .collect(MoreCollectors.onlyElement());
    ObjectNode fields =
        new ObjectMapper().createObjectNode().put("newNodeId", NODE_ID).put("newAddress", address);
    return route
        .handler()
        .handleRequest(
            new ApiRequest(
                Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY),
                "",
                new Parameters(fields, false, route.fieldNames()),
                "host",
                MemoryBudget.PROCESS.getAccount(MemoryPool.RESPONSES)));
  }
}
