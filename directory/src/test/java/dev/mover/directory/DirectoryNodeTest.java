package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.LogStatus;
import dev.mover.replication.ReplicatedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DirectoryNodeTest {
  /** Such a member's status never says that it leads, because it cannot apply its log. */
  @Test
  void memberThatWasFullBeforeItsElectionHandsOver() throws IOException {
    assertThat(handOverLeadership(/* peerHasSpace= */ true)).containsExactly("b");
  }

  @Test
  void leaderDoesNotHandOverToAFullMember() throws IOException {
    assertThat(handOverLeadership(/* peerHasSpace= */ false)).isEmpty();
  }

  private static List<Object> handOverLeadership(boolean peerHasSpace) throws IOException {
    List<NodeAddress> members =
        Stream.of("a", "b").map(id -> NodeAddress.newBuilder().setNodeId(id).build()).toList();
    LogStatus status =
        new LogStatus(true, false, 2, members, Set.of("a", "b"), 1, 5, 9, 1, "", 3, 2, 2);
    List<Object> successorIds = new ArrayList<>();
    ReplicatedLog<?> log =
        Reflection.newProxy(
            ReplicatedLog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("transferLeadership")) {
                successorIds.add(arguments[0]);
              }
              return status;
            });
    DirectoryNode.handOverLeadership("a", log, _ -> peerHasSpace);
    return successorIds;
  }
}
