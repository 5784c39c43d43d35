package dev.mover.coordinator;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.mover.directory.Topology;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.plan.ClusterHealth;
import dev.mover.protocol.plan.MoveOutcome;
import dev.mover.protocol.plan.SweepPolicy;
import dev.mover.protocol.plan.SweepProcedure;
import dev.mover.runtime.concurrent.RequestBatcher;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the old copy of each move of a drain when its retention ends, by the same {@link
 * SweepProcedure} as a sweep. It stores nothing: the directory's SWITCHED moves are its queue. A
 * copy that is kept is tried again at growing intervals, and sweeps report why. Thread-safe.
 */
final class DrainReclaimer {
  static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(DrainReclaimer.class);
  private static final long MIN_RETRY_DELAY_MILLIS = 250;
  private static final long HEALTH_RETRY_DELAY_MILLIS = 1_000;
  private static final long MAX_RETRY_DELAY_MILLIS = Duration.ofHours(1).toMillis();

  /** The deletion follows the end of an obstacle by at most a third of that obstacle's duration. */
  private static final double RETRY_DELAY_FACTOR = 4.0 / 3;

  /** A listing finds the moves that another coordinator has finished. */
  private static final Duration MIN_LISTING_INTERVAL = Duration.ofSeconds(10);

  private static final int LISTING_INTERVAL_FACTOR = 20;
  private static final Duration READ_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_READ_BATCH_SIZE = 1_000;

  private record OldCopy(String resourceId, String moveId, SweepLanes.Demand demand) {
    static OldCopy fromMove(MoveRecord move) {
      return new OldCopy(
          move.getResourceId(),
          move.getId(),
          new SweepLanes.Demand(
              move.getSource().getNamespace().intern(),
              move.getDestination().getNamespace().intern(),
              move.getProgress().getTotalBytes()));
    }
  }

  /** At least {@code retryDelayMillis} follows if this attempt keeps the copy. */
  private record Attempt(OldCopy copy, long dueAtMillis, long retryDelayMillis) {
    /** A copy that was kept may have held up the others. */
    boolean mayShareCalls() {
      return retryDelayMillis == MIN_RETRY_DELAY_MILLIS
          && SweepLanes.SizeClass.fromSize(copy.demand().sizeBytes()) == SweepLanes.SizeClass.SMALL;
    }
  }

  private final ClusterAccess cluster;
  private final SweepPolicy policy;
  private final SweepQueue queue;
  private final RequestBatcher<String, ResourceRecord> resourceReader;
  private volatile ClusterHealth health = ClusterHealth.UNKNOWN;
  private volatile Set<String> ownedNamespaces = Set.of();

  // The monitor guards these fields.
  private boolean isHealthRecent;
  private final Set<String> trackedMoveIds = new HashSet<>();
  private final Queue<Attempt> attempts =
      new PriorityQueue<>(Comparator.comparingLong(Attempt::dueAtMillis));

  // Only the thread that calls listOldCopiesIfDue uses these fields.
  private Set<String> listedNamespaces = Set.of();
  private long nextListingNanos = System.nanoTime();

  DrainReclaimer(ClusterAccess cluster, SweepPolicy policy, SweepQueue queue) {
    this.cluster = cluster;
    this.policy = policy;
    this.queue = queue;
    resourceReader =
        new RequestBatcher<>(cluster::readResources, READ_INTERVAL, MAX_READ_BATCH_SIZE);
  }

  /** Returns whether a drain, and not only a sweep, reclaims the old copy of {@code move}. */
  static boolean isReclaimedByDrain(MoveRecord move) {
    return !move.getDrainId().isEmpty() && move.getState() != MoveRecord.State.DIVERGED;
  }

  /** Takes the namespaces whose latest drain, finished or not, this coordinator owns. */
  void setOwnedNamespaces(Set<String> namespaces) {
    ownedNamespaces = namespaces;
  }

  /**
   * Takes a move that this coordinator has finished. Its records save the first attempt's reads.
   */
  synchronized void acceptOutcome(MoveOutcome outcome) {
    if (!trackMove(outcome.move())) {
      return;
    }
    Attempt attempt = createFirstAttempt(outcome.move());
    if (policy.oldCopyRetention().isZero() && isHealthRecent) {
      startAttempt(attempt, outcome);
    } else {
      attempts.add(attempt);
    }
  }

  /** One thread calls this every {@link #POLL_INTERVAL}. */
  void startDueAttempts() throws IOException {
    synchronized (this) {
      if (!hasDueWork()) {
        isHealthRecent = false;
        return;
      }
    }
    // Heartbeats show a dead member only after seconds, and its copies would stay in quarantine.
    Topology topology = cluster.topology();
    health =
        new ClusterHealth(
            topology.probeNamespaces(topology.getClusterView(), ownedNamespaces::contains));
    long nowMillis = System.currentTimeMillis();
    synchronized (this) {
      isHealthRecent = true;
      while (!attempts.isEmpty() && attempts.element().dueAtMillis() <= nowMillis) {
        startAttempt(attempts.remove(), null);
      }
    }
  }

  /** One thread calls this periodically. */
  void listOldCopiesIfDue() throws IOException {
    Set<String> namespaces = ownedNamespaces;
    boolean isDue =
        !listedNamespaces.containsAll(namespaces)
            || (System.nanoTime() - nextListingNanos >= 0 && hasLeftoverCopies(namespaces));
    if (isDue) {
      Stopwatch listingTime = Stopwatch.createStarted();
      DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
      query.getMovesBuilder().setState(MoveRecord.State.SWITCHED);
      cluster.forEachPage(query, page -> addMoves(page.getMovesList()));
      Duration interval = listingTime.elapsed().multipliedBy(LISTING_INTERVAL_FACTOR);
      nextListingNanos =
          System.nanoTime() + Comparators.max(interval, MIN_LISTING_INTERVAL).toNanos();
    }
    listedNamespaces = namespaces;
  }

  /** A tracked move without a queued attempt has one in progress. */
  private boolean hasDueWork() {
    return trackedMoveIds.size() > attempts.size()
        || (!attempts.isEmpty() && attempts.element().dueAtMillis() <= System.currentTimeMillis());
  }

  private boolean hasLeftoverCopies(Set<String> namespaces) {
    return cluster.topology().getNamespaces().stream()
        .map(NamespaceStatus::getRecord)
        .anyMatch(
            namespace ->
                namespaces.contains(namespace.getName())
                    && namespace.getCopyCount()
                        > namespace.getResourceCount() + namespace.getInboundMoveCount());
  }

  private synchronized void addMoves(List<MoveRecord> moves) {
    for (MoveRecord move : moves) {
      if (trackMove(move)) {
        attempts.add(createFirstAttempt(move));
      }
    }
  }

  private boolean trackMove(MoveRecord move) {
    return move.getState() == MoveRecord.State.SWITCHED
        && isReclaimedByDrain(move)
        && ownedNamespaces.contains(move.getSource().getNamespace())
        && trackedMoveIds.add(move.getId());
  }

  /** A retention of zero has always passed, whatever the skew between the two clocks. */
  private Attempt createFirstAttempt(MoveRecord move) {
    long retentionMillis = policy.oldCopyRetention().toMillis();
    long dueAtMillis = retentionMillis == 0 ? 0 : move.getSwitchedAtMillis() + retentionMillis;
    return new Attempt(OldCopy.fromMove(move), dueAtMillis, MIN_RETRY_DELAY_MILLIS);
  }

  /** The caller holds the monitor. */
  private void startAttempt(Attempt attempt, @Nullable MoveOutcome outcome) {
    OldCopy copy = attempt.copy();
    if (!ownedNamespaces.contains(copy.demand().namespace())) {
      trackedMoveIds.remove(copy.moveId());
    } else if (health.findMissingReport(copy.demand().namespace()).isPresent()) {
      // That keeps every old copy, and waiting for its end needs no call.
      long dueAtMillis = System.currentTimeMillis() + HEALTH_RETRY_DELAY_MILLIS;
      attempts.add(new Attempt(copy, dueAtMillis, attempt.retryDelayMillis()));
    } else {
      var _ =
          queue.submitTask(
              copy.resourceId(),
              copy.demand(),
              () -> {
                runAttempt(attempt, outcome);
                return Optional.empty();
              });
    }
  }

  private void runAttempt(Attempt attempt, @Nullable MoveOutcome outcome) {
    OptionalLong eligibleAtMillis = OptionalLong.of(Long.MAX_VALUE);
    Stopwatch duration = Stopwatch.createStarted();
    try {
      eligibleAtMillis = reclaimCopy(attempt, outcome);
    } catch (IOException e) {
      LOG.debug("move_id={} cannot reclaim its old copy", attempt.copy().moveId(), e);
    } finally {
      finishAttempt(attempt, eligibleAtMillis, duration.elapsed());
    }
  }

  /**
   * Returns empty if nothing remains to do. Otherwise returns when the copy becomes eligible by
   * itself, or {@link Long#MAX_VALUE}.
   */
  private OptionalLong reclaimCopy(Attempt attempt, @Nullable MoveOutcome outcome) throws IOException {
    OldCopy copy = attempt.copy();
    if (!ownedNamespaces.contains(copy.demand().namespace())) {
      return OptionalLong.empty();
    }
    Failpoints.reach("coordinator.reclaimDrainedCopy", copy.resourceId());
    ResourceRecord resource =
        outcome == null ? resourceReader.sendRequest(copy.resourceId()) : outcome.resource();
    // The resource's other copies are left to the sweep.
    List<CopyLocation> locations =
        resource.getCopiesList().stream()
            .filter(location -> location.getRole() == CopyLocation.Role.OLD)
            .filter(location -> location.getMoveId().equals(copy.moveId()))
            .toList();
    SweepProcedure procedure =
        new SweepProcedure(
            resource.toBuilder().clearCopies().addAllCopies(locations).build(),
            outcome == null ? Map.of() : outcome.records(),
            policy,
            health,
            /* dryRun= */ false);
    StepExecutor executor = cluster.executor();
    StepExecutor.runProcedure(
        procedure, attempt.mayShareCalls() ? executor::executeSharedStep : executor::executeStep);
    procedure.getKeptCopies().stream()
        .filter(SweptCopy::getFailedCheck)
        .forEach(
            kept ->
                LOG.info(
                    "move_id={} keeps its old copy for now: {}", copy.moveId(), kept.getReason()));
    return procedure.getKeptCopies().isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(procedure.getRevisit().atMillis());
  }

  private synchronized void finishAttempt(
      Attempt attempt, OptionalLong eligibleAtMillis, Duration duration) {
    if (eligibleAtMillis.isEmpty()) {
      trackedMoveIds.remove(attempt.copy().moveId());
      return;
    }
    long nowMillis = System.currentTimeMillis();
    // An attempt may read the whole copy.
    long delayMillis = Math.max(attempt.retryDelayMillis(), duration.toMillis());
    long atMillis = eligibleAtMillis.getAsLong();
    attempts.add(
        new Attempt(
            attempt.copy(),
            atMillis > nowMillis && atMillis != Long.MAX_VALUE ? atMillis : nowMillis + delayMillis,
            Math.min((long) (delayMillis * RETRY_DELAY_FACTOR), MAX_RETRY_DELAY_MILLIS)));
  }
}
