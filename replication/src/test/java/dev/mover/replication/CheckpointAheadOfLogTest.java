package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.replication.recovery.GroupRebuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's log is rolled back, and its checkpoint is not. */
class CheckpointAheadOfLogTest {
  @TempDir Path directory;

  @Test
  void forcedMemberIsNotElectedWithALogBelowItsCheckpoint() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode stopped = group.waitForLeader();
      TestNode member = group.getOtherMembers(stopped).getFirst();
      TestNode lagging = group.getOtherMembers(stopped).getLast();
      lagging.getState().payloadsPresent = false;
      List<String> expected = group.proposeNames("payload", 1);
      member.crash();
      Path backup = member.backUpDisk();
      member.start();
      group.waitUntil("the member is ready", () -> member.getLog().getStatus().ready());
      expected.addAll(group.proposeNames("a", 1));
      awaitCheckpoint(group, member, expected.size());
      crashMembers(group);
      restoreLog(member, backup);
      member.start();
      lagging.start();
      for (TestNode node : List.of(member, lagging)) {
        group.waitUntil(
            node.id + " awaits only the stopped member",
            () -> group.getStatus(node).getAwaitedNodeIdsList().equals(List.of(stopped.id)));
      }

      group.requestForcedRecovery(member);
      group.requestForcedRecovery(lagging);

      group.assertNoLeaderIsElected();
      stopped.start();
      group.waitForNames(expected);
    }
  }

  @Test
  void soleVoterHaltsUntilItsGroupIsRebuilt() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 1, Map.of())) {
      TestNode member = group.waitForLeader();
      member.crash();
      Path backup = member.backUpDisk();
      member.start();
      List<String> expected = group.proposeNames("a", 1);
      awaitCheckpoint(group, member, expected.size());
      member.crash();
      restoreLog(member, backup);

      // An election at each start would extend the log until it covers the checkpoint.
      for (int attempt = 0; attempt < 5; attempt++) {
        member.start();
        group.waitUntil(
            "the member has decided",
            () -> !member.haltCauses.isEmpty() || member.getLog().getStatus().leader());
        assertThat(member.haltCauses.poll()).as("the halt at start %d", attempt).isNotNull();
        member.crash();
      }

      GroupRebuilder.rebuildGroup(
          member.createOptions(), member.getState().getDurableIndex(), group.client);
      member.start();
      group.waitForNames(expected);
    }
  }

  @Test
  void memberAppliesTheNewEntriesOfTwoRolledBackVoters() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode member = group.getOtherMembers(group.waitForLeader()).getFirst();
      TestNode first = group.getOtherMembers(member).getFirst();
      TestNode second = group.getOtherMembers(member).getLast();
      member.crash();
      var _ = group.proposeNames("a", 1);
      first.crash();
      second.crash();
      Path memberBackup = member.backUpDisk();
      Path firstBackup = first.backUpDisk();
      Path secondBackup = second.backUpDisk();
      startMembers(group);
      var _ = group.proposeNames("lost", 20);
      awaitCheckpoint(group, member, 21);
      crashMembers(group);
      restoreLog(member, memberBackup);
      first.restoreDisk(firstBackup);
      second.restoreDisk(secondBackup);
      startMembers(group);

      List<String> names = group.proposeNames("b", 1);

      long index = group.waitForLeader().getLog().getStatus().appliedIndex();
      member.getLog().awaitApplied(index, TestGroup.TIMEOUT);
      assertThat(member.getState().getNames()).containsAll(names);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWithEntriesThatAForcedRecoveryGaveUpHalts(boolean isLogRolledBack) throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      TestNode member = group.members.getFirst();
      List<TestNode> others = group.getOtherMembers(member);
      List<String> expected = group.proposeNames("a", 1);
      crashMembers(group);
      Map<TestNode, Path> backups = new HashMap<>();
      for (TestNode node : group.members) {
        backups.put(node, node.backUpDisk());
      }
      startMembers(group);
      var _ = group.proposeNames("lost", 20);
      awaitCheckpoint(group, member, 21);
      crashMembers(group);
      for (TestNode node : others) {
        node.restoreDisk(backups.get(node));
        node.start();
      }
      for (TestNode node : others) {
        group.waitUntil(
            node.id + " awaits only the stopped member",
            () -> group.getStatus(node).getAwaitedNodeIdsList().equals(List.of(member.id)));
        group.requestForcedRecovery(node);
      }
      expected.addAll(group.proposeNames("b", 30));
      if (isLogRolledBack) {
        restoreLog(member, backups.get(member));
      }

      member.start();
      group.waitUntil(
          "the member has decided",
          () -> !member.haltCauses.isEmpty() || member.getLog().getStatus().ready());
      assertThat(member.haltCauses.poll()).hasMessageContaining("gave up");
      assertThat(member.getState().getNames()).contains("lost19").doesNotContain("b29");

      member.crash();
      member.wipeDisk();
      member.start();
      group.waitForNames(expected);
    }
  }

  private static void crashMembers(TestGroup group) throws IOException {
    for (TestNode node : group.members) {
      node.crash();
    }
  }

  private static void startMembers(TestGroup group) throws IOException {
    for (TestNode node : group.members) {
      node.start();
    }
    for (TestNode node : group.members) {
      group.waitUntil(node.id + " is ready", () -> node.getLog().getStatus().ready());
    }
  }

  private static void awaitCheckpoint(TestGroup group, TestNode member, int nameCount)
      throws IOException {
    group.waitUntil(
        member.id + " has checkpointed " + nameCount + " names",
        () -> {
          member.getLog().requestCheckpoint();
          Path file = member.directory.resolve("checkpoint");
          return Files.exists(file)
              && Files.readAllLines(file).stream().skip(1).count() >= nameCount;
        });
  }

  private static void restoreLog(TestNode member, Path backup) throws IOException {
    byte[] checkpoint = Files.readAllBytes(member.directory.resolve("checkpoint"));
    member.restoreDisk(backup);
    Files.write(member.directory.resolve("checkpoint"), checkpoint);
  }
}
