package dev.mover.replication.apply;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.replication.ReplicatedLog;
import dev.mover.replication.ReplicatedStateMachine;
import dev.mover.replication.context.Futures;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.store.LogStore;
import dev.mover.replication.store.StoredEntry;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.GroupMethods;
import dev.mover.rpc.service.GroupStatuses;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.FileSystemUsage;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The apply thread. It reads committed entries from the store, so its backlog is on disk, and it
 * also starts checkpoints and runs state transfers. Any failure but that of a transfer halts.
 */
public final class Applier<R> implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);
  private static final long MAX_STEP_BYTES = 1 << 20;

  private record Transfer(List<NodeAddress> peers, long minimumIndex) {}

  private final MemberContext context;
  private final ReplicatedStateMachine<R> stateMachine;
  private final ProposalQueue<R> proposals;
  private final Checkpointer checkpointer;
  private final Semaphore wakeups = new Semaphore(0);
  private final ConcurrentNavigableMap<Long, CompletableFuture<Long>> waiters =
      new ConcurrentSkipListMap<>();
  private volatile @Nullable Transfer requestedTransfer;
  private volatile @Nullable Thread thread;
  private volatile long appliedIndex;
  private volatile LogPosition loadedPosition;
  private volatile int applyingTerm;
  private volatile long applyingIndex;
  private volatile @Nullable StoredEntry unflushedEntry;
  private volatile long applyStartNanos;
  private volatile boolean isBehindLeaderLog;
  private volatile boolean isTransferring;

  /** The apply thread has ended between two entries, and no checkpoint is running. */
  private volatile boolean hasEndedNormally;

  /** Counts consecutive failures. Confined to the apply thread. */
  private int failedTransferCount;

  public Applier(
      MemberContext context, ReplicatedStateMachine<R> stateMachine, ProposalQueue<R> proposals) {
    this.context = context;
    this.stateMachine = stateMachine;
    this.proposals = proposals;
    checkpointer = new Checkpointer(context, stateMachine, wakeups::release);
    appliedIndex = stateMachine.getDurableIndex();
    loadedPosition = readPosition(context, stateMachine);
  }

  /** A rebuild may have given the entry another term, so that of a former group is ignored. */
  private static LogPosition readPosition(
      MemberContext context, ReplicatedStateMachine<?> stateMachine) {
    EntryTerm term = stateMachine.getTerm();
    return term.getTerm() > 0 && term.getGroupId().equals(context.getGroupId())
        ? LogPosition.newBuilder()
            .setTerm(term.getTerm())
            .setIndex(stateMachine.getDurableIndex())
            .build()
        : LogPosition.getDefaultInstance();
  }

  /**
   * Returns the last entry of the checkpoint that was loaded at the start or copied since, which
   * the log may lack. Returns index 0 if its term is unknown.
   */
  public LogPosition getLoadedPosition() {
    return loadedPosition;
  }

  public void start() {
    thread = context.lifecycle().startThread("raft-apply", this::runLoop);
  }

  public ReplicatedStateMachine<R> getStateMachine() {
    return stateMachine;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public int getApplyingTerm() {
    return applyingTerm;
  }

  /** Returns the state machine's durable index without calling it, so it never blocks. */
  public long getDurableIndex() {
    return checkpointer.getDurableIndex();
  }

  public void wakeUp() {
    if (wakeups.availablePermits() == 0) {
      wakeups.release();
    }
  }

  public void requestCheckpoint() {
    checkpointer.requestCheckpoint();
    wakeUp();
  }

  /**
   * Asks for one attempt to copy the state of one of {@code peers}: the next after each failure.
   * The first is the leader.
   */
  public void requestTransfer(List<NodeAddress> peers, long minimumIndex) {
    requestedTransfer = new Transfer(peers, minimumIndex);
    wakeUp();
  }

  /** Records whether the leader's latest request needs entries that its log no longer holds. */
  public void setBehindLeaderLog(boolean isBehind) {
    isBehindLeaderLog = isBehind;
  }

  /** Returns whether a state transfer is running, or the latest leader has asked for one. */
  public boolean isAwaitingState() {
    return isBehindLeaderLog || isTransferring;
  }

  /**
   * See {@link ReplicatedLog#waivesBacklogLimit}. The disk keeps the space to apply the backlog,
   * since the log cannot be truncated before that.
   */
  public boolean waivesBacklogLimit() {
    if (applyingIndex <= appliedIndex
        || System.nanoTime() - applyStartNanos < STALL_TIMEOUT.toNanos()) {
      return false;
    }
    try {
      long spareBytes =
          FileSystemUsage.measurePath(context.options().directory()).usableBytes()
              - context.store().getSizeBytes(appliedIndex, Long.MAX_VALUE);
      return spareBytes / 2 > context.getSetting(Settings.STORAGE_RESERVED_SPACE);
    } catch (IOException e) {
      LOG.debug("The backlog limit applies, because the free space is unknown", e);
      return false;
    }
  }

  /** See {@link ReplicatedLog#flushAppliedEntries}. Any thread may call it. */
  public void flushAppliedEntries() {
    StoredEntry entry = unflushedEntry;
    if (entry != null && !entry.isFlushed()) {
      context.lifecycle().writeLog(() -> context.store().flushThrough(entry));
    }
  }

  public void awaitApplied(long index, Duration timeout) throws IOException {
    if (appliedIndex < index) {
      Futures.awaitResult(registerWaiter(index), timeout, "waiting for log index " + index);
    }
  }

  /** Returns a future that completes once {@code index} is applied. Callers share it. */
  public Future<Long> registerWaiter(long index) throws IOException {
    CompletableFuture<Long> waiter = waiters.computeIfAbsent(index, _ -> new CompletableFuture<>());
    completeWaiters();
    context.lifecycle().checkRunning();
    return waiter;
  }

  /** See {@link ReplicatedLog#readAppliedCommands}. Any thread may call it. */
  public void readAppliedCommands(long afterIndex, ReplicatedLog.CommandConsumer consumer)
      throws IOException {
    long lastIndex = appliedIndex;
    for (long index = afterIndex + 1; index <= lastIndex; index++) {
      List<StoredEntry> entries = context.store().getEntries(index - 1, index, 0);
      if (entries.isEmpty() || entries.getFirst().getIndex() != index) {
        throw new IOException("log entry " + index + " is no longer retained");
      }
      readCommands(entries.getFirst(), consumer);
    }
  }

  @Override
  public void close() {
    wakeUp();
    Thread started = thread;
    if (started != null) {
      Uninterruptibles.joinUninterruptibly(started, CLOSE_TIMEOUT);
    }
    RpcException failure =
        new RpcException(RpcException.Status.UNAVAILABLE, "the member has stopped");
    waiters.values().forEach(waiter -> waiter.completeExceptionally(failure));
  }

  /**
   * Follows {@link #close}. A checkpoint that takes too long ends with the process, as in a crash.
   */
  public void runFinalCheckpoint() throws IOException {
    if (hasEndedNormally && stateMachine.needsCheckpointAtClose()) {
      checkpointer.runFinalCheckpoint(appliedIndex, CLOSE_TIMEOUT);
    }
  }

  private void runLoop() throws IOException {
    LogStore store = context.store();
    while (!context.lifecycle().isStopped()) {
      runRequestedTransfer();
      checkpointer.startIfDue(appliedIndex);
      List<StoredEntry> entries =
          store.getEntries(appliedIndex, store.getCommitIndex(), MAX_STEP_BYTES);
      for (StoredEntry entry : entries) {
        applyEntry(entry);
      }
      if (entries.isEmpty()) {
        var _ = Uninterruptibles.tryAcquireUninterruptibly(wakeups, IDLE_INTERVAL);
      }
    }
    checkpointer.awaitCompletion();
    hasEndedNormally = true;
  }

  private void applyEntry(StoredEntry entry) throws IOException {
    long index = entry.getIndex();
    Preconditions.checkState(
        index == appliedIndex + 1, "entry %s follows applied index %s", index, appliedIndex);
    applyingTerm = entry.getTerm();
    EntryTerm previousTerm = stateMachine.getTerm();
    if (previousTerm.getTerm() != entry.getTerm()
        || !previousTerm.getGroupId().equals(context.getGroupId())) {
      stateMachine.setTerm(
          EntryTerm.newBuilder()
              .setGroupId(context.getGroupId())
              .setTerm(entry.getTerm())
              .setHistoryNumber(context.store().getHistory(entry.getTerm()).number())
              .build());
    }
    applyStartNanos = System.nanoTime();
    applyingIndex = index;
    unflushedEntry = entry.isFlushed() ? null : entry;
    List<R> results = new ArrayList<>();
    if (!entry.isMembershipChange()) {
      Failpoints.reach("log.apply");
      ByteString body = entry.readBody();
      for (ByteString command : Batches.decodeCommands(body)) {
        results.add(stateMachine.apply(index, command));
      }
      checkpointer.addAppliedBytes(body.size());
    }
    appliedIndex = index;
    proposals.completeEntry(entry, results);
    completeWaiters();
  }

  private void reportUncommittedCommands() throws IOException {
    LogStore store = context.store();
    for (StoredEntry entry : store.getEntries(appliedIndex, store.getLastIndex(), Long.MAX_VALUE)) {
      readCommands(entry, stateMachine::recordUncommitted);
    }
  }

  private static void readCommands(StoredEntry entry, ReplicatedLog.CommandConsumer consumer)
      throws IOException {
    if (!entry.isMembershipChange()) {
      for (ByteString command : Batches.decodeCommands(entry.readBody())) {
        consumer.acceptCommand(command);
      }
    }
  }

  private void completeWaiters() {
    waiters
        .headMap(appliedIndex, true)
        .forEach(
            (index, waiter) -> {
              waiters.remove(index, waiter);
              waiter.complete(index);
            });
  }

  /**
   * The membership at the base of the log can name a node that a rebuild has given up, or an
   * address that another group now uses. Its checkpoint holds another history.
   */
  private void checkCurrentVoter(NodeAddress peer) throws IOException {
    GroupStatus status =
        context
            .client()
            .call(
                peer.getAddress(),
                GroupMethods.GET_STATUS,
                Empty.getDefaultInstance(),
                STATUS_TIMEOUT);
    if (!status.getGroupId().equals(context.getGroupId()) || !GroupStatuses.isReadyVoter(status)) {
      throw new IOException(
          "it is not a ready voter of group '%s', but %s in group '%s'"
              .formatted(context.getGroupId(), status.getPhase(), status.getGroupId()));
    }
  }

  /** Runs only after redo, which repairs what a crash left of the committed entries. */
  private void runRequestedTransfer() {
    Transfer transfer = requestedTransfer;
    if (transfer == null
        || appliedIndex < context.store().getCommitIndex()
        || transfer.minimumIndex() <= appliedIndex) {
      return;
    }
    checkpointer.awaitCompletion();
    NodeAddress peer = transfer.peers().get(failedTransferCount % transfer.peers().size());
    LOG.info(
        "{} copies the state of {}: applied index {} is below the leader's log, which starts after {}",
        context.getNodeId(),
        peer.getNodeId(),
        appliedIndex,
        transfer.minimumIndex());
    isTransferring = true;
    try {
      if (!peer.equals(transfer.peers().getFirst())) {
        checkCurrentVoter(peer);
      }
      reportUncommittedCommands();
      stateMachine.transferState(peer, transfer.minimumIndex());
      long index = checkpointer.refreshDurableIndex();
      Preconditions.checkState(
          index >= transfer.minimumIndex(),
          "transferState reached index %s; expected at least %s",
          index,
          transfer.minimumIndex());
      loadedPosition = readPosition(context, stateMachine);
      appliedIndex = index;
      failedTransferCount = 0;
      completeWaiters();
    } catch (IOException e) {
      failedTransferCount++;
      LOG.warn(
          "The state transfer from {} failed and will be retried: {}",
          peer.getNodeId(),
          e.toString());
      Uninterruptibles.sleepUninterruptibly(IDLE_INTERVAL);
    }
    isTransferring = false;
    requestedTransfer = null;
  }
}
