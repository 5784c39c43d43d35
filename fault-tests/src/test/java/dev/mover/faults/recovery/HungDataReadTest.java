package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One member's reads of packs and volumes hang, while its disk probe returns. */
final class HungDataReadTest extends RecoveryTestBase {
  private static final String FAILPOINT = "file.read";
  private static final Pattern STALL_MILLIS = Pattern.compile("has not returned for (\\d+) ms");

  /** A member's timeout for reads depends on the isolations since its start. */
  @BeforeEach
  void restartMembers() throws IOException {
    for (TestGroup group : List.of(source, destination)) {
      group.forEachMember(cluster::killNode);
      group.startMembers();
    }
  }

  @Test
  void readTimeoutDoublesAfterAnIsolation() throws IOException {
    String slowId = source.awaitFollower();
    for (int attempt = 0; attempt < 2; attempt++) {
      TestResource volume = createResource(Kind.VOLUME, source, 4096);
      awaitCompleteReplicas(volume, source);
      cluster.getFailpoints(slowId).setAction(FAILPOINT, Action.BLOCK);
      ((TestVolume) volume).overwriteFirstExtent();
      waitUntil(slowId + " refuses calls", () -> cluster.findGroupStatus(slowId).isEmpty());
      source.clearFailpoint(FAILPOINT);
      waitUntil(slowId + " accepts calls", () -> cluster.findGroupStatus(slowId).isPresent());
    }

    List<String> stallMillis =
        STALL_MILLIS.matcher(readLog(slowId)).results().map(match -> match.group(1)).toList();
    assertThat(Long.parseLong(stallMillis.getLast())).isGreaterThanOrEqualTo(16_000);
  }

  @ParameterizedTest
  @EnumSource
  void sweepFinishesWithoutTheFollowerAndKeepsTheOldCopy(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 2 * MEBIBYTE);
    awaitCompleteReplicas(resource, source);
    String movePath = moveResource(resource);
    // A sweep reads a repository's packs only at the destination.
    TestGroup group = kind == Kind.VOLUME ? source : destination;
    String followerId = group.awaitFollower();
    cluster.getFailpoints(followerId).setAction(FAILPOINT, Action.BLOCK);

    waitUntil(
        "a sweep that reads the replica on " + followerId + " finishes",
        () -> {
          CompletableFuture<JsonNode> sweep =
              CompletableFuture.supplyAsync(
                  () -> gateway.postJson("/sweeps", Map.of()), Thread::startVirtualThread);
          waitUntil("the sweep finishes", sweep::isDone);
          return !sweep.join().get("kept").isEmpty()
              && cluster.getFailpoints(followerId).isReached(FAILPOINT);
        });

    assertMoveState(movePath, "SWITCHED");
    group.clearFailpoint(FAILPOINT);
    sweepOldCopy(movePath, "COMPLETED");
  }

  @ParameterizedTest
  @EnumSource
  void moveFinishesWithoutTheSourcesLeader(Kind kind) throws IOException {
    TestResource resource = createResource(kind, source, 8 * MEBIBYTE);
    awaitCompleteReplicas(resource, source);
    String leaderId = source.awaitLeader();
    cluster.getFailpoints(leaderId).setAction(FAILPOINT, Action.BLOCK);

    String movePath = moveResource(resource);

    assertThat(cluster.getFailpoints(leaderId).isReached(FAILPOINT)).isTrue();
    resource.assertContent();
    source.clearFailpoint(FAILPOINT);
    sweepOldCopy(movePath, "COMPLETED");
  }

  @Test
  void isolatedMemberFollowsTheLogPastItsTruncation() throws IOException {
    TestResource hung = createResource(Kind.REPOSITORY, source, 2 * MEBIBYTE);
    TestResource other = createResource(Kind.REPOSITORY, destination, 4096);
    String movePath = moveResource(hung);
    awaitCompleteReplicas(hung, destination);
    String hungId = destination.awaitFollower();
    cluster.getFailpoints(hungId).setAction(FAILPOINT, Action.BLOCK_FIRST);
    // The sweep reads the packs at the destination, and its read holds the replica.
    waitUntil(
        "a sweep reads the replica on " + hungId,
        () -> {
          gateway.postJson("/sweeps", Map.of());
          return cluster.getFailpoints(hungId).isReached(FAILPOINT);
        });
    waitUntil(hungId + " refuses calls", () -> cluster.findGroupStatus(hungId).isEmpty());
    hung.completeWrite();
    destination.awaitTruncation(hungId);
    String leaderId = destination.awaitLeader();

    cluster.killNode(
        destination.getPeerIds(hungId).stream()
            .filter(id -> !id.equals(leaderId))
            .findAny()
            .orElseThrow());

    other.completeWrite();
    other.assertContent();
    destination.clearFailpoint(FAILPOINT);
    destination.startMembers();
    sweepOldCopy(movePath, "COMPLETED");
  }

  @Test
  void isolatedMemberVotesAgainIfAnotherFails() throws IOException {
    TestResource volume = createResource(Kind.VOLUME, source, 4096);
    TestResource repository = createResource(Kind.REPOSITORY, source, 4096);
    awaitCompleteReplicas(volume, source);
    String hungId = source.awaitFollower();
    cluster.getFailpoints(hungId).setAction(FAILPOINT, Action.BLOCK_FIRST);
    // The follower reads a chunk before it overwrites it.
    ((TestVolume) volume).overwriteFirstExtent();
    awaitLogMessage(hungId, "refuses every call");
    waitUntil(hungId + " refuses calls", () -> cluster.findGroupStatus(hungId).isEmpty());
    String leaderId = source.awaitLeader();

    cluster.killNode(
        source.getPeerIds(hungId).stream()
            .filter(id -> !id.equals(leaderId))
            .findAny()
            .orElseThrow());

    repository.completeWrite();
    repository.assertContent();
  }
}
