package dev.mover.storage.state;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import dev.mover.protocol.Change;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.Payload;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.SealCheck;
import dev.mover.protocol.namespace.ChangeIndex;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.replication.History;
import dev.mover.replication.LogStatus;
import dev.mover.replication.ReplicatedStateMachine;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.failure.Fatal;
import dev.mover.runtime.file.FullDisk;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.storage.payload.PayloadCollector;
import dev.mover.storage.payload.PayloadReplicator;
import dev.mover.storage.payload.PayloadStore;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.SpacePriority;
import dev.mover.storage.transfer.ReplicaRepairer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Connects the namespace's log to its records and to this member's replicas.
 *
 * <p>A checkpoint first makes the replicas durable and then replaces the checkpoint file. After a
 * crash the records restart from that file, and each replica skips the changes that it has.
 */
public final class NamespaceState implements ReplicatedStateMachine<CommandResult> {
  private static final int MIN_SHARED_COMMAND_BYTES = 1 << 20;

  private final CheckpointStore checkpoints;
  private final NamespaceGroup group;
  private final ReplicaSet replicas;
  private final PayloadStore payloads;
  private final PayloadReplicator payloadReplicator;
  private final ReplicaRepairer repairer;
  private final DiskSpace diskSpace;
  private final UnflushedReplicas unflushedReplicas;
  private final MissingReplicas missingReplicas;
  private final TombstoneRepairer tombstoneRepairer;
  private final ErasureSchedule erasures = new ErasureSchedule(Ticker.systemTicker());
  private final AtomicLong writeCount = new AtomicLong();

  /** No checkpoint is postponed until this index is durable, since someone waits for it. */
  private final AtomicLong awaitedIndex = new AtomicLong();

  private final Map<CopyId, Cutover> cutovers = new ConcurrentHashMap<>();
  private final Map<CopyId, CopyRecord> pendingDeletions = new ConcurrentHashMap<>();

  private volatile NamespaceStateMachine records = new NamespaceStateMachine();
  private volatile ChangeIndex changeIndex = new ChangeIndex();
  private volatile long durableIndex;
  private volatile EntryTerm term = EntryTerm.getDefaultInstance();
  private long payloadBytesSinceCheckpoint;

  /** A PAUSED or SEALED copy, and when this member applied the entry that made it so. */
  public record Cutover(CopyRecord record, long startNanos) {}

  public NamespaceState(
      Path dataDirectory,
      NamespaceGroup group,
      ReplicaSet replicas,
      PayloadStore payloads,
      PayloadReplicator payloadReplicator,
      ReplicaRepairer repairer,
      DiskSpace diskSpace)
      throws IOException {
    this.checkpoints = new CheckpointStore(dataDirectory, replicas.getLayout());
    this.group = group;
    this.replicas = replicas;
    this.payloads = payloads;
    this.payloadReplicator = payloadReplicator;
    this.diskSpace = diskSpace;
    this.repairer = repairer;
    this.missingReplicas = new MissingReplicas(replicas);
    this.unflushedReplicas =
        new UnflushedReplicas(group, MemoryBudget.PROCESS, this::prefersLaterCheckpoint);
    records.setTombstoneLookup(getTombstones()::findTombstone);
    checkpoints.loadCheckpoint().ifPresent(this::installCheckpoint);
    erasures.requestErasure();
    tombstoneRepairer = new TombstoneRepairer(group, checkpoints, () -> durableIndex);
    getTombstones().enableRepair(tombstoneRepairer::scrubTombstones);
  }

  /** Returns the log index of a stopped member's checkpoint, or 0. */
  public static long readDurableIndex(Path dataDirectory) throws IOException {
    return CheckpointStore.readHeader(dataDirectory.resolve(CheckpointStore.FILE_NAME)).getIndex();
  }

  public void registerMethods(RpcServer server) {
    server.registerStreaming(
        PeerMethods.FETCH_CHECKPOINT,
        (request, exchange) -> {
          if (durableIndex < request.getIndex()) {
            awaitedIndex.accumulateAndGet(request.getIndex(), Math::max);
            group.getLog().requestCheckpoint();
            throw new RpcException(
                RpcException.Status.UNAVAILABLE,
                "no checkpoint has reached index " + request.getIndex());
          }
          exchange.respond(Empty.getDefaultInstance());
          checkpoints.sendCheckpoint(exchange.getResponseBody());
        });
  }

  /** Precedes the close of the log, which waits for its checkpoints. */
  public void stopPostponingCheckpoints() {
    awaitedIndex.set(Long.MAX_VALUE);
  }

  /** An erasure needs new log files, and so waits for disk space. */
  public void beginErasureIfDue() {
    if (diskSpace.hasSpace(SpacePriority.FLUSH)
        && erasures.pollErasure(replicas.isDeletingInBulk())) {
      long lastIndex = group.getStatus().lastIndex();
      payloads.expireUnreferencedPayloads(ErasureSchedule.URGENT_DELAY, lastIndex);
      awaitedIndex.accumulateAndGet(lastIndex, Math::max);
      group.getLog().requestErasure();
    }
  }

  /** Returns the records for reading. */
  public NamespaceStateMachine getRecords() {
    return records;
  }

  public ReplicaSet getReplicas() {
    return replicas;
  }

  public ChangeIndex getChangeIndex() {
    return changeIndex;
  }

  /** Returns whether the log has held state, which only a confirmed incarnation can write. */
  public boolean isEstablished() {
    return !records.getRecords().isEmpty()
        || !getTombstones().isComplete()
        || getTombstones().getExtent().entryCount() > 0
        || !records.getBackup().getDirectoryId().isEmpty();
  }

  /**
   * Returns whether the group was rebuilt or forced, and the log has no {@link SealCheck} since.
   */
  public boolean isAwaitingSealCheck() {
    LogStatus status = group.getStatus();
    SealCheck check = records.getSealCheck();
    History history = group.getLog().getHistory(status.term());
    return history.startedAfter(check.getTerm())
        || history.rebuildCount() > check.getRebuildCount();
  }

  /** Throws while a copy that has lost its Seal may lack a hold. Call it before reading records. */
  public void requireSealCheck() throws RpcException {
    if (isAwaitingSealCheck()) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE,
          "the recovered group of node %s has yet to compare its copies with the directory"
              .formatted(group.getNodeId()));
    }
  }

  public TombstoneStore getTombstones() {
    return checkpoints.getTombstones();
  }

  public TombstoneRepairer getTombstoneRepairer() {
    return tombstoneRepairer;
  }

  /** Returns a live view of the DELETED copies whose replica this member has yet to unlink. */
  public Map<CopyId, CopyRecord> getPendingDeletions() {
    return Collections.unmodifiableMap(pendingDeletions);
  }

  /** Moves the records of unlinked copies from memory to the tombstones. */
  public void completeDeletions(List<CopyRecord> unlinkedCopies) throws IOException {
    getTombstones().addTombstones(unlinkedCopies);
    for (CopyRecord record : unlinkedCopies) {
      records.evictTombstone(record);
      pendingDeletions.remove(record.getId(), record);
    }
  }

  public Collection<Cutover> getCutovers() {
    return List.copyOf(cutovers.values());
  }

  /** Returns the number of replicas that kept the last checkpoint from truncating the log. */
  public int getLogPinningCount() {
    return unflushedReplicas.getPinningCount();
  }

  /** Returns the number of changes applied since the process started. */
  public long getWriteCount() {
    return writeCount.get();
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public void setTerm(EntryTerm term) {
    this.term = term;
  }

  @Override
  public EntryTerm getTerm() {
    return term;
  }

  @Override
  public CommandResult apply(long index, ByteString bytes) throws IOException {
    NamespaceCommand command = parseCommand(bytes);
    Failpoints.reach("storage.apply." + command.getOperationCase().name());
    List<Change> changes = Copies.getChanges(command);
    changes.forEach(
        change -> change.getPayloadsList().forEach(payload -> retainPayload(payload, index)));
    CommandResult result = records.apply(command);
    // After a restart, a tombstone rejects the entries of its copy, which the log still has.
    if (command.hasPurge() || changes.stream().anyMatch(Change::getErasesData)) {
      erasures.requestUrgentErasure();
    } else if (command.hasRestage()) {
      erasures.requestErasure(); // The restore that follows may carry a prune.
    }
    if (result.getRejection().isEmpty() && result.hasRecord()) {
      changeIndex.recordCopy(index, result.getRecord());
      publishRecord(result.getRecord(), changes);
      if (!changes.isEmpty() || command.hasVerify() || command.getFastForward().hasBaseVersion()) {
        unflushedReplicas.addReplica(replicas.getReplica(command.getCopy()), bytes.size());
      }
      writeCount.addAndGet(changes.size());
    }
    return result;
  }

  @Override
  public boolean ensurePayloads(long index, ByteString bytes) {
    diskSpace.expectBytes(bytes.size());
    boolean isComplete = true;
    try {
      for (Change change : Copies.getChanges(parseWithoutCopying(bytes))) {
        if (!diskSpace.getGroupSpace().acceptsEntry(bytes.size())
            && group.isLogStarted()
            && !change.getBody().isEmpty()) {
          return false;
        }
        for (Payload payload : change.getPayloadsList()) {
          isComplete &= payloadReplicator.ensurePayload(payload, index);
        }
      }
    } catch (IOException e) {
      throw Fatal.halt("the command at index " + index + " is malformed", e);
    }
    return isComplete;
  }

  @Override
  public long findPayloadWindowStart(long lastIndex, long maxBytes) {
    return payloads.findWindowStart(lastIndex, maxBytes);
  }

  @Override
  public Checkpoint beginCheckpoint(long index) {
    payloadBytesSinceCheckpoint = 0;
    Supplier<List<CopyCheckpoint>> copies = records.captureCheckpoint();
    DirectoryBackup backup = records.getBackup().createCheckpoint();
    SealCheck sealCheck = records.getSealCheck();
    EntryTerm capturedTerm = term;
    Map<Replica, Long> versions = unflushedReplicas.captureVersions();
    return () -> {
      if (unflushedReplicas.flushReplicas(versions)) {
        writeCheckpoint(
            index,
            capturedTerm,
            ReplicaSummaries.addSummaries(changeIndex.addIndexes(copies.get()), replicas),
            backup,
            sealCheck,
            List.of());
      }
    };
  }

  @Override
  public void recordUncommitted(ByteString bytes) throws IOException {
    NamespaceCommand command = parseWithoutCopying(bytes);
    replicas
        .findReplica(command.getCopy())
        .ifPresent(
            replica -> replica.getRewriter().addUncommittedChanges(Copies.getChanges(command)));
  }

  @Override
  public void transferState(NodeAddress peer, long minimumIndex) throws IOException {
    NamespaceCheckpoint checkpoint;
    try (RpcCall<Empty> call = TombstoneRepairer.fetchCheckpoint(group, peer, minimumIndex)) {
      call.awaitResponse();
      checkpoint =
          checkpoints.receiveCheckpoint(
              call.getResponseBody(), peer.getNodeId(), id -> replicas.findReplica(id).isPresent());
    }
    List<CopyId> skippedIds =
        repairer.catchUpReplicas(
            checkpoint.copies().stream().map(CopyCheckpoint::getRecord).toList(), peer);
    Failpoints.reach("storage.installCheckpoint");
    installCheckpoint(
        writeCheckpoint(
            checkpoint.index(),
            checkpoint.term(),
            checkpoint.copies(),
            checkpoint.directoryBackup(),
            checkpoint.sealCheck(),
            skippedIds));
  }

  @Override
  public List<String> listMissingData() throws IOException {
    return missingReplicas.listCopyIds();
  }

  /** A drain deletes the replicas that a checkpoint would flush. Only truncation frees the log. */
  @Override
  public boolean prefersLaterCheckpoint() {
    return replicas.isDeletingInBulk()
        && awaitedIndex.get() <= durableIndex
        && diskSpace.getFreeBytes() >= PayloadCollector.MAX_BYTES_PER_CHECKPOINT
        && !diskSpace.needsCheckpoint();
  }

  /** Redo opens every replica that was changed since the checkpoint. */
  @Override
  public boolean needsCheckpointAtClose() {
    return diskSpace.hasSpace(SpacePriority.FLUSH);
  }

  /** No repair starts on a full disk. */
  @Override
  public boolean isFetchingData() {
    return diskSpace.hasSpace(SpacePriority.REPLICATION) && missingReplicas.hasPendingRepair();
  }

  /** The bodies of a large write share the entry's memory. Its receipts, which are kept, do not. */
  private static NamespaceCommand parseCommand(ByteString bytes) throws IOException {
    if (bytes.size() >= MIN_SHARED_COMMAND_BYTES) {
      NamespaceCommand.Builder command = parseWithoutCopying(bytes).toBuilder();
      if (command.hasWrite()) {
        for (Change.Builder change : command.getWriteBuilder().getChangesBuilderList()) {
          change.setReceipt(Receipt.parseFrom(change.getReceipt().toByteArray()));
        }
        return command.build();
      }
    }
    return NamespaceCommand.parseFrom(bytes);
  }

  static NamespaceCommand parseWithoutCopying(ByteString bytes) throws IOException {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return NamespaceCommand.parseFrom(input);
  }

  @CanIgnoreReturnValue
  private NamespaceCheckpoint writeCheckpoint(
      long index,
      EntryTerm lastTerm,
      List<CopyCheckpoint> copies,
      DirectoryBackup backup,
      SealCheck sealCheck,
      List<CopyId> skippedIds)
      throws IOException {
    Set<CopyId> suspectIds = new LinkedHashSet<>(repairer.listSuspectReplicas());
    suspectIds.addAll(skippedIds);
    NamespaceCheckpoint checkpoint =
        new NamespaceCheckpoint(
            index, lastTerm, copies, List.copyOf(suspectIds), backup, sealCheck);
    diskSpace.refresh();
    diskSpace.awaitSpace(SpacePriority.FLUSH);
    Failpoints.reach("storage.writeCheckpoint");
    // A failed fsync halts the process before it could be retried.
    FullDisk.retryWrite(
        Path.of(CheckpointStore.FILE_NAME), () -> checkpoints.saveCheckpoint(checkpoint));
    durableIndex = index;
    return checkpoint;
  }

  private void retainPayload(Payload payload, long index) {
    payloads.retainPayload(payload, index);
    payloadBytesSinceCheckpoint += payload.getSizeBytes();
    if (payloadBytesSinceCheckpoint > PayloadCollector.MAX_BYTES_PER_CHECKPOINT
        && group.isReady()) {
      group.getLog().requestCheckpoint();
    }
  }

  private void installCheckpoint(NamespaceCheckpoint checkpoint) {
    NamespaceStateMachine installed = NamespaceStateMachine.fromCheckpoint(checkpoint.copies());
    installed.getBackup().loadCheckpoint(checkpoint.directoryBackup());
    installed.loadSealCheck(checkpoint.sealCheck());
    installed.setTombstoneLookup(getTombstones()::findTombstone);
    records = installed;
    changeIndex = ChangeIndex.fromCheckpoint(checkpoint.copies(), checkpoint.index());
    durableIndex = checkpoint.index();
    term = checkpoint.term();
    records.getRecords().forEach(record -> publishRecord(record, List.of()));
    ReplicaSummaries.loadSummaries(checkpoint.copies(), replicas);
    repairer.scheduleChecks(checkpoint.faultyReplicas());
    erasures.requestErasure();
  }

  private void publishRecord(CopyRecord record, List<Change> changes) {
    if (record.getState() == CopyState.PAUSED || record.getState() == CopyState.SEALED) {
      cutovers.merge(
          record.getId(),
          new Cutover(record, System.nanoTime()),
          (previous, next) -> new Cutover(record, previous.startNanos()));
    } else {
      cutovers.remove(record.getId());
    }
    if (record.getState() != CopyState.DELETED) {
      replicas.advanceReplica(record, changes);
      return;
    }
    // Once a deletion is pending, only the reclaimer advances the replica.
    if (!pendingDeletions.containsKey(record.getId())
        && getTombstones().findTombstone(record.getId()).isEmpty()) {
      replicas.advanceReplica(ReclaimRules.getRecordBeforeUnlink(record), changes);
    }
    pendingDeletions.put(record.getId(), record);
    erasures.requestErasure();
  }
}
