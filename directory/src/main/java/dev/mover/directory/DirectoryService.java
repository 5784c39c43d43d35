package dev.mover.directory;

import com.google.common.collect.Lists;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCheckpoint;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ListChangedRoutesRequest;
import dev.mover.protocol.ListChangedRoutesResponse;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.RouteChanges;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.protocol.directory.DirectoryStateMachine;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.Resources;
import dev.mover.replication.ReplicatedLog;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcExchange;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements {@link DirectoryMethods} on one member. */
final class DirectoryService implements Closeable {
  private static final Duration WATCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ROUTE_PAGE_TIMEOUT = Duration.ofMillis(250);
  private static final int PAGE_SIZE = 10_000;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final String nodeId;
  private final DirectoryStore store;
  private final ReplicatedLog<DirectoryResults> log;
  private final HeartbeatRegistry heartbeats;
  private final IncarnationService incarnations;
  private final BackupService backups;
  private final RedundancyCheck redundancyCheck;
  private final InstantSource clock;

  /** Gateways that start together would otherwise leave no processor time for their lookups. */
  private final Semaphore routePagePermits =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 3), /* fair= */ true);

  private volatile @Nullable MembershipView memberships;

  DirectoryService(
      String nodeId,
      List<String> clusterNamespaces,
      DirectoryStore store,
      ReplicatedLog<DirectoryResults> log,
      HeartbeatRegistry heartbeats,
      RpcClient client,
      InstantSource clock) {
    this.nodeId = nodeId;
    this.store = store;
    this.log = log;
    this.heartbeats = heartbeats;
    LocalDirectory directory =
        new LocalDirectory(store, log, heartbeats, client, this::executeBatch);
    this.incarnations = new IncarnationService(clusterNamespaces, directory, this::executeCommand);
    this.clock = clock;
    this.redundancyCheck = new RedundancyCheck(store, heartbeats, client);
    this.backups = new BackupService(directory);
  }

  @Override
  public void close() {
    backups.close();
  }

  void registerMethods(RpcServer server) {
    server.register(DirectoryMethods.EXECUTE, this::executeClientBatch);
    server.registerStreaming(DirectoryMethods.QUERY, this::executeQuery);
    server.register(DirectoryMethods.WATCH_ROUTES, this::watchRoutes);
    server.register(DirectoryMethods.LIST_CHANGED_ROUTES, this::listChangedRoutes);
    server.register(DirectoryMethods.LIST_ROUTES, this::listRoutes);
    server.register(DirectoryMethods.WATCH_WORK, this::watchWork);
    server.register(DirectoryMethods.HEARTBEAT, incarnations::answerHeartbeat);
    server.register(DirectoryMethods.GET_CLUSTER_VIEW, _ -> getClusterView());
    server.register(DirectoryMethods.GET_MEMBERSHIPS, this::getMemberships);
    server.register(
        DirectoryMethods.DESCRIBE_BACKUPS,
        _ -> {
          awaitServingState();
          return backups.describeBackups();
        });
    server.register(
        DirectoryMethods.REBUILD,
        request -> {
          awaitCurrentState();
          return backups.rebuildDirectory(request);
        });
    server.registerStreaming(DirectoryMethods.FETCH_CHECKPOINT, this::sendCheckpoint);
  }

  private DirectoryResults executeClientBatch(DirectoryBatch batch) throws IOException {
    if (!batch.getCommandsList().stream().allMatch(DirectoryCommand::hasRegisterNamespace)) {
      incarnations.checkServing();
    }
    validateBatch(batch);
    checkRemovals(batch);
    checkFeatureLevel(batch);
    DirectoryResults results = redundancyCheck.executePermitted(batch, this::executeBatch);
    backups.recordBatch(batch, results);
    return results;
  }

  private DirectoryResults executeBatch(DirectoryBatch batch) throws IOException {
    DirectoryBatch.Builder entry = batch.toBuilder();
    long timeMillis = clock.millis();
    int featureLevel = log.getStatus().featureLevel();
    for (DirectoryCommand.Builder command : entry.getCommandsBuilderList()) {
      command.setTimeMillis(timeMillis).setFeatureLevel(featureLevel).setRuleRevision(1);
      if (featureLevel < FeatureLevel.RELEASE_0_4
          && (command.hasSetVolumeSize()
              || !command.getReserveName().getForkSourceId().isEmpty())) {
        throw new RpcException(Status.UNAVAILABLE, "a member of the directory is not upgraded");
      }
    }
    assignNamespaces(entry);
    entry.getCommandsBuilderList().stream()
        .filter(DirectoryCommand.Builder::hasStartDrain)
        .forEach(command -> command.getStartDrainBuilder().setNeedsConfirmation(true));
    reachFailpoints("directory.beforePropose.", batch);
    DirectoryResults results = log.propose(entry.build().toByteString());
    reachFailpoints("directory.afterCommit.", batch);
    if (results.getResultsCount() != batch.getCommandsCount()) {
      throw new IOException("a state transfer applied the batch, so its results are unknown");
    }
    return results;
  }

  private void checkFeatureLevel(DirectoryBatch batch) throws IOException {
    if (batch.getCommandsList().stream().anyMatch(DirectoryCommands::needsUpgradedMembers)) {
      // A follower redirects the caller here, and a new leader has applied the latest level.
      log.awaitReadIndex();
      if (log.getStatus().featureLevel() < FeatureLevel.RELEASE_0_4) {
        throw new RpcException(
            Status.INVALID,
            "every member of the directory must run version 0.4.0; finish the upgrade first");
      }
    }
  }

  /** Only the logs of version 0.1.0 remove a namespace by this command. */
  private static void checkRemovals(DirectoryBatch batch) throws RpcException {
    for (DirectoryCommand command : batch.getCommandsList()) {
      if (command.getSetNamespaceState().getState() == NamespaceRecord.State.REMOVED) {
        throw new RpcException(Status.INVALID, "SetNamespaceState does not accept REMOVED");
      }
    }
  }

  private static void reachFailpoints(String prefix, DirectoryBatch batch) throws IOException {
    for (DirectoryCommand command : batch.getCommandsList()) {
      Failpoints.reach(prefix + command.getOperationCase());
    }
  }

  private static void validateBatch(DirectoryBatch batch) throws RpcException {
    if (batch.getCommandsCount() > DirectoryCommands.MAX_BATCH_SIZE
        || batch.getSerializedSize() > MAX_BATCH_BYTES) {
      throw new RpcException(
          Status.INVALID,
          "the batch has %d commands and %d bytes; the limits are %d and %d"
              .formatted(
                  batch.getCommandsCount(),
                  batch.getSerializedSize(),
                  DirectoryCommands.MAX_BATCH_SIZE,
                  MAX_BATCH_BYTES));
    }
    for (DirectoryCommand command : batch.getCommandsList()) {
      if (command.getOperationCase() == DirectoryCommand.OperationCase.OPERATION_NOT_SET) {
        throw new RpcException(Status.INVALID, "a command has no known operation");
      }
    }
  }

  /** Placement depends on heartbeats, so the leader decides it before the entry is appended. */
  private void assignNamespaces(DirectoryBatch.Builder batch) throws IOException {
    List<DirectoryCommand.Builder> unassigned =
        batch.getCommandsBuilderList().stream()
            .filter(
                command ->
                    command.hasReserveName() && command.getReserveName().getNamespace().isEmpty())
            .toList();
    if (unassigned.isEmpty()) {
      return;
    }
    List<NamespaceStatus> open =
        listNamespaces().stream()
            .filter(status -> status.getRecord().getState() == NamespaceRecord.State.OPEN)
            .toList();
    if (!open.isEmpty() && open.stream().noneMatch(NamespaceStatus::getAvailable)) {
      throw new RpcException(Status.UNAVAILABLE, "no open namespace has reported a leader");
    }
    Placement reported = new Placement(open);
    boolean hasCandidate =
        unassigned.stream()
            .allMatch(
                command ->
                    reported
                        .chooseNamespace(command.getReserveName().getName(), 0, _ -> true)
                        .isPresent());
    Placement placement =
        new Placement(hasCandidate ? open : redundancyCheck.confirmShortages(open));
    for (DirectoryCommand.Builder command : unassigned) {
      placement
          .chooseNamespace(command.getReserveName().getName(), 0, _ -> true)
          .ifPresent(command.getReserveNameBuilder()::setNamespace);
    }
  }

  private void executeQuery(DirectoryQuery query, RpcExchange<DirectoryPage> exchange)
      throws IOException {
    awaitServingState();
    try (MemoryReservation _ = ListingMemory.reservePage(query)) {
      exchange.respond(readPage(query));
    }
  }

  private DirectoryPage readPage(DirectoryQuery query) throws IOException {
    try {
      long historyId = getHistoryId();
      DirectoryPage.Builder page = store.read(state -> state.query(query)).toBuilder();
      page.getPositionBuilder().setHistoryId(historyId);
      return page.build();
    } catch (IllegalArgumentException e) {
      throw new RpcException(Status.INVALID, String.valueOf(e.getMessage()), e);
    }
  }

  private RouteChanges watchRoutes(ChangePosition position)
      throws IOException, InterruptedException {
    awaitServingState();
    ChangePosition current = readPosition();
    if (!RouteIndex.isSameHistory(current, position)) {
      return RouteChanges.newBuilder().setPosition(current).setResyncRequired(true).build();
    }
    if (current.getRevision() == position.getRevision()) {
      store.getRevision().awaitChange(position.getRevision(), WATCH_TIMEOUT);
    }
    RouteChanges.Builder changes =
        store.read(state -> state.listChanges(position, PAGE_SIZE)).toBuilder();
    changes.getPositionBuilder().setHistoryId(current.getHistoryId());
    return changes.build();
  }

  /** The caller has awaited a read index, so the leader's term has a committed entry. */
  private long getHistoryId() {
    return log.getHistory().getId();
  }

  private ListChangedRoutesResponse listChangedRoutes(ListChangedRoutesRequest request)
      throws IOException {
    awaitServingState();
    long historyId = log.awaitHistoryPosition().historyId();
    int limit = Math.clamp(request.getLimit(), 1, PAGE_SIZE);
    return store.read(
        state ->
            ListChangedRoutesResponse.newBuilder()
                .setHistoryId(historyId)
                .setChanges(state.listChanges(request.getAfter(), limit))
                .setEnd(state.getPosition())
                .build());
  }

  /**
   * A gateway follows revocations only between pages, so a long wait ends with an empty page. The
   * first page cannot be one, because an empty next cursor ends the load.
   */
  private RouteChanges listRoutes(StringValue cursor) throws IOException, InterruptedException {
    awaitServingState();
    if (cursor.getValue().isEmpty()) {
      routePagePermits.acquire();
    } else if (!routePagePermits.tryAcquire(ROUTE_PAGE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
      return RouteChanges.newBuilder()
          .setPosition(readPosition())
          .setNextCursor(cursor.getValue())
          .build();
    }
    try {
      return readRoutePage(cursor);
    } finally {
      routePagePermits.release();
    }
  }

  private ChangePosition readPosition() throws IOException {
    long historyId = getHistoryId();
    return store.read(DirectoryStateMachine::getPosition).toBuilder()
        .setHistoryId(historyId)
        .build();
  }

  private RouteChanges readRoutePage(StringValue cursor) throws IOException {
    DirectoryPage page =
        readPage(
            DirectoryQuery.newBuilder()
                .setResourceSubset(DirectoryQuery.Subset.ALL)
                .setCursor(cursor.getValue())
                .setLimit(PAGE_SIZE)
                .build());
    return RouteChanges.newBuilder()
        .setPosition(page.getPosition())
        .setNextCursor(page.getNextCursor())
        .addAllRoutes(
            page.getResourcesList().stream()
                .filter(Resources::wasCommitted)
                .map(Resources::toRoute)
                .toList())
        .build();
  }

  private Int64Value watchWork(Int64Value previousIndex) throws IOException, InterruptedException {
    awaitServingState();
    return Int64Value.of(store.getWorkIndex().awaitChange(previousIndex.getValue(), WATCH_TIMEOUT));
  }

  private ClusterView getMemberships(Int64Value knownFingerprint) throws IOException {
    MembershipView current = memberships;
    if (current == null || current.isExpired()) {
      current = MembershipView.from(getClusterView());
      memberships = current;
    }
    return current.fingerprint() == knownFingerprint.getValue()
        ? ClusterView.getDefaultInstance()
        : current.view();
  }

  private ClusterView getClusterView() throws IOException {
    // Read before the namespaces too, which are incomplete if a rebuild finishes meanwhile.
    Optional<String> earlierLoss = incarnations.describeLoss();
    List<NamespaceStatus> namespaces = listNamespaces();
    List<NodeHeartbeat> gateways = heartbeats.listNodes(NodeRole.GATEWAY);
    Set<String> silentGatewayIds = new TreeSet<>(store.read(DirectoryStateMachine::listGatewayIds));
    gateways.forEach(gateway -> silentGatewayIds.remove(gateway.getNode().getNodeId()));
    return ClusterView.newBuilder()
        .addAllNamespaces(namespaces)
        .addAllCoordinators(heartbeats.listNodes(NodeRole.COORDINATOR))
        .addAllGateways(gateways)
        .addAllSpares(
            heartbeats.listSpares(Lists.transform(namespaces, NamespaceStatus::getRecord)))
        .addAllSilentGatewayIds(silentGatewayIds)
        .addAllDirectoryMembers(log.getStatus().members())
        .setDirectoryVoterCount(log.getStatus().voterCount())
        .setDirectoryConfiguredReplicaCount(log.getStatus().configuredReplicaCount())
        .setDirectoryFeatureLevel(log.getStatus().featureLevel())
        .setDirectoryLeaderId(nodeId)
        .putAllBuilds(heartbeats.listBuilds())
        .setDirectoryLoss(incarnations.describeLoss().or(() -> earlierLoss).orElse(""))
        .addAllReadyDirectoryMemberIds(
            Stream.concat(
                    Stream.of(nodeId),
                    heartbeats.listNodes(NodeRole.DIRECTORY).stream()
                        .map(heartbeat -> heartbeat.getNode().getNodeId()))
                .distinct()
                .toList())
        .build();
  }

  private List<NamespaceStatus> listNamespaces() throws IOException {
    awaitCurrentState();
    return readPage(
            DirectoryQuery.newBuilder()
                .setTable(DirectoryQuery.Table.NAMESPACES)
                .setLimit(PAGE_SIZE)
                .build())
        .getNamespacesList()
        .stream()
        .map(heartbeats::getStatus)
        .toList();
  }

  private void sendCheckpoint(Int64Value minimumIndex, RpcExchange<DirectoryCheckpoint> exchange)
      throws IOException {
    if (store.getDurableIndex() < minimumIndex.getValue()) {
      log.requestCheckpoint();
    }
    store.sendCheckpoint(minimumIndex.getValue(), exchange);
  }

  private void awaitServingState() throws IOException {
    awaitCurrentState();
    incarnations.checkServing();
  }

  /** Makes a following read linearizable, and gives a new directory its identity first. */
  private void awaitCurrentState() throws IOException {
    log.awaitReadIndex();
    if (!store.isInitialized()) {
      executeCommand(
          DirectoryCommand.newBuilder()
              .setInitialize(
                  DirectoryCommand.Initialize.newBuilder().setDirectoryId(RandomIds.generateId())));
    }
  }

  private void executeCommand(DirectoryCommand.Builder command) throws IOException {
    executeBatch(DirectoryBatch.newBuilder().addCommands(command).build());
  }
}
