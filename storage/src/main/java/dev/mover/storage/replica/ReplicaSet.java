package dev.mover.storage.replica;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import dev.mover.replication.History;
import dev.mover.runtime.failure.Fatal;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.ResourceStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** The replicas of one storage node: one for each copy that is not yet deleted and in the trash. */
public final class ReplicaSet {
  private static final Duration RECENT_PERIOD = Duration.ofSeconds(3);

  private static final int MIN_BULK_DELETION_COUNT = 64;

  /** Longer than the stalls of a drain on a slow disk. */
  private static final Duration MAX_BULK_DELETION_GAP = Duration.ofSeconds(10);

  /** Counts the deletions since the last {@link #MAX_BULK_DELETION_GAP} without one. */
  private final AtomicLong consecutiveDeletionCount = new AtomicLong();

  private volatile long lastDeletionNanos = System.nanoTime() - RECENT_PERIOD.toNanos();
  private final ReplicaContext context;
  private final Map<CopyId, Replica> replicas = new ConcurrentHashMap<>();
  private final RestoreMarkers restoreMarkers;
  private volatile IntSupplier applyingTerm = () -> 0;

  public ReplicaSet(
      ReplicaLayout layout,
      List<ResourceStore> stores,
      ChangeLog log,
      PayloadFiles payloads,
      DiskSpace diskSpace,
      BooleanSupplier memberReadiness)
      throws IOException {
    ReplicaUpgrade.upgradeReplicas(layout, stores);
    RestoreTransaction.recoverTransactions(layout);
    restoreMarkers = new RestoreMarkers(layout);
    context =
        new ReplicaContext(
            layout,
            Maps.uniqueIndex(stores, ResourceStore::getKind),
            new IncompleteMarkers(layout),
            log,
            payloads,
            diskSpace,
            memberReadiness,
            ConcurrentHashMap.newKeySet(),
            ConcurrentHashMap.newKeySet(),
            ConcurrentHashMap.newKeySet());
  }

  /**
   * Must precede the first restore and the first change.
   *
   * @param currentTerm the member's Raft term
   * @param applyingTerm the term of the entry that the apply thread is applying
   */
  public void setTermSuppliers(
      IntSupplier currentTerm, IntSupplier applyingTerm, IntFunction<History> historyOfTerm) {
    restoreMarkers.setTermSupplier(currentTerm, historyOfTerm);
    this.applyingTerm = applyingTerm;
  }

  DiskSpace getDiskSpace() {
    return context.diskSpace();
  }

  public Optional<Replica> findReplica(CopyId id) {
    return Optional.ofNullable(replicas.get(id));
  }

  public Replica getReplica(CopyId id) throws ReplicaUnavailableException {
    return findReplica(id).orElseThrow(() -> new ReplicaUnavailableException(id, "it is deleted"));
  }

  /**
   * Returns the replica of the copy. If the log has not yet recorded the copy on this member, the
   * replica's record is ABSENT.
   */
  public Replica getOrAddReplica(CopyRecord copy) {
    return replicas.computeIfAbsent(
        copy.getId(),
        id -> {
          Replica replica =
              new Replica(
                  context, CopyRecord.newBuilder().setId(id).setSpec(copy.getSpec()).build());
          replica.getRewriter().loadHistory(restoreMarkers);
          return replica;
        });
  }

  public Collection<Replica> getReplicas() {
    return Collections.unmodifiableCollection(replicas.values());
  }

  public List<Replica> getFaultyReplicas() {
    return List.copyOf(context.faultyReplicas());
  }

  /** Returns the replicas of current copies that cannot serve until a restore or repair ends. */
  public List<Replica> listUnavailableReplicas() {
    return Stream.concat(
            context.faultyReplicas().stream().filter(replica -> !replica.getState().isUsable()),
            context.rewrittenReplicas().stream())
        .filter(replica -> Copies.isCurrent(replica.getRecord()))
        .distinct()
        .toList();
  }

  /** Moves the replica's directory to where its state requires it. */
  public void relocateReplica(Replica replica) throws IOException {
    boolean isDeleted = replica.getRecord().getState() == CopyState.DELETED;
    replica.relocate();
    if (isDeleted) {
      restoreMarkers.removeMarkerIf(replica.getId(), () -> true);
      replicas.remove(replica.getId(), replica);
      boolean isConsecutive = hasDeletionWithin(MAX_BULK_DELETION_GAP);
      consecutiveDeletionCount.updateAndGet(count -> isConsecutive ? count + 1 : 1);
      lastDeletionNanos = System.nanoTime();
    }
  }

  /**
   * Moves the replica to the trash and passes it the record {@code deleted}, if its files pass
   * {@code condition} while nothing uses them. Returns whether it did.
   */
  public boolean deleteReplicaIf(
      Replica replica, CopyRecord deleted, ReplicaLayout.DirectoryCondition condition)
      throws IOException {
    replica.runExclusively(
        () -> {
          replica.closeWritableFiles();
          if (context.layout().moveToTrashIf(replica.getId(), condition)) {
            replica.advance(deleted, List.of());
          }
        });
    return replica.getRecord().getState() == CopyState.DELETED;
  }

  boolean hasRecentDeletion() {
    return hasDeletionWithin(RECENT_PERIOD);
  }

  private boolean hasDeletionWithin(Duration period) {
    return System.nanoTime() - lastDeletionNanos < period.toNanos();
  }

  /** Returns whether many copies are being deleted, as in a drain. */
  public boolean isDeletingInBulk() {
    return hasDeletionWithin(MAX_BULK_DELETION_GAP)
        && consecutiveDeletionCount.get() >= MIN_BULK_DELETION_COUNT;
  }

  public RestoreTransaction beginRestoreTransaction() {
    return new RestoreTransaction(context);
  }

  public ReplicaLayout getLayout() {
    return context.layout();
  }

  /** Passes a committed record, and the changes that led to it, to the copy's replica. */
  @CanIgnoreReturnValue
  public Replica advanceReplica(CopyRecord record, List<Change> changes) {
    Replica replica = getOrAddReplica(record);
    ReplicaHistory history = replica.getRewriter().getHistory();
    if (!changes.isEmpty() && restoreMarkers.hasMarker(record.getId())) {
      try {
        history.invalidateLostWrites(applyingTerm.getAsInt());
      } catch (IOException e) {
        throw Fatal.halt("cannot update the restore marker of " + replica.getPath(), e);
      }
    }
    replica.advance(record, changes);
    history.removeMarkerIfReached();
    return replica;
  }

  public List<Replica> getOpenReplicas() {
    return List.copyOf(context.openReplicas());
  }
}
