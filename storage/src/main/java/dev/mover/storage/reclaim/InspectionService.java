package dev.mover.storage.reclaim;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.InspectRequest;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.replica.ReplicaFault;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ProgressMonitor;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.FileTree;
import dev.mover.storage.peer.InspectReplicaRequest.Walk;
import dev.mover.storage.replica.FileStamp;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaHandle;
import dev.mover.storage.replica.ReplicaScan;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.replica.ReplicaUnavailableException;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Reports what this member finds in the files of a copy. */
public final class InspectionService {
  /** A report about an old copy, and the stamp of its files from before they were read. */
  record StampedReport(ReplicaReport report, FileStamp stamp) {}

  /** Throws unless the replica is intact. */
  private interface Check {
    void fillReport(ReplicaReport.Builder report) throws IOException;
  }

  private final String nodeId;
  private final ReplicaSet replicas;
  private final Map<CopyId, StampedReport> lastReports = new ConcurrentHashMap<>();

  private final LoadingCache<CopyId, Lock> checkLocks =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new ReentrantLock()));

  public InspectionService(String nodeId, ReplicaSet replicas) {
    this.nodeId = nodeId;
    this.replicas = replicas;
  }

  /** Returns whether {@link #inspectReplica} would verify files. */
  boolean readsFiles(InspectRequest request, Walk walk) {
    return request.getDepth() != InspectRequest.Depth.LOCATION
        && walk != Walk.NO_CHECK
        && replicas.findReplica(request.getCopy()).isPresent();
  }

  boolean isOldCopy(CopyId id) {
    return replicas
        .findReplica(id)
        .filter(replica -> replica.getRecord().hasSuccessor())
        .isPresent();
  }

  ReplicaReport inspectReplica(InspectRequest request, Walk walk) throws IOException {
    Replica replica = replicas.findReplica(request.getCopy()).orElse(null);
    if (replica == null) {
      return ReplicaReport.newBuilder()
          .setNodeId(nodeId)
          .setCondition(ReplicaReport.Condition.MISSING)
          .setHasNoFiles(!replicas.getLayout().hasEntry(request.getCopy()))
          .build();
    }
    CopyState state = replica.getRecord().getState();
    boolean precedesDeletion =
        (state == CopyState.QUARANTINED || state == CopyState.DIVERGED)
            && request.getDepth() != InspectRequest.Depth.LOCATION;
    if (!precedesDeletion) {
      return createReport(
          replica, request.getDepth(), report -> checkReplica(replica, request, walk, report));
    }
    ReplicaReport report = createStampedReport(replica, request.getDepth()).report();
    // If every member lacks the last changes, as after a full disk, no repair ever ends.
    return report.getCondition() == ReplicaReport.Condition.UNREACHABLE
            && replica.getFault().filter(fault -> !fault.isCorruption()).isPresent()
        ? reportFlushedVersion(replica, report)
        : report;
  }

  /** Returns the last report about an old copy, if a change since then would alter its stamp. */
  Optional<StampedReport> findLastReport(CopyId id) {
    return Optional.ofNullable(lastReports.get(id));
  }

  void dropReport(CopyId id) {
    lastReports.remove(id);
  }

  /**
   * Reports the replica of a DELETED old copy as it is now. Every byte is read, unless the stamp of
   * the last report shows that none has changed.
   */
  StampedReport recheckReplica(Replica replica) throws IOException {
    StampedReport last = lastReports.get(replica.getId());
    if (last != null
        && Files.exists(replica.getPath())
        && last.stamp().matches(FileTree.read(replica.getPath()))) {
      return last;
    }
    StampedReport checked = createStampedReport(replica, InspectRequest.Depth.CONTENT);
    if (checked.report().getCondition() != ReplicaReport.Condition.UNREACHABLE
        || replica.getFault().isEmpty()) {
      return checked;
    }
    // It awaits a repair, but the other members may have unlinked their replicas.
    return new StampedReport(reportFlushedVersion(replica, checked.report()), checked.stamp());
  }

  /** A replica that is unmodified at its own version holds nothing to lose. */
  private static ReplicaReport reportFlushedVersion(Replica replica, ReplicaReport failed)
      throws IOException {
    replica.getRewriter().verifyFlushedVersion();
    boolean isCorrupt = replica.getState().isCorrupt();
    return failed.toBuilder()
        .setCondition(
            isCorrupt ? ReplicaReport.Condition.MODIFIED : ReplicaReport.Condition.MISSING)
        .setDetail(replica.getFault().map(ReplicaFault::detail).orElse(failed.getDetail()))
        .build();
  }

  /** Concurrent checks of one replica take turns, so that the second can use the first's stamp. */
  private StampedReport createStampedReport(Replica replica, InspectRequest.Depth depth)
      throws IOException {
    Lock lock = checkLocks.getUnchecked(replica.getId());
    try (var _ = ProgressMonitor.beginWait()) {
      lock.lock();
    }
    try {
      return checkAndStamp(replica, depth);
    } finally {
      lock.unlock();
    }
  }

  private StampedReport checkAndStamp(Replica replica, InspectRequest.Depth depth)
      throws IOException {
    replicas.relocateReplica(replica);
    ReplicaScan scan = ReplicaScan.take(replica);
    FileStamp stamp = scan.stamp();
    StampedReport checked =
        new StampedReport(
            createReport(replica, depth, report -> checkOldCopy(replica, depth, scan, report)),
            stamp);
    lastReports.remove(replica.getId());
    if (stamp.isSettled()
        && checked.report().getCondition() != ReplicaReport.Condition.UNREACHABLE) {
      lastReports.put(replica.getId(), checked);
    }
    return checked;
  }

  private ReplicaReport createReport(Replica replica, InspectRequest.Depth depth, Check check)
      throws IOException {
    ReplicaReport.Builder report = ReplicaReport.newBuilder().setNodeId(nodeId);
    // A repair can end during the check, whose finding would then count as a modification.
    boolean awaitsRepair = replica.getRecord().hasSuccessor() && replica.needsRepair();
    try {
      replicas.relocateReplica(replica);
      runCheck(replica, check, report, awaitsRepair);
      report.setCondition(ReplicaReport.Condition.INTACT);
    } catch (CorruptCopyException | ReplicaUnavailableException e) {
      report
          .setCondition(
              awaitsRepair
                  ? ReplicaReport.Condition.UNREACHABLE
                  : replica.getState().classifyFailedInspection(replica.hasDirectory()))
          .setDetail(String.valueOf(e.getMessage()));
    }
    if (replica.getRecord().getState() == CopyState.DIVERGED
        && depth != InspectRequest.Depth.LOCATION
        && DurableFiles.isDirectory(replica.getPath())) {
      report.setFingerprint(DivergenceService.computeFingerprint(replica));
    }
    return report.setPath(replica.getPath().toAbsolutePath().toString()).build();
  }

  private static void runCheck(
      Replica replica, Check check, ReplicaReport.Builder report, boolean awaitsRepair)
      throws IOException {
    try {
      check.fillReport(report);
    } catch (IOException e) {
      Failpoints.reach("storage.afterFailedCheck");
      throw awaitsRepair ? e : replica.reportReadFailure(e);
    }
  }

  /** Checks a replica whose deletion does not follow from this report. */
  private static void checkReplica(
      Replica replica, InspectRequest request, Walk walk, ReplicaReport.Builder report)
      throws IOException {
    InspectRequest.Depth depth = request.getDepth();
    boolean isOld = replica.getRecord().hasSuccessor();
    boolean isReadBack =
        depth == InspectRequest.Depth.CONTENT
            && walk != Walk.ONLY
            && walk != Walk.NO_CHECK
            && !isOld;
    if (depth != InspectRequest.Depth.LOCATION) {
      BackgroundScheduler.PROCESS.awaitMetadataRead();
    }
    FileStamp stamp = isReadBack ? replica.getVolumeStamp().beginCheck() : FileStamp.UNKNOWN;
    try (ReplicaHandle handle = replica.acquireHandle()) {
      CopyStore store = handle.getStore();
      describeStore(replica, store, depth, report);
      if (walk == Walk.NO_CHECK) {
        return;
      } else if (walk == Walk.ONLY) {
        store.findUnwalkedContent().ifPresent(report::setUnwalkedContentId);
        walkObjects(store);
      } else if (depth != InspectRequest.Depth.LOCATION) {
        Failpoints.reach("storage.verifyReplica");
        store.verify(depth == InspectRequest.Depth.CONTENT);
        if (isOld) {
          store.verifyOverwrittenData();
          report.setRefsHash(store.hashRefs());
        } else if (isReadBack) {
          // The sweep deletes an old copy, and a repair overwrites a replica, on this report.
          verifyLinks(
              store, request.getAcceptsWalkResults() && replica.getFault().isEmpty(), walk, report);
          replica.getVolumeStamp().finishCheck(stamp, report.getVersion());
        }
      }
    }
  }

  private static void checkOldCopy(
      Replica replica, InspectRequest.Depth depth, ReplicaScan scan, ReplicaReport.Builder report)
      throws IOException {
    if (scan.tree().stream()
        .anyMatch(tree -> tree.entries().stream().anyMatch(FileTree.Entry::isRootLink))) {
      throw new CorruptCopyException("another program has replaced its directory with a link");
    }
    FileStamp stamp = replica.getVolumeStamp().beginCheck();
    try (ReplicaHandle handle = replica.acquireHandle()) {
      CopyStore store = handle.getStore();
      describeStore(replica, store, depth, report);
      Failpoints.reach("storage.verifyReplica");
      boolean checksContent = depth == InspectRequest.Depth.CONTENT;
      boolean isUnchanged =
          replica.getVolumeStamp().isUnchangedSinceCheck(scan, report.getVersion());
      if (checksContent || !isUnchanged) {
        Failpoints.reach("storage.rereadOldCopy");
      }
      if (checksContent) {
        store.verify(true);
      }
      FileTree files = scan.tree().isPresent() ? scan.tree().get() : listFiles(replica, store);
      report.setRefsHash(store.verifyOldCopy(files, checksContent || isUnchanged));
      if (!isUnchanged) {
        // Reclaim is repeated after a change of leader, or while the current copy is incomplete.
        replica.getVolumeStamp().finishCheck(stamp, report.getVersion());
      }
    }
  }

  /** Follows a scan that failed. The store reports a missing directory as damage, or creates it. */
  private static FileTree listFiles(Replica replica, CopyStore store) throws IOException {
    store.verify(false);
    return FileTree.read(replica.getPath());
  }

  private static void describeStore(
      Replica replica, CopyStore store, InspectRequest.Depth depth, ReplicaReport.Builder report)
      throws IOException {
    VersionedDigest storeState = store.getVersionedDigest();
    if (depth == InspectRequest.Depth.LOCATION || !canVerifyUnflushed(replica)) {
      replica.flushWithoutWaiting();
    }
    report
        .setVersion(storeState.version())
        .setDigest(storeState.digest().toBytes())
        .setRepackedVersion(store.getRepackedVersion())
        .setSizeBytes(store.getSizeBytes());
  }

  private static void verifyLinks(
      CopyStore store, boolean acceptsResults, Walk walk, ReplicaReport.Builder report)
      throws IOException {
    if (!acceptsResults) {
      walkObjects(store);
      return;
    }
    Optional<ByteString> contentId = store.findUnwalkedContent();
    if (walk == Walk.DEFERRED) {
      contentId.ifPresent(report::setUnwalkedContentId);
    } else if (contentId.isPresent()) {
      walkObjects(store);
    }
  }

  private static void walkObjects(CopyStore store) throws IOException {
    Failpoints.reach("storage.walkObjects");
    store.verifyStructure();
  }

  /** The files are compared with their flushed version; the log holds the changes after it. */
  private static boolean canVerifyUnflushed(Replica replica) {
    CopyRecord record = replica.getRecord();
    return Copies.isCurrent(record)
        ? replica.getFlushedVersion() >= 0
        : record.getState() == CopyState.QUARANTINED && replica.canDeferFlush();
  }
}
