package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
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
