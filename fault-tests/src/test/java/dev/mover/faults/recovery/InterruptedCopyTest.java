package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import dev.mover.faults.injection.LinkCondition;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A bulk copy is interrupted halfway. */
final class InterruptedCopyTest extends RecoveryTestBase {
  /** A repository resumes in chunks of 16 MiB, of which two are in flight at a time. */
  private static final int RESOURCE_BYTES = 96 * MEBIBYTE;

  /** Each byte passes between the namespaces once. */
  private static final long COPY_BYTES = RESOURCE_BYTES;

  private interface FileAction {
    void run() throws IOException;
  }

  @ParameterizedTest
  @EnumSource
  void bulkCopyResumesAfterRestartOfEitherNamespace(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    try (var _ = new WriteLoad(List.of(resource))) {
      moveWithRestart(resource, source, destination, () -> {});
      moveWithRestart(resource, destination, source, () -> {});
    }
    awaitCompleteReplicas(resource, source);
  }

  @Test
  void laggingMemberResumesFromTheFilesOfItsPeers() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, RESOURCE_BYTES);
    Path copies = getDataDirectory(destination.awaitFollower()).resolve("copies");

    moveWithRestart(repository, source, destination, () -> truncateLargePack(copies));

    awaitCompleteReplicas(repository, destination);
  }

  private static void truncateLargePack(Path directory) throws IOException {
    try (Stream<Path> packs =
            Files.find(
                directory, Integer.MAX_VALUE, (_, attributes) -> attributes.size() > 4 * MEBIBYTE);
        FileChannel pack =
            FileChannel.open(
                packs.collect(MoreCollectors.onlyElement()), StandardOpenOption.WRITE)) {
      pack.truncate(MEBIBYTE);
    }
  }

  @Test
  void cutoverWaitsForTheReplicaOfTheDestinationLeader() throws Exception {
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    String leaderId = destination.awaitLeader();
    cluster.getFailpoints(leaderId).setAction("storage.beforeRestore", Action.BLOCK);
    String movePath = startMove(repository, destination);
    awaitFailpoint(leaderId, "storage.beforeRestore");

    // Longer than the time that a follower gets after the majority has finished.
    Thread.sleep(Duration.ofSeconds(5));
    assertMoveState(movePath, "COPYING");
    cluster.getFailpoints(leaderId).clearAction("storage.beforeRestore");

    awaitMove(movePath, "SWITCHED");
    repository.assertContent();
  }

  /**
   * A repeated bulk copy invalidates replicas that the log has recorded as verified. If it fails
   * and the next source leader still has the changes, appending them must not lead to a cutover.
   */
  @Test
  void failedSecondBulkCopyIsCompletedBeforeCutover() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, MEBIBYTE);
    String movePath = holdMove(volume);
    awaitCompleteReplicas(volume, destination);
    List<Path> stateFiles = new ArrayList<>();
    for (String nodeId : destination.getMemberIds()) {
      stateFiles.add(locateReplica(volume, nodeId).resolve("state"));
    }
    String restartedId = source.awaitFollower();

    try (var _ = new WriteLoad(List.of(createResource(Kind.VOLUME, source, 4096)))) {
      String coordinatorId = cluster.getNodeIds(NodeRole.COORDINATOR).getFirst();
      cluster.killNode(coordinatorId);
      volume.completeWrite();
      // Redo skips the flushed write, so the restarted member does not retain it for the move.
      awaitCompleteReplicas(volume, source);
      cluster.killNode(restartedId);
      source.startMembers();
      source.electLeader(restartedId);
      source.startMembers();
      source.setFailpoint("storage.serveSnapshot", Action.THROW);
      cluster.startNode(coordinatorId);
      waitUntil(
          "no destination replica is complete",
          () -> stateFiles.stream().allMatch(Files::notExists));

      network.partitionNodes(source.getMemberIds(), destination.getMemberIds());
      cluster.killNode(coordinatorId);
      cluster.killNode(restartedId);
      assertThat(source.awaitLeader()).isNotEqualTo(restartedId);
      destination.forEachMember(cluster::killNode);
      source.clearFailpoint("storage.serveSnapshot");
      clearFaults();
    }
    gateway.postJson(movePath + "/release", Map.of());
    waitUntil(
        "the move has switched",
        () -> gateway.getJson(movePath).get("state").asText().equals("SWITCHED"));

    assertThat(stateFiles).filteredOn(Files::exists).hasSizeGreaterThanOrEqualTo(2);
    volume.assertContent();
  }

  /** Restarts all of ns-2 when three quarters of the data have been sent. */
  private void moveWithRestart(
      TestResource resource, TestGroup sender, TestGroup receiver, FileAction whileStopped)
      throws IOException {
    LongSupplier byteCounter =
        () -> network.countBytes(sender.getMemberIds(), receiver.getMemberIds());
    long startBytes = byteCounter.getAsLong();
    network.setCondition(
        sender.getMemberIds(),
        receiver.getMemberIds(),
        LinkCondition.createSlow(Duration.ZERO, 3L * MEBIBYTE));
    network.setByteLimit(
        sender.getMemberIds(), receiver.getMemberIds(), startBytes + COPY_BYTES * 7 / 8);
    String movePath = startMove(resource, receiver);
    waitUntil(
        "the copy is partly sent", () -> byteCounter.getAsLong() - startBytes > COPY_BYTES * 3 / 4);
    network.holdTraffic(sender.getMemberIds(), receiver.getMemberIds());
    destination.forEachMember(cluster::killNode);
    network.resetConnections(destination.getMemberIds());
    long interruptionBytes = byteCounter.getAsLong();
    assertThat(interruptionBytes - startBytes).isLessThan(COPY_BYTES);
    network.healAllLinks();
    whileStopped.run();

    destination.startMembers();

    awaitMove(movePath, "SWITCHED");
    assertThat(byteCounter.getAsLong() - interruptionBytes)
        .isBetween((long) MEBIBYTE, COPY_BYTES * 2 / 3);
    sweepOldCopy(movePath, "COMPLETED");
  }
}
