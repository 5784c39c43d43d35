package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.FeedConsumer;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.fixture.Polling;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.protocol.GroupStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed of repository changes reports every change, or asks for a resync. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class FeedFaultTest extends RecoveryTestBase {
  /** Two items for each group, so that scans span pages and leaders. */
  private static final int PAGE_SIZE = 6;

  private static final int WRITER_COUNT = 3;
  private static final int REPOSITORIES_PER_WRITER = 12;

  @TempDir private Path workDirectory;

  /**
   * The consumer reads only the repositories that the feed names. A repository gets its next push
   * only after the consumer has the previous one, so that a later report cannot hide a gap.
   */
  @Test
  @Order(1)
  void mirrorHasEveryAcknowledgedPushDuringDrainsWithKills() throws IOException {
    Map<String, String> uncheckedCommits = new ConcurrentHashMap<>();
    List<List<String>> namesByWriter = new ArrayList<>();
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      String prefix = "mirror/" + writer + "/";
      namesByWriter.add(
          IntStream.range(0, REPOSITORIES_PER_WRITER).mapToObj(index -> prefix + index).toList());
      namesByWriter
          .getLast()
          .forEach(
              name -> gateway.postJson("/repositories", Map.of("name", name, "namespace", "ns-1")));
    }
    FeedConsumer feed = new FeedConsumer(gateway, PAGE_SIZE);
    Map<String, String> mirror = new HashMap<>();

    try (Closer closer = Closer.create()) {
      List<BackgroundClient> clients = new ArrayList<>();
      clients.add(new BackgroundClient(_ -> checkMirror(feed, mirror, uncheckedCommits)));
      namesByWriter.forEach(names -> clients.add(startWriter(names, uncheckedCommits)));
      clients.forEach(client -> closer.register(client::close));
      for (TestGroup drained : List.of(source, destination, source, destination)) {
        runMover("drain start " + drained.name() + " --concurrency 2");
        for (String group : List.of("ns-1", "ns-2", FaultCluster.DIRECTORY_GROUP)) {
          TestGroup members = new TestGroup(cluster, group);
          cluster.killNode(members.awaitLeader());
          clients.forEach(BackgroundClient::awaitProgress);
          members.startMembers();
        }
        runMover("drain finish " + drained.name());
        runMover("namespace open " + drained.name());
        clients.forEach(BackgroundClient::awaitProgress);
      }
    }

    checkMirror(feed, mirror, uncheckedCommits);
    assertThat(mirror).hasSize(WRITER_COUNT * REPOSITORIES_PER_WRITER);
  }

  @Test
  @Order(2)
  void pushIsReportedAfterItsCopyIsDeletedAndTheLogIsRedone() throws IOException {
    TestResource moved = createResource(Kind.REPOSITORY, source, 100);
    TestResource returned = createResource(Kind.REPOSITORY, source, 100);
    TestResource resident = createResource(Kind.REPOSITORY, source, 100);
    var _ = createResource(Kind.REPOSITORY, source, 100);
    FeedConsumer feed = new FeedConsumer(gateway, PAGE_SIZE);
    for (String nodeId : source.getMemberIds()) {
      blockCheckpoints(nodeId);
    }
    List.of(moved, returned, resident).forEach(RecordingClient::completeWrite);
    sweepOldCopy(moveResource(moved), "COMPLETED");
    sweepOldCopy(moveResource(returned), "COMPLETED");
    String movePath = startMove(returned, source);
    awaitMove(movePath, "SWITCHED");
    sweepOldCopy(movePath, "COMPLETED");

    source.forEachMember(cluster::killNode);
    source.clearFailpoint("storage.writeCheckpoint");
    assertThat(
            tryMover("repo", "changes", "--cursor-file=" + workDirectory.resolve("cursor"))
                .assertFailure())
        .contains("namespace ns-1");
    source.startMembers();

    assertThat(feed.readItems())
        .containsOnly(
            "UPDATED " + moved.getName(),
            "ROUTED " + moved.getName(),
            "UPDATED " + returned.getName(),
            "ROUTED " + returned.getName(),
            "UPDATED " + resident.getName());
  }

  @Test
  @Order(3)
  void memberReportsWhatItMissedAfterAnInterruptedStateTransfer() throws IOException {
    TestResource written = createResource(Kind.REPOSITORY, source, 100);
    var _ = createResource(Kind.REPOSITORY, source, 100);
    FeedConsumer feed = new FeedConsumer(gateway, PAGE_SIZE);
    String nodeId = source.awaitFollower();
    cluster.killNode(nodeId);
    written.completeWrite();
    source.awaitTruncation(nodeId);

    cluster.getFailpoints(nodeId).setAction("storage.installCheckpoint", Action.BLOCK);
    cluster.startNode(nodeId);
    awaitFailpoint(nodeId, "storage.installCheckpoint");
    cluster.killNode(nodeId);
    cluster.getFailpoints(nodeId).clearAction("storage.installCheckpoint");
    source.startMembers();
    try (var _ = new WriteLoad(List.of(createResource(Kind.VOLUME, source, 4096)))) {
      source.electLeader(nodeId);
    }

    assertThat(feed.readItems()).containsExactly("UPDATED " + written.getName());
  }

  /** The survivors write until they have reused the lost indexes. */
  @ParameterizedTest
  @ValueSource(strings = {"ns-1", FaultCluster.DIRECTORY_GROUP})
  @Order(4)
  void forcedRecoveryAsksForAResync(String groupName) throws IOException {
    TestGroup group = new TestGroup(cluster, groupName);
    RecordingClient client = createClients(group).getFirst();
    String rolledBackId = group.awaitFollower();
    String laggingId = group.getPeerIds(rolledBackId).getFirst();
    String completeId = group.getPeerIds(rolledBackId).getLast();
    network.isolateNodes(List.of(laggingId));
    cluster.suspendNode(rolledBackId);
    cluster.getDisk(rolledBackId).saveSnapshot();
    cluster.resumeNode(rolledBackId);
    RecordingClient lostClient = createClients(group).getFirst();
    lostClient.completeWrite();
    FeedConsumer feed = new FeedConsumer(gateway, PAGE_SIZE);
    long lostIndex = group.getCommitIndex();

    cluster.killNode(completeId);
    cluster.killNode(rolledBackId);
    cluster.getDisk(rolledBackId).restoreSnapshot();
    network.resetConnections(List.of(laggingId));
    network.healAllLinks();
    cluster.startNode(rolledBackId);
    waitUntil(
        rolledBackId + " waits only for " + completeId,
        () -> {
          GroupStatus status = cluster.getGroupStatus(rolledBackId);
          return status.getAwaitedNodeIdsList().equals(List.of(completeId));
        });
    runMover("node force-recover " + rolledBackId + " --accept-data-loss");
    waitUntil(
        "the lost indexes are reused",
        () -> client.tryWrite() && group.getCommitIndex() > lostIndex + 5);

    assertThat(feed.readChanges().resyncReasons()).singleElement().asString().contains("recovered");
    cluster.getDisk(completeId).wipeData();
    group.startMembers();
    assertFeedContinues(feed);
  }

  @Test
  @Order(5)
  void rebuiltGroupAndRebuiltDirectoryAskForAResync() throws IOException {
    FeedConsumer feed = new FeedConsumer(gateway, PAGE_SIZE);
    String survivorId = destination.awaitLeader();
    destination.forEachMember(cluster::killNode);
    for (String nodeId : destination.getPeerIds(survivorId)) {
      cluster.getDisk(nodeId).wipeData();
    }
    runMover("node rebuild-group " + survivorId + " --accept-data-loss");
    destination.startMembers();
    assertThat(feed.readChanges().resyncReasons())
        .containsExactly("namespace ns-2 was recovered or replaced");

    new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).eraseMembers();
    runMover("directory rebuild");

    assertThat(feed.readChanges().resyncReasons()).singleElement().asString().contains("rebuilt");
    assertFeedContinues(feed);
  }

  @Test
  @Order(6)
  void lostNamespaceReportsItsRecoveredAndItsLostRepositories() throws IOException {
    TestResource recovered = createResource(Kind.REPOSITORY, source, 100);
    TestResource lost = createResource(Kind.REPOSITORY, destination, 100);
    moveResource(recovered);
    recovered.completeWrite();
    FeedConsumer feed = new FeedConsumer(gateway, PAGE_SIZE);
    destination.forEachMember(cluster::killNode);
    assertThat(feed.readPage().get("unavailableNamespaces").findValuesAsText("namespace"))
        .containsExactly("ns-2");

    waitUntil(
        "every resource of ns-2 is settled",
        () ->
            gateway
                .tryPostJson("/namespaces/ns-2/declare-lost", Map.of("acceptDataLoss", true))
                .body()
                .contains("\"pendingCount\":0"));

    assertThat(feed.readItems())
        .contains("UPDATED " + recovered.getName(), "DELETED " + lost.getName());
    destination.eraseMembers();
    waitUntil(
        "ns-2 is open",
        () -> gateway.tryPostJson("/namespaces/ns-2/open", Map.of()).statusCode() == 200);
    TestResource created = createResource(Kind.REPOSITORY, destination, 100);
    assertThat(feed.readItems()).contains("UPDATED " + created.getName());
  }

  private void assertFeedContinues(FeedConsumer feed) throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 100);
    assertThat(feed.readItems()).contains("UPDATED " + resource.getName());
  }

  private BackgroundClient startWriter(List<String> names, Map<String, String> uncheckedCommits) {
    GitClient git = GitClient.initRepository(workDirectory, "unused");
    return new BackgroundClient(
        index -> {
          String name = names.get(index % names.size());
          Polling.waitUntil(name + " is checked", () -> !uncheckedCommits.containsKey(name));
          String commitId = git.commitRandomFile(100);
          String url = gateway.getRepositoryUrl(name);
          Polling.waitUntil(
              "a push is acknowledged", () -> git.tryGit("push", url, "main").exitStatus() == 0);
          uncheckedCommits.put(name, commitId);
        });
  }

  private void checkMirror(
      FeedConsumer feed, Map<String, String> mirror, Map<String, String> uncheckedCommits) {
    Map<String, String> expectedCommits = Map.copyOf(uncheckedCommits);
    Set<String> names = new HashSet<>();
    feed.readItems().forEach(item -> names.add(item.substring(item.indexOf(' ') + 1)));
    GitClient git = new GitClient(workDirectory);
    for (String name : names) {
      String refs = git.runGit("ls-remote", gateway.getRepositoryUrl(name), "refs/heads/main");
      mirror.put(name, refs.replace("\trefs/heads/main", ""));
    }
    expectedCommits.forEach((name, commitId) -> assertThat(mirror).containsEntry(name, commitId));
    uncheckedCommits.keySet().removeAll(expectedCommits.keySet());
  }
}
