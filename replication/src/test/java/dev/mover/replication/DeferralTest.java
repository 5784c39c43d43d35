package dev.mover.replication;

import static dev.mover.replication.TestGroup.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferralTest {
  @TempDir Path directory;

  @Test
  void deferrableCommandsCommitWithoutEitherFollowerAndReachBoth() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, Map.of("log.leaderTimeout", "2m"))) {
      TestNode leader = group.waitForLeader();
      long term = leader.getLog().getStatus().term();
      List<String> names = new ArrayList<>();
      for (TestNode follower : group.getOtherMembers(leader)) {
        follower.partitioned = true;
        // The first size exceeds the socket buffers of the partitioned link.
        for (int sizeBytes : List.of(16 << 20, 0, 1000, 40 << 10, 0)) {
          names.add("c" + names.size());
          assertThat(leader.getLog().proposeDeferrable(encodeCommand(names.getLast(), sizeBytes)))
              .isEqualTo(names.size() - 1);
        }
        follower.partitioned = false;
        group.waitForNames(names);
      }
      assertThat(leader.getLog().getStatus().term()).isEqualTo(term);
    }
  }
}
