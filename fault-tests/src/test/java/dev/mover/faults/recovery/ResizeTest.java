package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An attached volume of 1 GiB grows. */
final class ResizeTest extends ForkTestBase {
  private static final long NEW_BYTES = (3L << 30) + 512;

  private TestVolume volume;

  @BeforeEach
  void createVolume() throws IOException {
    volume = (TestVolume) createResource(Kind.VOLUME, source, 4096);
  }

  @Test
  void earlierConnectionContinuesAndALaterOneSeesTheNewSize() throws IOException {
    try (NbdClient earlier = volume.openConnection()) {
      assertThat(resizeVolume(NEW_BYTES).get("sizeBytes").asLong()).isEqualTo(NEW_BYTES);

      assertThat(volume.writeLastBlock()).isEqualTo(NEW_BYTES);
      earlier.write(MEBIBYTE, new byte[] {1});
    }
    awaitCompleteReplicas(volume, source);
    assertThat(getListedBytes()).isEqualTo(NEW_BYTES);
  }

  @Test
  void invalidSizesAreRefused() throws IOException {
    String command = "volume resize " + volume.getName() + " --size ";
    String snapshot = copyResource(volume, source, true).getName();

    assertRefused(command + "512MiB", "cannot shrink");
    assertRefused(command + (NEW_BYTES + 1), "multiple of 512");
    assertRefused(command + "9TiB", "at most 8TiB");
    assertRefused("volume resize " + snapshot + " --size 2GiB", "read-only copy");
    runMover(command + "1GiB");
    runMover(command + "8TiB");
    assertThat(volume.writeLastBlock()).isEqualTo(8L << 40);
    runMover("volume close " + volume.getName());
    assertRefused(command + "8TiB", "closed");
  }

  @Test
  void resizeDuringAHeldMoveReachesTheDestination() throws IOException {
    String movePath = holdMove(volume);

    var _ = resizeVolume(NEW_BYTES);
    var _ = volume.writeLastBlock();
    gateway.postJson(movePath + "/release", Map.of());

    assertMovedWithNewSize(movePath);
  }

  @Test
  void resizeDuringABulkCopyReachesTheDestination() throws IOException {
    volume.writeData(12 * MEBIBYTE);
    destination.setFailpoint("storage.beforeRestore", Action.BLOCK);
    String movePath = startMove(volume, destination);
    awaitFailpoint(destination.awaitLeader(), "storage.beforeRestore");

    var _ = resizeVolume(NEW_BYTES);
    var _ = volume.writeLastBlock();
    destination.clearFailpoint("storage.beforeRestore");

    assertMovedWithNewSize(movePath);
  }

  /** The digest is the same before and after the resize. */
  @Test
  void resizeJustBeforeSealReachesTheDestination() throws IOException {
    String failpoint = "coordinator.before.Seal";
    cluster.getFailpoints(COORDINATOR_ID).setAction(failpoint, Action.BLOCK);
    String movePath = startMove(volume, destination);
    awaitFailpoint(COORDINATOR_ID, failpoint);

    var _ = resizeVolume(NEW_BYTES);
    cluster.getFailpoints(COORDINATOR_ID).clearAction(failpoint);

    assertMovedWithNewSize(movePath);
  }

  @Test
  void copyThatBeganBeforeAResizeHasTheSizeOfItsContent() throws IOException {
    volume.writeData(12 * MEBIBYTE);
    String name = createName();
    String jobPath = startBlockedCopy(volume, name);

    var _ = resizeVolume(NEW_BYTES);
    var _ = volume.writeLastBlock();
    awaitCompleteReplicas(volume, source);
    destination.clearFailpoint("storage.beforeRestore");
    awaitCopy(jobPath, "COMPLETED");

    volume = volume.openCopy(gateway, name);
    volume.assertContent();
    assertThat(getListedBytes()).isEqualTo(NEW_BYTES);
  }

  /** A replica's files grow before its version does, so one version can have two sizes. */
  @Test
  void memberThatCopiedTheForkPointWithAnotherSizeCopiesItAgain() throws IOException {
    volume.writeData(2 * MEBIBYTE);
    awaitCompleteReplicas(volume, source);
    String name = createName();
    String jobPath = startBlockedCopy(volume, name);
    String earlyId = destination.awaitFollower();
    cluster.getFailpoints(earlyId).resetReached("storage.afterRestore");
    cluster.getFailpoints(earlyId).setAction("storage.afterRestore", Action.BLOCK);
    cluster.getFailpoints(earlyId).setAction("storage.beforeRestore", Action.PASS);
    awaitFailpoint(earlyId, "storage.afterRestore");

    String failpoint = "volume.resize.filesGrown";
    source.forEachMember(id -> cluster.getFailpoints(id).resetReached(failpoint));
    source.setFailpoint(failpoint, Action.BLOCK);
    CompletableFuture<JsonNode> resize =
        CompletableFuture.supplyAsync(() -> resizeVolume(NEW_BYTES));
    source.forEachMember(id -> awaitFailpoint(id, failpoint));
    for (String nodeId : destination.getPeerIds(earlyId)) {
      cluster.getFailpoints(nodeId).setAction("storage.afterRestore", Action.PASS);
      cluster.getFailpoints(nodeId).clearAction("storage.beforeRestore");
      awaitFailpoint(nodeId, "storage.afterRestore");
    }
    source.clearFailpoint(failpoint);
    var _ = resize.join();
    awaitCopy(jobPath, "COMPLETED");
    destination.clearFailpoint("storage.afterRestore");

    // An attachment would grow the replica, but a snapshot never has one.
    Path earlyData = locateDataFile(name, earlyId);
    long expectedBytes = Files.size(locateDataFile(name, destination.awaitLeader()));
    assertThat(expectedBytes).isGreaterThanOrEqualTo(NEW_BYTES);
    waitUntil(
        earlyData + " has " + expectedBytes + " bytes",
        () -> {
          gateway.getJson("/volumes/show?name=" + name);
          return earlyData.toFile().length() == expectedBytes;
        });
  }

  @Test
  void membersThatCrashInAResizeOrMissItCatchUp() throws IOException {
    List<String> followerIds = source.getPeerIds(source.awaitLeader());
    awaitCompleteReplicas(volume, source);
    String failpoint = "volume.resize.filesGrown";
    cluster.getFailpoints(followerIds.getFirst()).setAction(failpoint, Action.HALT);
    var _ = resizeVolume(2L << 30);
    awaitHalt(followerIds.getFirst(), failpoint);
    source.startMembers();
    cluster.killNode(followerIds.getLast());

    var _ = resizeVolume(NEW_BYTES);
    var _ = volume.writeLastBlock();
    source.awaitTruncation(followerIds.getLast());
    source.startMembers();

    awaitCompleteReplicas(volume, source);
    assertMovedWithNewSize(startMove(volume, destination));
  }

  @Test
  void sweepListsAResizeThatTheDirectoryHasLost() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    String survivorId = stopCurrentFollower(directory);
    var _ = resizeVolume(NEW_BYTES);
    rebuildGroup(directory, survivorId);

    assertThat(volume.writeLastBlock()).isEqualTo(NEW_BYTES);
    waitUntil(
        "the new size is listed",
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return getListedBytes() == NEW_BYTES;
        });
  }

  private JsonNode resizeVolume(long sizeBytes) {
    return runMover("volume resize " + volume.getName() + " --size " + sizeBytes);
  }

  private Path locateDataFile(String name, String nodeId) throws IOException {
    JsonNode resource = gateway.getJson("/volumes/show?replicas=false&name=" + name);
    return getDataDirectory(nodeId)
        .resolve("copies")
        .resolve(resource.get("id").asText() + "-" + resource.get("epoch").asText())
        .resolve("data");
  }

  private long getListedBytes() {
    return gateway.getJson("/volumes?prefix=" + volume.getName()).at("/items/0/sizeBytes").asLong();
  }

  private void assertMovedWithNewSize(String movePath) throws IOException {
    awaitMove(movePath, "SWITCHED");
    volume.assertContent();
    assertThat(volume.writeLastBlock()).isEqualTo(NEW_BYTES);
    sweepOldCopy(movePath, "COMPLETED");
    awaitCompleteReplicas(volume, destination);
  }
}
