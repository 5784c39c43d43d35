package dev.mover.replication.group;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupPosition;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.MissingData;
import dev.mover.replication.GroupWitness;
import dev.mover.replication.History;
import dev.mover.replication.HistoryPosition;
import dev.mover.replication.LogStatus;
import dev.mover.replication.RaftOptions;
import dev.mover.replication.ReplicatedLog;
import dev.mover.replication.ReplicatedStateMachine;
import dev.mover.replication.append.HedgeDelay;
import dev.mover.replication.append.LogErasure;
import dev.mover.replication.append.LogRetention;
import dev.mover.replication.apply.Applier;
import dev.mover.replication.apply.Batches;
import dev.mover.replication.apply.ProposalQueue;
import dev.mover.replication.context.Futures;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.context.Memberships;
import dev.mover.replication.member.RaftMember;
import dev.mover.replication.member.ReadQueue;
import dev.mover.replication.member.StatusTracker;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.recovery.GroupBootstrap;
import dev.mover.replication.recovery.Prober;
import dev.mover.replication.recovery.RecoveryBarrier;
import dev.mover.replication.store.CorruptLogException;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.store.StoredEntry;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.time.IdleBackoff;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ReplicatedLog} on MicroRaft. A member opens its log, finds its group ({@link
 * GroupBootstrap}), passes the {@link RecoveryBarrier}, and only then takes part in Raft ({@link
 * RaftMember}). docs/replication.md describes the whole.
 */
public final class RaftLog<R> implements ReplicatedLog<R> {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  /** The parts that exist once the recovery barrier has been passed. */
  private record Running(
      RaftMember member, MembershipManager membership, List<PeriodicTask> tasks) {}

  private final MemberContext context;
  private final ProposalQueue<R> proposals = new ProposalQueue<>();
  private final ReadQueue reads;
  private final Applier<R> applier;
  private final LogErasure erasure = new LogErasure();
  private final PeerTransport transport;
  private final Prober prober;
  private final GroupBootstrap bootstrap;
  private final RecoveryBarrier recoveryBarrier;
  private final StatusTracker status;
  private final DataHandover handover;
  private final HedgeDelay hedgeDelay = new HedgeDelay();
  private final IdleBackoff idleBackoff = new IdleBackoff();
  private final CountDownLatch startupFinished = new CountDownLatch(1);
  private volatile @Nullable Running running;

  private RaftLog(
      MemberContext context, ReplicatedStateMachine<R> stateMachine, GroupWitness witness) {
    this.context = context;
    applier = new Applier<>(context, stateMachine, proposals);
    transport = new PeerTransport(context);
    reads = new ReadQueue(context, transport);
    prober = new Prober(context, applier.getLoadedPosition());
    bootstrap = new GroupBootstrap(context, prober);
    recoveryBarrier = new RecoveryBarrier(context, prober, witness);
    status = new StatusTracker(context, applier, reads);
    handover = new DataHandover(context);
  }

  /** Opens the log and returns without waiting for the other members. */
  public static <R> ReplicatedLog<R> start(
      RaftOptions options,
      ReplicatedStateMachine<R> stateMachine,
      GroupWitness witness,
      RpcServer server,
      RpcClient client)
      throws IOException {
    LogStore store = LogStore.open(options.directory());
    try {
      validateStore(store, options, stateMachine.getDurableIndex());
      adoptCheckpointTerm(store, stateMachine.getTerm());
      for (StoredEntry entry : store.getEntries(0, Long.MAX_VALUE, Long.MAX_VALUE)) {
        if (!entry.isMembershipChange()) {
          Batches.ensurePayloads(stateMachine, entry.getIndex(), entry.readBody());
        }
      }
    } catch (IOException e) {
      store.close();
      throw e;
    }
    Lifecycle lifecycle = new Lifecycle(options.haltHandler());
    RaftLog<R> log =
        new RaftLog<>(new MemberContext(options, store, lifecycle, client), stateMachine, witness);
    witness.observePosition(store::getCommittedPosition);
    log.registerPeerMethods(server);
    log.registerAdminMethods(server, stateMachine);
    lifecycle.startThread("raft-startup", log::runStartup);
    return log;
  }

  @Override
  public R propose(ByteString command) throws IOException {
    return commitCommand(command, true);
  }

  @Override
  public R proposeDeferrable(ByteString command) throws IOException {
    return commitCommand(command, false);
  }

  @Override
  public R proposeInOrder(ByteString command, Runnable queueListener) throws IOException {
    return commitCommands(List.of(command), /* urgent= */ false, queueListener).getFirst();
  }

  @Override
  public R proposeStoredOn(Collection<String> storingNodeIds, ByteString command)
      throws IOException {
    return handover.proposeStoredOn(storingNodeIds, () -> proposeDeferrable(command));
  }

  @Override
  public List<R> proposeAll(
      Collection<String> storingNodeIds, List<ByteString> commands, boolean isDeferrable)
      throws IOException {
    return storingNodeIds.isEmpty()
        ? commitCommands(commands, !isDeferrable)
        : handover.proposeStoredOn(storingNodeIds, () -> commitCommands(commands, !isDeferrable));
  }

  private R commitCommand(ByteString command, boolean urgent) throws IOException {
    return commitCommands(List.of(command), urgent).getFirst();
  }

  private List<R> commitCommands(List<ByteString> commands, boolean urgent) throws IOException {
    return commitCommands(commands, urgent, () -> {});
  }

  private List<R> commitCommands(List<ByteString> commands, boolean urgent, Runnable queueListener)
      throws IOException {
    RaftMember member = getRunning().member();
    checkLogSpace(RpcException.Status.UNAVAILABLE);
    List<CompletableFuture<R>> proposed = new ArrayList<>(commands.size());
    try {
      for (ByteString command : commands) {
        proposed.add(proposals.addCommand(command, urgent));
      }
    } catch (RpcException e) {
      throw proposed.isEmpty() ? e : createPartialFailure(e);
    } finally {
      if (!proposals.isAppendScheduled()) {
        member.wakeUp();
      }
    }
    queueListener.run();
    if (context.lifecycle().isStopped()) {
      throw new RpcException(
          RpcException.Status.DISCONNECTED, "the member stopped during the proposal");
    }
    long startNanos = System.nanoTime();
    if (!proposed.isEmpty()
        && !Futures.awaitCompletion(proposed.getLast(), hedgeDelay.getDelay())) {
      member.hedgeEntries();
    }

    List<R> results = new ArrayList<>(commands.size());
    try {
      for (CompletableFuture<R> result : proposed) {
        results.add(
            awaitWithChecks(
                result, "the proposal", () -> checkLogSpace(RpcException.Status.DISCONNECTED)));
      }
    } catch (RpcException e) {
      throw results.isEmpty() ? e : createPartialFailure(e);
    }
    if (results.size() == 1) {
      hedgeDelay.recordCommit(System.nanoTime() - startNanos);
    }
    return results;
  }

  /** The status of {@code cause} may say that the request had no effect. */
  private static RpcException createPartialFailure(RpcException cause) {
    return new RpcException(
        RpcException.Status.DISCONNECTED,
        "only some of the commands were proposed: " + cause.getMessage(),
        cause);
  }

  /** Waits for {@code result}, unless {@code check}, which runs periodically, throws. */
  private static <T> T awaitWithChecks(Future<T> result, String operation, Lifecycle.IoAction check)
      throws IOException {
    long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    while (!Futures.awaitCompletion(result, CHECK_INTERVAL)
        && !Thread.currentThread().isInterrupted()) {
      check.run();
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new RpcException(
            RpcException.Status.TIMEOUT,
            operation + " timed out after " + REQUEST_TIMEOUT.toMillis() + " ms");
      }
    }
    return Futures.awaitResult(result, REQUEST_TIMEOUT, operation);
  }

  /** The Raft executor may be waiting too, and then cannot report that another member leads. */
  private void checkLogSpace(RpcException.Status failureStatus) throws RpcException {
    if (context.store().isAwaitingSpace()) {
      throw new RpcException(
          failureStatus, "node " + context.getNodeId() + " is out of disk space");
    }
  }

  @Override
  public long awaitReadIndex() throws IOException {
    var _ = getRunning();
    long index = reads.awaitReadIndex(REQUEST_TIMEOUT);
    if (applier.getAppliedIndex() >= index) {
      return index;
    }
    return awaitWithChecks(
        applier.registerWaiter(index), "waiting for log index " + index, this::checkLeadership);
  }

  /**
   * Throws NOT_LEADER if this member has lost leadership. It asks the voters, because the Raft
   * executor may wait for the disk, as the apply thread does.
   */
  private void checkLeadership() throws IOException {
    try {
      var _ = reads.awaitReadIndex(CHECK_INTERVAL);
    } catch (RpcException e) {
      if (e.getStatus() != RpcException.Status.TIMEOUT) {
        throw e;
      }
    }
  }

  /** Corrects the status of a leader whose log waits for space, also if no request reaches it. */
  private void detectSuccessor() {
    if (status.getView().leading() && context.store().isAwaitingSpace()) {
      try {
        checkLeadership();
      } catch (IOException e) {
        LOG.debug("{} cannot confirm its leadership", context.getNodeId(), e);
      }
    }
  }

  @Override
  public HistoryPosition awaitHistoryPosition() throws IOException {
    long historyId = getHistoryId();
    long index = awaitReadIndex();
    if (historyId != getHistoryId()) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the log's history changed during the read");
    }
    return new HistoryPosition(historyId, index);
  }

  private long getHistoryId() {
    return getHistory(status.getView().term()).getId();
  }

  @Override
  public History getHistory() {
    return getHistory(getCommittedPosition().getTerm());
  }

  @Override
  public History getHistory(long term) {
    return context.store().getHistory(term);
  }

  @Override
  public void awaitApplied(long index, Duration timeout) throws IOException {
    if (applier.getAppliedIndex() < index) {
      requestCommits();
    }
    applier.awaitApplied(index, timeout);
  }

  @Override
  public void requestCommits() {
    Running current = running;
    if (current != null) {
      current.member().requestCommits();
    }
  }

  @Override
  public void readAppliedCommands(long afterIndex, CommandConsumer consumer) throws IOException {
    applier.readAppliedCommands(afterIndex, consumer);
  }

  @Override
  public void flushAppliedEntries() {
    applier.flushAppliedEntries();
  }

  @Override
  public void requestCheckpoint() {
    applier.requestCheckpoint();
  }

  @Override
  public void requestErasure() {
    erasure.requestErasure();
  }

  @Override
  public void transferLeadership(String nodeId) throws IOException {
    getRunning().membership().transferLeadership(nodeId);
  }

  @Override
  public GroupPosition getCommittedPosition() {
    return context.store().getCommittedPosition();
  }

  @Override
  public LogStatus getStatus() {
    return status.getStatus();
  }

  @Override
  public int getApplyingTerm() {
    return applier.getApplyingTerm();
  }

  @Override
  public boolean waivesBacklogLimit() {
    return applier.waivesBacklogLimit();
  }

  @Override
  public boolean isAwaitingState() {
    return status.isAwaitingState();
  }

  /** Hands over leadership and stops. Call it before closing the RPC server and client. */
  @Override
  public void close() throws IOException {
    try {
      if (status.getView().leading() && !context.lifecycle().isStopped()) {
        getRunning().membership().resignLeadership();
      }
    } catch (IOException e) {
      LOG.info("{} stops without a successor: {}", context.getNodeId(), e.getMessage());
    }
    context.lifecycle().stop();
    Uninterruptibles.awaitUninterruptibly(startupFinished);
    Running current = running;
    if (current != null) {
      current.member().close();
    }
    transport.close();
    reads.failAll();
    applier.close();
    proposals.failAll();
    if (current != null) {
      current.tasks().forEach(PeriodicTask::close);
    }
    applier.runFinalCheckpoint();
    context.store().close();
  }

  private static void validateStore(LogStore store, RaftOptions options, long durableIndex)
      throws IOException {
    if (store.getState().getGroupId().isEmpty() && durableIndex > 0) {
      throw new CorruptLogException(
          "%s is empty, but a checkpoint at index %d exists"
              .formatted(options.directory(), durableIndex));
    }
    if (durableIndex < store.getBaseIndex()) {
      throw new CorruptLogException(
          "it starts after index %d, but the checkpoint is at index %d"
              .formatted(store.getBaseIndex(), durableIndex));
    }
    if (store.getState().getFeatureLevel() > FeatureLevel.CURRENT) {
      throw new IOException(
          "%s is at feature level %d, and this version supports only %d; run a newer version"
              .formatted(
                  options.directory(), store.getState().getFeatureLevel(), FeatureLevel.CURRENT));
    }
    Membership membership = store.getLatestMembership();
    String address = options.localNode().getAddress();
    String knownAddress =
        Memberships.findMember(membership, store.getState().getDiskId())
            .map(Member::getAddress)
            .orElse(address);
    if (!knownAddress.equals(address) && membership.getVotersCount() > 1) {
      LOG.warn(
          "The advertised address is {}, but the group sends to {}; use 'node replace' to change a member's address",
          address,
          knownAddress);
    }
  }

  /** A log that was rolled back behind its checkpoint has forgotten terms, which must not recur. */
  private static void adoptCheckpointTerm(LogStore store, EntryTerm term) {
    if (term.getGroupId().equals(store.getState().getGroupId())
        && term.getTerm() > store.getState().getTerm()) {
      store.raiseHistoryNumber(term.getHistoryNumber());
      store.updateState(state -> state.setTerm(term.getTerm()).setVotedDiskId(state.getDiskId()));
    }
  }

  private void runStartup() throws IOException {
    try {
      while (!context.lifecycle().isStopped()) {
        if (bootstrap.tryFindGroup() && recoveryBarrier.tryPass()) {
          startMember();
          return;
        }
        Uninterruptibles.sleepUninterruptibly(PROBE_INTERVAL);
      }
    } finally {
      startupFinished.countDown();
    }
  }

  /** A sole voter elects itself without a message, and would reuse the checkpoint's indexes. */
  private void validateSoleVoterLog() throws IOException {
    LogStore store = context.store();
    if (Memberships.isSoleVoter(store.getLatestMembership(), context.getDiskId())
        && applier.getDurableIndex() > store.getLastIndex()) {
      throw new IOException(
          "the only voter's log ends at index %d, below its checkpoint at %d. Restore the latest log, or accept the loss of any later entries with `mover node rebuild-group %s --accept-data-loss`"
              .formatted(store.getLastIndex(), applier.getDurableIndex(), context.getNodeId()));
    }
  }

  private void startMember() throws IOException {
    validateSoleVoterLog();
    status.setMembership(recoveryBarrier.getCommittedMembership());
    FeatureNegotiator features = new FeatureNegotiator(context, prober);
    features.raiseLevelIfSupported();
    LogRetention retention =
        new LogRetention(context, applier.getStateMachine(), applier::getDurableIndex);
    RaftMember member =
        new RaftMember(
            context,
            new RaftMember.Parts(
                applier, proposals, reads, transport, recoveryBarrier, retention, status));
    MembershipManager membership =
        new MembershipManager(context, member, status, transport, handover);
    GroupJoiner joiner = new GroupJoiner(context, status);
    PeriodicTask compaction =
        PeriodicTask.start(
            "raft-compaction",
            MAINTENANCE_INTERVAL,
            () -> {
              erasure.continueErasure(context, applier);
              retention.compactLog();
              context.store().maintainSpares();
            });
    PeriodicTask replacement =
        PeriodicTask.start(
            "raft-membership",
            MAINTENANCE_INTERVAL,
            () -> {
              detectSuccessor();
              joiner.joinIfNeeded();
              features.raiseLevelIfSupported();
              if (applier.getStateMachine().isDamaged()) {
                membership.handOverToIntactVoter();
              }
              membership.advanceReplacements();
            });
    applier.start();
    List<PeriodicTask> tasks = List.of(compaction, replacement);
    member.start(
        () -> running = new Running(member, membership, tasks), () -> adjustIntervals(tasks));
  }

  private void adjustIntervals(List<PeriodicTask> tasks) {
    LogStatus current = status.getStatus();
    boolean hasPendingWork =
        !current.ready()
            || current.members().size() > current.voterIds().size()
            || current.featureLevel() < FeatureLevel.CURRENT;
    Duration minInterval =
        idleBackoff.computeMinInterval(current.appliedIndex(), hasPendingWork, System.nanoTime());
    tasks.forEach(task -> task.setMinInterval(minInterval));
  }

  private void registerPeerMethods(RpcServer server) {
    server.registerStreaming(
        PeerTransport.STREAM,
        (header, exchange) -> {
          prober.addContact(Memberships.toNodeAddress(header.getSender()));
          transport.serveStream(header, exchange);
        });
    server.register(PeerTransport.GET_TERM, transport::reportTerm);
    server.register(
        Prober.PROBE,
        request -> {
          transport.resetLink(request.getStartingDiskId());
          return prober.answerProbe(request, !recoveryBarrier.isPassed());
        });
    server.register(
        GroupJoiner.JOIN,
        request -> {
          getRunning().membership().handleJoin(request);
          return Empty.getDefaultInstance();
        });
  }

  private void registerAdminMethods(RpcServer server, ReplicatedStateMachine<R> stateMachine) {
    server.register(
        GroupMethods.LIST_MISSING_DATA,
        index -> {
          awaitApplied(index.getValue(), REQUEST_TIMEOUT);
          return MissingData.newBuilder()
              .addAllItems(stateMachine.listMissingData())
              .setFetching(stateMachine.isFetchingData())
              .build();
        });
    server.register(GroupMethods.GET_STATUS, _ -> describeGroup());
    server.register(
        GroupMethods.REPLACE_MEMBER,
        request -> {
          getRunning().membership().replaceMember(request);
          return describeGroup();
        });
    server.register(
        GroupMethods.REMOVE_MEMBER,
        request -> {
          getRunning().membership().removeNode(request.getNodeId());
          return describeGroup();
        });
    server.register(
        GroupMethods.FORCE_RECOVERY,
        _ -> {
          GroupStatus.Phase phase = describeGroup().getPhase();
          recoveryBarrier.checkForceable();
          if (phase == GroupStatus.Phase.RECOVERING) {
            forceRecovery();
          }
          return describeGroup();
        });
  }

  /** Either branch starts a new history before the member can support an incomplete log. */
  private void forceRecovery() throws IOException {
    Optional<String> refusal = recoveryBarrier.findUnforceableRefusal();
    if (refusal.isPresent()) {
      throw new RpcException(RpcException.Status.INVALID, refusal.get());
    }
    LOG.warn(
        "An operator forced {} to recover without {}; acknowledged writes are lost if its disk was rolled back",
        context.getNodeId(),
        recoveryBarrier.getAwaitedNodeIds());
    if (!recoveryBarrier.isPassed()) {
      recoveryBarrier.waiveMissingReplies();
      return;
    }
    var _ =
        getRunning()
            .member()
            .callCore(
                core -> {
                  core.adoptTerm(recoveryBarrier.startHistory(core.getTerm()));
                  recoveryBarrier.forgetReportedLogs();
                  return core.getTerm();
                });
  }

  private GroupStatus describeGroup() throws IOException {
    context.lifecycle().checkRunning();
    return status.describeGroup(recoveryBarrier);
  }

  private Running getRunning() throws RpcException {
    context.lifecycle().checkRunning();
    Running current = running;
    if (current == null) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          recoveryBarrier
              .findRefusal()
              .orElseGet(
                  () ->
                      "node %s is starting and waits for its peers %s"
                          .formatted(
                              context.getNodeId(),
                              Iterables.concat(
                                  bootstrap.getAwaitedNodes(),
                                  recoveryBarrier.getAwaitedNodeIds()))));
    }
    return current;
  }
}
