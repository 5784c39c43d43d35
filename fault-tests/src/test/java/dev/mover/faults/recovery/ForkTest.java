package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy is an independent resource with the content of one instant of its source. */
final class ForkTest extends ForkTestBase {
  /** A smaller volume travels whole with the start of its transfer. */
  private static final int STREAMED_BYTES = 12 * MEBIBYTE;

  @ParameterizedTest
  @EnumSource
  void copyInTheSameNamespaceIsIndependentAndMoves(Kind kind) throws IOException {
    TestResource original = createResource(kind, source, STREAMED_BYTES);
    String name = createName();

    runMover(
        "%s copy %s %s --namespace ns-1 --wait"
            .formatted(getCommand(kind), original.getName(), name));

    TestResource copy = original.openCopy(gateway, name);
    // Both write the same ref or extent.
    copy.writeData(4096);
    original.writeData(4096);
    original.assertContent();
    awaitCompleteReplicas(copy, source);
    sweepOldCopy(moveResource(copy), "COMPLETED");
    copy.assertContent();
  }

  @ParameterizedTest
  @EnumSource
  void snapshotRefusesWritesAfterAMoveAndItsCopyAcceptsThem(Kind kind) throws IOException {
    TestResource original = createResource(kind, source, 4096);
    TestResource snapshot = copyResource(original, source, true);
    original.writeData(4096);

    assertThat(snapshot.tryWrite()).isFalse();
    sweepOldCopy(moveResource(snapshot), "COMPLETED");
    assertThat(snapshot.tryWrite()).isFalse();

    snapshot.assertContent();
    TestResource restored = copyResource(snapshot, source, false);
    restored.writeData(4096);
    restored.assertContent();
  }

  @Test
  void refusalOfAWriteToASnapshotNamesTheCause() throws IOException {
    TestRepository repository =
        (TestRepository) copyResource(createResource(Kind.REPOSITORY, source, 100), source, true);
    TestResource volume = copyResource(createResource(Kind.VOLUME, source, 4096), source, true);

    assertThat(repository.pushCommit(100).stderr()).contains("is a read-only copy");
    assertThat(
            gateway
                .tryPostJson("/volumes/attach-for-import", Map.of("name", volume.getName()))
                .body())
        .contains("is a read-only copy");
  }

  @Test
  void copyContinuesTheReflogOfItsSource() throws IOException {
    TestResource original = createResource(Kind.REPOSITORY, source, 100);
    original.writeData(100);
    TestResource copy = copyResource(original, destination, false);

    copy.writeData(100);

    assertThat(runMover("repo reflog " + copy.getName()).findValuesAsText("version"))
        .containsExactly("3", "2", "1");
  }

  @Test
  void copyOfAnAttachedVolumeHasNoClient() throws IOException {
    TestResource original = createResource(Kind.VOLUME, source, 4096);
    String name = createName();
    awaitCopy(startCopy(original, name, destination, false), "COMPLETED");

    assertThat(gateway.tryPostJson("/volumes/attach-for-import", Map.of("name", name)).statusCode())
        .isEqualTo(200);
    original.writeData(4096);
  }

  @Test
  void resourceWithoutAWriteIsCopied() throws IOException {
    for (String command : List.of("repo create NAME", "volume create NAME --size 1GiB")) {
      String name = createName();
      runMover(command.replace("NAME", name));
      String kind = command.substring(0, command.indexOf(' '));

      JsonNode job = runMover("%s copy %s %s-copy --wait".formatted(kind, name, name));

      assertThat(job.get("sourceVersion").asLong()).isZero();
      assertThat(runMover(kind + " show " + name + "-copy").findValuesAsText("condition"))
          .containsExactly("INTACT", "INTACT", "INTACT");
    }
  }

  @Test
  void invalidRequestsAreRefused() throws IOException {
    String name = createResource(Kind.VOLUME, source, 4096).getName();

    assertRefused("volume copy " + name + " " + name, "already exists");
    assertRefused("volume copy " + name + " a//b", "is invalid");
    assertRefused("repo copy " + name + " other", "is a volume, not a repository");
    assertRefused("volume copy absent other", "no repository or volume is named");
    assertRefused("volume copy " + name + " other --namespace ns-9", "ns-9");
    assertRefused("volume cancel-copy " + name, "nothing was cancelled");
    runMover("volume close " + name);
    assertRefused("volume copy " + name + " other", "reopen it first");
  }

  @Test
  void membersThatRestoredEarlierVersionsTakeTheLatest() throws IOException {
    TestResource original = createResource(Kind.VOLUME, source, STREAMED_BYTES);
    String name = createName();
    String lateId = destination.awaitFollower();
    String jobPath = restoreAroundWrites(original, name, lateId);

    cluster.getFailpoints(lateId).clearAction("storage.afterRestore");
    destination.clearFailpoint("storage.afterRestore");
    awaitCopy(jobPath, "COMPLETED");

    TestResource copy = original.openCopy(gateway, name);
    copy.assertContent();
    awaitCompleteReplicas(copy, destination);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leftOutMemberWithALaterVersionDoesNotSkipTheFirstWrites(boolean restarts)
      throws IOException {
    TestResource original = createResource(Kind.VOLUME, source, STREAMED_BYTES);
    TestResource earlier = copyResource(original, source, true);
    String name = createName();
    String lateId = destination.awaitFollower();
    String jobPath = restoreAroundWrites(original, name, lateId);
    if (restarts) {
      cluster.killNode(lateId);
    }

    for (String nodeId : destination.getPeerIds(lateId)) {
      cluster.getFailpoints(nodeId).clearAction("storage.afterRestore");
    }
    awaitCopy(jobPath, "COMPLETED");
    TestResource copy = earlier.openCopy(gateway, name);
    copy.writeData(4096);
    destination.clearFailpoint("storage.afterRestore");
    destination.startMembers();

    awaitCompleteReplicas(copy, destination);
    sweepOldCopy(startAndAwaitMove(copy, source), "COMPLETED");
  }

  @ParameterizedTest
  @EnumSource
  void copyFinishesAfterItsSourceHasMovedAndWasDeleted(Kind kind) throws IOException {
    TestResource original = createResource(kind, source, STREAMED_BYTES);
    String name = createName();
    String failpoint = "coordinator.before.TransferRound";
    cluster.killNode(COORDINATOR_ID);
    String jobPath = startCopy(original, name, source, false);
    String forkFailpoint = failpoint + "@" + jobPath.substring(jobPath.lastIndexOf('/') + 1);
    cluster.getFailpoints(COORDINATOR_ID).setAction(forkFailpoint, Action.BLOCK);
    cluster.startNode(COORDINATOR_ID);
    awaitFailpoint(COORDINATOR_ID, forkFailpoint);

    sweepOldCopy(moveResource(original), "COMPLETED");
    cluster.getFailpoints(COORDINATOR_ID).clearAction(forkFailpoint);

    awaitCopy(jobPath, "COMPLETED");
    original.openCopy(gateway, name).assertContent();
  }

  @ParameterizedTest
  @EnumSource
  void copyOutlivesItsCoordinatorAndBothLeaders(Kind kind) throws IOException {
    TestResource original = createResource(kind, source, STREAMED_BYTES);
    String name = createName();
    String jobPath = startBlockedCopy(original, name);

    for (String nodeId : List.of(COORDINATOR_ID, source.awaitLeader(), destination.awaitLeader())) {
      cluster.killNode(nodeId);
    }
    destination.clearFailpoint("storage.beforeRestore");
    cluster.startNode(COORDINATOR_ID);

    awaitCopy(jobPath, "COMPLETED");
    TestResource copy = original.openCopy(gateway, name);
    copy.writeData(4096);
    destination.startMembers();
    awaitCompleteReplicas(copy, destination);
  }

  @ParameterizedTest
  @EnumSource
  void cancelledCopyLeavesNoFileAndFreesItsName(Kind kind) throws IOException {
    TestResource original = createResource(kind, source, STREAMED_BYTES);
    String name = createName();
    destination.setFailpoint("storage.beforeFinishFork", Action.BLOCK);
    String jobPath = startCopy(original, name, destination, false);
    awaitFailpoint(destination.awaitLeader(), "storage.beforeFinishFork");
    assertThat(gateway.getJson(kind.apiPath).findValuesAsText("name")).doesNotContain(name);

    runMover(getCommand(kind) + " cancel-copy " + name);
    destination.clearFailpoint("storage.beforeFinishFork");

    awaitCopy(jobPath, "ABORTED");
    awaitNoFiles(jobPath);
    awaitCopy(startCopy(original, name, destination, false), "COMPLETED");
  }

  @Test
  void placementRuleListsAndAbortsACopyThatItForbids() throws IOException {
    String name = createName();
    String jobPath = startBlockedCopy(createResource(Kind.VOLUME, source, STREAMED_BYTES), name);

    JsonNode rule = runMover("placement set " + name + " region=eu");

    assertThat(rule.get("violations").findValuesAsText("name")).containsExactly(name);
    assertThat(awaitCopy(jobPath, "ABORTED").get("failureReason").asText())
        .contains("placement rule");
    destination.clearFailpoint("storage.beforeRestore");
    awaitNoFiles(jobPath);
    runMover("placement delete " + name);
  }

  @Test
  void renamedVolumeKeepsItsAttachmentAndFreesItsName() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    String name = createName();

    runMover("volume rename " + volume.getName() + " " + name);

    volume.writeData(4096);
    assertRefused("volume attach " + volume.getName(), "does not exist");
    assertRefused("repo rename " + name + " other", "is a volume, not a repository");
    runMover("volume create " + volume.getName() + " --size 1MiB");
    volume.openCopy(gateway, name).assertContent();
  }

  /**
   * Leaves each member waiting with a complete replica. That of {@code lateId} also has writes that
   * the others lack.
   */
  private String restoreAroundWrites(TestResource original, String name, String lateId)
      throws IOException {
    destination.setFailpoint("storage.afterRestore", Action.BLOCK);
    destination.forEachMember(id -> cluster.getFailpoints(id).resetReached("storage.afterRestore"));
    String jobPath = startBlockedCopy(original, name);
    for (String nodeId : destination.getPeerIds(lateId)) {
      cluster.getFailpoints(nodeId).clearAction("storage.beforeRestore");
    }
    for (String nodeId : destination.getPeerIds(lateId)) {
      awaitFailpoint(nodeId, "storage.afterRestore");
    }
    for (int count = 0; count < 3; count++) {
      original.writeData(4096);
    }
    awaitCompleteReplicas(original, source);
    cluster.getFailpoints(lateId).clearAction("storage.beforeRestore");
    awaitFailpoint(lateId, "storage.afterRestore");
    return jobPath;
  }

  private String startAndAwaitMove(TestResource resource, TestGroup namespace) throws IOException {
    String movePath = startMove(resource, namespace);
    awaitMove(movePath, "SWITCHED");
    return movePath;
  }
}
