package dev.mover.protocol.namespace;

import dev.mover.protocol.BackupStatus;
import dev.mover.protocol.ChangeRange;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.ReceiptHistory;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.SealCheck;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The replicated state of a namespace: a record for each copy, and the receipts of recent writes.
 * One thread calls {@link #apply}; any thread may read.
 */
public final class NamespaceStateMachine {
  private final ConcurrentSkipListMap<CopyId, CopyRecord> records =
      new ConcurrentSkipListMap<>(Copies.ID_ORDER);
  private final Map<CopyId, ReceiptLog> receiptLogs = new ConcurrentHashMap<>();
  private final Map<ResourceKind, AtomicLong> receiptBytesByKind = new ConcurrentHashMap<>();
  private final Map<CopyId, ChangeRange> remainders = new ConcurrentHashMap<>();
  private final BackupState backup = new BackupState();
  private final AtomicLong unnamedCopyCount = new AtomicLong();
  private volatile SealCheck sealCheck = SealCheck.getDefaultInstance();
  private volatile Function<CopyId, Optional<CopyRecord>> tombstoneLookup = _ -> Optional.empty();

  /** Returns the state that {@link #createCheckpoint} captured. */
  public static NamespaceStateMachine fromCheckpoint(List<CopyCheckpoint> copies) {
    NamespaceStateMachine state = new NamespaceStateMachine();
    for (CopyCheckpoint copy : copies) {
      state.putRecord(copy.getRecord());
      if (copy.hasReceipts()) {
        state.putReceipts(copy.getRecord(), copy.getReceipts());
      }
      if (copy.hasRemainder()) {
        state.remainders.put(copy.getRecord().getId(), copy.getRemainder());
      }
    }
    return state;
  }

  public CommandResult apply(NamespaceCommand command) {
    if (command.hasStoreBackup()) {
      return backup.storeBackup(command.getStoreBackup());
    }
    if (command.hasRecordSealCheck()) {
      sealCheck = command.getRecordSealCheck();
      return CommandResult.getDefaultInstance();
    }
    CopyRecord copy = getRecord(command.getCopy());
    CommandResult result =
        backup
            .findEpochViolation(command)
            .map(reason -> CommandResult.newBuilder().setRecord(copy).setRejection(reason).build())
            .orElseGet(() -> new CopyTransitions(copy).applyCommand(command));
    if (result.getRejection().isEmpty()) {
      // Receipts first: a reader that sees a version must find the receipts up to it.
      updateReceipts(command, result.getRecord());
      if (command.getSeal().hasRemainder()) {
        remainders.put(copy.getId(), command.getSeal().getRemainder());
      } else if (command.hasRetire() || command.hasSupersede()) {
        remainders.remove(copy.getId());
      }
      putRecord(result.getRecord());
    }
    return result;
  }

  public SealCheck getSealCheck() {
    return sealCheck;
  }

  public void loadSealCheck(SealCheck checkpoint) {
    sealCheck = checkpoint;
  }

  public BackupState getBackup() {
    return backup;
  }

  /** Returns the backup with at most {@code limit} token ids above {@code afterTokenId}. */
  public ReadBackupResponse.Builder readBackup(String afterTokenId, int limit) {
    return ReadBackupResponse.newBuilder()
        .setBackup(backup.readPage(afterTokenId, limit))
        .setHighestEpoch(getRecords().stream().mapToLong(Copies::getHighestEpoch).max().orElse(0));
  }

  public BackupStatus describeBackup(int featureLevel) {
    return BackupStatus.newBuilder()
        .setFeatureLevel(featureLevel)
        .setHistoryNumber(sealCheck.getHistoryNumber())
        .setUnnamedCopyCount(unnamedCopyCount.get())
        .setConfigurationFingerprint(BackupState.computeFingerprint(backup.getConfiguration()))
        .setRevocationFingerprint(backup.getRevocationFingerprint())
        .setSshKeyChecksum(backup.getSshKeys().getChecksum())
        .build();
  }

  /** Returns the copy's record, whose state is ABSENT if the namespace has none. */
  public CopyRecord getRecord(CopyId id) {
    CopyRecord record = records.get(id);
    if (record == null) {
      record = tombstoneLookup.apply(id).orElseGet(() -> CopyRecord.newBuilder().setId(id).build());
    }
    return record.getState() == CopyState.ABSENT || record.getPurged()
        ? record.toBuilder().setHistoryNumber(sealCheck.getHistoryNumber()).build()
        : record;
  }

  /** Names the store of the DELETED records that this object does not hold. */
  public void setTombstoneLookup(Function<CopyId, Optional<CopyRecord>> lookup) {
    tombstoneLookup = lookup;
  }

  /**
   * Drops a DELETED record that the lookup now finds, unless it has changed. Any thread may call.
   */
  public void evictTombstone(CopyRecord tombstone) {
    records.remove(tombstone.getId(), tombstone);
  }

  /** Returns a live view of all records in id order, without the evicted tombstones. */
  public Collection<CopyRecord> getRecords() {
    return getRecordsAfter(CopyId.getDefaultInstance());
  }

  public Collection<CopyRecord> getRecordsAfter(CopyId id) {
    return Collections.unmodifiableCollection(records.tailMap(id, false).values());
  }

  /** Returns the copy's receipts. For a copy that keeps none, every receipt counts as evicted. */
  public ReceiptLog getReceipts(CopyId id) {
    ReceiptLog receipts = receiptLogs.get(id);
    return receipts != null
        ? receipts
        : new ReceiptLog(ReceiptHistory.newBuilder().setEvictedVersion(Long.MAX_VALUE).build());
  }

  /** Returns the changes after {@code baseVersion} that the Seal of a SEALED copy has stored. */
  public Optional<ChangeRange> findRemainder(CopyId id, long baseVersion) {
    return Optional.ofNullable(remainders.get(id))
        .flatMap(remainder -> Remainders.selectChanges(remainder, baseVersion));
  }

  /** Evicts the receipts that existed at the previous call. Members may do so independently. */
  public void evictOldReceipts() {
    receiptLogs.values().forEach(ReceiptLog::evictOldReceipts);
  }

  /** Like {@link #evictOldReceipts()}, for the copies of one kind. */
  public void evictOldReceipts(ResourceKind kind) {
    streamReceiptLogs(kind).forEach(ReceiptLog::evictOldReceipts);
  }

  /** Like {@link #evictOldReceipts(ResourceKind)}, but each copy keeps its latest receipt. */
  public void evictSupersededReceipts(ResourceKind kind) {
    streamReceiptLogs(kind).forEach(ReceiptLog::evictSupersededReceipts);
  }

  /** Returns the heap that the receipts of one kind of resource take. */
  public long estimateReceiptBytes(ResourceKind kind) {
    return getReceiptTotal(kind).get();
  }

  /** Omits the empty logs, which nearly all copies have, before the costly lookup of the kind. */
  private Stream<ReceiptLog> streamReceiptLogs(ResourceKind kind) {
    return receiptLogs.entrySet().stream()
        .filter(entry -> entry.getValue().estimateHeapBytes() > 0)
        .filter(entry -> getRecord(entry.getKey()).getSpec().getKind() == kind)
        .map(Map.Entry::getValue);
  }

  public List<CopyCheckpoint> createCheckpoint() {
    return List.copyOf(captureCheckpoint().get());
  }

  /**
   * Captures the state without copying the receipts. The supplier's list builds each element when
   * it is read, so that no collection pause has to copy them all. That may be during later calls to
   * {@link #apply}: it omits later receipts, and records any eviction since the capture.
   */
  public Supplier<List<CopyCheckpoint>> captureCheckpoint() {
    List<Supplier<CopyCheckpoint>> copies = new ArrayList<>();
    for (CopyRecord record : records.values()) {
      ReceiptLog receipts = receiptLogs.get(record.getId());
      ChangeRange remainder = remainders.get(record.getId());
      copies.add(
          () -> {
            CopyCheckpoint.Builder copy = CopyCheckpoint.newBuilder().setRecord(record);
            if (receipts != null) {
              copy.setReceipts(receipts.getHistory(record.getVersion()));
            }
            if (remainder != null) {
              copy.setRemainder(remainder);
            }
            return copy.build();
          });
    }
    return () -> new MappedList<>(copies, Supplier::get);
  }

  private void putRecord(CopyRecord record) {
    CopyRecord previous = records.put(record.getId(), record);
    boolean wasUnnamed = previous != null && Copies.needsName(previous);
    if (wasUnnamed != Copies.needsName(record)) {
      unnamedCopyCount.addAndGet(wasUnnamed ? -1 : 1);
    }
  }

  private void updateReceipts(NamespaceCommand command, CopyRecord record) {
    CopyId id = record.getId();
    if (command.hasCreate() || command.hasVerify()) {
      putReceipts(record, command.getVerify().getReceipts());
    } else if (command.hasFastForward() || command.hasFinishFork()) {
      putReceipts(
          record, ReceiptHistory.newBuilder().setEvictedVersion(record.getVersion()).build());
    } else if (command.hasWrite() || command.hasAppend()) {
      ReceiptLog receipts = getReceipts(id);
      Copies.getChanges(command).forEach(change -> receipts.addReceipt(change.getReceipt()));
    } else if (command.hasRetire()
        || command.hasSupersede()
        || record.getState() == CopyState.DELETED) {
      Optional.ofNullable(receiptLogs.remove(id)).ifPresent(ReceiptLog::removeFromTotal);
    }
  }

  private void putReceipts(CopyRecord record, ReceiptHistory history) {
    ReceiptLog receipts = new ReceiptLog(history, getReceiptTotal(record.getSpec().getKind()));
    Optional.ofNullable(receiptLogs.put(record.getId(), receipts))
        .ifPresent(ReceiptLog::removeFromTotal);
  }

  private AtomicLong getReceiptTotal(ResourceKind kind) {
    return receiptBytesByKind.computeIfAbsent(kind, _ -> new AtomicLong());
  }
}
