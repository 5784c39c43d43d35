package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code repo rename} beside pushes, moves, crashes and a lost directory. */
final class RenameFaultTest extends RecoveryTestBase {
  private static final String AFTER_BEGIN = "directory.afterCommit.BEGIN_RENAME";
  private static final String AFTER_WRITE = "gateway.after-write";

  @TempDir private Path workDirectory;
  private TestGroup directory;
  private GatewayClient secondGateway;
  private List<String> gatewayIds;

  @Override
  int getGatewayCount() {
    return 2;
  }

  @BeforeEach
  void findNodes() {
    directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    gatewayIds = cluster.getNodeIds(NodeRole.GATEWAY);
    secondGateway =
        new GatewayClient(cluster.getCluster().getGatewayUrls().get(1).toString(), gateway.token());
  }

  @Test
  void renamesBesidePushesAndMovesLoseNoAcknowledgedPush() throws IOException {
    AtomicReference<String> name = new AtomicReference<>("pushed/0");
    gateway.postJson("/repositories", Map.of("name", name.get(), "namespace", "ns-1"));
    GitClient git = GitClient.initRepository(workDirectory, "unused");
    Queue<String> acknowledgedRefs = new ConcurrentLinkedQueue<>();

    try (BackgroundClient pusher =
        new BackgroundClient(
            index -> {
              String ref = "refs/heads/push-" + index;
              String commitId = git.commitRandomFile(100);
              String url = secondGateway.getRepositoryUrl(name.get());
              if (git.tryGit("push", url, "HEAD:" + ref).exitStatus() == 0) {
                acknowledgedRefs.add(commitId + " " + ref);
              }
            })) {
      for (int round = 1; round <= 10; round++) {
        Map<String, String> move =
            Map.of("name", name.get(), "to", round % 2 == 0 ? "ns-1" : "ns-2");
        String movePath = "/moves/" + gateway.postJson("/moves", move).get("id").asText();
        renameRepository(name.get(), "pushed/" + round);
        name.set("pushed/" + round);
        awaitMove(movePath, "SWITCHED");
        int previousCount = acknowledgedRefs.size();
        pusher.awaitProgress();
        assertThat(acknowledgedRefs).hasSizeGreaterThan(previousCount);
      }
    }

    assertThat(listRefs(name.get())).containsAll(acknowledgedRefs);
  }

  @Test
  void gatewayWithAStaleCacheServesNothingUnderTheOldName() throws IOException {
    TestResource renamed = createResource(Kind.REPOSITORY, source, 100);
    String staleUrl = secondGateway.getRepositoryUrl(renamed.getName());
    GitClient git = GitClient.cloneRepository(workDirectory, staleUrl, "--branch=push-0");
    List<String> refs = listRefs(renamed.getName());
    network.partitionNodes(List.of(gatewayIds.get(1)), directory.getMemberIds());

    renameRepository(renamed.getName(), "stale/new");
    gateway.postJson("/repositories", Map.of("name", renamed.getName()));
    git.commitRandomFile(100);

    git.tryGit("push", staleUrl, "HEAD:refs/heads/stale").assertFailure();
    git.tryGit("ls-remote", staleUrl).assertFailure();
    network.healAllLinks();
    waitUntil(
        "the name's new owner takes the push",
        () -> git.tryGit("push", staleUrl, "HEAD:refs/heads/stale").exitStatus() == 0);
    assertThat(listRefs("stale/new")).isEqualTo(refs);
    assertThat(listRefs(renamed.getName())).containsExactly(git.getHead() + " refs/heads/stale");
  }

  @Test
  void renameFinishesAfterItsGatewayIsKilledAtEachStep() throws IOException {
    String name = createResource(Kind.REPOSITORY, source, 100).getName();
    List<String> refs = listRefs(name);

    directory.setFailpoint(AFTER_BEGIN, Action.BLOCK);
    CompletableFuture<?> request = startRename(name, "killed/after-begin");
    awaitFailpoint(directory.awaitLeader(), AFTER_BEGIN);
    cluster.killNode(gatewayIds.getFirst());
    directory.clearFailpoint(AFTER_BEGIN);
    waitUntil("the request fails", request::isCompletedExceptionally);
    awaitName("killed/after-begin");

    cluster.killNode(gatewayIds.get(1));
    cluster.startNode(gatewayIds.getFirst());
    haltGatewayAfterWrite("killed/after-begin", "killed/after-write");
    cluster.getCluster().start();
    awaitName("killed/after-write");

    assertThat(listRefs("killed/after-write")).isEqualTo(refs);
    gateway.postJson("/repositories", Map.of("name", name));
    gateway.postJson("/repositories", Map.of("name", "killed/after-begin"));
  }

  @Test
  void rebuildRestoresSwappedNamesAndAnUnfinishedRename() throws IOException {
    TestResource first = createResource(Kind.REPOSITORY, source, 100);
    TestResource second = createResource(Kind.REPOSITORY, source, 100);
    TestResource unfinished = createResource(Kind.REPOSITORY, source, 100);
    List<String> firstRefs = listRefs(first.getName());
    List<String> secondRefs = listRefs(second.getName());
    List<String> unfinishedRefs = listRefs(unfinished.getName());
    // The old copy of `first` keeps a name that its current copy no longer has.
    renameRepository(first.getName(), "rebuild/former");
    Map<String, String> move = Map.of("name", "rebuild/former", "to", destination.name());
    String movePath = "/moves/" + gateway.postJson("/moves", move).get("id").asText();
    awaitMove(movePath, "SWITCHED");
    renameRepository("rebuild/former", "rebuild/temporary");
    assertNameReserved("rebuild/former", second.getName());
    renameRepository(second.getName(), first.getName());
    renameRepository("rebuild/temporary", second.getName());
    cluster.killNode(gatewayIds.get(1));
    haltGatewayAfterWrite(unfinished.getName(), "rebuild/unfinished");

    directory.eraseMembers();
    cluster.startNode(gatewayIds.getFirst());
    runMover("directory rebuild");
    cluster.getCluster().start();

    assertThat(listRefs(first.getName())).isEqualTo(secondRefs);
    assertThat(listRefs(second.getName())).isEqualTo(firstRefs);
    assertThat(listRefs("rebuild/unfinished")).isEqualTo(unfinishedRefs);
    renameRepository(second.getName(), unfinished.getName());
    assertThat(listRefs(unfinished.getName())).isEqualTo(firstRefs);
    assertNameReserved("rebuild/former", first.getName());
    sweepOldCopy(movePath, "COMPLETED");
    renameRepository(first.getName(), "rebuild/former");
    assertThat(listRefs("rebuild/former")).isEqualTo(secondRefs);
  }

  @Test
  void sourceThatIsSealedDuringARenameReservesOnlyTheNameThatItRecords() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 100);
    String movePath = holdMove(resource);
    activateWithoutCommit(movePath);
    renameRepository(resource.getName(), "cutover/second");
    cluster.startNode(COORDINATOR_ID);
    awaitMove(movePath, "SWITCHED");

    renameRepository("cutover/second", "cutover/third");

    gateway.postJson("/repositories", Map.of("name", "cutover/second"));
    assertNameReserved(resource.getName(), "cutover/second");
    sweepOldCopy(movePath, "COMPLETED");
  }

  private void assertNameReserved(String name, String otherName) {
    for (HttpResponse<String> response :
        List.of(
            gateway.tryPostJson("/repositories", Map.of("name", name)),
            gateway.tryPostJson(
                "/repositories/rename", Map.of("name", otherName, "newName", name)))) {
      assertThat(response.statusCode()).isEqualTo(409);
      assertThat(response.body()).contains("old copies");
    }
  }

  @Test
  void recoveredOldCopyTakesTheLatestName() throws IOException {
    TestResource resource = createResource(Kind.REPOSITORY, source, 100);
    List<String> refs = listRefs(resource.getName());
    moveResource(resource);
    renameRepository(resource.getName(), "recovered/new");

    destination.forEachMember(cluster::killNode);
    waitUntil(
        "every resource of ns-2 is settled",
        () -> {
          HttpResponse<String> response =
              gateway.tryPostJson("/namespaces/ns-2/declare-lost", Map.of("acceptDataLoss", true));
          return response.body().contains("\"pendingCount\":0");
        });

    GitClient git = new GitClient(workDirectory);
    String url = gateway.getRepositoryUrl("recovered/new");
    waitUntil("the new name is served", () -> git.tryGit("ls-remote", url).exitStatus() == 0);
    assertThat(listRefs("recovered/new")).isEqualTo(refs);
    destination.eraseMembers();
    waitUntil(
        "ns-2 is open",
        () -> gateway.tryPostJson("/namespaces/ns-2/open", Map.of()).statusCode() == 200);
  }

  private void renameRepository(String name, String newName) {
    gateway.postJson("/repositories/rename", Map.of("name", name, "newName", newName));
  }

  private CompletableFuture<?> startRename(String name, String newName) {
    return CompletableFuture.runAsync(
        () -> renameRepository(name, newName), Thread::startVirtualThread);
  }

  /** Leaves {@code newName} in the namespace, and pending in the directory. */
  private void haltGatewayAfterWrite(String name, String newName) throws IOException {
    String gatewayId = gatewayIds.getFirst();
    waitUntil(gatewayId + " is ready", () -> isAnswered(() -> gateway.getJson("/repositories")));
    cluster.getFailpoints(gatewayId).setAction(AFTER_WRITE, Action.HALT);
    CompletableFuture<?> request = startRename(name, newName);
    awaitHalt(gatewayId, AFTER_WRITE);
    waitUntil("the request fails", request::isCompletedExceptionally);
  }

  private static boolean isAnswered(Runnable request) {
    return CompletableFuture.runAsync(request).handle((_, failure) -> failure == null).join();
  }

  private void awaitName(String name) throws IOException {
    String path = "/api/v1/repositories/show?replicas=false&name=" + name;
    waitUntil(
        name + " is routed", () -> secondGateway.sendRequest("GET", path, "").statusCode() == 200);
  }

  private List<String> listRefs(String name) {
    return new GitClient(workDirectory)
        .runGit("ls-remote", "--refs", secondGateway.getRepositoryUrl(name))
        .replace('\t', ' ')
        .lines()
        .toList();
  }
}
