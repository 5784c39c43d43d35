package dev.mover.gateway.api.resource;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceRecord;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class CopyInspectorTest {
  private final AtomicBoolean hasSwitched = new AtomicBoolean();

  @Test
  void aCutoverBetweenTwoReadsShowsAtMostOneActiveCopy() throws IOException {
    ResourceRecord.Builder resource = ResourceRecord.newBuilder().setId("id");
    resource.addCopiesBuilder().getRouteBuilder().setNamespace("ns-1").setEpoch(1);
    resource.addCopiesBuilder().getRouteBuilder().setNamespace("ns-2").setEpoch(2);
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      server.register(StorageMethods.GET_COPIES, ids -> readAndSwitch(ids.getIds(0)));
      GroupClient group = new GroupClient(client, () -> List.of(server.getAddress()));

      JsonNode view =
          new ObjectMapper()
              .valueToTree(
                  new CopyInspector(new FixedLocator(group))
                      .describeResource(resource.build(), /* includeReplicas= */ false));

      assertThat(view.get("copies").findValuesAsText("state")).containsExactly("SEALED", "STAGING");
    }
  }

  private CopyRecords readAndSwitch(CopyId id) {
    List<CopyState> statesByEpoch =
        hasSwitched.getAndSet(true)
            ? List.of(CopyState.SEALED, CopyState.ACTIVE)
            : List.of(CopyState.ACTIVE, CopyState.STAGING);
    return CopyRecords.newBuilder()
        .addRecords(
            CopyRecord.newBuilder().setId(id).setState(statesByEpoch.get((int) id.getEpoch() - 1)))
        .build();
  }

  private record FixedLocator(GroupClient group) implements NamespaceLocator {
    @Override
    public List<NodeAddress> getMembers(String namespace) {
      return List.of();
    }

    @Override
    public GroupClient getClient(String namespace) {
      return group;
    }
  }
}
