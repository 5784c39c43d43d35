package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.file.PageCache;
import dev.mover.storage.replica.VolumeStamp;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sweep rereads an old volume unless nothing has written it since its last full check. */
final class IdleVolumeTest extends RecoveryTestBase {
  private static final String CHECK_FAILPOINT = "storage.afterFullCheck";
  private static final String REREAD_FAILPOINT = "storage.rereadOldCopy";

  private TestResource volume;

  @BeforeEach
  void createVolume() throws IOException {
    assumeTrue(
        VolumeStamp.supportsStamps(Path.of(System.getProperty("java.io.tmpdir"))),
        "requires ext4, XFS or Btrfs");
    for (TestGroup group : List.of(source, destination)) {
      group.setFailpoint(REREAD_FAILPOINT, Action.PASS);
    }
    volume = createResource(Kind.VOLUME, source, 4096);
  }

  @Test
  void volumeIsNotRereadAfterItWasFilledOrMovedIn() throws IOException {
    fillAndAwaitChecks();
    sweepOldCopy(moveResource(volume), "COMPLETED");
    assertThat(listRereadingMembers(source)).isEmpty();

    String returnPath = startMove(volume, source);
    awaitMove(returnPath, "SWITCHED");
    sweepOldCopy(returnPath, "COMPLETED");

    assertThat(listRereadingMembers(destination)).isEmpty();
    volume.assertContent();
  }

  @Test
  void volumeThatAClientWroteAfterItsCheckIsReread() throws IOException {
    fillAndAwaitChecks();
    volume.writeData(4096);

    sweepOldCopy(moveResource(volume), "COMPLETED");

    assertThat(listRereadingMembers(source)).isEqualTo(source.getMemberIds());
  }

  @Test
  void moveKeepsOnlyAVolumeThatWillBeRereadInThePageCache() throws IOException {
    fillAndAwaitChecks();
    assertThat(moveAndCountCachedRanges(source, destination)).isZero();

    volume.writeData(4096);
    assertThat(moveAndCountCachedRanges(destination, source)).isPositive();
  }

  @Test
  void repeatedReclaimRereadsOnlyTheReplicaThatWasEdited() throws IOException {
    String reclaimFailpoint = "storage.beforePropose.RECLAIM";
    String nodeId = source.awaitFollower();
    Path replica = getQuarantinePath(locateReplica(volume, nodeId));
    volume.writeData(MEBIBYTE);
    String movePath = moveResource(volume);
    source.setFailpoint(reclaimFailpoint, Action.THROW);
    waitUntil(
        "every member has reported",
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return cluster.getFailpoints(source.awaitLeader()).isReached(reclaimFailpoint);
        });
    source.setFailpoint(REREAD_FAILPOINT, Action.PASS);
    volume.addForeignWrite(replica);
    source.clearFailpoint(reclaimFailpoint);

    sweepOldCopy(movePath, "DIVERGED");

    assertThat(listRereadingMembers(source)).containsExactly(nodeId);
  }

  @Test
  void nothingIsReadBackWhileAMemberIsStillCopying() throws IOException {
    String readFailpoint = "storage.verifyReplica";
    String nodeId = destination.awaitFollower();
    volume.writeData(5 * MEBIBYTE);
    cluster.getFailpoints(nodeId).setAction("storage.beforeRestore", Action.BLOCK);
    destination.setFailpoint("storage.serveSnapshot", Action.THROW);
    String movePath = moveResource(volume);
    source.setFailpoint("storage.serveSnapshot", Action.THROW);
    destination.setFailpoint(readFailpoint, Action.PASS);

    waitUntil(
        "a sweep has found the incomplete replica",
        () -> gateway.postJson("/sweeps", Map.of()).toString().contains("not intact: " + nodeId));

    assertThat(destination.getMemberIds())
        .noneMatch(id -> cluster.getFailpoints(id).isReached(readFailpoint));
    destination.clearFailpoint("storage.beforeRestore");
    destination.clearFailpoint("storage.serveSnapshot");
    sweepOldCopy(movePath, "COMPLETED");
  }

  @Test
  void restartedMemberRereadsTheVolume() throws IOException {
    fillAndAwaitChecks();
    String nodeId = source.awaitFollower();
    String movePath = moveResource(volume);
    source.awaitTruncation();
    cluster.killNode(nodeId);
    source.startMembers();

    sweepOldCopy(movePath, "COMPLETED");

    assertThat(listRereadingMembers(source)).containsExactly(nodeId);
  }

  @Test
  void restartedMemberChecksAnIdleVolumeBeforeItMoves() throws IOException {
    String failpoint = fillAndAwaitChecks();
    String nodeId = source.awaitFollower();
    source.awaitTruncation();
    cluster.killNode(nodeId);
    cluster.getFailpoints(nodeId).setAction(failpoint, Action.PASS);
    source.startMembers();
    awaitFailpoint(nodeId, failpoint);

    sweepOldCopy(moveResource(volume), "COMPLETED");

    assertThat(listRereadingMembers(source)).isEmpty();
  }

  @Test
  void editThatKeepsTheModificationTimeDiverges() throws IOException {
    String nodeId = source.awaitFollower();
    Path replica = locateReplica(volume, nodeId);
    fillAndAwaitChecks();
    String movePath = moveResource(volume);

    FileTime modificationTime = Files.getLastModifiedTime(replica.resolve("data"));
    volume.addForeignWrite(replica);
    Files.setLastModifiedTime(replica.resolve("data"), modificationTime);

    sweepOldCopy(movePath, "DIVERGED");
    assertThat(listRereadingMembers(source)).containsExactly(nodeId);
    assertThat(volume.hasForeignWrite(replica)).isTrue();
  }

  /** A write through a mapping to a page that is already dirty sets no change time. */
  @Test
  void mappingThatExistedAtTheCheckVoidsItsStamp() throws IOException {
    String nodeId = source.awaitFollower();
    try (Arena arena = Arena.ofConfined()) {
      var _ = mapFirstPage(locateReplica(volume, nodeId).resolve("data"), arena);
      fillAndAwaitChecks();
    }

    sweepOldCopy(moveResource(volume), "COMPLETED");

    assertThat(listRereadingMembers(source)).containsExactly(nodeId);
  }

  /** The mapping is gone before the unlink, which therefore finds no writer. */
  @Test
  void mappingThatExistsAtTheReportVoidsBothStamps() throws IOException {
    String reclaimFailpoint = "storage.beforePropose.RECLAIM";
    String nodeId = source.awaitFollower();
    Path data = locateReplica(volume, nodeId).resolve("data");
    fillAndAwaitChecks();
    String movePath = moveResource(volume);
    source.setFailpoint(reclaimFailpoint, Action.BLOCK);
    CompletableFuture<?> sweep;
    try (Arena arena = Arena.ofConfined()) {
      var _ = mapFirstPage(data, arena);
      sweep = CompletableFuture.runAsync(() -> gateway.postJson("/sweeps", Map.of()));
      awaitFailpoint(source.awaitLeader(), reclaimFailpoint);
      assertThat(listRereadingMembers(source)).containsExactly(nodeId);
    }
    source.setFailpoint(REREAD_FAILPOINT, Action.PASS);
    source.clearFailpoint(reclaimFailpoint);

    assertThat(sweep).succeedsWithin(Duration.ofMinutes(2));
    sweepOldCopy(movePath, "COMPLETED");
    assertThat(listRereadingMembers(source)).containsExactly(nodeId);
  }

  /** On tmpfs, a read maps the page as writable, so the write after it sets no change time. */
  @Test
  void editThroughAMappingOnTmpfsDiverges(@TempDir Path mountPoint) throws IOException {
    assumeTrue(SmallFileSystem.isSupported(mountPoint), "requires root and Linux 6.6 or later");
    String nodeId = source.awaitFollower();
    try (var _ = new SmallFileSystem(cluster, nodeId)) {
      source.startMembers();
      // The restart could leave the first volume without a stamp.
      volume = createResource(Kind.VOLUME, source, 4096);
      Path data = locateReplica(volume, nodeId).resolve("data");
      fillAndAwaitChecks();
      String movePath = moveResource(volume);

      try (Arena arena = Arena.ofConfined()) {
        MemorySegment page = mapFirstPage(data, arena);
        byte original = page.get(ValueLayout.JAVA_BYTE, 0);
        page.set(ValueLayout.JAVA_BYTE, 0, (byte) ~original);
      }

      sweepOldCopy(movePath, "DIVERGED");
    }
    source.startMembers();
  }

  /** Returns how many replicas of the old copy have a range in the middle of the data cached. */
  private long moveAndCountCachedRanges(TestGroup from, TestGroup to) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String nodeId : from.getMemberIds()) {
      files.add(locateReplica(volume, nodeId).resolve("data"));
      PageCache.evictFile(files.getLast());
    }
    String movePath = startMove(volume, to);
    awaitMove(movePath, "SWITCHED");
    long count =
        files.stream()
            .filter(file -> PageCache.isRangeCached(file, 2L * MEBIBYTE, 256 << 10))
            .count();
    sweepOldCopy(movePath, "COMPLETED");
    return count;
  }

  private static MemorySegment mapFirstPage(Path file, Arena arena) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, 4096, arena);
    }
  }

  /** Returns the failpoint that follows a check of the volume. */
  @CanIgnoreReturnValue
  private String fillAndAwaitChecks() throws IOException {
    String resourceId =
        gateway.getJson("/volumes/show?name=" + volume.getName()).get("id").asText();
    String failpoint = CHECK_FAILPOINT + "@" + resourceId;
    source.setFailpoint(failpoint, Action.PASS);
    volume.writeData(4 * MEBIBYTE);
    source.forEachMember(nodeId -> awaitFailpoint(nodeId, failpoint));
    return failpoint;
  }

  private List<String> listRereadingMembers(TestGroup group) {
    return group.getMemberIds().stream()
        .filter(nodeId -> cluster.getFailpoints(nodeId).isReached(REREAD_FAILPOINT))
        .toList();
  }
}
