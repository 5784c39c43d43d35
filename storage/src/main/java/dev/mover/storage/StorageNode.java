package dev.mover.storage;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.replication.GroupWitness;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.group.RaftLog;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.NodeMetrics;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.time.IdleBackoff;
import dev.mover.storage.access.BusyCopyService;
import dev.mover.storage.access.ReadBatcher;
import dev.mover.storage.access.ReadService;
import dev.mover.storage.access.WriteCredentials;
import dev.mover.storage.access.WriteService;
import dev.mover.storage.access.WriterThrottle;
import dev.mover.storage.command.CommandService;
import dev.mover.storage.command.CutoverWatchdog;
import dev.mover.storage.command.ReceiptEvictor;
import dev.mover.storage.command.RecordQueries;
import dev.mover.storage.command.RetentionTimers;
import dev.mover.storage.health.DiskWatchdog;
import dev.mover.storage.health.GroupSpaceMonitor;
import dev.mover.storage.health.HandoverService;
import dev.mover.storage.health.StatusReporter;
import dev.mover.storage.health.WorkRateService;
import dev.mover.storage.lifecycle.IncarnationCheck;
import dev.mover.storage.lifecycle.LogEraser;
import dev.mover.storage.payload.PayloadCollector;
import dev.mover.storage.payload.PayloadReplicator;
import dev.mover.storage.payload.PayloadStore;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.StepDispatcher;
import dev.mover.storage.reclaim.DiskTasks;
import dev.mover.storage.reclaim.DivergenceService;
import dev.mover.storage.reclaim.InspectionService;
import dev.mover.storage.reclaim.KeptReplicaLog;
import dev.mover.storage.reclaim.ReconcileService;
import dev.mover.storage.reclaim.ReplicaReclaimer;
import dev.mover.storage.reclaim.ReportCollector;
import dev.mover.storage.reclaim.ReportService;
import dev.mover.storage.recovery.NamespaceRecovery;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.ReplicaLayout;
import dev.mover.storage.replica.ReplicaMaintenance;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.StorageMetrics;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.state.NamespaceState;
import dev.mover.storage.state.RetainedLog;
import dev.mover.storage.transfer.BatchRestoreService;
import dev.mover.storage.transfer.ChangeFeed;
import dev.mover.storage.transfer.DelayProbes;
import dev.mover.storage.transfer.RelayService;
import dev.mover.storage.transfer.RemainderService;
import dev.mover.storage.transfer.RepairHandover;
import dev.mover.storage.transfer.ReplicaRepairer;
import dev.mover.storage.transfer.RestoreService;
import dev.mover.storage.transfer.Scrubber;
import dev.mover.storage.transfer.SnapshotService;
import dev.mover.storage.transfer.TransferRoundService;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One member of a namespace. Wires the log, the replicas, the services and the background tasks.
 */
public final class StorageNode implements Closeable {
  /** A write occupies its thread until it commits, so most of these threads only wait. */
  private static final HandlerPool.Limits WRITE_LIMITS = new HandlerPool.Limits(512, 64, 8192);

  private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(200);
  private static final Duration DISK_PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration HOUSEKEEPING_INTERVAL = Duration.ofSeconds(1);

  /** A node that restarts more often than scrub.interval would otherwise never scrub. */
  private static final Duration MAX_FIRST_SCRUB_DELAY = Duration.ofHours(1);

  /** Sends this node's periodic report, and passes the answers to {@code listener}. */
  @FunctionalInterface
  public interface ReportSink {
    void send(StorageReport report, Consumer<IncarnationVerdict> listener) throws IOException;
  }

  private final Settings settings;
  private final NamespaceLocator namespaces;
  private final NamespaceGroup group;
  private final ReplicaLayout layout;
  private final DiskSpace diskSpace;
  private final PayloadStore payloads;
  private final PayloadReplicator payloadReplicator;
  private final ReplicaSet replicas;
  private final DelayProbes probes;
  private final WorkRateService workRate;
  private final RelayService relays;
  private final ReplicaRepairer repairer;
  private final SnapshotService snapshots;
  private final NamespaceState state;
  private final IncarnationCheck incarnationCheck;
  private final DiskTasks diskTasks = new DiskTasks();
  private final InspectionService inspector;
  private final ReplicaReclaimer reclaimer;
  private final PayloadCollector payloadCollector;
  private final DiskWatchdog diskWatchdog;
  private final StatusReporter reporter;
  private final RetentionTimers retentionTimers;
  private final ReadService reads;
  private final ReadBatcher readBatcher;
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private final IdleBackoff idleBackoff = new IdleBackoff();
  private boolean isClosed;

  private StorageNode(
      NodeConfig config, List<ResourceStore> stores, RpcClient client, NamespaceLocator namespaces)
      throws IOException {
    Path dataDirectory = config.dataDirectory();
    this.settings = config.settings();
    this.namespaces = namespaces;
    group = new NamespaceGroup(config.id(), client);
    layout = new ReplicaLayout(dataDirectory);
    diskSpace = new DiskSpace(dataDirectory, settings.get(Settings.STORAGE_RESERVED_SPACE));
    payloads = new PayloadStore(dataDirectory);
    probes = new DelayProbes(client, dataDirectory);
    workRate = new WorkRateService(group);
    payloadReplicator = new PayloadReplicator(group, payloads, diskSpace, probes::recordReceiver);
    replicas =
        new ReplicaSet(
            layout,
            stores,
            new RetainedLog(dataDirectory, group),
            payloads,
            diskSpace,
            group::isReady);
    relays =
        new RelayService(client, config.advertisedAddress(), replicas, stores, probes, namespaces);
    repairer = new ReplicaRepairer(group, replicas, relays, namespaces, diskSpace);
    snapshots =
        new SnapshotService(
            group, replicas, probes, settings.get(Settings.SWEEP_OLD_COPY_RETENTION));
    state =
        new NamespaceState(
            dataDirectory, group, replicas, payloads, payloadReplicator, repairer, diskSpace);
    inspector = new InspectionService(config.id(), replicas);
    reclaimer =
        new ReplicaReclaimer(
            replicas,
            layout,
            inspector,
            state,
            diskTasks,
            new KeptReplicaLog(config.namespace(), group, namespaces));
    payloadCollector = new PayloadCollector(group, payloads, diskSpace, state::getDurableIndex);
    retentionTimers = new RetentionTimers(dataDirectory, Ticker.systemTicker());
    reads = new ReadService(group, state, replicas);
    readBatcher = new ReadBatcher(reads, replicas);
    incarnationCheck =
        new IncarnationCheck(
            config.namespace(), dataDirectory, state::isEstablished, Ticker.systemTicker());
    diskWatchdog =
        new DiskWatchdog(
            group,
            () -> {
              Failpoints.reach("storage.probeDisk");
              var _ = probes.syncProbeFile();
            },
            probes::readProbeFile,
            settings.get(Settings.LOG_LEADER_TIMEOUT));
    reporter =
        new StatusReporter(
            config, group, incarnationCheck, state, replicas, repairer, diskSpace, diskWatchdog);
  }

  /** Starts the node. The caller holds the lock on the data directory and owns the RPC objects. */
  public static Closeable start(
      NodeConfig config,
      List<ResourceStore> stores,
      ClusterSecret secret,
      RpcServer server,
      RpcClient client,
      NamespaceLocator namespaces,
      NamespaceRecovery.DirectoryReader directory,
      GroupWitness witness,
      ReportSink reportSink)
      throws IOException {
    LogEraser eraser = new LogEraser(config.dataDirectory());
    if (eraser.hasBegun()) {
      witness.stopObserving();
      eraser.eraseFiles();
      server.register(StorageMethods.ERASE_LOG, _ -> Empty.getDefaultInstance());
      return () -> {};
    }
    DurableFiles.enableGroupSync(config.dataDirectory());
    StorageNode node = new StorageNode(config, stores, client, namespaces);
    RaftOptions options =
        RaftOptions.fromConfig(config, () -> namespaces.fetchRecord(config.namespace()));
    node.group.attachLog(RaftLog.start(options, node.state, witness, server, client));
    server.setCallGuard(
        method -> {
          node.diskWatchdog.checkCall(method);
          node.incarnationCheck.checkCall(method);
          if (method.equals(StorageMethods.READ) || method.equals(StorageMethods.WRITE)) {
            node.state.requireSealCheck();
          }
        });
    node.registerMethods(server, secret);
    node.startTasks(server, reportSink);
    node.startTask(
        "recovery",
        HOUSEKEEPING_INTERVAL,
        new NamespaceRecovery(config.namespace(), node.group, node.state, directory)
            ::continueRecovery);
    server.register(StorageMethods.ERASE_LOG, id -> node.eraseLog(id.getValue(), eraser, witness));
    return node;
  }

  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    isClosed = true;
    reporter.markStopping();
    diskWatchdog.stopWaiting();
    state.stopPostponingCheckpoints();
    // Leadership moves first, so that no new read starts here.
    group.getLog().close();
    readBatcher.close();
    reads.awaitStreams(settings.get(Settings.STORAGE_SHUTDOWN_TIMEOUT));
    tasks.forEach(PeriodicTask::close);
  }

  private synchronized Empty eraseLog(String incarnationId, LogEraser eraser, GroupWitness witness)
      throws IOException {
    if (group.getStatus().incarnationId().equals(incarnationId)) {
      eraser.begin(layout.listEntries());
      incarnationCheck.acceptVerdict(IncarnationVerdict.FENCED);
      close();
      witness.stopObserving();
      eraser.eraseFiles();
    }
    return Empty.getDefaultInstance();
  }

  private void registerMethods(RpcServer server, ClusterSecret secret) {
    WriterThrottle throttle = new WriterThrottle();
    ReportService inspections = new ReportService(group, inspector, reclaimer, diskTasks);
    ReportCollector reports = new ReportCollector(group, state, replicas, diskTasks);
    ReconcileService reconciliation =
        new ReconcileService(group, replicas, layout, reclaimer, payloadCollector, diskTasks);
    RecordQueries queries = new RecordQueries(group, state, replicas);
    WriteService writes =
        new WriteService(
            group,
            state,
            replicas,
            payloads,
            payloadReplicator,
            new WriteCredentials(secret),
            throttle,
            diskSpace);

    state.registerMethods(server);
    snapshots.registerMethods(server);
    relays.registerMethods(server);
    probes.registerMethods(server);
    workRate.registerMethods(server);
    new DivergenceService(replicas).registerMethods(server);
    payloadReplicator.registerMethods(server);
    new ChangeFeed(group, state, replicas, throttle).registerMethods(server);
    new RestoreService(group, replicas, relays, diskSpace).registerMethods(server);
    inspections.registerMethods(server);
    server.register(PeerMethods.RECONCILE_MEMBER, reconciliation::reconcileMember);

    server.registerStreaming(StorageMethods.WRITE, writes::handleWrite);
    server.registerStreaming(PeerMethods.READ_REPLICA, reads::handlePeerRead);
    server.registerStreaming(StorageMethods.READ, reads::handleRead);
    HandlerPool writePool = new HandlerPool(WRITE_LIMITS);
    server.registerMultiplexed(
        StorageMethods.WRITE,
        (request, exchange) ->
            exchange.submitHandler(
                writePool,
                request.getCredential().getCopy().getResourceId(),
                request,
                writes.createQueuedHandler()));
    server.registerMultiplexed(StorageMethods.READ, readBatcher::enqueueRead);
    StepDispatcher steps = new StepDispatcher(server);
    steps.registerGetCopies(queries::getCopies);
    server.register(StorageMethods.LIST_COPIES, queries::listCopies);
    server.register(StorageMethods.LIST_CHANGED_COPIES, queries::listChangedCopies);
    BusyCopyService busyCopies = new BusyCopyService(group, replicas, diskSpace.getGroupSpace());
    server.register(StorageMethods.LIST_BUSY_COPIES, _ -> busyCopies.listBusyCopies());
    server.register(StorageMethods.READ_BACKUP, queries::readBackup);
    server.register(StorageMethods.LIST_PENDING_DELETIONS, queries::listPendingDeletions);
    BatchRestoreService batchRestores = new BatchRestoreService(group, replicas, diskSpace);
    batchRestores.registerMethods(server);
    TransferRoundService rounds =
        new TransferRoundService(
            group, state, replicas, relays, namespaces, diskSpace, batchRestores);
    steps.registerTransferRound(rounds::handleTransferRound);
    steps.registerTransferBatch(rounds::handleTransferBatch);
    RemainderService remainders =
        new RemainderService(group, replicas, namespaces, diskSpace, rounds::getBandwidthLimit);
    steps.registerAppendRemainder(remainders::handleAppend);
    CommandService commands =
        new CommandService(group, state, reports, namespaces, retentionTimers, remainders);
    steps.registerExecute(commands::handleCommand);
    steps.registerExecuteBatch(commands::handleBatch);

    steps.registerReclaimBatch(commands::handleReclaimBatch);
    steps.registerInspect(reports::inspectCopy);
    steps.registerInspectBatch(reports::inspectSmallCopies);
    server.register(StorageMethods.RECONCILE, reconciliation::reconcileNamespace);
    server.register(
        StorageMethods.HAND_OVER_LEADERSHIP, new HandoverService(group, state)::handleHandover);
    server.register(StorageMethods.GET_STATUS, request -> reporter.createReport());
    NodeMetrics.registerMethod(
        server, new StorageMetrics(replicas, layout, payloads, state::getLogPinningCount));
  }

  private void startTasks(RpcServer server, ReportSink reportSink) {
    CutoverWatchdog watchdog =
        new CutoverWatchdog(group, state, namespaces, settings.get(Settings.MOVE_MAX_PAUSE));
    ReplicaMaintenance maintenance =
        new ReplicaMaintenance(
            replicas, settings.get(Settings.STORAGE_MAX_OPEN_REPLICAS), MemoryBudget.PROCESS);
    ReceiptEvictor receiptEvictor =
        new ReceiptEvictor(MemoryBudget.PROCESS, settings, System.nanoTime());
    Scrubber scrubber = new Scrubber(group, replicas);
    startTask("cutover-watchdog", WATCHDOG_INTERVAL, watchdog::checkCutovers);
    tasks.add(PeriodicTask.start("disk-space", WATCHDOG_INTERVAL, diskSpace::refresh));
    startTask(
        "group-space", HOUSEKEEPING_INTERVAL, new GroupSpaceMonitor(group, diskSpace)::checkVoters);
    startTask("flush", HOUSEKEEPING_INTERVAL, maintenance::flushIdleReplicas);
    startTask("compaction", HOUSEKEEPING_INTERVAL, maintenance::compactReplicas);
    startTask("repair", HOUSEKEEPING_INTERVAL, repairer::startRepairs);
    startTask(
        "repair-handover",
        RepairHandover.CHECK_INTERVAL,
        new RepairHandover(group, replicas)::checkReplicas);
    startTask("recheck", HOUSEKEEPING_INTERVAL, repairer::runScheduledChecks);
    startTask(
        "unlink",
        HOUSEKEEPING_INTERVAL,
        () -> {
          reclaimer.finishAllDeletions();
          payloadCollector.collectPayloads();
        });
    startTask("erasure", HOUSEKEEPING_INTERVAL, state::beginErasureIfDue);
    // A member that is not ready also opens sessions, and its state transfer waits for their end.
    tasks.add(
        PeriodicTask.start(
            "session-expiry",
            HOUSEKEEPING_INTERVAL,
            () -> {
              snapshots.closeExpiredSessions();
              relays.closeIdleRelays();
            }));
    tasks.add(
        PeriodicTask.start("close-idle", HOUSEKEEPING_INTERVAL, maintenance::closeIdleReplicas));
    tasks.add(
        PeriodicTask.start(
            "disk-watchdog",
            DISK_PROBE_INTERVAL,
            DISK_PROBE_INTERVAL,
            () -> diskWatchdog.checkDisk(server)));
    List<PeriodicTask> frequentTasks = List.copyOf(tasks);
    if (!state.getTombstones().isComplete()) {
      tasks.add(
          PeriodicTask.start(
              "tombstone-repair",
              HOUSEKEEPING_INTERVAL,
              state.getTombstoneRepairer()::completeTombstones));
    }
    tasks.addAll(probes.startTasks());
    tasks.add(workRate.startTask());
    Duration scrubInterval = settings.get(Settings.SCRUB_INTERVAL);
    tasks.add(
        PeriodicTask.start(
            "scrub",
            Comparators.min(scrubInterval, MAX_FIRST_SCRUB_DELAY),
            scrubInterval,
            () -> {
              if (group.isReady()) {
                state.getTombstoneRepairer().scrubTombstones();
              }
              scrubber.scrubReplicas();
            }));
    startTask("volume-check", HOUSEKEEPING_INTERVAL.multipliedBy(2), scrubber::checkFilledVolumes);
    startTask("first-volume-check", HOUSEKEEPING_INTERVAL, scrubber::checkVolumesAfterStart);
    startTask(
        "retention",
        RetentionTimers.UPDATE_INTERVAL,
        () -> retentionTimers.updateTimers(state.getRecords().getRecords()));
    startTask(
        "receipt-eviction",
        HOUSEKEEPING_INTERVAL,
        () -> receiptEvictor.evictIfDue(state.getRecords(), System.nanoTime()));
    tasks.add(
        PeriodicTask.start(
            "report",
            HOUSEKEEPING_INTERVAL,
            () -> {
              adjustIntervals(frequentTasks);
              diskSpace.refresh();
              reporter.sampleLatency();
              reportSink.send(reporter.createReport(), incarnationCheck::acceptVerdict);
              if (incarnationCheck.getVerdict() == IncarnationVerdict.UNDECIDED) {
                group
                    .getPeers()
                    .forEach(peer -> Thread.startVirtualThread(() -> fetchVerdict(peer)));
              }
            }));
  }

  private void fetchVerdict(NodeAddress peer) {
    try {
      incarnationCheck.acceptPeerReport(
          group
              .getClient()
              .call(
                  peer.getAddress(),
                  StorageMethods.GET_STATUS,
                  Empty.getDefaultInstance(),
                  HOUSEKEEPING_INTERVAL),
          group.getStatus().incarnationId());
    } catch (RpcException _) {
      // The next report asks again.
    }
  }

  private void adjustIntervals(List<PeriodicTask> frequentTasks) {
    boolean hasPendingWork = !state.getCutovers().isEmpty() || repairer.getBacklogCount() > 0;
    Duration minInterval =
        idleBackoff.computeMinInterval(
            group.getStatus().appliedIndex(), hasPendingWork, System.nanoTime());
    frequentTasks.forEach(task -> task.setMinInterval(minInterval));
  }

  /** Starts a task that runs only while the member is ready and its incarnation may serve. */
  private void startTask(String name, Duration interval, PeriodicTask.Action action) {
    tasks.add(
        PeriodicTask.start(
            name,
            interval,
            interval,
            () -> {
              if (group.getStatus().ready() && incarnationCheck.isOpen()) {
                action.run();
              }
            }));
  }
}
