package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.Empty;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupPosition;
import dev.mover.protocol.GroupStatus;
import dev.mover.replication.GroupWitness.Observation;
import dev.mover.replication.recovery.GroupRebuilder;
import dev.mover.replication.store.LogStore;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.GroupMethods;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RollbackCheckTest {
  private static final String LOSS_MESSAGE = "their disks were rolled back";

  @TempDir Path directory;

  @Test
  void groupRestoredFromImagesRefusesUntilOneMemberIsForced() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      Map<TestNode, Path> images = createImages(group);
      var _ = group.proposeNames("lost", 5);
      witnessLeader(group);
      restoreImages(group, images);
      for (TestNode member : group.members) {
        waitForRefusal(group, member, LOSS_MESSAGE);
      }

      forceRecovery(group, group.members.getFirst());
      group.waitForNames(expected);

      // The witness still reports the lost entry, which the new history has given up.
      restartMembers(group);
      expected.addAll(group.proposeNames("b", 1));
      group.waitForNames(expected);
    }
  }

  @Test
  void rollbackOfUnwitnessedEntriesLosesOnlyThose() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> witnessedNames = group.proposeNames("a", 5);
      witnessLeader(group);
      Map<TestNode, Path> images = createImages(group);
      var _ = group.proposeNames("lost", 1);
      restoreImages(group, images);

      group.waitForNames(witnessedNames);
    }
  }

  @Test
  void rolledBackMemberFormsNoMajorityWithALaggingOneBesideAnErasedOne() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      group.waitForNames(group.proposeNames("a", 5));
      TestNode erased = group.waitForLeader();
      TestNode rolledBack = group.getOtherMembers(erased).getFirst();
      TestNode lagging = group.getOtherMembers(erased).getLast();
      rolledBack.crash();
      Path image = rolledBack.backUpDisk();
      rolledBack.start();
      group.waitUntil("the member is ready", () -> rolledBack.getLog().getStatus().ready());
      lagging.getState().payloadsPresent = false;
      var _ = group.proposeNames("payload", 1);
      witnessLeader(group);
      erased.crash();
      rolledBack.crash();
      erased.wipeDisk();
      rolledBack.restoreDisk(image);
      erased.start();
      rolledBack.start();

      waitForRefusal(group, rolledBack, LOSS_MESSAGE);
    }
  }

  @Test
  void survivorOfTwoErasedMembersRefusesAForcedRecoveryAndCanBeRebuilt() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      group.waitForNames(expected);
      TestNode survivor = group.getOtherMembers(group.waitForLeader()).getFirst();
      survivor.crash();
      var _ = group.proposeNames("lost", 1);
      witnessLeader(group);
      crashMembers(group);
      for (TestNode member : group.getOtherMembers(survivor)) {
        member.wipeDisk();
      }
      restartMembers(group);
      waitForRefusal(group, survivor, LOSS_MESSAGE);

      assertThatThrownBy(() -> forceRecovery(group, survivor))
          .hasMessageContaining("node rebuild-group " + survivor.id);

      crashMembers(group);
      for (TestNode member : group.getOtherMembers(survivor)) {
        member.wipeDisk();
      }
      var _ = GroupRebuilder.rebuildGroup(survivor.createOptions(), 0, group.client);
      restartMembers(group);
      group.waitForNames(expected);
    }
  }

  @Test
  void forcedMemberUsesAWitnessThatAnsweredAfterItsRefusal() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      group.waitForNames(group.proposeNames("a", 5));
      Observation lostHistory = observeLaterHistory(group);
      GroupPosition lostEntry =
          lostHistory.positions().getFirst().toBuilder().setTerm(1_000).build();
      AtomicReference<Observation> observation =
          new AtomicReference<>(new Observation(List.of(lostEntry), true));
      group.witness = _ -> observation.get();
      restartMembers(group);
      for (TestNode member : group.members) {
        waitForRefusal(group, member, LOSS_MESSAGE);
      }
      observation.set(lostHistory);

      TestNode forced = group.members.getFirst();
      forceRecovery(group, forced);

      waitForForcedHistory(group, forced);
      assertThat(isRestartRefused(group)).isFalse();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "forced-history-below-witness")
  void groupThatWasForcedWithoutItsWitnessesRestarts() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      forceBelowWitnessedHistory(group);

      assertThat(isRestartRefused(group)).isFalse();
    }
  }

  @Test
  void secondForcedRecoveryStartsAHistoryAfterTheWitnessedOne() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      forceBelowWitnessedHistory(group);
      assertThat(isRestartRefused(group)).isTrue();

      forceRecovery(group, group.members.getFirst());

      var _ = group.proposeNames("b", 1);
      assertThat(isRestartRefused(group)).isFalse();
    }
  }

  @Test
  void ordinaryElectionsDoNotStartAHistoryOrHideARollback() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      var _ = group.proposeNames("a", 5);
      History history = group.waitForLeader().getLog().getHistory();
      Map<TestNode, Path> images = createImages(group);
      var _ = group.proposeNames("lost", 5);
      witnessLeader(group);
      crashMembers(group);
      skipElections(group, 1 << 16);
      restartMembers(group);
      ReplicatedLog<Integer> log = group.waitForLeader().getLog();
      assertThat(log.getStatus().term()).isGreaterThan(1 << 16);
      assertThat(log.getHistory()).isEqualTo(history);
      assertThat(log.awaitHistoryPosition().historyId()).isEqualTo(history.getId());

      crashMembers(group);
      for (TestNode member : group.members) {
        member.restoreDisk(images.get(member));
      }
      skipElections(group, 1 << 16);
      assertThat(isRestartRefused(group)).isTrue();
      forceRecovery(group, group.members.getFirst());
      assertThat(group.waitForLeader().getLog().getHistory().getId()).isNotEqualTo(history.getId());
    }
  }

  @Test
  void termThatAnEarlierVersionForcedKeepsItsHistoryId() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      String groupId = group.waitForLeader().getLog().getHistory().groupId();
      crashMembers(group);
      try (LogStore store = LogStore.open(group.members.getFirst().createOptions().directory())) {
        store.updateState(
            state ->
                state
                    .setFeatureLevel(FeatureLevel.RELEASE_0_3)
                    .setTerm(7 << 16)
                    .clearHistoryNumber());
        store.flush();
      }
      restartMembers(group);
      group.waitForNames(group.proposeNames("a", 1));
      for (TestNode member : group.members) {
        assertThat(member.getLog().getHistory().getId())
            .isEqualTo(
                Hashing.sha256().hashString(groupId + "/7", StandardCharsets.UTF_8).asLong());
      }
    }
  }

  @Test
  void oneRolledBackDiskIsNoLoss() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      Map<TestNode, Path> images = createImages(group);
      expected.addAll(group.proposeNames("b", 5));
      group.waitForNames(expected);
      witnessLeader(group);
      images.keySet().retainAll(List.of(group.members.getFirst()));

      restoreImages(group, images);

      group.waitForNames(expected);
    }
  }

  @Test
  void twoRolledBackMembersFollowTheIntactOneWithoutAWitness() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      Map<TestNode, Path> images = createImages(group);
      expected.addAll(group.proposeNames("b", 5));
      group.waitForNames(expected);
      images.remove(group.members.getLast());

      restoreImagesWithoutWitness(group, images);

      assertLeaderHasNames(group, expected);
    }
  }

  @Test
  void membersRolledBackToASmallerGroupFollowTheAddedOne() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 2, Map.of())) {
      List<String> expected = rollBackAddition(group);

      assertLeaderHasNames(group, expected);
    }
  }

  @Test
  void memberRolledBackToAGroupOfOneDoesNotElectItself() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 1, Map.of())) {
      TestNode member = group.members.getFirst();

      var _ = rollBackAddition(group);

      group.waitUntil(
          "the member has decided",
          () ->
              group.getStatus(member).getPhase() == GroupStatus.Phase.NOT_MEMBER
                  || group.findLeader().isPresent());
      assertThat(group.findLeader()).isEmpty();
    }
  }

  @Test
  void membersRolledBackToBeforeAReplacementFollowTheNewMember() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      Map<TestNode, Path> images = createImages(group);
      group.waitForNames(expected);
      TestNode replaced = group.members.getLast();
      replaced.crash();
      group.spare.start();
      group.addSpare(replaced.id);
      group.waitForVoters(group.getRunningNodes());
      expected.addAll(group.proposeNames("b", 5));
      group.waitForNames(expected);

      restoreImagesWithoutWitness(group, images);

      assertLeaderHasNames(group, expected);
    }
  }

  @Test
  void memberThatTheAddedOneCannotReachLearnsOfItFromAnother() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      Map<TestNode, Path> images = createImages(group);
      group.waitForNames(expected);
      TestNode replaced = group.members.getLast();
      replaced.crash();
      group.spare.start();
      group.addSpare(replaced.id);
      group.waitForVoters(group.getRunningNodes());
      expected.addAll(group.proposeNames("b", 5));
      group.waitForNames(expected);
      group.cutLink(group.spare, group.members.get(1));

      restoreImagesWithoutWitness(group, images);

      group.waitUntil(
          "the replaced member has decided",
          () ->
              replaced.getLog().getStatus().ready()
                  || group.getStatus(replaced).getPhase() == GroupStatus.Phase.NOT_MEMBER);
      assertThat(replaced.getLog().getStatus().ready()).isFalse();

      assertLeaderHasNames(group, expected);
    }
  }

  @Test
  void onlyARestartOfEveryMemberWaitsForTheWitness() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      List<String> expected = group.proposeNames("a", 5);
      group.waitForNames(expected);
      group.witness = _ -> new Observation(List.of(), false);
      for (TestNode member : group.members) {
        member.crash();
        member.start();
        group.waitUntil("the member is ready", () -> member.getLog().getStatus().ready());
      }

      restartMembers(group);

      for (TestNode member : group.members) {
        waitForRefusal(group, member, "waits for the witnesses");
      }
    }
  }

  @Test
  void groupThatARebuildGaveUpDoesNotRevive() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      group.waitForNames(group.proposeNames("a", 5));
      Map<TestNode, Path> images = createImages(group);
      crashMembers(group);
      TestNode survivor = group.members.getFirst();
      var _ = GroupRebuilder.rebuildGroup(survivor.createOptions(), 0, group.client);
      survivor.start();
      var _ = group.proposeNames("b", 1);
      witnessLeader(group);

      restoreImages(group, images);

      for (TestNode member : group.members) {
        waitForRefusal(group, member, "was rebuilt without");
        assertThat(group.getStatus(member).getPhase()).isEqualTo(GroupStatus.Phase.RECOVERING);
      }
      assertThatThrownBy(
              () ->
                  group.client.call(
                      group.getAddress(survivor).getAddress(),
                      GroupMethods.FORCE_RECOVERY,
                      Empty.getDefaultInstance(),
                      TestGroup.TIMEOUT))
          .hasMessageContaining("never rejoins");
    }
  }

  /** Leaves the stopped members' logs as {@code count} elections without a winner would. */
  private static void skipElections(TestGroup group, int count) throws IOException {
    for (TestNode member : group.members) {
      try (LogStore store = LogStore.open(member.createOptions().directory())) {
        store.updateState(state -> state.setTerm(state.getTerm() + count));
        store.flush();
      }
    }
  }

  /** Returns an entry of a history that one forced recovery of the group cannot reach. */
  private static Observation observeLaterHistory(TestGroup group) throws IOException {
    GroupPosition position = group.waitForLeader().getLog().getCommittedPosition();
    return new Observation(List.of(position.toBuilder().setTerm(100 << 16).build()), true);
  }

  private static void forceBelowWitnessedHistory(TestGroup group) throws IOException {
    group.waitForNames(group.proposeNames("a", 5));
    Observation lostHistory = observeLaterHistory(group);
    group.witness = _ -> new Observation(List.of(), false);
    restartMembers(group);
    TestNode forced = group.members.getFirst();
    waitForRefusal(group, forced, "waits for the witnesses");
    forceRecovery(group, forced);
    waitForForcedHistory(group, forced);
    group.witness = _ -> lostHistory;
  }

  private static void waitForForcedHistory(TestGroup group, TestNode member) throws IOException {
    group.waitUntil(
        member.id + " has committed an entry of a new history",
        () -> member.getLog().getHistory().startedAfter(0));
  }

  private static boolean isRestartRefused(TestGroup group) throws IOException {
    restartMembers(group);
    TestNode member = group.members.getFirst();
    group.waitUntil(
        "the member has decided",
        () -> member.getLog().getStatus().ready() || isRefusing(member, LOSS_MESSAGE));
    return !member.getLog().getStatus().ready();
  }

  private static void forceRecovery(TestGroup group, TestNode member) throws IOException {
    group.client.call(
        group.getAddress(member).getAddress(),
        GroupMethods.FORCE_RECOVERY,
        Empty.getDefaultInstance(),
        TestGroup.TIMEOUT);
  }

  private static void witnessLeader(TestGroup group) throws IOException {
    GroupPosition position = group.waitForLeader().getLog().getCommittedPosition();
    group.witness = _ -> new Observation(List.of(position), true);
  }

  private static Map<TestNode, Path> createImages(TestGroup group) throws IOException {
    crashMembers(group);
    Map<TestNode, Path> images = new HashMap<>();
    for (TestNode member : group.members) {
      images.put(member, member.backUpDisk());
    }
    restartMembers(group);
    return images;
  }

  private static void restoreImages(TestGroup group, Map<TestNode, Path> images)
      throws IOException {
    crashMembers(group);
    for (Map.Entry<TestNode, Path> image : images.entrySet()) {
      image.getKey().restoreDisk(image.getValue());
    }
    restartMembers(group);
  }

  /** Adds the spare, rolls the others back to before that, and returns the committed names. */
  private static List<String> rollBackAddition(TestGroup group) throws IOException {
    List<String> names = group.proposeNames("a", 5);
    Map<TestNode, Path> images = createImages(group);
    group.spare.start();
    group.addSpare("");
    group.waitForVoters(group.getRunningNodes());
    names.addAll(group.proposeNames("b", 5));
    group.waitForNames(names);
    restoreImagesWithoutWitness(group, images);
    return names;
  }

  /** Restarts only the nodes of {@code images}. */
  private static void restoreImagesWithoutWitness(TestGroup group, Map<TestNode, Path> images)
      throws IOException {
    group.witness = _ -> new Observation(List.of(), false);
    for (Map.Entry<TestNode, Path> image : images.entrySet()) {
      if (image.getKey().isRunning()) {
        image.getKey().crash();
      }
      image.getKey().restoreDisk(image.getValue());
    }
    group.waitUntil("no member leads", () -> group.findLeader().isEmpty());
    for (TestNode member : images.keySet()) {
      member.start();
    }
  }

  private static void assertLeaderHasNames(TestGroup group, List<String> expected)
      throws IOException {
    assertThat(group.waitForLeader().getState().getNames()).isEqualTo(expected);
  }

  private static void crashMembers(TestGroup group) throws IOException {
    for (TestNode member : group.getRunningNodes()) {
      member.crash();
    }
  }

  private static void restartMembers(TestGroup group) throws IOException {
    crashMembers(group);
    for (TestNode member : group.members) {
      member.start();
    }
  }

  private static void waitForRefusal(TestGroup group, TestNode member, String message)
      throws IOException {
    group.waitUntil(member.id + " reports '" + message + "'", () -> isRefusing(member, message));
  }

  private static boolean isRefusing(TestNode member, String message) throws IOException {
    try {
      var _ = member.getLog().awaitReadIndex();
      return false;
    } catch (RpcException e) {
      return String.valueOf(e.getMessage()).contains(message);
    }
  }
}
