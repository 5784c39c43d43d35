package dev.mover.coordinator;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.SentPieces;
import dev.mover.protocol.TransferRoundRequest;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.directory.PlacementRules;
import dev.mover.protocol.plan.ClusterWork;
import dev.mover.protocol.plan.DrainAdmission;
import dev.mover.protocol.plan.DrainScheduler;
import dev.mover.protocol.plan.DrainScheduler.Candidate;
import dev.mover.protocol.plan.NamespaceContents;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.ScarceDestinations;
import dev.mover.protocol.plan.SpaceClaims;
import dev.mover.protocol.plan.Step;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link DrainScheduler}. A move that ends begins the next at once. The first candidates
 * are the source's busy copies, and then each page of its listing as it arrives; the directory
 * rejects any that is not the drain's. Whenever the queue is empty after that, the directory lists
 * the remaining resources, and the namespace itself is asked once none remains. The scheduler is
 * guarded by this object's monitor, which is never held during I/O.
 */
final class DrainDriver implements MoveObserver {
  private static final Logger LOG = LoggerFactory.getLogger(DrainDriver.class);
  private static final Duration LISTING_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration LOAD_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TRANSFER_INTERVAL = Duration.ofMillis(250);
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(5);

  private final DrainScheduler scheduler = new DrainScheduler();
  private final ClusterAccess cluster;
  private final MoveRegistry moves;
  private final Map<String, Long> sizesBytes = new ConcurrentHashMap<>();
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final Wakeup wakeup = new Wakeup();
  private volatile DrainRecord drain;
  private volatile boolean stopRequested;
  private boolean hasListedSource;
  private volatile LiveDrain.Limit admissionLimit = LiveDrain.Limit.NONE;
  private final Stopwatch sinceProgress = Stopwatch.createStarted();

  /** The sum of the moved resources and the copied bytes, of which only a change matters. */
  private long progressMark;

  DrainDriver(DrainRecord drain, ClusterAccess cluster, MoveRegistry moves) {
    this.drain = drain;
    this.cluster = cluster;
    this.moves = moves;
    progressMark = drain.getMovedCount() + drain.getMovedBytes();
  }

  /** Returns after {@link #requestStop}. */
  void runDrain() {
    Thread.startVirtualThread(this::followLoad);
    Thread.startVirtualThread(this::followTransfers);
    boolean failing = false;
    while (!stopRequested) {
      try {
        if (isIdle() && admissionLimit == LiveDrain.Limit.NONE) {
          confirmIfEmpty();
        }
        if (needsCandidates()) {
          refillQueue();
        }
        failing = false;
      } catch (IOException e) {
        if (!failing) {
          LOG.warn("Cannot list the resources of {}: {}", drain.getNamespace(), e.getMessage());
        }
        failing = true;
      }
      beginMoves();
      wakeup.awaitSignal(LISTING_INTERVAL);
    }
  }

  synchronized void acceptDrain(DrainAdmission.Decision decision, ClusterWork work) {
    drain = decision.drain();
    admissionLimit = decision.limit();
    // Most drains of a large plan wait, and need neither.
    if (drain.getState() == DrainRecord.State.RUNNING) {
      scheduler.refreshClusterMoves(drain, work.unfinishedMoves());
      scheduler.setClaims(SpaceClaims.computePriorClaims(work, drain));
      scheduler.setScarceDestinations(ScarceDestinations.from(work, drain));
      beginMoves();
    }
  }

  String getNamespace() {
    return drain.getNamespace();
  }

  synchronized LiveDrain describeDrain() {
    return LiveDrain.newBuilder()
        .setLimit(
            drain.getState() == DrainRecord.State.RUNNING
                ? scheduler.findLimit(drain)
                : admissionLimit)
        .setIsStalled(isStalled())
        .build();
  }

  /** Drives a move of this drain, whichever coordinator began it. */
  synchronized void driveMove(MoveRecord move) {
    scheduler.adoptMove(move);
    Stopwatch moveTime = Stopwatch.createStarted();
    moves.startDriver(move, this, () -> finishMove(move.getId(), moveTime.elapsed()));
  }

  void requestStop() {
    stopRequested = true;
  }

  private synchronized boolean needsCandidates() {
    return drain.getState() == DrainRecord.State.RUNNING && !scheduler.hasCandidates();
  }

  private synchronized boolean isIdle() {
    return scheduler.getMoveCount() == 0 && !scheduler.hasCandidates();
  }

  /** The evidence is read after the counts, since only then can no further copy arrive. */
  @VisibleForTesting
  void confirmIfEmpty() throws IOException {
    String namespace = drain.getNamespace();
    // A rebuilt directory may lack the drain. The dispatcher then stops this driver.
    DrainRecord current = cluster.directory().findDrain(namespace).orElse(null);
    if (current == null || !Drains.awaitsConfirmation(current)) {
      return;
    }
    NamespaceContents contents = NamespaceContents.forDrain();
    cluster.storage().listCopies(namespace, ListCopiesRequest.newBuilder(), contents::addRecords);
    ReconcileRequest scan =
        ReconcileRequest.newBuilder().setScanDirectories(true).setSkipDeletions(true).build();
    contents.addScan(cluster.storage().callBulkMethod(namespace, StorageMethods.RECONCILE, scan));
    DirectoryCommand.ConfirmDrain.Builder confirmation =
        DirectoryCommand.ConfirmDrain.newBuilder()
            .setNamespace(namespace)
            .setDrainId(current.getId())
            .setFailureReason(contents.findObstacle().orElse(""));
    cluster
        .directory()
        .execute(DirectoryCommand.newBuilder().setConfirmDrain(confirmation).build());
  }

  private void refillQueue() throws IOException {
    if (!hasListedSource && !drain.getPartial()) {
      streamSourceListing();
      hasListedSource = true;
      return;
    }
    List<Candidate> listed = new ArrayList<>();
    cluster.forEachResource(
        DirectoryQuery.newBuilder().setDrainCandidates(drain.getNamespace()),
        resource ->
            listed.add(
                new Candidate(
                    resource.getId(), resource.getRoute().getEpoch(), 0, resource.getName())));
    if (listed.isEmpty()) {
      return;
    }
    if (!listed.stream().map(Candidate::resourceId).allMatch(sizesBytes::containsKey)) {
      cluster.storage().listCandidates(drain.getNamespace(), Deadline.NONE, this::recordSizes);
    }
    // An operator may have opened a destination just before starting or resuming the drain.
    cluster.topology().refresh();
    listed.replaceAll(
        copy ->
            new Candidate(
                copy.resourceId(),
                copy.epoch(),
                sizesBytes.getOrDefault(copy.resourceId(), 0L),
                copy.name()));
    List<Candidate> candidates = groupByRules(listed);
    List<BusyCopies.BusyCopy> busyCopies = readBusyCopies();
    synchronized (this) {
      scheduler.replaceCandidates(candidates);
      rankCandidates(busyCopies);
    }
  }

  private void streamSourceListing() throws IOException {
    cluster.topology().refresh();
    long movedBytes = drain.getMovedBytes();
    queueBusyCopies();
    // The sizes that need the source's disk follow the known ones.
    boolean isComplete =
        queueListing(Deadline.after(Duration.ZERO))
            || (!stopRequested && queueListing(Deadline.NONE));
    if (isComplete && cluster.isDirectoryUpgraded()) {
      DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
      command
          .getUpdateDrainBuilder()
          .setNamespace(drain.getNamespace())
          .setDrainId(drain.getId())
          .setPlannedBytes(
              movedBytes + sizesBytes.values().stream().mapToLong(Long::longValue).sum());
      cluster.directory().execute(command.build());
    }
  }

  private boolean queueListing(Deadline sizeDeadline) throws IOException {
    return cluster
        .storage()
        .listCandidates(
            drain.getNamespace(),
            sizeDeadline,
            page -> {
              addCandidates(groupByRules(page));
              beginMoves();
              return !stopRequested;
            });
  }

  /** A run has one destination, so it ends at a resource that needs another. */
  private List<Candidate> groupByRules(List<Candidate> candidates) {
    PlacementRules rules = new PlacementRules(cluster.topology().getNamespaces());
    return rules.listPrefixes().isEmpty()
        ? candidates
        : List.copyOf(
            Multimaps.index(candidates, copy -> rules.classifyName(copy.name())).values());
  }

  /** Adds the copies that no earlier listing has had. The directory lists the others again. */
  private synchronized void addCandidates(List<Candidate> candidates) {
    scheduler.addCandidates(
        candidates.stream()
            .filter(copy -> sizesBytes.putIfAbsent(copy.resourceId(), copy.sizeBytes()) == null)
            .toList());
  }

  /** Returns true, so that a listing continues. */
  private boolean recordSizes(List<Candidate> candidates) {
    candidates.forEach(copy -> sizesBytes.put(copy.resourceId(), copy.sizeBytes()));
    return true;
  }

  private void followLoad() {
    for (sleepUninterruptibly(LOAD_INTERVAL); !stopRequested; sleepUninterruptibly(LOAD_INTERVAL)) {
      if (drain.getState() == DrainRecord.State.RUNNING) {
        queueBusyCopies();
      }
      trackProgress();
    }
  }

  private boolean isStalled() {
    return sinceProgress.elapsed().compareTo(STALL_THRESHOLD) > 0;
  }

  /** The rate and the remaining time are measured from the end of the latest wait or stall. */
  private void trackProgress() {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    synchronized (this) {
      long activeBytes = scheduler.sumTransferredBytes();
      long mark = drain.getMovedCount() + drain.getMovedBytes() + activeBytes;
      if (mark == progressMark) {
        return;
      }
      boolean wasStalled = isStalled();
      progressMark = mark;
      sinceProgress.reset().start();
      if (!wasStalled || !cluster.isDirectoryUpgraded()) {
        return;
      }
      command
          .getUpdateDrainBuilder()
          .setNamespace(drain.getNamespace())
          .setDrainId(drain.getId())
          .setActiveBytes(activeBytes)
          .setResetsRateBaseline(true);
    }
    try {
      cluster.directory().execute(command.build());
    } catch (IOException e) {
      LOG.debug("Cannot reset the rate baseline of {}", drain.getNamespace(), e);
    }
  }

  private void followTransfers() {
    SourceLoadMonitor source = new SourceLoadMonitor(cluster, drain.getNamespace());
    for (; !stopRequested; sleepUninterruptibly(TRANSFER_INTERVAL)) {
      if (drain.getState() == DrainRecord.State.RUNNING) {
        source.startPoll(selectCriticalResources());
        adjustTransfers(source.takeIncrease());
      }
    }
  }

  private synchronized List<String> selectCriticalResources() {
    return scheduler.selectCriticalResources();
  }

  private synchronized void adjustTransfers(SentPieces sentPieces) {
    scheduler.recordSentPieces(sentPieces);
    if (cluster.isDirectoryUpgraded()) {
      scheduler
          .planRelocation(drain, cluster.topology().getNamespaces(), sinceStart.elapsed())
          .ifPresent(moves::requestRelocation);
    }
    beginMoves();
  }

  private void queueBusyCopies() {
    List<BusyCopies.BusyCopy> copies = readBusyCopies();
    synchronized (this) {
      if (!drain.getPartial()) {
        addCandidates(Lists.transform(copies, Candidate::from));
      }
      rankCandidates(copies);
      beginMoves();
    }
  }

  /** The load only orders the moves, so a drain continues without it. */
  private List<BusyCopies.BusyCopy> readBusyCopies() {
    try {
      return cluster.storage().listBusyCopies(drain.getNamespace());
    } catch (IOException e) {
      LOG.debug("Cannot read the load of {}", drain.getNamespace(), e);
      return List.of();
    }
  }

  private synchronized void rankCandidates(List<BusyCopies.BusyCopy> copies) {
    Map<String, Double> ratesById = new HashMap<>();
    copies.forEach(
        copy -> ratesById.put(copy.getId().getResourceId(), copy.getRequestsPerSecond()));
    scheduler.setRequestRates(ratesById);
    scheduler.setHeldResources(
        copies.stream()
            .filter(BusyCopies.BusyCopy::getIsHeld)
            .map(copy -> copy.getId().getResourceId())
            .toList());
  }

  private synchronized void beginMoves() {
    List<NamespaceStatus> namespaces = cluster.topology().getNamespaces();
    scheduler.advanceTime(sinceStart.elapsed());
    while (!stopRequested) {
      List<DirectoryCommand> run = scheduler.planRun(drain, namespaces, RandomIds::generateId);
      if (run.isEmpty()) {
        return;
      }
      Thread.startVirtualThread(() -> beginRun(run));
    }
  }

  private void beginRun(List<DirectoryCommand> run) {
    List<Reply> replies =
        cluster
            .executor()
            .executeBatch(
                Lists.transform(run, Step.UpdateDirectory::new),
                TransferRoundRequest::getDefaultInstance);
    if (replies.stream()
        .noneMatch(
            reply ->
                reply instanceof Reply.DirectoryReply(DirectoryResult result)
                    && result.getRejection().isEmpty())) {
      sleepUninterruptibly(RETRY_DELAY);
    }
    synchronized (this) {
      List<MoveRecord> begunMoves = new ArrayList<>();
      for (int index = 0; index < run.size(); index++) {
        scheduler.acceptReply(run.get(index), replies.get(index)).ifPresent(begunMoves::add);
      }
      if (stopRequested) {
        return;
      }
      if (DrainScheduler.isBatch(run)) {
        Stopwatch moveTime = Stopwatch.createStarted();
        moves.startBatch(begunMoves, this, move -> finishMove(move.getId(), moveTime.elapsed()));
      } else {
        begunMoves.forEach(this::driveMove);
      }
      beginMoves();
    }
  }

  private synchronized void finishMove(String moveId, Duration duration) {
    int windowSize = scheduler.getWindowSize();
    scheduler.recordDuration(moveId, duration);
    if (scheduler.getWindowSize() != windowSize) {
      LOG.debug(
          "The drain of {} has a window of {} moves",
          drain.getNamespace(),
          scheduler.getWindowSize());
    }
    scheduler.finishMove(moveId);
    beginMoves();
    if (isIdle()) {
      wakeup.sendSignal();
    }
  }

  @Override
  public synchronized void recordStep(String moveId, Step step, Reply reply, Duration latency) {
    scheduler.recordStep(moveId, reply, latency, sinceStart.elapsed());
    if (reply instanceof Reply.TransferReply) {
      beginMoves();
    }
  }

  @Override
  public TransferRoundRequest getBandwidth() {
    return TransferRoundRequest.newBuilder()
        .setBandwidthGroup(drain.getId())
        .setGroupMaxBytesPerSecond(drain.getMaxBytesPerSecond())
        .build();
  }
}
