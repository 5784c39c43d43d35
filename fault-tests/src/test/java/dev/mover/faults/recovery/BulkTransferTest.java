package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import dev.mover.faults.injection.LinkCondition;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the bytes that pass from the source's members to the destination's. */
final class BulkTransferTest extends RecoveryTestBase {
  private static final Logger LOG = LoggerFactory.getLogger(BulkTransferTest.class);
  private static final int RESOURCE_BYTES = 96 * MEBIBYTE;

  /**
   * The two failures may cost the pieces in flight. If the sender was the primary, they may also
   * cost two unfinished chunks of a pack.
   */
  private static final long MAX_REPEATED_BYTES = 36L * MEBIBYTE;

  @ParameterizedTest
  @EnumSource
  void copySurvivesTheLossOfARelayAndASenderWithoutResendingFinishedBytes(Kind kind)
      throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    awaitCompleteReplicas(resource, source);
    String movePath;
    try (var _ = new WriteLoad(List.of(resource))) {
      long startBytes = countSentBytes();
      network.setCondition(
          source.getMemberIds(),
          destination.getMemberIds(),
          LinkCondition.createSlow(Duration.ZERO, 2L * MEBIBYTE));
      String relayId = destination.awaitFollower();
      String senderId = source.awaitFollower();
      long relayStartBytes = network.countBytes(List.of(relayId), destination.getMemberIds());
      long senderStartBytes = network.countBytes(List.of(senderId), destination.getMemberIds());
      network.setByteLimit(
          source.getMemberIds(), destination.getMemberIds(), startBytes + RESOURCE_BYTES * 7L / 8);
      movePath = startMove(resource, destination);
      waitUntil(
          "two thirds of the copy are sent",
          () -> countSentBytes() - startBytes > RESOURCE_BYTES * 2L / 3);

      cluster.killNode(relayId);
      cluster.killNode(senderId);

      assertThat(countSentBytes() - startBytes).isLessThan(RESOURCE_BYTES);
      network.clearByteLimit();
      assertThat(network.countBytes(List.of(relayId), destination.getMemberIds()))
          .isGreaterThan(relayStartBytes + 8 * MEBIBYTE);
      assertThat(network.countBytes(List.of(senderId), destination.getMemberIds()))
          .isGreaterThan(senderStartBytes + 4 * MEBIBYTE);
      awaitMove(movePath, "SWITCHED");
      long sentBytes = countSentBytes() - startBytes;
      LOG.info("A {} of {} bytes took {} bytes", kind, RESOURCE_BYTES, sentBytes);
      assertThat(sentBytes).isLessThan(RESOURCE_BYTES + MAX_REPEATED_BYTES);
    }
    resource.assertContent();
    clearFaults();
    awaitCompleteReplicas(resource, destination);
    sweepOldCopy(movePath, "COMPLETED");
  }

  @ParameterizedTest
  @EnumSource
  void slowFollowerRelaysNothingAndCatchesUpBeforeTheOldCopyIsDeleted(Kind kind)
      throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    awaitCompleteReplicas(resource, source);
    List<String> slowIds = List.of(destination.awaitFollower());
    LinkCondition slowLink = LinkCondition.createSlow(Duration.ZERO, MEBIBYTE / 4);
    network.setCondition(source.getMemberIds(), slowIds, slowLink);
    network.setCondition(destination.getPeerIds(slowIds.getFirst()), slowIds, slowLink);
    long startBytes = countSentBytes();
    long slowStartBytes = network.countBytes(source.getMemberIds(), slowIds);

    String movePath = startMove(resource, destination);
    awaitMove(movePath, "SWITCHED");

    // As a relay, it would have fetched a third.
    assertThat(network.countBytes(source.getMemberIds(), slowIds) - slowStartBytes)
        .isLessThan(RESOURCE_BYTES / 6);
    resource.assertContent();
    gateway.postJson("/sweeps", Map.of());
    assertMoveState(movePath, "SWITCHED");

    network.healAllLinks();
    awaitCompleteReplicas(resource, destination);
    assertThat(countSentBytes() - startBytes).isLessThan(RESOURCE_BYTES + MAX_REPEATED_BYTES);
    sweepOldCopy(movePath, "COMPLETED");
  }

  @ParameterizedTest
  @EnumSource
  void slowLeaderLetsAnotherMemberFinishTheMove(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, RESOURCE_BYTES);
    awaitCompleteReplicas(resource, source);
    List<String> slowIds = List.of(destination.awaitLeader());
    LinkCondition slowLink = LinkCondition.createSlow(Duration.ZERO, MEBIBYTE / 4);
    network.setCondition(source.getMemberIds(), slowIds, slowLink);
    network.setCondition(destination.getPeerIds(slowIds.getFirst()), slowIds, slowLink);
    List<String> senderIds = new ArrayList<>(source.getMemberIds());
    senderIds.addAll(destination.getPeerIds(slowIds.getFirst()));
    long startBytes = network.countBytes(senderIds, slowIds);

    String movePath = startMove(resource, destination);
    awaitMove(movePath, "SWITCHED");

    assertThat(network.countBytes(senderIds, slowIds) - startBytes).isLessThan(RESOURCE_BYTES / 2);
    resource.assertContent();
    network.healAllLinks();
    awaitCompleteReplicas(resource, destination);
    sweepOldCopy(movePath, "COMPLETED");
  }

  @Test
  void leaderWhoseRestoreHangsLetsAnotherMemberFinishTheMove() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 2 * MEBIBYTE);
    String stalledId = destination.awaitLeader();
    cluster.getFailpoints(stalledId).setAction("storage.beforeRestore", Action.BLOCK);

    String movePath = startMove(volume, destination);
    awaitMove(movePath, "SWITCHED");

    volume.assertContent();
    cluster.getFailpoints(stalledId).clearAction("storage.beforeRestore");
    awaitCompleteReplicas(volume, destination);
    sweepOldCopy(movePath, "COMPLETED");
  }

  /** The leader stops sending restores to a member with 64 unfinished ones. */
  @Test
  void stalledFollowerCompletesEveryReplicaWithoutASweepOrARequest() throws IOException {
    List<TestResource> resources = new ArrayList<>();
    for (int count = 0; count < 70; count++) {
      resources.add(createResource(Kind.VOLUME, source, 4096));
    }
    String stalledId = destination.awaitFollower();
    Path copies = getDataDirectory(stalledId).resolve("copies");
    List<Path> earlierReplicas = MoreFiles.listFiles(copies);
    cluster.getFailpoints(stalledId).setAction("storage.beforeRestore", Action.BLOCK);
    for (TestResource resource : resources) {
      awaitMove(startMove(resource, destination), "SWITCHED");
    }

    cluster.getFailpoints(stalledId).clearAction("storage.beforeRestore");

    waitUntil(
        "the follower has every replica",
        () -> countNewVolumes(copies, earlierReplicas) == resources.size());
    awaitCompleteReplicas(resources.getLast(), destination);
  }

  @Test
  void followerWhoseRestoreOutlastsTheSnapshotRepairsItselfWithoutASweep() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 8 * MEBIBYTE);
    String stalledId = destination.awaitFollower();
    Path copies = getDataDirectory(stalledId).resolve("copies");
    List<Path> earlierReplicas = MoreFiles.listFiles(copies);
    cluster.getFailpoints(stalledId).setAction("storage.fetchSnapshot", Action.BLOCK);
    awaitMove(startMove(volume, destination), "SWITCHED");
    awaitFailpoint(stalledId, "storage.fetchSnapshot");

    cluster.getFailpoints(stalledId).clearAction("storage.fetchSnapshot");

    waitUntil("the follower has the replica", () -> countNewVolumes(copies, earlierReplicas) == 1);
    awaitCompleteReplicas(volume, destination);
  }

  @Test
  void drainsLimitBoundsAllBytesThatLeaveTheSource() throws IOException {
    long maxBytesPerSecond = 4L * MEBIBYTE;
    List<TestResource> resources = new ArrayList<>(createResources(source, 16 * MEBIBYTE));
    for (int count = 0; count < 4; count++) {
      resources.addAll(createResources(source, MEBIBYTE / 4));
    }
    try (var _ = new WriteLoad(resources.subList(0, 4))) {
      long startBytes = countSentBytes();
      Stopwatch stopwatch = Stopwatch.createStarted();
      JsonNode drain =
          gateway.postJson(
              "/drains",
              Map.of(
                  "namespace",
                  source.name(),
                  "names",
                  resources.stream().map(TestResource::getName).toList(),
                  "maxBytesPerSecond",
                  maxBytesPerSecond));
      while (drain.get("state").asText().equals("RUNNING")) {
        drain = gateway.getJson("/drains/" + source.name() + "?waitMillis=100");
        assertThat(countSentBytes() - startBytes)
            .isLessThan(maxBytesPerSecond * stopwatch.elapsed().toMillis() / 1000 + 5 * MEBIBYTE);
        assertThat(stopwatch.elapsed()).as("time of %s", drain).isLessThan(Duration.ofMinutes(2));
      }
      LOG.info("The drain sent {} bytes in {}", countSentBytes() - startBytes, stopwatch);
      assertThat(drain.get("movedCount").asInt()).isEqualTo(resources.size());
    }
    for (TestResource resource : resources) {
      resource.assertContent();
    }
  }

  /** Reads only the disk, since a request for the replicas would make the member examine them. */
  private static long countNewVolumes(Path copies, List<Path> earlierReplicas) throws IOException {
    return MoreFiles.listFiles(copies).stream()
        .filter(replica -> !earlierReplicas.contains(replica))
        .filter(replica -> Files.exists(replica.resolve("state")))
        .count();
  }

  private long countSentBytes() {
    return network.countBytes(source.getMemberIds(), destination.getMemberIds());
  }
}
