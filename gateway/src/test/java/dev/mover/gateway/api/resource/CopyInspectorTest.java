package dev.mover.gateway.api.resource;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceRecord;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class CopyInspectorTest {
  private static final long HISTORY_ID = 0xab;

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

  @Test
  void inheritsAHistoryOnlyThroughCopiesThatHaveLostNoWrite() throws IOException {
    GroupStatus intact = GroupStatus.newBuilder().setInitialHistoryId(HISTORY_ID).build();
    GroupStatus forced = GroupStatus.newBuilder().setInitialHistoryId(HISTORY_ID + 1).build();
    GroupStatus rebuilt = GroupStatus.getDefaultInstance();
    CopyRecord.Builder copy = CopyRecord.newBuilder().setState(CopyState.ACTIVE);
    copy.getPredecessorBuilder().setNamespace("ns-1").setEpoch(1);

    assertThat(findHistoryId(copy, intact, 1)).isEqualTo("ab");
    assertThat(findHistoryId(copy, intact, 2)).as("no predecessor has epoch 2").isNull();
    assertThat(findHistoryId(copy, forced, 1)).isNull();
    assertThat(findHistoryId(copy, rebuilt, 1)).isNull();
    assertThat(findHistoryId(copy, rebuilt, 3)).isEqualTo("ab");
    assertThat(findHistoryId(copy.clone().setRecovered(true), intact, 1)).isNull();
    assertThat(findHistoryId(copy.clone().setState(CopyState.SEALED), intact, 3)).isNull();
  }

  /** The directory routes to {@code routedCopy} at epoch 3. Every other copy is deleted. */
  private static @Nullable String findHistoryId(
      CopyRecord.Builder routedCopy, GroupStatus status, long epoch) throws IOException {
    ResourceRecord.Builder resource = ResourceRecord.newBuilder().setId("id");
    resource.getRouteBuilder().setNamespace("ns-2").setEpoch(3);
    CopyRecord routed = routedCopy.build();
    CopyRecord deleted = CopyRecord.newBuilder().setState(CopyState.DELETED).build();
    ClusterSecret secret = ClusterSecret.generate();
    try (RpcServer server = RpcServer.start("127.0.0.1:0", secret);
        RpcClient client = new RpcClient(secret)) {
      server.register(GroupMethods.GET_STATUS, _ -> status);
      server.register(
          StorageMethods.GET_COPIES,
          ids ->
              CopyRecords.newBuilder()
                  .setHistoryId(HISTORY_ID)
                  .addRecords(ids.getIds(0).getEpoch() == 3 ? routed : deleted)
                  .build());
      GroupClient group = new GroupClient(client, () -> List.of(server.getAddress()));
      return new CopyInspector(new FixedLocator(group))
          .findInheritedHistoryId(resource.build(), epoch);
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
