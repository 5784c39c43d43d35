package dev.mover.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NodeHeartbeat;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkOwnershipTest {
  @Test
  void aDrainAndItsMovesGoToTheCoordinatorThatReachesItsDestination() {
    List<NodeHeartbeat> coordinators =
        List.of(createHeartbeat("first", "ns-2"), createHeartbeat("second", "ns-3", "ns-4"));
    DrainRecord drain =
        DrainRecord.newBuilder()
            .setId("drain")
            .setNamespace("ns-1")
            .addDestinations("ns-2")
            .build();
    MoveRecord move = MoveRecord.newBuilder().setId("move").setDrainId("drain").build();

    for (String nodeId : List.of("first", "second")) {
      WorkOwnership ownership = new WorkOwnership(nodeId, coordinators);
      assertThat(ownership.ownsDrain(drain)).isEqualTo(nodeId.equals("second"));
      assertThat(ownership.ownsMove(move, List.of(drain))).isEqualTo(nodeId.equals("second"));
    }
  }

  private static NodeHeartbeat createHeartbeat(String nodeId, String... unreachableNamespaces) {
    NodeHeartbeat.Builder heartbeat =
        NodeHeartbeat.newBuilder().addAllUnreachableNamespaces(List.of(unreachableNamespaces));
    heartbeat.getNodeBuilder().setNodeId(nodeId);
    return heartbeat.build();
  }
}
