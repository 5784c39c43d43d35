package dev.mover.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.protobuf.MessageLite;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.DirectoryNode;
import dev.mover.directory.Topology;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveMovesRequest;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.PlanDrainRequest;
import dev.mover.protocol.PlanDrainResponse;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.RunSweepRequest;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.CoordinatorMethods;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real coordinators and a real directory over RPC, with namespaces that have no files. */
@Timeout(180)
final class CoordinatorNodeTest {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  private record Coordinator(CoordinatorNode node, String address) {}

  private final Closer closer = Closer.create();
  private final ClusterSecret secret = ClusterSecret.generate();
  private final RpcClient client = closer.register(new RpcClient(secret));
  @TempDir private Path dataDirectory;
  private String directoryAddress;
  private DirectoryClient directory;
  private FakeNamespace source;
  private List<FakeNamespace> destinations;
  private Coordinator coordinator;
  private Duration oldCopyRetention = Duration.ZERO;

  @BeforeEach
  void startCluster() throws Exception {
    RpcServer server = closer.register(RpcServer.start("127.0.0.1:0", secret));
    directoryAddress = server.getAddress();
    NodeConfig config =
        createConfig("directory", NodeRole.DIRECTORY, server)
            .setPeers(List.of(new NodeConfig.Peer("directory", directoryAddress)))
            .build();
    closer.register(DirectoryNode.start(config, server, client));
    directory = new DirectoryClient(client, List.of(directoryAddress));
    source = startNamespace("ns-1");
    destinations = List.of(startNamespace("ns-2"), startNamespace("ns-3"));
    waitUntil(() -> directory.getClusterView().getNamespacesCount() == 3);
    coordinator = startCoordinator("coordinator-1", "1h");
  }

  @AfterEach
  void stopCluster() throws IOException {
    closer.close();
  }

  @Test
  void drainsPastAFailingResourceAndReclaimsTheRest() throws Exception {
    List<String> ids = createResources(120);
    destinations.forEach(namespace -> namespace.unreadableResourceIds.add(ids.getFirst()));
    startDrain(0, 0);
    waitUntil(() -> readDrain().getState() == DrainRecord.State.FAILED);

    assertThat(
            directory
                .query(DirectoryQuery.newBuilder().setDrainFailures("ns-1").build())
                .getDrainFailuresList())
        .extracting(DrainFailure::getReason)
        .containsExactly("no source replica is intact");
    waitUntil(() -> source.listStates().equals(List.of(CopyState.ACTIVE)));
    waitUntil(() -> countLeftoverResources() == 1);
    assertThat(runSweep(false).getReclaimedCopyCount()).isZero();
    assertThat(source.listStates()).containsExactly(CopyState.ACTIVE);
    destinations.forEach(
        namespace -> assertThat(namespace.listStates()).containsOnly(CopyState.ACTIVE));
  }

  @Test
  void aDryRunKeepsAnOldCopyWhoseCurrentCopyFailedTheLastSweepsCheck() throws Exception {
    destinations.getFirst().isDamaged = true;
    moveOneResource();
    RunSweepResponse sweep = runSweep(false);
    assertThat(sweep.getKeptList()).singleElement().matches(copy -> copy.getFailedCheck());

    RunSweepResponse dryRun = runSweep(true);

    assertThat(dryRun.getReclaimedCopyCount()).isZero();
    assertThat(dryRun.getKeptCopyCount()).isOne();
    assertThat(dryRun.getKept(0).getReason()).endsWith(sweep.getKept(0).getReason());
  }

  @Test
  void aDryRunKeepsTheOldCopiesWhoseFailedChecksExceedTheSweepRecord() throws Exception {
    destinations.forEach(namespace -> namespace.isDamaged = true);
    createResources(150);
    startDrain(0, 0);
    waitUntil(() -> readDrain().getState() == DrainRecord.State.COMPLETED);
    assertThat(runSweep(false).getKeptList()).hasSize(150).allMatch(copy -> copy.getFailedCheck());

    RunSweepResponse dryRun = runSweep(true);

    assertThat(dryRun.getReclaimedCopyCount()).isZero();
    assertThat(dryRun.getKeptList())
        .hasSize(150)
        .anyMatch(copy -> copy.getReason().startsWith("the last sweep kept it"))
        .anyMatch(copy -> copy.getReason().startsWith("the last sweep may have kept it"));
  }

  @Test
  void keepsADrainsLimitsWhenAnotherCoordinatorTakesOver() throws Exception {
    createResources(10);
    destinations.forEach(namespace -> namespace.transfersBlocked = true);
    startDrain(4, 1_000);
    waitUntil(() -> countLiveMoves() == 4);

    coordinator.node().close();
    destinations.forEach(namespace -> namespace.requestedBytesPerSecond = 0);
    coordinator = startCoordinator("coordinator-2", "1h");
    waitUntil(() -> countLiveMoves() == 4);
    waitUntil(
        () ->
            destinations.stream()
                .allMatch(namespace -> namespace.requestedBytesPerSecond == 1_000));
    assertThat(readDrain().getActiveCount()).isEqualTo(4);

    destinations.forEach(namespace -> namespace.transfersBlocked = false);
    waitUntil(() -> readDrain().getState() == DrainRecord.State.COMPLETED);
    assertThat(readDrain().getMovedCount()).isEqualTo(10);
    waitUntil(() -> source.listStates().isEmpty());
  }

  @Test
  void drainReclaimsEachOldCopyOnlyWhenItsRetentionHasEnded() throws Exception {
    coordinator.node().close();
    oldCopyRetention = Duration.ofSeconds(2);
    coordinator = startCoordinator("coordinator-1", "1h");
    createResources(5);
    startDrain(0, 0);

    waitUntil(() -> source.listStates().isEmpty());

    assertThat(source.quarantineAges)
        .hasSize(5)
        .allSatisfy(age -> assertThat(age).isGreaterThanOrEqualTo(oldCopyRetention));
  }

  @Test
  void drainMovesBeforeItsListingEndsAndThenRecordsTheExactSize() throws Exception {
    createResources(100);
    source.laterPagesBlocked = true;
    startDrain(0, 0);

    waitUntil(() -> readDrain().getMovedCount() > 0);
    assertThat(readDrain().getPlannedBytes()).isZero();
    source.laterPagesBlocked = false;

    waitUntil(() -> readDrain().getMovedCount() == 100);
    waitUntil(() -> readDrain().getPlannedBytes() == 100 * FakeNamespace.COPY_SIZE_BYTES);
  }

  @Test
  void drainIsPlannedAndMovesWhileSomeSizesNeedTheDisk() throws Exception {
    source.coldResourceIds.addAll(createResources(20).subList(0, 10));

    PlanDrainResponse plan =
        callCoordinator(
            CoordinatorMethods.PLAN_DRAIN,
            PlanDrainRequest.newBuilder().setNamespace("ns-1").setAllowsEstimate(true).build());
    assertThat(plan.getTotalBytes()).isEqualTo(20 * FakeNamespace.COPY_SIZE_BYTES);
    startDrain(0, 0);
    waitUntil(() -> readDrain().getMovedCount() == 10);

    source.coldResourceIds.clear();
    waitUntil(() -> readDrain().getMovedCount() == 20);
    waitUntil(() -> readDrain().getPlannedBytes() == 20 * FakeNamespace.COPY_SIZE_BYTES);
  }

  @Test
  void planOfAStartIsExtrapolatedFromTheFirstPagesOfASlowListing() throws Exception {
    createResources(100);
    source.pageDelay = Duration.ofSeconds(1);
    source.laterPagesBlocked = true;

    PlanDrainResponse plan =
        callCoordinator(
            CoordinatorMethods.PLAN_DRAIN,
            PlanDrainRequest.newBuilder().setNamespace("ns-1").setAllowsEstimate(true).build());

    assertThat(plan.getFits()).isTrue();
    assertThat(plan.getResourceCount()).isEqualTo(100);
    assertThat(plan.getTotalBytes()).isEqualTo(100 * FakeNamespace.COPY_SIZE_BYTES);
  }

  @Test
  void drainRetriesAnOldCopyWhoseCheckFailed() throws Exception {
    destinations.forEach(namespace -> namespace.isDamaged = true);
    String id = createResources(1).getFirst();
    startDrain(0, 0);
    waitUntil(
        () ->
            destinations.stream()
                .anyMatch(namespace -> namespace.inspectedResourceIds.count(id) >= 2));
    assertThat(source.listStates()).containsExactly(CopyState.RETIRED);

    destinations.forEach(namespace -> namespace.isDamaged = false);

    waitUntil(() -> source.listStates().isEmpty());
  }

  @Test
  void scheduledSweepsContinueWhileOneWaitsForAHungInspection() throws Exception {
    String hungId = createResources(1).getFirst();
    FakeNamespace destination = destinations.getFirst();
    destination.blockedInspectionIds.add(hungId);
    moveResource(hungId);
    coordinator.node().close();
    coordinator = startCoordinator("coordinator-1", "100ms");
    waitUntil(() -> destination.inspectedResourceIds.contains(hungId));

    // Only a search of the namespaces finds a copy whose closing the directory does not know.
    String closedId = createResources(1).getFirst();
    source.closeCopy(closedId);

    waitUntil(() -> directory.findResourceByName("acme/" + closedId).orElseThrow().getClosed());
    destination.blockedInspectionIds.clear();
  }

  @Test
  void driverIgnoresADrainThatARebuiltDirectoryLacks() throws IOException {
    Topology topology = closer.register(Topology.start(client, directory));
    StorageClient storage = new StorageClient(topology);
    StepExecutor executor = new StepExecutor(storage, directory, "coordinator-2");
    DrainDriver driver =
        new DrainDriver(
            DrainRecord.newBuilder().setId("forgotten").setNamespace("ns-1").build(),
            new ClusterAccess(directory, topology, storage, executor),
            new MoveRegistry(
                CoordinatorNode.createMovePolicy(Settings.DEFAULTS), executor, _ -> {}));

    driver.confirmIfEmpty();

    assertThat(directory.findDrain("ns-1")).isEmpty();
  }

  @Test
  void sweepsPastAnUnreachableNamespaceAndKeepsUnlistedCopies() throws Exception {
    moveOneResource();
    assertThat(source.createCopy(RandomIds.generateId()).getRejection()).isEmpty();
    destinations.getLast().close();

    RunSweepResponse sweep = runSweep(false);

    assertThat(sweep.getReclaimedCopyCount()).isEqualTo(1);
    assertThat(sweep.getErrorsList()).singleElement().asString().startsWith("ns-3: ");
    assertThat(sweep.getKept(0).getReason()).contains("the directory has no record");
    assertThat(source.listStates()).containsExactly(CopyState.ACTIVE);
  }

  @Test
  void reclaimsLaterMovesDuringASlowInspectionButNotAfterTheSweep() throws Exception {
    List<String> ids = createResources(5);
    FakeNamespace destination = destinations.getFirst();
    destination.blockedInspectionIds.add(ids.getFirst());
    moveResource(ids.getFirst());
    Future<RunSweepResponse> sweep = startSweep();
    waitUntil(() -> destination.inspectedResourceIds.contains(ids.getFirst()));

    for (String id : ids.subList(1, 4)) {
      moveResource(id);
    }
    waitUntil(() -> countLeftoverResources() == 1);
    assertThat(sweep).isNotDone();
    destination.blockedInspectionIds.clear();

    assertThat(sweep.get().getReclaimedCopyCount()).isEqualTo(4);
    assertThat(sweep.get().getKeptList()).isEmpty();
    assertThat(destination.inspectedResourceIds)
        .containsExactlyInAnyOrderElementsOf(ids.subList(0, 4));
    moveResource(ids.getLast());
    assertThat(runSweep(true).getReclaimedCopyCount()).isEqualTo(1);
    assertThat(source.listStates()).containsExactly(CopyState.RETIRED);
  }

  @Test
  void nextSweepJoinsAndReportsAProcedureThatOutlastsItsSweep() throws Exception {
    List<String> ids = createResources(2);
    FakeNamespace destination = destinations.getFirst();
    destination.blockedInspectionIds.addAll(ids);
    moveResource(ids.getFirst());
    Future<RunSweepResponse> firstSweep = startSweep();
    waitUntil(() -> destination.inspectedResourceIds.contains(ids.getFirst()));
    moveResource(ids.getLast());
    waitUntil(() -> destination.inspectedResourceIds.contains(ids.getLast()));

    destination.blockedInspectionIds.remove(ids.getFirst());
    assertThat(firstSweep.get().getReclaimedCopyCount()).isEqualTo(1);
    Future<RunSweepResponse> secondSweep = startSweep();
    moveOneResource();
    waitUntil(() -> source.listStates().size() == 1);
    assertThat(secondSweep).isNotDone();
    destination.blockedInspectionIds.clear();

    assertThat(secondSweep.get().getReclaimedCopyCount()).isEqualTo(2);
    assertThat(source.listStates()).isEmpty();
    assertThat(destination.inspectedResourceIds).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void sweepsOnSchedule() throws Exception {
    moveOneResource();
    assertThat(source.listStates()).containsExactly(CopyState.RETIRED);
    coordinator.node().close();
    coordinator = startCoordinator("coordinator-1", "100ms");
    waitUntil(() -> source.listStates().isEmpty());
  }

  @Test
  void plansADrainAndRefusesAnUnknownNamespace() throws Exception {
    createResources(4);
    PlanDrainRequest.Builder request = PlanDrainRequest.newBuilder().setNamespace("ns-1");

    PlanDrainResponse plan = callCoordinator(CoordinatorMethods.PLAN_DRAIN, request.build());

    assertThat(plan.getTotalBytes()).isEqualTo(4 * FakeNamespace.COPY_SIZE_BYTES);
    assertThat(plan.getDestinationsList())
        .extracting(PlanDrainResponse.Destination::getResourceCount)
        .containsExactly(2L, 2L);
    assertThatThrownBy(
            () ->
                callCoordinator(
                    CoordinatorMethods.PLAN_DRAIN, request.addDestinations("ns-9").build()))
        .hasMessageContaining("'ns-9' does not exist");
  }

  private void moveOneResource() throws Exception {
    moveResource(createResources(1).getFirst());
  }

  private void moveResource(String resourceId) throws Exception {
    String moveId = RandomIds.generateId();
    executeCommand(
        command ->
            command
                .getBeginMoveBuilder()
                .setMoveId(moveId)
                .setResourceId(resourceId)
                .setDestination("ns-2"));
    waitUntil(
        () ->
            Set.of(MoveRecord.State.SWITCHED, MoveRecord.State.COMPLETED)
                .contains(directory.findMove(moveId).orElseThrow().getState()));
  }

  private Future<RunSweepResponse> startSweep() {
    FutureTask<RunSweepResponse> sweep = new FutureTask<>(() -> runSweep(false));
    Thread.startVirtualThread(sweep);
    return sweep;
  }

  private int countLeftoverResources() throws IOException {
    return directory
        .query(
            DirectoryQuery.newBuilder()
                .setResourceSubset(DirectoryQuery.Subset.WITH_LEFTOVER_COPIES)
                .build())
        .getResourcesCount();
  }

  private List<String> createResources(int count) throws IOException {
    List<String> ids = Stream.generate(RandomIds::generateId).limit(count).toList();
    ResourceSpec spec = ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY).build();
    for (String id : ids) {
      executeCommand(
          command ->
              command
                  .getReserveNameBuilder()
                  .setResourceId(id)
                  .setName("acme/" + id)
                  .setSpec(spec)
                  .setNamespace("ns-1"));
      assertThat(source.createCopy(id).getRejection()).isEmpty();
      executeCommand(command -> command.getCommitCreateBuilder().setResourceId(id));
    }
    return ids;
  }

  private void startDrain(int concurrency, long maxBytesPerSecond) throws IOException {
    executeCommand(
        command ->
            command
                .getStartDrainBuilder()
                .setDrainId("drain")
                .setNamespace("ns-1")
                .setConcurrency(concurrency)
                .setMaxBytesPerSecond(maxBytesPerSecond));
  }

  private void executeCommand(Consumer<DirectoryCommand.Builder> operation) throws IOException {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    operation.accept(command);
    assertThat(directory.execute(command.build()).getRejection()).isEmpty();
  }

  private DrainRecord readDrain() throws IOException {
    return directory.findDrain("ns-1").orElseThrow();
  }

  private int countLiveMoves() throws IOException {
    return callCoordinator(CoordinatorMethods.GET_LIVE_MOVES, LiveMovesRequest.getDefaultInstance())
        .getMovesCount();
  }

  private RunSweepResponse runSweep(boolean dryRun) throws IOException {
    return callCoordinator(
        CoordinatorMethods.RUN_SWEEP, RunSweepRequest.newBuilder().setDryRun(dryRun).build());
  }

  private <Q extends MessageLite, R extends MessageLite> R callCoordinator(
      RpcMethod<Q, R> method, Q request) throws IOException {
    return client.call(coordinator.address(), method, request, CALL_TIMEOUT);
  }

  private FakeNamespace startNamespace(String name) throws IOException {
    return closer.register(new FakeNamespace(name, secret, directory));
  }

  private Coordinator startCoordinator(String id, String sweepInterval) throws IOException {
    RpcServer server = closer.register(RpcServer.start("127.0.0.1:0", secret));
    Settings settings =
        Settings.parse(
            Map.of(
                "sweep.oldCopyRetention",
                oldCopyRetention.toMillis() + "ms",
                "sweep.interval",
                sweepInterval));
    NodeConfig config =
        createConfig(id, NodeRole.COORDINATOR, server).setSettings(settings).build();
    return new Coordinator(
        closer.register(CoordinatorNode.start(config, server, client)), server.getAddress());
  }

  private NodeConfig.Builder createConfig(String id, NodeRole role, RpcServer server) {
    return NodeConfig.builder(id, role, dataDirectory.resolve(id))
        .setListenAddress(server.getAddress())
        .setDirectoryAddresses(List.of(directoryAddress));
  }

  /** The test's timeout interrupts the wait. */
  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
