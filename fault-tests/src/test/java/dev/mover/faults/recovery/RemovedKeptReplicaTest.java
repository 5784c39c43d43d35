package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A member is replaced after it has kept a replica that was modified after its report. */
final class RemovedKeptReplicaTest extends RecoveryTestBase {
  private static final String RECLAIM_FAILPOINT = "storage.beforePropose.RECLAIM";
  private static final String RESOLVE_FAILPOINT = "storage.beforePropose.RESOLVE";

  @Test
  void moveStaysDivergedUntilItIsDiscarded() throws IOException {
    String nodeId = source.awaitFollower();
    String movePath = keepModifiedReplica(nodeId);
    sweepOldCopy(movePath, "DIVERGED");
    assertSaveIsRefusedAfterReplacement(movePath, nodeId);
  }

  @Test
  void saveIsRefusedIfOneOfTwoKeptReplicasIsAbsent() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    List<String> nodeIds = source.getPeerIds(source.awaitLeader());
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : nodeIds) {
      replicas.add(locateReplica(resource, nodeId));
    }
    String movePath = moveResource(resource);
    source.setFailpoint(RECLAIM_FAILPOINT, Action.BLOCK);
    CompletableFuture<JsonNode> sweep =
        CompletableFuture.supplyAsync(() -> gateway.postJson("/sweeps", Map.of()));
    awaitFailpoint(source.awaitLeader(), RECLAIM_FAILPOINT);
    for (Path replica : replicas) {
      resource.addForeignWrite(
          DurableFiles.getParent(replica)
              .resolveSibling("quarantine")
              .resolve(replica.getFileName()));
    }
    source.clearFailpoint(RECLAIM_FAILPOINT);
    var _ = sweep.join();
    sweepOldCopy(movePath, "DIVERGED");
    assertThat(gateway.getJson(movePath).toString()).contains(nodeIds);

    assertSaveIsRefusedAfterReplacement(movePath, nodeIds.getLast());
  }

  private void assertSaveIsRefusedAfterReplacement(String movePath, String nodeId)
      throws IOException {
    tryMover("node", "replace", nodeId).assertSuccess();
    source.startMembers();
    gateway.postJson("/sweeps", Map.of());
    assertSaveIsRefused(movePath, nodeId);
  }

  private void assertSaveIsRefused(String movePath, String nodeId) {
    assertMoveState(movePath, "DIVERGED");
    JsonNode diff = gateway.getJson(movePath + "/diff");
    assertThat(diff.get("problems").toString()).contains(nodeId);
    String fingerprint = diff.get("fingerprint").asText();
    HttpResponse<String> refusal =
        gateway.tryPostJson(
            movePath + "/resolve", Map.of("action", "save", "fingerprint", fingerprint));
    assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(409);
    assertThat(refusal.body()).contains(nodeId);
    gateway.postJson(
        movePath + "/resolve", Map.of("action", "discard", "fingerprint", fingerprint));
    assertMoveState(movePath, "COMPLETED");
  }

  @Test
  void moveDivergesIfTheMemberIsReplacedBeforeTheNextSweep() throws IOException {
    String nodeId = source.awaitFollower();
    String movePath = keepModifiedReplica(nodeId);

    assertSaveIsRefusedAfterReplacement(movePath, nodeId);
  }

  @Test
  void moveDivergesIfAStoppedMemberIsReplacedBeforeTheNextSweep() throws IOException {
    String nodeId = source.awaitFollower();
    String movePath = keepModifiedReplica(nodeId);
    cluster.killNode(nodeId);

    tryMover("node", "replace", nodeId).assertSuccess();

    sweepOldCopy(movePath, "DIVERGED");
    source.startMembers();
    assertSaveIsRefused(movePath, nodeId);
  }

  @Test
  void moveStaysDivergedIfTheMemberIsReplacedAfterARefusedResolve() throws IOException {
    String nodeId = source.awaitFollower();
    String movePath = keepModifiedReplica(nodeId);
    sweepOldCopy(movePath, "DIVERGED");
    JsonNode diff = gateway.getJson(movePath + "/diff");
    Map<String, String> request =
        Map.of("action", "discard", "fingerprint", diff.get("fingerprint").asText());
    source.setFailpoint(RESOLVE_FAILPOINT, Action.BLOCK);
    CompletableFuture<HttpResponse<String>> resolution =
        CompletableFuture.supplyAsync(() -> gateway.tryPostJson(movePath + "/resolve", request));
    awaitFailpoint(source.awaitLeader(), RESOLVE_FAILPOINT);
    for (JsonNode replica : diff.get("replicas")) {
      if (replica.get("node").asText().equals(nodeId)) {
        new GitClient(Path.of(replica.get("path").asText()))
            .runGit("--bare", "update-ref", "refs/heads/second-edit", "refs/heads/push-0");
      }
    }
    source.clearFailpoint(RESOLVE_FAILPOINT);
    if (resolution.join().statusCode() != 409) {
      throw new IOException("the resolve was not refused: " + resolution.join().body());
    }
    gateway.postJson("/sweeps", Map.of());

    assertSaveIsRefusedAfterReplacement(movePath, nodeId);
  }

  /** Returns the API path of a move whose old copy {@code nodeId} has kept since the last sweep. */
  private String keepModifiedReplica(String nodeId) throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    Path replica = locateReplica(resource, nodeId);
    String movePath = moveResource(resource);
    String leaderId = source.awaitLeader();
    source.setFailpoint(RECLAIM_FAILPOINT, Action.BLOCK);
    CompletableFuture<JsonNode> sweep =
        CompletableFuture.supplyAsync(() -> gateway.postJson("/sweeps", Map.of()));
    awaitFailpoint(leaderId, RECLAIM_FAILPOINT);
    cluster.killNode(nodeId);
    resource.addForeignWrite(
        DurableFiles.getParent(replica)
            .resolveSibling("quarantine")
            .resolve(replica.getFileName()));
    source.clearFailpoint(RECLAIM_FAILPOINT);
    var _ = sweep.join();
    source.startMembers();
    awaitLogMessage(nodeId, "Keeping " + replica);
    return movePath;
  }
}
