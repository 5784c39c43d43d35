package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Full disks, failed fsyncs and failures while applying an entry. */
final class DiskFailureTest extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return super.createSettings()
        .with("gateway.holdTimeout", "8s")
        .with("gateway.volumeHoldTimeout", "8s");
  }

  @ParameterizedTest
  @CsvSource({
    "ns-1,storage.apply.WRITE",
    "ns-1,storage.flush",
    "ns-1,git.commit.packsSynced",
    "ns-1,storage.writeCheckpoint",
    "ns-1,log.sync",
    "directory,log.apply",
    "directory,log.sync"
  })
  void leaderHaltsOnIoFailureAndServesEveryWriteAfterRestart(String groupName, String failpoint)
      throws IOException {
    TestGroup group = new TestGroup(cluster, groupName);
    try (WriteLoad load = new WriteLoad(createClients(group))) {
      String nodeId = group.awaitLeader();
      cluster.getFailpoints(nodeId).setAction(failpoint, Action.THROW);
      awaitHalt(nodeId, failpoint);
      load.completeWrites();
      group.startMembers();
      group.electLeader(nodeId);
    }
  }

  @Test
  void memberThatFailsToApplySealDoesNotSkipIt() throws IOException {
    List<TestResource> resources = createResources(source, MEBIBYTE);
    try (WriteLoad load = new WriteLoad(resources)) {
      String nodeId = source.awaitLeader();
      cluster.getFailpoints(nodeId).setAction("storage.apply.SEAL", Action.THROW);
      String movePath = moveResource(resources.getFirst());
      awaitHalt(nodeId, "storage.apply.SEAL");
      source.startMembers();
      source.electLeader(nodeId);
      load.completeWrites();
      sweepOldCopy(movePath, "COMPLETED");
    }
  }

  @ParameterizedTest
  @EnumSource
  void writeIsNotAcknowledgedIfLogFsyncFailsOnMajority(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, MEBIBYTE);
    awaitCompleteReplicas(resource, source);
    List<String> followerIds = source.getPeerIds(source.awaitLeader());
    for (String nodeId : followerIds) {
      cluster.getFailpoints(nodeId).setAction("log.sync", Action.THROW);
    }

    assertThat(resource.tryWrite()).isFalse();

    for (String nodeId : followerIds) {
      awaitHalt(nodeId, "log.sync");
    }
    source.startMembers();
    resource.completeWrite();
    resource.assertContent();
  }

  @Test
  void copyWhoseFsyncFailedIsNotSealedAndIsFetchedAgain() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 2 * MEBIBYTE);
    destination.setFailpoint("git.initialize.synced", Action.BLOCK);
    String movePath = startMove(repository, destination);
    destination.forEachMember(id -> awaitFailpoint(id, "git.initialize.synced"));
    source.setFailpoint("storage.serveSnapshot", Action.BLOCK);
    long startBytes = network.countBytes(source.getMemberIds(), destination.getMemberIds());
    Map<String, Long> startBytesByMember =
        Maps.toMap(destination.getMemberIds(), this::countReceivedBytes);

    destination.setFailpoint("git.initialize.synced", Action.THROW);
    destination.forEachMember(id -> awaitLogMessage(id, "failpoint git.initialize.synced"));
    repository.completeWrite();
    assertMoveState(movePath, "COPYING");
    destination.clearFailpoint("git.initialize.synced");
    source.clearFailpoint("storage.serveSnapshot");

    awaitMove(movePath, "SWITCHED");
    assertThat(network.countBytes(source.getMemberIds(), destination.getMemberIds()) - startBytes)
        .as("bytes that the source sent again")
        .isGreaterThan(2L * MEBIBYTE);
    assertThat(destination.getMemberIds())
        .filteredOn(id -> countReceivedBytes(id) - startBytesByMember.get(id) > 2L * MEBIBYTE)
        .as("members that fetched the copy again")
        .hasSizeGreaterThanOrEqualTo(2);
    repository.assertContent();
  }

  @Test
  void exhaustedReserveRefusesWritesAndAbortsInboundMoves() throws IOException {
    List<TestResource> residents = createResources(destination, MEBIBYTE);
    List<TestResource> inbound = createResources(source, MEBIBYTE);
    source.setFailpoint("storage.beforePropose.PIN", Action.BLOCK);
    List<String> movePaths =
        inbound.stream().map(resource -> startMove(resource, destination)).toList();
    destination.restartWithSetting("storage.reservedSpace", "1000TiB");
    try (var _ = new WriteLoad(inbound)) {
      source.clearFailpoint("storage.beforePropose.PIN");
      for (String movePath : movePaths) {
        assertThat(awaitMove(movePath, "ABORTED").get("detail").asText()).contains("disk space");
      }
      assertWritesFail(residents);
      for (TestResource resident : residents) {
        resident.assertContent();
        awaitMove(startMove(resident, source), "SWITCHED");
        resident.completeWrite();
        resident.assertContent();
      }
    } finally {
      destination.restartWithSetting("storage.reservedSpace", "16MiB");
    }
  }

  @Test
  void fullFileSystemsLoseNoWrite(@TempDir Path mountPoint) throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    List<TestResource> resources = createResources(destination, MEBIBYTE);
    try (Closer mounts = Closer.create()) {
      List<SmallFileSystem> fileSystems = mountSmallFileSystems(mounts);
      try (var _ = new WriteLoad(resources)) {
        // Suspended nodes meet ENOSPC before they next measure the free space.
        destination.forEachMember(cluster::suspendNode);
        fileSystems.forEach(SmallFileSystem::exhaustSpace);
        destination.forEachMember(cluster::resumeNode);
        assertWritesFail(resources);
        destination.forEachMember(cluster::killNode);
        ParallelTasks.runAll(fileSystems, fileSystems.size(), SmallFileSystem::releaseSpace);
        destination.startMembers();
      }
      for (TestResource resource : resources) {
        awaitCompleteReplicas(resource, destination);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWithFullDiskLagsAndRecoversWithoutRestart(boolean isLeader, @TempDir Path mountPoint)
      throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    List<TestResource> resources = createResources(destination, 4096);
    String nodeId = destination.awaitFollower();
    try (SmallFileSystem fileSystem = new SmallFileSystem(cluster, nodeId)) {
      destination.startMembers();
      if (isLeader) {
        try (var _ = new WriteLoad(resources)) {
          destination.electLeader(nodeId);
        }
      }

      fileSystem.reduceSpace(MEBIBYTE);
      // The volume is first, since a member that lacks a repository's payload stops there.
      for (TestResource resource : resources.reversed()) {
        resource.writeData(4 * MEBIBYTE);
      }
      assertThat(readLog(nodeId)).doesNotContain("Halting");
      assertThat(cluster.getGroupStatus(nodeId).getLastIndex())
          .isLessThan(destination.getCommitIndex());
      fileSystem.releaseSpace();

      for (TestResource resource : resources) {
        awaitCompleteReplicas(resource, destination);
      }
      assertThat(readLog(nodeId)).doesNotContain("Halting");
    }
  }

  @Test
  void pushThatAFullLeaderCannotFlushIsServed(@TempDir Path mountPoint) throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    TestRepository repository = (TestRepository) createResource(Kind.REPOSITORY, destination, 4096);
    TestResource idleRepository = createResource(Kind.REPOSITORY, destination, 4096);
    try (Closer mounts = Closer.create()) {
      List<SmallFileSystem> fileSystems = mountSmallFileSystems(mounts);
      idleRepository.assertContent();
      repository.completeWrite();
      String leaderId = destination.awaitLeader();
      destination.setFailpoint("storage.apply.WRITE", Action.BLOCK);
      CompletableFuture<Boolean> write =
          CompletableFuture.supplyAsync(repository::tryWrite, Thread::startVirtualThread);
      awaitFailpoint(leaderId, "storage.apply.WRITE");
      ParallelTasks.runAll(
          fileSystems, fileSystems.size(), fileSystem -> fileSystem.reduceSpace(MEBIBYTE));
      destination.forEachMember(id -> awaitLogMessage(id, "bytes of disk space are free"));
      destination.clearFailpoint("storage.apply.WRITE");
      var _ = write.join();

      repository.assertContent();
      assertThat(repository.pushCommit(100).stderr()).contains("namespace is out of disk space");
      idleRepository.assertContent();

      ParallelTasks.runAll(fileSystems, fileSystems.size(), SmallFileSystem::releaseSpace);
      repository.completeWrite();
      repository.assertContent();
    }
  }

  @Test
  void leaderRefusesWritesWhileBothFollowersAreFull(@TempDir Path mountPoint) throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    TestResource repository = createResource(Kind.REPOSITORY, destination, 4096);
    String inboundMovePath = holdMove(createResource(Kind.VOLUME, source, 4096));
    try (Closer mounts = Closer.create()) {
      for (String nodeId : destination.getPeerIds(destination.awaitLeader())) {
        SmallFileSystem fileSystem = mounts.register(new SmallFileSystem(cluster, nodeId));
        destination.startMembers();
        fileSystem.reduceSpace(14 * MEBIBYTE);
      }

      assertWritesFail(List.of(repository));
      waitUntil(
          "the inbound move is aborted",
          () -> gateway.getJson(inboundMovePath).get("state").asText().equals("ABORTED"));

      awaitMove(startMove(repository, source), "SWITCHED");
      repository.completeWrite();
      repository.assertContent();
    }
  }

  @ParameterizedTest
  @EnumSource
  void fileSystemThatFillsDuringCopyAbortsMove(Kind kind, @TempDir Path mountPoint)
      throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    TestResource resource = createResource(kind, source, 8 * MEBIBYTE);
    String nodeId = destination.awaitFollower();
    try (SmallFileSystem fileSystem = new SmallFileSystem(cluster, nodeId);
        var _ = new WriteLoad(List.of(resource))) {
      destination.startMembers();
      // A checkpoint on the full file system would halt the node, and the others would continue.
      cluster.getFailpoints(nodeId).setAction("storage.writeCheckpoint", Action.BLOCK);
      destination.setFailpoint("storage.fetchSnapshot", Action.BLOCK);
      String movePath = startMove(resource, destination);
      destination.forEachMember(id -> awaitFailpoint(id, "storage.fetchSnapshot"));
      fileSystem.exhaustSpace();
      destination.clearFailpoint("storage.fetchSnapshot");

      JsonNode move = awaitMove(movePath, "ABORTED");

      assertThat(move.get("detail").asText()).contains("space");
      String copyName = move.get("resourceId").asText() + "-" + move.get("epoch").asText();
      for (String memberId : destination.getMemberIds()) {
        Path replica = cluster.getDisk(memberId).dataDirectory().resolve("copies", copyName);
        waitUntil(replica + " is deleted", () -> Files.notExists(replica));
      }
      fileSystem.releaseSpace();
      sweepOldCopy(moveResource(resource), "COMPLETED");
    }
  }

  /** The follower's restore stays blocked, so it never reports the lack of space by itself. */
  @Test
  void fullFollowerThatIsLeftOutOfTheCopyAbortsMove(@TempDir Path mountPoint) throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    TestResource volume = createResource(Kind.VOLUME, source, 8 * MEBIBYTE);
    String nodeId = destination.awaitFollower();
    try (SmallFileSystem fileSystem = new SmallFileSystem(cluster, nodeId)) {
      destination.startMembers();
      cluster.getFailpoints(nodeId).setAction("storage.writeCheckpoint", Action.BLOCK);
      destination.setFailpoint("storage.fetchSnapshot", Action.BLOCK);
      String movePath = startMove(volume, destination);
      destination.forEachMember(id -> awaitFailpoint(id, "storage.fetchSnapshot"));
      fileSystem.exhaustSpace();
      for (String peerId : destination.getPeerIds(nodeId)) {
        cluster.getFailpoints(peerId).clearAction("storage.fetchSnapshot");
      }

      JsonNode move = awaitMove(movePath, "ABORTED");

      assertThat(move.get("detail").asText()).contains(nodeId, "space");
      cluster.getFailpoints(nodeId).clearAction("storage.fetchSnapshot");
      fileSystem.releaseSpace();
      sweepOldCopy(moveResource(volume), "COMPLETED");
    }
  }

  /** Counts what the source and the relaying members have sent to {@code nodeId}. */
  private long countReceivedBytes(String nodeId) {
    return network.countBytes(source.getMemberIds(), List.of(nodeId))
        + network.countBytes(destination.getPeerIds(nodeId), List.of(nodeId));
  }

  private List<SmallFileSystem> mountSmallFileSystems(Closer mounts) throws IOException {
    List<SmallFileSystem> fileSystems = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      fileSystems.add(mounts.register(new SmallFileSystem(cluster, nodeId)));
    }
    destination.startMembers();
    return fileSystems;
  }

  private static void assertWritesFail(List<TestResource> resources) throws IOException {
    ParallelTasks.runAll(
        resources,
        resources.size(),
        resource ->
            waitUntil("a write to " + resource.getName() + " fails", () -> !resource.tryWrite()));
  }
}
