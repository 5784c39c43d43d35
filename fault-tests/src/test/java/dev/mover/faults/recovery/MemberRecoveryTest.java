package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.peer.OpenSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member of a namespace or of the directory returns with a damaged or outdated disk. */
final class MemberRecoveryTest extends RecoveryTestBase {
  /** Three times log.leaderTimeout: long enough for an election or a commit that is possible. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(6);

  @ParameterizedTest
  @ValueSource(strings = {"ns-1", FaultCluster.DIRECTORY_GROUP})
  void leaderWithEmptyDiskRejoinsAndServesEveryWrite(String groupName) throws IOException {
    TestGroup group = new TestGroup(cluster, groupName);
    try (WriteLoad load = new WriteLoad(createClients(group))) {
      String nodeId = group.awaitLeader();
      String oldDiskId = cluster.getGroupStatus(nodeId).getDiskId();
      cluster.killNode(nodeId);
      cluster.getDisk(nodeId).wipeData();
      load.completeWrites();
      group.awaitTruncation(nodeId);

      group.startMembers();

      assertThat(cluster.getGroupStatus(nodeId).getDiskId()).isNotEqualTo(oldDiskId);
      assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
      group.electLeader(nodeId);
    }
  }

  @Test
  void leaderWhoseDiskHangsRefusesCallsUntilTheDiskResponds() throws IOException {
    TestResource resource = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    String hungId = source.awaitLeader();
    cluster.getFailpoints(hungId).setAction("storage.probeDisk", NodeFailpoints.Action.BLOCK);

    awaitLogMessage(hungId, "refuses every call");
    waitUntil(hungId + " refuses calls", () -> cluster.findGroupStatus(hungId).isEmpty());
    assertThat(source.awaitLeader()).isNotEqualTo(hungId);
    resource.completeWrite();

    cluster.getFailpoints(hungId).clearAction("storage.probeDisk");
    source.startMembers();
    awaitCompleteReplicas(resource, source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ns-1", FaultCluster.DIRECTORY_GROUP})
  void tornLogTailsOnAllMembersLoseNoWrite(String groupName) throws IOException {
    TestGroup group = new TestGroup(cluster, groupName);
    try (WriteLoad load = new WriteLoad(createClients(group))) {
      // The second restart reads the records that were appended after the first torn one.
      for (int seed : List.of(1, 2)) {
        long commitIndex = group.getCommitIndex();
        group.forEachMember(cluster::killNode);
        group.forEachMember(id -> cluster.getDisk(id).tearLogTail(new Random(seed)));
        group.startMembers();
        load.completeWrites();
        assertThat(group.getCommitIndex()).isGreaterThan(commitIndex);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ns-1", FaultCluster.DIRECTORY_GROUP})
  void rolledBackAndLaggingMembersFormNoMajority(String groupName) throws IOException {
    TestGroup group = new TestGroup(cluster, groupName);
    try (WriteLoad load = new WriteLoad(createClients(group))) {
      String rolledBackId = group.awaitFollower();
      cluster.suspendNode(rolledBackId);
      cluster.getDisk(rolledBackId).saveSnapshot();
      cluster.resumeNode(rolledBackId);
      String laggingId = group.getPeerIds(rolledBackId).getFirst();
      String completeId = group.getPeerIds(rolledBackId).getLast();
      network.isolateNodes(List.of(laggingId));
      load.completeWrites();
      long acknowledgedIndex = group.getCommitIndex();

      network.isolateNodes(List.of(completeId));
      cluster.killNode(rolledBackId);
      cluster.getDisk(rolledBackId).restoreSnapshot();
      network.resetConnections(List.of(laggingId));
      network.healLinks(List.of(laggingId), List.of(rolledBackId));
      cluster.startNode(rolledBackId);
      Uninterruptibles.sleepUninterruptibly(OBSERVATION_TIME);

      for (String nodeId : List.of(laggingId, rolledBackId)) {
        GroupStatus status = cluster.getGroupStatus(nodeId);
        assertThat(status.getCommitIndex()).isLessThan(acknowledgedIndex);
        assertThat(status.getLeaderNodeId()).isNotIn(laggingId, rolledBackId);
      }
      assertThat(cluster.getGroupStatus(rolledBackId).getAwaitedNodeIdsList())
          .containsExactly(completeId);
      network.healAllLinks();
      group.startMembers();
      group.electLeader(rolledBackId);
    }
  }

  @Test
  void directoryMemberBehindTruncatedLogServesEveryWrite() throws IOException {
    TestGroup group = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    try (WriteLoad load = new WriteLoad(createClients(group))) {
      String nodeId = group.awaitFollower();
      cluster.killNode(nodeId);
      load.completeWrites();
      group.awaitTruncation(nodeId);

      group.startMembers();

      assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
      group.electLeader(nodeId);
    }
  }

  @Test
  void storageMemberBehindTruncatedLogFetchesOnlyTheDifference() throws IOException {
    int resourceBytes = 16 * MEBIBYTE;
    int missedBytes = 2 * MEBIBYTE;
    List<TestResource> idleResources = createResources(source, resourceBytes);
    List<TestResource> busyResources = createResources(source, resourceBytes);
    for (TestResource resource : Iterables.concat(idleResources, busyResources)) {
      awaitCompleteReplicas(resource, source);
    }
    String nodeId = source.awaitFollower();
    cluster.killNode(nodeId);
    for (TestResource resource : busyResources) {
      resource.writeData(missedBytes);
    }
    source.awaitTruncation(nodeId);
    long startBytes = network.countBytes(source.getMemberIds(), List.of(nodeId));

    try (var _ = new WriteLoad(busyResources)) {
      source.startMembers();
      assertThat(network.countBytes(source.getMemberIds(), List.of(nodeId)) - startBytes)
          .isBetween(2L * missedBytes, (long) resourceBytes);
    }

    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    for (TestResource resource : Iterables.concat(idleResources, busyResources)) {
      awaitCompleteReplicas(resource, source);
    }
  }

  @Test
  void abandonedSnapshotSessionDoesNotBlockAStateTransfer() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 100);
    awaitCompleteReplicas(resource, source);
    source.awaitTruncation();
    String resourceId =
        gateway.getJson("/repositories/show?name=" + resource.getName()).get("id").asText();
    String nodeId = source.awaitFollower();
    cluster.killNode(nodeId);
    resource.writeData(100);
    source.awaitTruncation(nodeId);
    network.partitionNodes(List.of(nodeId), source.getPeerIds(nodeId));
    cluster.startNode(nodeId);
    OpenSnapshotRequest request =
        OpenSnapshotRequest.newBuilder()
            .setSessionId("abandoned")
            .setCopy(Copies.createId(resourceId, 1))
            .build();
    String address = cluster.getCluster().getNode(nodeId).getConfig().listenAddress();
    waitUntil(
        nodeId + " has opened a snapshot",
        () ->
            cluster
                    .getRpcClient()
                    .call(address, PeerMethods.OPEN_SNAPSHOT, request, OBSERVATION_TIME)
                    .getStatus()
                == OpenSnapshotResponse.Status.OPEN);

    network.healAllLinks();
    source.startMembers();

    assertThat(readLog(nodeId)).contains(STATE_TRANSFER_MESSAGE);
    awaitCompleteReplicas(resource, source);
  }

  @Test
  void entryIsNotCommittedByMemberWithoutItsPayload() throws IOException {
    TestRepository repository = (TestRepository) createResource(Kind.REPOSITORY, source, 100);
    String leaderId = source.awaitLeader();
    String payloadMemberId = source.getPeerIds(leaderId).getFirst();
    String entryMemberId = source.getPeerIds(leaderId).getLast();
    cluster.getFailpoints(entryMemberId).setAction("storage.fetchPayload", Action.THROW);
    cluster.getFailpoints(leaderId).setAction("storage.beforePropose.WRITE", Action.BLOCK);
    CompletableFuture<Processes.Result> push =
        CompletableFuture.supplyAsync(
            () -> repository.pushCommit(8 * MEBIBYTE), Thread::startVirtualThread);
    awaitFailpoint(leaderId, "storage.beforePropose.WRITE");
    awaitFailpoint(entryMemberId, "storage.fetchPayload");
    long entryIndex = source.getCommitIndex() + 1;

    network.partitionNodes(List.of(leaderId), List.of(payloadMemberId));
    cluster.getFailpoints(leaderId).clearAction("storage.beforePropose.WRITE");
    waitUntil(
        "the entry is proposed",
        () -> cluster.getGroupStatus(leaderId).getLastIndex() >= entryIndex);
    Uninterruptibles.sleepUninterruptibly(OBSERVATION_TIME);
    assertThat(source.getCommitIndex()).isLessThan(entryIndex);
    assertThat(push).isNotDone();

    cluster.getFailpoints(entryMemberId).clearAction("storage.fetchPayload");
    push.join().assertSuccess();
    cluster.killNode(leaderId);
    cluster.getDisk(leaderId).wipeData();
    network.resetConnections(List.of(leaderId));
    network.healAllLinks();

    repository.assertContent();
    source.startMembers();
    awaitCompleteReplicas(repository, source);
  }
}
