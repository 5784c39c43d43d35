package dev.mover.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower's apply thread is blocked in one entry, as by a hung read. */
class StalledApplyTest {
  private static final int ENTRY_BYTES = 4 << 20;

  /** Exceeds the limit of 512 MiB of unapplied entries. */
  private static final int ENTRY_COUNT = 140;

  /** Slow syncs must not cause an election. */
  private static final Map<String, String> SETTINGS =
      Map.of("log.leaderTimeout", "30s", "storage.reservedSpace", "16MiB");

  @TempDir Path directory;

  @Test
  void followerAppendsBeyondItsBacklogLimit() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, SETTINGS)) {
      TestNode leader = group.waitForLeader();
      TestNode stalled = group.getOtherMembers(leader).getFirst();
      List<String> expected = new ArrayList<>();
      synchronized (stalled.getState()) {
        for (int index = 0; index < ENTRY_COUNT; index++) {
          expected.add("a" + index);
          leader.getLog().propose(TestGroup.encodeCommand(expected.getLast(), ENTRY_BYTES));
        }
        group.getOtherMembers(leader).getLast().crash();

        expected.addAll(group.proposeNames("b", 1));
      }
      group.waitForNames(expected);
    }
  }
}
