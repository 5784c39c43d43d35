package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.Int64Value;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.GroupMember;
import dev.mover.protocol.ReplaceMemberRequest;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group's replica count is visible, required and restored, through the command line. */
final class RedundancyTest extends RecoveryTestBase {
  /** A new member then learns of each move from the log, which does not carry its data. */
  @Override
  Settings createSettings() {
    return super.createSettings().with("log.checkpointInterval", "1d");
  }

  @Test
  void shrunkenNamespaceTakesNoCopyAndReleasesNoOldCopyUntilItHasGrown() throws IOException {
    TestResource moved = createResource(Kind.REPOSITORY, source, MEBIBYTE);
    TestResource remaining = createResource(Kind.VOLUME, source, MEBIBYTE);
    String movePath = moveResource(moved);
    // The added members redo the whole life of these copies, which must leave no files.
    for (TestResource reclaimed : createResources(destination, MEBIBYTE)) {
      awaitMove(startMove(reclaimed, source), "SWITCHED");
    }
    String survivorId = destination.awaitLeader();
    for (String nodeId : destination.getPeerIds(survivorId)) {
      tryMover("node", "remove", nodeId).assertSuccess();
    }

    String shortage = "ns-2 has 1 of 3 replicas";
    Map<String, String> creation = Map.of("name", "test/refused", "namespace", "ns-2");
    assertThat(gateway.tryPostJson("/repositories", creation).body()).contains(shortage);
    assertThat(tryMover("move", "start", remaining.getName(), "--to", "ns-2").assertFailure())
        .contains(shortage);
    assertThat(tryMover("drain", "start", "ns-1", "--to", "ns-2").assertFailure())
        .contains(shortage);
    assertThat(
            gateway
                .postJson("/repositories", Map.of("name", "test/placed"))
                .get("namespace")
                .asText())
        .isEqualTo("ns-1");
    assertThat(gateway.postJson("/sweeps", Map.of()).get("kept").toString()).contains(shortage);
    assertMoveState(movePath, "SWITCHED");
    assertThat(gateway.getJson("/namespaces/ns-2").get("replicaCount").asInt()).isEqualTo(1);
    assertThat(gateway.getJson("/audit").get("underReplicated").findValuesAsText("namespace"))
        .containsExactly("ns-2");
    assertThat(readMetrics())
        .contains(
            "mover_namespace_replicas{namespace=\"ns-2\"} 1",
            "mover_namespace_configured_replicas{namespace=\"ns-2\"} 3");

    tryMover("node", "add", "ns-2").assertSuccess();
    tryMover("node", "add", "ns-2").assertSuccess();
    assertThat(tryMover("node", "add", "ns-2").assertFailure()).contains("already has 3 nodes");

    JsonNode audit = gateway.getJson("/audit");
    assertThat(audit.get("underReplicated")).isEmpty();
    assertThat(audit.get("unexplained")).isEmpty();
    cluster.killNode(survivorId);
    moved.assertContent();
    destination.startMembers();
    sweepOldCopy(movePath, "COMPLETED");
    sweepOldCopy(moveResource(remaining), "COMPLETED");
  }

  @Test
  void shrunkenDirectoryIsReportedAndGrowsAgain() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    tryMover("node", "remove", directory.awaitFollower()).assertSuccess();
    assertThat(readMetrics())
        .contains("mover_directory_replicas 2", "mover_directory_configured_replicas 3");

    tryMover("node", "add", "--directory").assertSuccess();

    assertThat(readMetrics()).contains("mover_directory_replicas 3");
  }

  @Test
  void oldMemberStaysUntilTheNewOneHoldsEveryCopyAndTheReplacementCanBeAbandoned()
      throws IOException {
    TestResource earlier = createResource(Kind.REPOSITORY, source, MEBIBYTE);
    TestResource later = createResource(Kind.VOLUME, source, MEBIBYTE);
    List<String> movePaths = new ArrayList<>(List.of(moveResource(earlier)));
    String oldId = destination.awaitFollower();
    String unjoinedId = cluster.getCluster().createReplacement(oldId).getId();
    assertThat(tryMover("node", "replace", oldId).assertFailure())
        .contains("mover node remove " + unjoinedId);
    tryMover("node", "remove", unjoinedId).assertSuccess();

    String abandonedId = startBlockedReplacement(oldId);
    tryMover("node", "remove", abandonedId).assertSuccess();
    assertThat(listVoterIds()).hasSize(3).contains(oldId);
    destination.startMembers();

    String newId = startBlockedReplacement(oldId);
    movePaths.add(moveResource(later));
    awaitMissingCopy(newId, later);
    assertThat(listVoterIds()).contains(oldId).doesNotContain(newId);
    cluster.getFailpoints(newId).clearAction("storage.beforeRestore");
    waitUntil(oldId + " is removed", () -> !listVoterIds().contains(oldId));
    assertThat(listMissingCopies(newId)).isEmpty();

    String address = cluster.getCluster().getNode(newId).getConfig().advertisedAddress();
    waitUntil(newId + " votes", () -> listVoterIds().contains(newId));
    tryMover("node", "replace", oldId, "--new-id", newId, "--new-address", address).assertSuccess();
    for (String movePath : movePaths) {
      sweepOldCopy(movePath, "COMPLETED");
    }
  }

  /** Returns the id of a ready learner that replaces {@code oldId} and cannot restore a replica. */
  private String startBlockedReplacement(String oldId) throws IOException {
    NodeConfig node = cluster.getCluster().createReplacement(oldId).getConfig();
    cluster.getFailpoints(node.id()).setAction("storage.beforeRestore", Action.BLOCK);
    cluster.startNode(node.id());
    ReplaceMemberRequest.Builder request = ReplaceMemberRequest.newBuilder().setOldNodeId(oldId);
    request.getNewNodeBuilder().setNodeId(node.id()).setAddress(node.advertisedAddress());
    String leaderAddress = getAddress(destination.awaitLeader());
    new GroupClient(cluster.getRpcClient(), () -> List.of(leaderAddress))
        .call(GroupMethods.REPLACE_MEMBER, request.build(), Duration.ofMinutes(1));
    awaitFailpoint(node.id(), "storage.beforeRestore");
    waitUntil(
        "the directory lists " + node.id(),
        () -> gateway.getJson("/nodes").findValuesAsText("id").contains(node.id()));
    return node.id();
  }

  private void awaitMissingCopy(String nodeId, TestResource resource) throws IOException {
    String resourceId =
        gateway
            .getJson(resource.getKind().apiPath + "/show?name=" + resource.getName())
            .get("id")
            .asText();
    waitUntil(
        nodeId + " lacks " + resourceId,
        () -> listMissingCopies(nodeId).stream().anyMatch(id -> id.startsWith(resourceId)));
  }

  private List<String> listMissingCopies(String nodeId) throws IOException {
    return cluster
        .getRpcClient()
        .call(
            getAddress(nodeId),
            GroupMethods.LIST_MISSING_DATA,
            Int64Value.of(destination.getCommitIndex()),
            Duration.ofMinutes(1))
        .getItemsList();
  }

  private List<String> listVoterIds() throws IOException {
    return cluster.getGroupStatus(destination.awaitLeader()).getMembersList().stream()
        .filter(GroupMember::getVoter)
        .map(member -> member.getNode().getNodeId())
        .toList();
  }

  private String getAddress(String nodeId) throws IOException {
    return cluster.getCluster().getNode(nodeId).getConfig().advertisedAddress();
  }
}
