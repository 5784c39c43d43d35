package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Corrupt bytes in a current copy are detected, never copied, and repaired from another member. */
final class CorruptionRepairTest extends RecoveryTestBase {
  private static final int RESOURCE_BYTES = 8 * MEBIBYTE;

  /** The partition delays the repair until the copy is sealed. */
  @ParameterizedTest
  @EnumSource
  void corruptSourceReplicaIsBypassedAndRepaired(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    String nodeId = source.awaitFollower();
    Path replica = corruptReplica(resource, nodeId);
    network.partitionNodes(List.of(nodeId), source.getPeerIds(nodeId));

    String movePath = moveFromCorruptReplica(resource, nodeId, replica);

    awaitCompleteReplicas(resource, destination);
    network.healAllLinks();
    awaitLogMessage(nodeId, "Repaired " + replica);
    assertThat(resource.isReplicaComplete(replica)).isTrue();
    sweepOldCopy(movePath, "COMPLETED");
    resource.assertContent();
  }

  @Test
  void repairOfAnOldVolumeSavesAWriteThatFollowedItsDamage() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, RESOURCE_BYTES);
    String nodeId = source.awaitFollower();
    Path replica = corruptReplica(volume, nodeId);
    network.partitionNodes(List.of(nodeId), source.getPeerIds(nodeId));
    String movePath = moveFromCorruptReplica(volume, nodeId, replica);

    volume.addForeignWrite(replica);
    network.healAllLinks();
    awaitLogMessage(nodeId, "Repaired " + replica);

    Path saved = getDataDirectory(nodeId).resolve("saved").resolve(replica.getFileName());
    assertThat(readLog(nodeId)).contains(saved.toString());
    assertThat(volume.hasForeignWrite(saved)).isTrue();
    sweepOldCopy(movePath, "COMPLETED");
  }

  /** The check reads the damage before the repair, and ends after it. */
  @Test
  void damageThatIsRepairedDuringTheSweepsCheckIsNoDivergence() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, RESOURCE_BYTES);
    String nodeId = source.awaitFollower();
    Path replica = corruptReplica(volume, nodeId);
    cluster.getFailpoints(nodeId).setAction("storage.beforePatch", Action.BLOCK);
    String movePath = moveFromCorruptReplica(volume, nodeId, replica);
    awaitCompleteReplicas(volume, destination);
    cluster.getFailpoints(nodeId).setAction("storage.afterFailedCheck", Action.BLOCK);
    FutureTask<Boolean> sweeps =
        new FutureTask<>(
            () -> {
              sweepOldCopy(movePath, "COMPLETED");
              return true;
            });
    Thread.startVirtualThread(sweeps);
    awaitFailpoint(nodeId, "storage.afterFailedCheck");

    source.clearFailpoint("storage.beforePatch");
    awaitLogMessage(nodeId, replica.getFileName() + " from ");
    source.clearFailpoint("storage.afterFailedCheck");

    assertThat(sweeps).succeedsWithin(Duration.ofMinutes(2));
  }

  @ParameterizedTest
  @EnumSource
  void corruptSourceLeaderIsBypassedUnderWrites(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    String nodeId = source.awaitLeader();
    Path replica = corruptReplica(resource, nodeId);
    try (var _ = new WriteLoad(List.of(resource))) {
      String movePath = moveFromCorruptReplica(resource, nodeId, replica);
      awaitLogMessage(nodeId, "Repaired " + replica);
      sweepOldCopy(movePath, "COMPLETED");
    }
    awaitCompleteReplicas(resource, destination);
  }

  /** Whether the move reads the damage depends on which member supplies that piece. */
  @ParameterizedTest
  @CsvSource({"REPOSITORY,false", "REPOSITORY,true", "VOLUME,false", "VOLUME,true"})
  void unaidedMoveCopiesNoDamage(Kind kind, boolean isLeader) throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    String nodeId = isLeader ? source.awaitLeader() : source.awaitFollower();
    Path replica = corruptReplica(resource, nodeId);

    String movePath;
    try (var _ = new WriteLoad(List.of(resource))) {
      movePath = moveResource(resource);
      waitUntil(
          "the old copy is swept",
          () -> {
            gateway.postJson("/sweeps", Map.of());
            return !gateway.getJson(movePath).get("state").asText().equals("SWITCHED");
          });
    }

    awaitCompleteReplicas(resource, destination);
    resource.assertContent();
    if (gateway.getJson(movePath).get("state").asText().equals("DIVERGED")) {
      assertThat(gateway.getJson(movePath + "/diff").get("replicas"))
          .filteredOn(report -> report.get("condition").asText().equals("MODIFIED"))
          .extracting(report -> report.get("node").asText())
          .containsExactly(nodeId);
    } else if (kind == Kind.VOLUME) {
      // A volume's digest covers its data, so only a repair lets the sweep delete it.
      awaitLogMessage(nodeId, replica.getFileName() + " from ");
    }
  }

  @Test
  void volumeDamageThatTheMoveDoesNotReadKeepsTheOldCopyAsDiverged() throws IOException {
    TestResource resource = createResource(Kind.VOLUME, source, RESOURCE_BYTES);
    String movePath = holdMove(resource);
    awaitCompleteReplicas(resource, destination);
    var _ = corruptReplica(resource, source.awaitFollower());

    gateway.postJson(movePath + "/release", Map.of());
    waitUntil(
        "the move has switched",
        () -> gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));

    sweepOldCopy(movePath, "DIVERGED");
    resource.assertContent();
  }

  @ParameterizedTest
  @EnumSource
  void corruptDestinationBlocksDeletionUntilRepaired(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    String movePath = moveResource(resource);
    awaitCompleteReplicas(resource, destination);
    Path oldReplica = locateReplica(resource, source.awaitLeader());
    String nodeId = destination.awaitFollower();
    destination.setFailpoint("storage.serveSnapshot", Action.THROW);
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    Path replica = corruptReplica(resource, nodeId);

    try (var _ = new WriteLoad(List.of(resource))) {
      assertThat(gateway.postJson("/sweeps", Map.of()).get("kept").toString())
          .contains("not intact", nodeId);
      awaitFailpoint(destination.getPeerIds(nodeId).getFirst(), "storage.serveSnapshot");
      assertThat(gateway.postJson("/sweeps", Map.of()).get("kept").toString())
          .contains("not intact", nodeId);
      assertMoveState(movePath, "SWITCHED");
      assertThat(getQuarantinePath(oldReplica)).isNotEmptyDirectory();

      destination.clearFailpoint("storage.serveSnapshot");
      awaitLogMessage(nodeId, "Repaired " + replica);
      source.clearFailpoint("storage.serveSnapshot");
      sweepOldCopy(movePath, "COMPLETED");
    }
    assertThat(oldReplica).doesNotExist();
    assertThat(getQuarantinePath(oldReplica)).doesNotExist();
    awaitCompleteReplicas(resource, destination);
  }

  /** Closing and reopening are writes that need no replica, so they outdate the old copy. */
  @Test
  void destinationThatLostEveryReplicaBeforeSealIsRebuiltFromOldCopyAndLog() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String movePath = holdMove(repository);
    awaitCompleteReplicas(repository, destination);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      replicas.add(locateReplica(repository, nodeId));
    }
    destination.forEachMember(cluster::killNode);
    for (Path replica : replicas) {
      DurableFiles.deleteRecursively(replica);
    }
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    destination.startMembers();

    gateway.postJson(movePath + "/release", Map.of());
    waitUntil(
        "the move has switched",
        () -> gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));
    gateway.postJson("/repositories/delete", Map.of("name", repository.getName()));
    gateway.postJson("/repositories/restore", Map.of("name", repository.getName()));
    assertThat(gateway.postJson("/sweeps", Map.of()).get("kept").toString()).contains("not intact");
    source.clearFailpoint("storage.serveSnapshot");

    awaitCompleteReplicas(repository, destination);
    repository.assertContent();
    sweepOldCopy(movePath, "COMPLETED");
  }

  @ParameterizedTest
  @EnumSource
  void readErrorStartsRepair(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 4096);
    String nodeId = source.awaitLeader();
    Path replica = locateReplica(resource, nodeId);
    cluster.getFailpoints(nodeId).setAction("storage.read", Action.EIO);

    FutureTask<Boolean> read =
        new FutureTask<>(
            () -> {
              resource.assertContent();
              return true;
            });
    Thread.startVirtualThread(read);
    awaitLogMessage(nodeId, "Repaired " + replica);

    source.clearFailpoint("storage.read");
    assertThat(read).succeedsWithin(Duration.ofMinutes(2));
  }

  @Test
  void readErrorInAFlushFaultsOnlyItsReplica() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    awaitCompleteReplicas(repository, source);
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(repository, nodeId);
    cluster.getFailpoints(nodeId).setAction("git.commit.packsSynced", Action.EIO);

    repository.completeWrite();
    waitUntil(
        "the flush has failed",
        () -> readLog(nodeId).contains(replica + " is UNREADABLE") || !cluster.isRunning(nodeId));

    assertThat(readLog(nodeId)).doesNotContain("Halting");
    source.clearFailpoint("git.commit.packsSynced");
    awaitCompleteReplicas(repository, source);
  }

  @Test
  void replicaThatRepairCannotReadIsCopiedAgain() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String movePath = moveResource(repository);
    awaitCompleteReplicas(repository, destination);
    String nodeId = destination.awaitFollower();
    Path replica = locateReplica(repository, nodeId);
    Path marker = Files.createFile(replica.resolve("marker"));
    List<String> failpoints = List.of("git.restore.packsReceived", "storage.verifyReplica");
    for (String failpoint : failpoints) {
      cluster.getFailpoints(nodeId).setAction(failpoint, Action.EIO);
    }

    assertThat(gateway.postJson("/sweeps", Map.of()).get("kept").toString())
        .contains("Input/output error");
    waitUntil(replica + " is discarded", () -> Files.notExists(marker));
    for (String failpoint : failpoints) {
      destination.clearFailpoint(failpoint);
    }

    sweepOldCopy(movePath, "COMPLETED");
    awaitCompleteReplicas(repository, destination);
  }

  @Test
  void stateTransferReplacesADirectoryAtThePathOfAPack() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, RESOURCE_BYTES);
    awaitCompleteReplicas(repository, source);
    String nodeId = source.awaitFollower();
    Path pack = TestRepository.findLargestPack(locateReplica(repository, nodeId));
    cluster.killNode(nodeId);
    Files.delete(pack);
    Files.createDirectories(pack.resolve("child"));
    repository.completeWrite();
    source.awaitTruncation(nodeId);

    source.startMembers();

    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    awaitCompleteReplicas(repository, source);
  }

  @Test
  void replicaThatAStateTransferSkippedIsFetchedAfterARestart() throws IOException {
    String nodeId = source.awaitFollower();
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    awaitCompleteReplicas(volume, source);
    source.awaitTruncation();
    cluster.killNode(nodeId);
    ((TestVolume) volume).overwriteFirstExtent();
    source.awaitTruncation(nodeId);
    List<Path> replicas = new ArrayList<>();
    for (String peerId : source.getPeerIds(nodeId)) {
      replicas.add(corruptReplica(volume, peerId));
    }
    cluster.getFailpoints(nodeId).setAction("storage.scheduledCheck", Action.BLOCK);
    source.startMembers();
    awaitFailpoint(nodeId, "storage.scheduledCheck");

    cluster.killNode(nodeId);
    source.clearFailpoint("storage.scheduledCheck");
    // Inverts the byte again.
    volume.corruptReplica(replicas.getFirst());
    source.startMembers();

    awaitLogMessage(nodeId, replicas.getFirst().getFileName() + " from node");
    awaitCompleteReplicas(volume, source);
  }

  @Test
  void detectedDamageIsRepairedAfterRestart() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, RESOURCE_BYTES);
    String movePath = moveResource(repository);
    awaitCompleteReplicas(repository, destination);
    String nodeId = destination.awaitFollower();
    destination.setFailpoint("storage.serveSnapshot", Action.THROW);
    Path replica = corruptReplica(repository, nodeId);
    gateway.postJson("/sweeps", Map.of());
    awaitLogMessage(nodeId, replica + " is DAMAGED");
    repository.completeWrite();
    long index = destination.getCommitIndex();
    waitUntil(
        "the fault is checkpointed",
        () -> cluster.getGroupStatus(nodeId).getDurableIndex() >= index);

    cluster.killNode(nodeId);
    destination.clearFailpoint("storage.serveSnapshot");
    destination.startMembers();

    awaitLogMessage(nodeId, "Repaired " + replica);
    sweepOldCopy(movePath, "COMPLETED");
  }

  @Test
  void scrubRepairsLeaderAndFollower() throws IOException {
    List<TestResource> resources = createResources(source, RESOURCE_BYTES);
    source.restartWithSetting("scrub.interval", "1s");
    try (var _ = new WriteLoad(resources)) {
      for (String nodeId : List.of(source.awaitLeader(), source.awaitFollower())) {
        for (TestResource resource : resources) {
          Path replica = locateReplica(resource, nodeId);
          resource.corruptReplica(replica);
          awaitLogMessage(nodeId, "Repaired " + replica);
        }
      }
    } finally {
      source.restartWithSetting("scrub.interval", "1d");
    }
    for (TestResource resource : resources) {
      awaitCompleteReplicas(resource, source);
    }
  }

  /**
   * A move reads each byte from one member, so the others refuse until the damage has been read.
   */
  private String moveFromCorruptReplica(TestResource resource, String nodeId, Path replica)
      throws IOException {
    for (String peerId : source.getPeerIds(nodeId)) {
      cluster.getFailpoints(peerId).setAction("storage.serveSnapshot", Action.THROW);
    }
    String movePath = startMove(resource, destination);
    awaitLogMessage(nodeId, replica + " is DAMAGED");
    source.clearFailpoint("storage.serveSnapshot");
    awaitMove(movePath, "SWITCHED");
    return movePath;
  }

  private Path corruptReplica(TestResource resource, String nodeId) throws IOException {
    Path replica = locateReplica(resource, nodeId);
    resource.corruptReplica(replica);
    assertThat(resource.isReplicaComplete(replica)).isFalse();
    return replica;
  }
}
