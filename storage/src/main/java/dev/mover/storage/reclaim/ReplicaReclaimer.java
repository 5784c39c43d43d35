package dev.mover.storage.reclaim;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.ReclaimRules;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.FileTree;
import dev.mover.runtime.file.OpenFiles;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaLayout;
import dev.mover.storage.replica.ReplicaScan;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Unlinks this member's replicas of DELETED copies. Thread-safe.
 *
 * <ol>
 *   <li>A replica of an old copy is checked again, and kept unless {@link ReclaimRules#mayUnlink}.
 *       The deletion waits while one of its files is open for writing.
 *   <li>The directory is renamed into the trash and unlinked.
 *   <li>The tombstone is stored. From then on no record explains files at the replica's path, even
 *       during redo, so they are never deleted.
 * </ol>
 *
 * <p>After a crash before the last step, the checkpoint or the log starts the deletion again.
 */
public final class ReplicaReclaimer {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaReclaimer.class);

  /** For each batch. The files' metadata is usually cached, and more threads only contend. */
  private static final int CONCURRENCY = 4;

  /** Bounds the time between a replica's last check and its unlink. */
  private static final int MAX_BATCH_SIZE = 256;

  private final ReplicaSet replicas;
  private final ReplicaLayout layout;
  private final InspectionService inspector;
  private final NamespaceState state;
  private final DiskTasks diskTasks;
  private final KeptReplicaLog keptReplicaLog;
  private final Map<CopyId, CompletableFuture<Void>> runningDeletions = new ConcurrentHashMap<>();
  private final Map<CopyId, KeptReplica> keptReplicas = new ConcurrentHashMap<>();

  /** A replica that failed its last check under {@code record}. Resolve changes the record. */
  private record KeptReplica(CopyRecord record, String detail) {}

  private interface Action {
    void run() throws IOException;
  }

  public ReplicaReclaimer(
      ReplicaSet replicas,
      ReplicaLayout layout,
      InspectionService inspector,
      NamespaceState state,
      DiskTasks diskTasks,
      KeptReplicaLog keptReplicaLog) {
    this.diskTasks = diskTasks;
    this.keptReplicaLog = keptReplicaLog;
    this.replicas = replicas;
    this.layout = layout;
    this.inspector = inspector;
    this.state = state;
  }

  /** Empties the trash, and finishes every deletion that is not deferred. */
  public void finishAllDeletions() throws IOException {
    runUntilStall("trash", layout::emptyTrash);
    for (List<CopyId> batch :
        Iterables.partition(state.getPendingDeletions().keySet(), MAX_BATCH_SIZE)) {
      finishDeletions(batch);
    }
  }

  /** Returns once each DELETED copy among {@code ids} is unlinked, kept or deferred. */
  void finishDeletions(List<CopyId> ids) throws IOException {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    List<CompletableFuture<Void>> concurrentDeletions = new ArrayList<>();
    List<CopyId> claimedIds = new ArrayList<>();
    for (CopyId id : ids) {
      if (state.getPendingDeletions().containsKey(id)) {
        CompletableFuture<Void> running = runningDeletions.putIfAbsent(id, completion);
        if (running == null) {
          claimedIds.add(id);
        } else {
          concurrentDeletions.add(running);
        }
      }
    }
    try {
      if (!claimedIds.isEmpty()) {
        runUntilStall(
            completion,
            () -> {
              try {
                deleteReplicas(claimedIds);
              } finally {
                claimedIds.forEach(runningDeletions::remove);
              }
            });
      }
    } finally {
      completion.complete(null);
    }
    concurrentDeletions.forEach(CompletableFuture::join);
  }

  /** What {@code action} has not finished at a stall counts as deferred. */
  private void runUntilStall(Object key, Action action) throws IOException {
    try {
      var _ =
          diskTasks
              .startTask(
                  key,
                  () -> {
                    action.run();
                    return key;
                  })
              .awaitResult();
    } catch (DiskTasks.StallException e) {
      LOG.warn("A deletion is deferred, because {}", e.getMessage());
    }
  }

  /**
   * Reports a copy whose deletion is unfinished: MODIFIED if its replica is kept. Returns empty for
   * any other copy.
   */
  Optional<ReplicaReport> reportPendingDeletion(CopyId id) throws IOException {
    if (!state.getPendingDeletions().containsKey(id)) {
      return Optional.empty();
    }
    KeptReplica kept = keptReplicas.get(id);
    if (kept == null) {
      throw new ReplicaUnavailableException(id, "it is not unlinked yet");
    }
    return Optional.of(
        inspector.recheckReplica(replicas.getReplica(id)).report().toBuilder()
            .setCondition(ReplicaReport.Condition.MODIFIED)
            .setDetail(kept.detail())
            .build());
  }

  /** Returns why each kept replica failed its last check. */
  Map<CopyId, String> listKeptReplicas() {
    return Map.copyOf(Maps.transformValues(keptReplicas, KeptReplica::detail));
  }

  private void deleteReplicas(List<CopyId> ids) throws IOException {
    Queue<CopyRecord> trashedCopies = new ConcurrentLinkedQueue<>();
    ParallelTasks.runAll(
        ids,
        CONCURRENCY,
        id -> {
          CopyRecord record = state.getPendingDeletions().get(id);
          try {
            if (record != null && moveToTrash(record)) {
              trashedCopies.add(record);
            }
          } catch (ReplicaUnavailableException e) {
            LOG.debug("Deletion is deferred", e);
          } catch (IOException e) {
            LOG.warn("The deletion of {} is deferred: {}", Copies.formatId(id), e.toString());
          }
        });
    if (!trashedCopies.isEmpty()) {
      Set<CopyId> remainingIds =
          layout.unlinkReplicas(trashedCopies.stream().map(CopyRecord::getId).toList());
      state.completeDeletions(
          trashedCopies.stream().filter(copy -> !remainingIds.contains(copy.getId())).toList());
    }
  }

  /** Returns whether the copy has no replica outside the trash. */
  private boolean moveToTrash(CopyRecord record) throws IOException {
    Replica replica = replicas.findReplica(record.getId()).orElse(null);
    if (replica == null) {
      return true;
    }
    if (replica.getRecord().getState() != CopyState.DELETED
        && !deleteIfUnmodified(replica, record)) {
      return false;
    }
    replicas.relocateReplica(replica);
    inspector.dropReport(record.getId());
    return true;
  }

  private boolean deleteIfUnmodified(Replica replica, CopyRecord record) throws IOException {
    KeptReplica kept = keptReplicas.get(record.getId());
    if (kept != null
        && kept.record().getResolvedReportsList().equals(record.getResolvedReportsList())) {
      keptReplicaLog.logIfAbsent(record, kept.detail());
      return false;
    }
    keptReplicas.remove(record.getId());
    Failpoints.reach("storage.beforeRecheck", record.getId().getResourceId());
    Optional<InspectionService.StampedReport> last = inspector.findLastReport(replica.getId());
    if (last.isPresent() && deleteIfPermitted(replica, record, last.get())) {
      return true;
    }
    // No check could justify the deletion while a writer remains, so none reads the files.
    ReplicaScan scan = ReplicaScan.take(replica);
    if (scan.writers() == OpenFiles.Writers.SOME) {
      checkNoWriter(scan.tree().orElseThrow());
    }
    // A check that has to flush the replica outdates its own stamp. The second one does not.
    for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
      InspectionService.StampedReport checked = inspector.recheckReplica(replica);
      if (deleteIfPermitted(replica, record, checked)) {
        return true;
      }
      if (checked.report().getCondition() == ReplicaReport.Condition.UNREACHABLE) {
        return false;
      }
      if (!ReclaimRules.mayUnlink(record, checked.report())) {
        keepReplica(replica, record, checked.report());
        return false;
      }
    }
    return false;
  }

  private boolean deleteIfPermitted(
      Replica replica, CopyRecord record, InspectionService.StampedReport checked)
      throws IOException {
    return ReclaimRules.mayUnlink(record, checked.report())
        && replicas.deleteReplicaIf(
            replica,
            record,
            files -> {
              checkNoWriter(files);
              return checked.stamp().matches(files);
            });
  }

  /** A write through a descriptor that is already open would follow the comparison of the stamp. */
  private static void checkNoWriter(FileTree tree) throws IOException {
    for (FileTree.Entry entry : tree.entries()) {
      if (entry.isRegularFile()
          && OpenFiles.findWriters(tree.getPath(entry)) == OpenFiles.Writers.SOME) {
        throw new IOException("a process has " + entry.path() + " open for writing");
      }
    }
  }

  private void keepReplica(Replica replica, CopyRecord record, ReplicaReport report)
      throws IOException {
    String detail =
        "it changed after the deletion of the copy was decided: "
            + (report.getDetail().isEmpty() ? "its digest differs" : report.getDetail());
    replicas.advanceReplica(record.toBuilder().setState(CopyState.DIVERGED).build(), List.of());
    inspector.dropReport(record.getId());
    keptReplicas.put(record.getId(), new KeptReplica(record, detail));
    keptReplicaLog.logIfAbsent(record, detail);
    replicas.relocateReplica(replica);
    LOG.warn("Keeping {}, because {}", replica.getPath(), detail);
  }
}
