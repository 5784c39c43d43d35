package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.rpc.service.GroupStatuses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Another program fills a disk between a member's check of its space and the flush. */
final class DiskFillsDuringFlushTest extends RecoveryTestBase {
  @BeforeEach
  void requireMounts(@TempDir Path mountPoint) {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
  }

  @Test
  void directoryMemberReopensItsDatabase() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    String nodeId = directory.awaitFollower();
    try (SmallFileSystem fileSystem = new SmallFileSystem(cluster, nodeId)) {
      directory.startMembers();
      try (WriteLoad load = new WriteLoad(createClients(directory))) {
        load.completeWrites();
        cluster.getFailpoints(nodeId).setAction("directory.flushDatabase", Action.BLOCK);
        fillDiskAt("directory.flushDatabase", nodeId, fileSystem, "database is reopened");
        load.completeWrites();

        // A member discards an entry only after its database has flushed it.
        directory.awaitTruncation();
        assertThat(readLog(nodeId)).doesNotContain("Halting");
        directory.electLeader(nodeId);
      }
    }
  }

  @Test
  void directoryMemberStartsOnceItHasSpace() throws Exception {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    String nodeId = directory.awaitFollower();
    try (SmallFileSystem fileSystem = new SmallFileSystem(cluster, nodeId)) {
      // The start would free the native library that the killed process has left.
      try (Stream<Path> paths = Files.walk(cluster.getDisk(nodeId).dataDirectory())) {
        for (Path library : paths.filter(path -> path.toString().endsWith(".so")).toList()) {
          Files.delete(library);
        }
      }
      fileSystem.exhaustSpace();

      FutureTask<Boolean> start =
          new FutureTask<>(
              () -> {
                cluster.startNode(nodeId);
                return true;
              });
      Thread.startVirtualThread(start);

      awaitLogMessage(nodeId, "Waiting for disk space");
      fileSystem.releaseSpace();
      assertThat(start.get()).isTrue();
      waitUntil(
          nodeId + " is ready",
          () -> cluster.findGroupStatus(nodeId).filter(GroupStatuses::isReadyVoter).isPresent());
    }
  }

  @ParameterizedTest
  @EnumSource
  void storageMemberRepairsTheReplica(TestResource.Kind kind) throws IOException {
    String nodeId = source.awaitFollower();
    try (SmallFileSystem fileSystem = new SmallFileSystem(cluster, nodeId)) {
      source.startMembers();
      TestResource resource = createResource(kind, source, 4096);
      source.awaitTruncation();
      // A volume checks the space again for each batch. Each failpoint follows the last check.
      String failpoint =
          kind == TestResource.Kind.VOLUME ? "volume.writeBack.admitted" : "storage.flush";
      cluster.getFailpoints(nodeId).setAction(failpoint, Action.BLOCK);
      resource.writeData(64 << 10);

      fillDiskAt(failpoint, nodeId, fileSystem, "Cannot flush the replica");

      resource.completeWrite();
      awaitCompleteReplicas(resource, source);
      source.awaitTruncation();
      assertThat(readLog(nodeId)).doesNotContain("Halting");
    }
  }

  @Test
  void volumeStaysIntactIfTheMemberMeasuresTheFullDiskBeforeItWrites() throws IOException {
    String nodeId = source.awaitFollower();
    try (SmallFileSystem fileSystem = new SmallFileSystem(cluster, nodeId)) {
      source.startMembers();
      TestResource volume = createResource(TestResource.Kind.VOLUME, source, 4096);
      source.awaitTruncation();
      cluster.getFailpoints(nodeId).setAction("volume.writeBack.failed", Action.PASS);
      cluster.getFailpoints(nodeId).setAction("storage.flush", Action.BLOCK);
      volume.writeData(64 << 10);
      awaitFailpoint(nodeId, "storage.flush");

      fileSystem.exhaustSpace();
      awaitLogMessage(nodeId, "this member stores no new content");
      cluster.getFailpoints(nodeId).clearAction("storage.flush");
      awaitFailpoint(nodeId, "volume.writeBack.failed");
      fileSystem.releaseSpace();

      volume.completeWrite();
      awaitCompleteReplicas(volume, source);
      source.awaitTruncation();
      assertThat(readLog(nodeId)).doesNotContain("Halting", "Cannot flush the replica");
    }
  }

  /** Keeps the disk full from the armed {@code failpoint} until the node logs {@code message}. */
  private void fillDiskAt(
      String failpoint, String nodeId, SmallFileSystem fileSystem, String message)
      throws IOException {
    awaitFailpoint(nodeId, failpoint);
    fileSystem.exhaustSpace();
    cluster.getFailpoints(nodeId).clearAction(failpoint);
    waitUntil(
        nodeId + " logs '" + message + "'",
        () -> readLog(nodeId).contains(message) || !cluster.isRunning(nodeId));
    assertThat(readLog(nodeId)).doesNotContain("Halting");
    fileSystem.releaseSpace();
  }
}
