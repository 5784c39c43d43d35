package dev.mover.directory;

import static dev.mover.directory.DirectoryCluster.waitUntil;
import static dev.mover.directory.TestCommands.assertAccepted;
import static dev.mover.directory.TestCommands.createResource;
import static dev.mover.directory.TestCommands.moveResource;
import static dev.mover.directory.TestCommands.recordDeleted;
import static dev.mover.directory.TestCommands.registerNamespace;
import static dev.mover.directory.TestCommands.revokeToken;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryClusterTest {
  private DirectoryCluster cluster;
  private DirectoryClient client;

  @BeforeEach
  void startCluster(@TempDir Path root) throws IOException {
    cluster =
        new DirectoryCluster(
            root,
            Settings.parse(
                Map.of(
                    "log.checkpointSize",
                    "16KiB",
                    "log.retentionSize",
                    "16KiB",
                    "log.retentionTime",
                    "0s")));
    client = cluster.client;
    assertAccepted(client, List.of(registerNamespace("ns-1"), registerNamespace("ns-2")));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void exactlyOneOfConcurrentReservationsOfANameIsAccepted() throws IOException {
    AtomicInteger acceptedCount = new AtomicInteger();
    ParallelTasks.runAll(
        Stream.generate(RandomIds::generateId).limit(32).toList(),
        32,
        id -> {
          if (client
              .execute(createResource(id, "acme/web", "ns-1").getFirst())
              .getRejection()
              .isEmpty()) {
            acceptedCount.incrementAndGet();
          }
        });
    assertThat(acceptedCount).hasValue(1);
  }

  @Test
  void malformedRequestsAreRefusedAndDirectoryKeepsServing() throws IOException {
    assertThatThrownBy(() -> client.execute(DirectoryCommand.getDefaultInstance()))
        .hasMessageContaining("no known operation");
    assertThatThrownBy(() -> client.execute(revokeToken("a".repeat(5 << 20))))
        .hasMessageContaining("the limits are");
    assertThatThrownBy(() -> client.query(DirectoryQuery.newBuilder().setLimit(10_001).build()))
        .hasMessageContaining("limit must be");
    assertThat(client.findMove("unknown")).isEmpty();
  }

  @Test
  void heartbeatRegistersNamespaceAndEnablesPlacement() throws IOException {
    StorageReport report = createReport("ns-3").build();
    NodeAddress member = report.getMembers(0);
    try (PeriodicTask _ = startReports(report, _ -> {});
        Topology topology = Topology.start(cluster.rpcClient, client)) {
      assertAccepted(client, createResource(RandomIds.generateId(), "acme/web", ""));
      assertThat(client.findResourceByName("acme/web").orElseThrow().getRoute().getNamespace())
          .isEqualTo("ns-3");
      assertThat(topology.getMembers("ns-3")).containsExactly(member);
      ClusterView memberships = client.findChangedMemberships(0).orElseThrow();
      assertThat(memberships.getNamespacesList().getLast().getRecord().getMembersList())
          .containsExactly(member);
      assertThat(client.findChangedMemberships(MembershipView.computeFingerprint(memberships)))
          .isEmpty();
    }
  }

  @Test
  void cacheFollowsMovesPurgesAndRevocations() throws IOException {
    String id = RandomIds.generateId();
    assertAccepted(client, createResource(id, "acme/web", "ns-1"));
    client.execute(revokeToken("earlier"));
    try (DirectoryCache cache = DirectoryCache.start(client)) {
      waitUntil(cache::isLoaded);
      assertThat(cache.isRevoked("earlier")).isTrue();
      waitUntil(cache::isComplete);
      long workToken = client.awaitWorkChange(-1);
      assertAccepted(client, moveResource(id, 1, "ns-2"));
      assertThat(client.awaitWorkChange(workToken)).isNotEqualTo(workToken);
      waitUntilCurrent(cache);
      assertThat(cache.findByName("ACME/web").orElseThrow().getRoute().getNamespace())
          .isEqualTo("ns-2");

      String nextId = RandomIds.generateId();
      assertAccepted(client, List.of(recordDeleted(id, 2, true)));
      assertAccepted(client, createResource(nextId, "acme/web", "ns-1"));
      waitUntilCurrent(cache);
      assertThat(cache.findByName("acme/web").orElseThrow().getId()).isEqualTo(nextId);
      assertThat(cache.findById(id)).isEmpty();
    }
  }

  @Test
  void cachesKeepRoutesWhileDirectoryIsDownAndAfterItReturnsEmpty() throws IOException {
    // More routes than one page holds.
    List<String> ids = Stream.generate(RandomIds::generateId).limit(10_500).toList();
    assertAccepted(
        client,
        ids.stream().flatMap(id -> createResource(id, "acme/" + id, "ns-1").stream()).toList());
    try (DirectoryCache cache = DirectoryCache.start(client);
        Topology topology = Topology.start(cluster.rpcClient, client)) {
      waitUntil(cache::isComplete);
      topology.refresh();
      cluster.stopAll();
      for (String id : ids) {
        assertThat(cache.findByName("acme/" + id).orElseThrow().getId()).isEqualTo(id);
      }
      for (int index = 0; index < DirectoryCluster.MEMBER_COUNT; index++) {
        DurableFiles.deleteRecursively(cluster.getDataDirectory(index));
      }
      cluster.startAll();
      assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(2)).findMove("unknown"))
          .isInstanceOf(RpcException.class);
      StorageReport report = createReport("ns-1").setEstablished(true).build();
      try (PeriodicTask _ = startReports(report, _ -> {})) {
        assertThatThrownBy(() -> client.execute(revokeToken("token")))
            .hasMessageContainingAll("namespace ns-1 holds data", "mover directory rebuild");
      }
      assertThat(topology.refresh().getDirectoryLoss()).contains("mover directory rebuild");
      assertThatThrownBy(topology::refreshCompleteView).hasMessageContaining("has lost its state");
      assertThat(topology.getNamespaces()).hasSize(2);
      assertThatThrownBy(() -> cache.refreshById(ids.getFirst())).isInstanceOf(RpcException.class);
      assertThat(cache.getRouteCount()).isEqualTo(ids.size());
      assertThat(topology.getMembers("ns-1")).hasSize(1);
    }
  }

  @Test
  void acknowledgedCreatesSurviveLossOfEachDiskInTurnAndFullRestart() throws Exception {
    Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();
    AtomicBoolean running = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                while (running.get()) {
                  String id = RandomIds.generateId();
                  assertAccepted(client, createResource(id, id, "ns-1"));
                  acknowledgedIds.add(id);
                  assertThat(client.findResourceByName(id)).isPresent();
                }
                return null;
              });
      try {
        int leaderIndex = cluster.getLeaderIndex();
        for (int offset = 0; offset < DirectoryCluster.MEMBER_COUNT; offset++) {
          int targetCount = acknowledgedIds.size() + 500;
          waitUntil(() -> acknowledgedIds.size() >= targetCount || writer.isDone());
          replaceDisk((leaderIndex + offset) % DirectoryCluster.MEMBER_COUNT);
        }
      } finally {
        running.set(false);
      }
      writer.get();
    }
    cluster.stopAll();
    cluster.startAll();
    Set<String> listedIds = new HashSet<>();
    client.forEachPage(
        DirectoryQuery.newBuilder()
            .setResources(DirectoryQuery.ListResources.getDefaultInstance())
            .build(),
        page -> page.getResourcesList().forEach(resource -> listedIds.add(resource.getId())));
    assertThat(listedIds).isEqualTo(acknowledgedIds);
  }

  @Test
  void erasedDirectoryRegistersNoEmptyNamespaceWhileAnEstablishedOneRecovers() throws IOException {
    cluster.stopAll();
    for (int index = 0; index < DirectoryCluster.MEMBER_COUNT; index++) {
      DurableFiles.deleteRecursively(cluster.getDataDirectory(index));
    }
    StorageReport recovering = createReport("ns-1").setEstablished(true).setReady(false).build();
    Set<IncarnationVerdict> verdicts = ConcurrentHashMap.newKeySet();
    try (PeriodicTask _ = startReports(recovering, verdicts::add);
        PeriodicTask _ = startReports(createReport("ns-3").build(), verdicts::add)) {
      cluster.startAll();
      DirectoryCommand reserve = createResource(RandomIds.generateId(), "acme/web", "").getFirst();
      assertThatThrownBy(() -> client.withTimeout(Duration.ofSeconds(3)).execute(reserve))
          .isInstanceOf(RpcException.class);
      assertThat(client.getClusterView().getNamespacesList()).isEmpty();
      assertThatThrownBy(client.withTimeout(Duration.ofSeconds(3))::getCompleteClusterView)
          .isInstanceOf(RpcException.class);
      assertThat(verdicts).containsOnly(IncarnationVerdict.UNDECIDED);
    }
  }

  @Test
  void createIsRefusedOnlyIfTheMembersConfirmAShortage() throws IOException {
    try (RpcServer member = RpcServer.start("127.0.0.1:0", cluster.secret)) {
      StorageReport.Builder report =
          createReport("ns-1")
              .setMembershipIndex(100)
              .setConfiguredReplicaCount(3)
              .setVoterCount(2);
      report.getMembersBuilder(0).setAddress(member.getAddress());
      report.addMembersBuilder().setNodeId("ns-1-2").setAddress(member.getAddress());
      report.addMembersBuilder().setNodeId("ns-1-3").setAddress(member.getAddress());
      StorageReport heartbeat = report.build();
      AtomicInteger voterCount = new AtomicInteger(2);
      member.register(
          StorageMethods.GET_STATUS,
          _ -> heartbeat.toBuilder().setVoterCount(voterCount.get()).build());
      try (PeriodicTask _ = startReports(heartbeat, _ -> {});
          Topology topology = Topology.start(cluster.rpcClient, client)) {
        waitUntil(() -> topology.getMembers("ns-1").size() == 3);
        assertThat(
                client
                    .execute(createResource(RandomIds.generateId(), "refused", "ns-1").getFirst())
                    .getRejection())
            .contains("2 of 3 replicas");

        voterCount.set(3);

        assertAccepted(client, createResource(RandomIds.generateId(), "named", "ns-1"));
        assertAccepted(client, createResource(RandomIds.generateId(), "placed", ""));
      }
    }
  }

  private static StorageReport.Builder createReport(String namespace) {
    return StorageReport.newBuilder()
        .setNamespace(namespace)
        .setNodeId(namespace + "-1")
        .addMembers(NodeAddress.newBuilder().setNodeId(namespace + "-1"))
        .setReady(true)
        .setLeader(true)
        .setFreeBytes(1 << 30);
  }

  private PeriodicTask startReports(StorageReport report, Consumer<IncarnationVerdict> listener) {
    return PeriodicTask.start(
        "report", Duration.ofMillis(100), () -> client.reportStorage(report, listener));
  }

  private void replaceDisk(int index) throws IOException {
    cluster.stopMember(index);
    DurableFiles.deleteRecursively(cluster.getDataDirectory(index));
    cluster.startMember(index);
    cluster.waitUntilReady();
  }

  /** A revocation is ordered in the change stream after all earlier route changes. */
  private void waitUntilCurrent(DirectoryCache cache) throws IOException {
    String marker = RandomIds.generateId();
    client.execute(revokeToken(marker));
    waitUntil(() -> cache.isRevoked(marker));
  }
}
