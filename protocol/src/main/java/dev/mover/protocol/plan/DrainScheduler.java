package dev.mover.protocol.plan;

import dev.mover.protocol.BusyCopies;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DirectoryCommand.FailDrainResource;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.SentPieces;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.PlacementRules;
import dev.mover.protocol.directory.Redundancy;
import dev.mover.protocol.namespace.Copies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which resource of the {@link DrainQueue} a drain moves next, when, and where. A large
 * move needs room in the {@link DrainByteWindow}, and all but a {@linkplain DrainMove#isBulk bulk}
 * one in the {@link DrainWindow}, so that bytes and small moves never wait for each other. Idle
 * small resources leave in runs to one destination, which share their calls, entries and syncs. The
 * directory enforces the concurrency when it applies BeginMove, so concurrent schedulers cannot
 * exceed it. The cost of a decision does not depend on the number of small moves. Not thread-safe.
 */
public final class DrainScheduler {
  /**
   * A resource whose current copy, with {@code epoch}, is in the drained namespace.
   *
   * @param name only chooses the destination; the directory checks the current name
   */
  public record Candidate(String resourceId, long epoch, long sizeBytes, String name) {
    public static Candidate from(CopyRecord copy, long sizeBytes) {
      return new Candidate(
          copy.getId().getResourceId(),
          copy.getId().getEpoch(),
          sizeBytes,
          copy.getAttributes().getName());
    }

    public static Candidate from(BusyCopies.BusyCopy copy) {
      return new Candidate(
          copy.getId().getResourceId(),
          copy.getId().getEpoch(),
          copy.getSizeBytes(),
          copy.getName());
    }
  }

  /**
   * The placement among the {@code permitted} ones of {@code namespaces}.
   *
   * @param olderNames those with a lower feature level than the source, which refuse a resource
   *     that uses the source's
   */
  private record Targets(
      List<NamespaceStatus> namespaces,
      List<String> requestedNames,
      List<NamespaceStatus> permitted,
      Set<String> olderNames,
      Placement placement) {
    /** Returns at least 1. */
    int countAvailable() {
      return (int) Math.max(1, permitted.stream().filter(NamespaceStatus::getAvailable).count());
    }
  }

  /**
   * Free space and availability are reported seconds late, so a resource fails only when this many
   * listings have found no destination for it.
   */
  static final int MAX_PLACEMENT_ATTEMPTS = 40;

  static final String NO_SPACE_REASON = "no available destination has space for ";
  static final String NO_LABELS_REASON =
      "no open destination has the labels that a placement rule requires";

  /** A move that is neither small nor bulk shares no call, and occupies threads of the source. */
  static final int MAX_MEDIUM_MOVE_COUNT = 128;

  private static final int MAX_RUN_LENGTH = 64;
  private static final long MAX_RUN_BYTES = 4 << 20;

  /** What each further move adds to the duration of a run on slow nodes, without any queueing. */
  private static final Duration RUN_MEMBER_DURATION = Duration.ofMillis(10);

  /** The window holds one run for each destination, within these bounds. */
  private static final int MIN_CONCURRENT_RUN_COUNT = 4;

  private static final int MAX_CONCURRENT_RUN_COUNT = 16;

  /** A drain with held writes starts with the window that another has at this age. */
  private static final Duration HELD_START_AGE = Duration.ofMillis(2_250);

  private final Map<String, Integer> placementAttemptsById = new HashMap<>();
  private final DrainQueue queue = new DrainQueue();
  private final DrainWindow window = new DrainWindow();
  private final DrainByteWindow byteWindow = new DrainByteWindow();
  private final DrainDestinations destinations = new DrainDestinations();
  private final DrainRelocations relocations = new DrainRelocations();
  private final Map<String, DrainMove> movesById = new HashMap<>();
  private final Set<String> assignedResourceIds = new HashSet<>();
  private final Map<String, Candidate> largeCandidatesByMoveId = new HashMap<>();
  private final Set<String> heldResourceIds = new HashSet<>();
  private int bulkMoveCount;

  /** Set when a whole run fits, and cleared when no further move does. */
  private boolean isFillingWindow;

  private Set<String> otherDrainsDestinations = Set.of();
  private ScarceDestinations scarceDestinations = ScarceDestinations.NONE;
  private @Nullable Targets targets;

  /** Replaces the queue. Resources with an assigned move are left out. */
  public void replaceCandidates(Collection<Candidate> candidates) {
    queue.clear();
    targets = null;
    addCandidates(candidates);
  }

  /** Adds those of {@code candidates} that are neither queued nor assigned. */
  public void addCandidates(Collection<Candidate> candidates) {
    candidates.stream()
        .filter(candidate -> !assignedResourceIds.contains(candidate.resourceId()))
        .forEach(queue::add);
  }

  /** Ranks the queued resources among {@code requestRatesById} before all others. */
  public void setRequestRates(Map<String, Double> requestRatesById) {
    queue.setRequestRates(requestRatesById);
  }

  /**
   * Takes the queued resources whose writes a full source holds. Their clients' wait matters more
   * than the drain's tail, and more than a slow start.
   */
  public void setHeldResources(Collection<String> resourceIds) {
    heldResourceIds.retainAll(assignedResourceIds);
    heldResourceIds.addAll(resourceIds);
    if (!resourceIds.isEmpty()) {
      window.advanceTime(HELD_START_AGE);
    }
  }

  /** Takes every unfinished move of the cluster. Call this about once a second. */
  public void refreshClusterMoves(DrainRecord drain, List<MoveRecord> unfinishedMoves) {
    List<MoveRecord> otherMoves =
        unfinishedMoves.stream()
            .filter(move -> Moves.isOpen(move) && !move.getDrainId().equals(drain.getId()))
            .toList();
    destinations.refreshOtherMoves(otherMoves);
    otherDrainsDestinations =
        otherMoves.stream()
            .filter(move -> !move.getDrainId().isEmpty())
            .map(move -> move.getDestination().getNamespace())
            .collect(Collectors.toSet());
    targets = null;
  }

  /** Takes the space that the drain must leave to others, by namespace. */
  public void setClaims(Map<String, Long> claimedBytesByName) {
    destinations.setClaims(claimedBytesByName);
    targets = null;
  }

  public void setScarceDestinations(ScarceDestinations scarce) {
    scarceDestinations = scarce;
  }

  /** Returns the bytes that the unfinished moves have transferred. */
  public long sumTransferredBytes() {
    return movesById.values().stream().mapToLong(DrainMove::getTransferredBytes).sum();
  }

  /** Returns why a running drain begins no further move. */
  public LiveDrain.Limit findLimit(DrainRecord drain) {
    if (!placementAttemptsById.isEmpty() && movesById.isEmpty()) {
      return LiveDrain.Limit.DESTINATION_SPACE;
    }
    if (movesById.isEmpty()) {
      return LiveDrain.Limit.NONE;
    }
    if (drain.getMaxBytesPerSecond() > 0 && !largeCandidatesByMoveId.isEmpty()) {
      return LiveDrain.Limit.BANDWIDTH;
    }
    if (queue.isEmpty()) {
      return LiveDrain.Limit.LAST_MOVES;
    }
    if (getMoveCount() >= drain.getConcurrency()) {
      return LiveDrain.Limit.CONCURRENCY;
    }
    if (bulkMoveCount == 0) {
      return LiveDrain.Limit.MOVE_LATENCY;
    }
    return byteWindow.isSourceSaturated() ? LiveDrain.Limit.SOURCE : LiveDrain.Limit.DESTINATIONS;
  }

  /** Returns the number of moves that count toward the concurrency. */
  public int getMoveCount() {
    return movesById.size();
  }

  public int getWindowSize() {
    return window.getSize();
  }

  /** {@code drainAge} is the time since this scheduler took over the drain. */
  public void advanceTime(Duration drainAge) {
    window.advanceTime(drainAge);
  }

  public boolean hasCandidates() {
    return !queue.isEmpty();
  }

  /**
   * Returns the commands to send together: one BeginMove, those of a run, or a FailDrainResource.
   * The list is empty if the drain has to wait. A move counts toward the concurrency until it is
   * rejected or {@link #finishMove}.
   */
  public List<DirectoryCommand> planRun(
      DrainRecord drain, List<NamespaceStatus> namespaces, Supplier<String> moveIds) {
    if (!hasCapacity(drain, getMoveCount())
        || getMoveCount() >= window.getMaxTotalCount()
        || namespaces.isEmpty()) {
      return List.of();
    }
    Targets current = getTargets(drain, namespaces);
    if (!current.permitted().isEmpty()
        && current.permitted().stream()
            .noneMatch(status -> status.getAvailable() && hasCapacity(status))) {
      return List.of();
    }
    for (Candidate next = peekNext(drain, current); next != null; next = peekNext(drain, current)) {
      Optional<String> destination = chooseDestination(current, next);
      if (destination.isEmpty() && !current.permitted().stream().allMatch(this::hasCapacity)) {
        // Only a destination that is at its limit of moves may have the space.
        break;
      }
      if (destination.isPresent()) {
        return assignRun(drain, current, next, destination.get(), moveIds);
      }
      queue.remove(next);
      List<NamespaceStatus> compliant = listCompliant(current.permitted(), next.name());
      if (recordFailedPlacement(next, compliant)) {
        return List.of(createFailure(drain, next, current.permitted(), compliant));
      }
    }
    return List.of();
  }

  /** Returns whether the moves of {@code run} are small enough to share their transfer. */
  public static boolean isBatch(List<DirectoryCommand> run) {
    return run.getFirst().getBeginMove().getSizeBytes() <= DrainQueue.MAX_RUN_RESOURCE_BYTES;
  }

  /** Takes the pieces that the source has sent. Call this four times a second. */
  public void recordSentPieces(SentPieces pieces) {
    byteWindow.recordSentPieces(pieces, destinations.getPermittedCount());
  }

  /**
   * Returns the resource ids of the {@link CriticalMoves}. Until the next call, further moves avoid
   * the hosts of their destinations.
   */
  public List<String> selectCriticalResources() {
    List<DrainMove> moves =
        CriticalMoves.selectMoves(
            largeCandidatesByMoveId.keySet().stream().map(movesById::get).toList(),
            queue.getQueuedBytes(),
            byteWindow.getBytesPerSecond());
    destinations.setCriticalDestinations(moves.stream().map(DrainMove::getDestination).toList());
    return moves.stream().map(move -> move.getCandidate().resourceId()).toList();
  }

  /**
   * Returns the id of a move to abort, whose resource {@link #finishMove} then queues for another
   * destination.
   */
  public Optional<String> planRelocation(
      DrainRecord drain, List<NamespaceStatus> namespaces, Duration drainAge) {
    if (drain.getState() != DrainRecord.State.RUNNING
        || drain.getMaxBytesPerSecond() > 0
        || byteWindow.isSourceSaturated()) {
      return Optional.empty();
    }
    Map<String, Long> usableBytesByName = new HashMap<>();
    Targets current = getTargets(drain, namespaces);
    for (NamespaceStatus status : current.permitted()) {
      usableBytesByName.put(
          status.getRecord().getName(),
          status.getAvailable() && !current.olderNames().contains(status.getRecord().getName())
              ? Placement.getUsableBytes(destinations.addPendingLoad(status))
              : 0);
    }
    return relocations
        .selectMove(
            largeCandidatesByMoveId.keySet().stream().map(movesById::get).toList(),
            queue.getQueuedBytes(),
            drainAge,
            (move, name) ->
                usableBytesByName.getOrDefault(name, 0L) > move.getCandidate().sizeBytes()
                    && listCompliant(current.permitted(), move.getCandidate().name()).stream()
                        .anyMatch(status -> status.getRecord().getName().equals(name)))
        .map(DrainMove::getId);
  }

  /** Counts a move of this drain that another scheduler began. */
  public void adoptMove(MoveRecord move) {
    if (!movesById.containsKey(move.getId())) {
      Candidate candidate =
          new Candidate(
              move.getResourceId(),
              move.getSource().getEpoch(),
              move.getProgress().getTotalBytes(),
              move.getResourceName());
      addMove(new DrainMove(move.getId(), candidate, move.getDestination().getNamespace()));
      targets = null;
    }
  }

  /**
   * Takes a step of a move that has got {@code reply} after {@code latency}.
   *
   * @param drainAge the time since this scheduler took over the drain
   */
  public void recordStep(String moveId, Reply reply, Duration latency, Duration drainAge) {
    DrainMove move = movesById.get(moveId);
    if (reply instanceof Reply.TransferReply(TransferRoundResponse response) && move != null) {
      recordRound(move, response, latency, drainAge);
    }
  }

  /** Takes the duration of a move that has ended, before {@link #finishMove}. */
  public void recordDuration(String moveId, Duration duration) {
    DrainMove move = movesById.get(moveId);
    if (move != null && !relocations.isRelocated(move)) {
      long sizeBytes = move.getCandidate().sizeBytes();
      Duration othersWork = RUN_MEMBER_DURATION.multipliedBy(move.getRunLength() - 1);
      window.recordMove(sizeBytes, duration.minus(othersWork), countWindowedMoves());
      destinations.recordDuration(move.getDestination(), sizeBytes, duration);
    }
  }

  public void finishMove(String moveId) {
    DrainMove move = movesById.get(moveId);
    if (move != null) {
      removeMove(move);
      if (relocations.isRelocated(move)) {
        queue.add(move.getCandidate());
      }
    }
  }

  /** Takes the reply to a command from {@link #planRun}, and returns the move that it began. */
  public Optional<MoveRecord> acceptReply(DirectoryCommand command, Reply reply) {
    String moveId = command.getBeginMove().getMoveId();
    DrainMove move = movesById.get(moveId);
    if (move == null) {
      return Optional.empty();
    }
    if (reply instanceof Reply.DirectoryReply(DirectoryResult result)) {
      if (result.getRejection().isEmpty()) {
        return Optional.of(result.getMove());
      }
      // A resource that is rejected for any other reason returns with the next listing.
      if (result.hasDrain()
          && !hasCapacity(result.getDrain(), result.getDrain().getActiveCount())) {
        queue.add(move.getCandidate());
      }
    } else {
      queue.add(move.getCandidate());
    }
    finishMove(moveId);
    targets = null;
    return Optional.empty();
  }

  private @Nullable Candidate peekNext(DrainRecord drain, Targets current) {
    Candidate large = peekLarge(drain);
    if (large != null) {
      return large;
    }
    int freeCount = countFreeSlots(drain, current);
    isFillingWindow =
        freeCount >= computeRunLength(drain, current) || (isFillingWindow && freeCount > 0);
    Candidate single = freeCount > 0 ? queue.peekSingleSmall() : null;
    return single != null || !isFillingWindow ? single : queue.peekRunMember();
  }

  /** While both kinds wait, large moves get at most half of each limit, so that both overlap. */
  private @Nullable Candidate peekLarge(DrainRecord drain) {
    boolean hasSmall = queue.getSmallCount() > 0;
    int largeCount = largeCandidatesByMoveId.size();
    if (hasSmall && 2 * largeCount >= drain.getConcurrency()) {
      return null;
    }
    Candidate busiest = queue.peekLarge(largeCandidatesByMoveId.values(), 0);
    if (busiest != null && heldResourceIds.contains(busiest.resourceId())) {
      return hasHeldCapacity(drain) && (DrainMove.isBulk(busiest) || hasMediumCapacity(hasSmall))
          ? busiest
          : null;
    }
    long maxCriticalCount = byteWindow.getHalfMoveCount(drain.getMaxBytesPerSecond());
    if (!byteWindow.hasCapacity(drain.getMaxBytesPerSecond())) {
      // The busy resources are known first, and may fill the window before the listing arrives.
      Candidate critical = queue.peekCritical(largeCandidatesByMoveId.values(), maxCriticalCount);
      return critical != null && DrainMove.isBulk(critical) && drain.getMaxBytesPerSecond() == 0
          ? critical
          : null;
    }
    if (hasMediumCapacity(hasSmall)) {
      return queue.peekLarge(largeCandidatesByMoveId.values(), maxCriticalCount);
    }
    Candidate largest = queue.peekLargest();
    return largest != null && DrainMove.isBulk(largest) ? largest : null;
  }

  /** Long moves of idle resources may fill the byte window before a write is held. */
  private boolean hasHeldCapacity(DrainRecord drain) {
    return byteWindow.hasCapacity(drain.getMaxBytesPerSecond())
        || largeCandidatesByMoveId.values().stream()
                .filter(candidate -> heldResourceIds.contains(candidate.resourceId()))
                .count()
            < byteWindow.getHalfMoveCount(drain.getMaxBytesPerSecond());
  }

  private boolean hasMediumCapacity(boolean hasSmall) {
    int mediumCount = largeCandidatesByMoveId.size() - bulkMoveCount;
    return countWindowedMoves() < window.getSize()
        && mediumCount < MAX_MEDIUM_MOVE_COUNT
        && !(hasSmall && 2 * mediumCount >= window.getSize());
  }

  private int countWindowedMoves() {
    return getMoveCount() - bulkMoveCount;
  }

  private int countFreeSlots(DrainRecord drain, Targets current) {
    return Math.min(
        window.getSize() - countWindowedMoves(), getMaxMoveCount(drain, current) - getMoveCount());
  }

  private int getMaxMoveCount(DrainRecord drain, Targets current) {
    return Math.min(
        Math.min(drain.getConcurrency(), window.getMaxTotalCount()),
        current.countAvailable() * DrainDestinations.MAX_MOVE_COUNT);
  }

  /** A run waits for a quarter of the slots at most, and leaves one to every other destination. */
  private int computeRunLength(DrainRecord drain, Targets current) {
    int slotCount = Math.min(window.getSize(), getMaxMoveCount(drain, current) - bulkMoveCount);
    int sharedCount = Math.min(drain.getConcurrency(), queue.getSmallCount());
    int runCount =
        Math.clamp(current.countAvailable(), MIN_CONCURRENT_RUN_COUNT, MAX_CONCURRENT_RUN_COUNT);
    return Math.clamp(
        Math.min(slotCount / runCount, sharedCount / current.countAvailable()), 1, MAX_RUN_LENGTH);
  }

  private Optional<String> chooseDestination(Targets current, Candidate candidate) {
    String slowName = relocations.getSlowDestination(candidate.resourceId());
    Predicate<String> isPreferred = name -> isPreferred(current, candidate, name);
    Optional<String> destination =
        chooseAmong(current, candidate, isPreferred.and(name -> !name.equals(slowName)));
    if (destination.isEmpty() && !slowName.isEmpty()) {
      destination = chooseAmong(current, candidate, isPreferred);
    }
    // Any other is the last resort: the preferred ones lack space, and not only time.
    return destination.isEmpty()
            && !(current.olderNames().isEmpty() && scarceDestinations.isEmpty())
            && listCompliant(current.permitted(), candidate.name()).stream()
                .filter(status -> isPreferred.test(status.getRecord().getName()))
                .allMatch(status -> status.getAvailable() && hasCapacity(status))
        ? chooseAmong(current, candidate, _ -> true)
        : destination;
  }

  private boolean isPreferred(Targets current, Candidate candidate, String destination) {
    return !current.olderNames().contains(destination)
        && !scarceDestinations.isKeptFrom(destination, candidate.name());
  }

  private Optional<String> chooseAmong(
      Targets current, Candidate candidate, Predicate<String> isEligible) {
    return current
        .placement()
        .chooseByBacklog(
            candidate.name(),
            candidate.sizeBytes(),
            name ->
                isEligible.test(name)
                    ? destinations.computeBacklog(name, candidate.sizeBytes())
                    : Double.POSITIVE_INFINITY);
  }

  private List<DirectoryCommand> assignRun(
      DrainRecord drain,
      Targets current,
      Candidate first,
      String destination,
      Supplier<String> moveIds) {
    boolean isSingle =
        !DrainQueue.isSmall(first.sizeBytes()) || first.equals(queue.peekSingleSmall());
    int runLength =
        isSingle ? 1 : Math.min(computeRunLength(drain, current), countFreeSlots(drain, current));
    List<DirectoryCommand> run = new ArrayList<>();
    long runBytes = 0;
    for (Candidate next = first; next != null; next = queue.peekRunMember()) {
      runBytes += next.sizeBytes();
      if (!run.isEmpty()
          && (run.size() == runLength
              || runBytes > MAX_RUN_BYTES
              || (isPreferred(current, first, destination)
                  && !isPreferred(current, next, destination))
              || chooseAmong(current, next, destination::equals).isEmpty())) {
        break;
      }
      run.add(assignMove(drain, next, destination, moveIds.get()));
    }
    for (DirectoryCommand command : run) {
      Objects.requireNonNull(movesById.get(command.getBeginMove().getMoveId()))
          .setRunLength(run.size());
    }
    isFillingWindow &= countFreeSlots(drain, current) > 0;
    return run;
  }

  private Targets getTargets(DrainRecord drain, List<NamespaceStatus> namespaces) {
    if (targets == null
        || !targets.namespaces().equals(namespaces)
        || !targets.requestedNames().equals(drain.getDestinationsList())) {
      List<NamespaceStatus> permitted =
          listPermitted(namespaces, drain.getNamespace(), drain.getDestinationsList());
      destinations.refreshStatuses(permitted);
      targets =
          new Targets(
              namespaces,
              drain.getDestinationsList(),
              permitted,
              ClusterHealth.listOlderNames(namespaces, drain.getNamespace()),
              new Placement(permitted.stream().map(destinations::addPendingLoad).toList()));
      window.setDestinationCount(targets.countAvailable());
    }
    return targets;
  }

  /** Returns whether {@code candidate} has failed. Otherwise it returns with the next listing. */
  private boolean recordFailedPlacement(Candidate candidate, List<NamespaceStatus> permitted) {
    placementAttemptsById.putIfAbsent(candidate.resourceId(), 0);
    // The bytes that a move in progress has written count as both used and assigned.
    if (!movesById.isEmpty()
        || (!permitted.isEmpty() && permitted.stream().noneMatch(NamespaceStatus::getAvailable))
        || permitted.stream()
            .anyMatch(status -> otherDrainsDestinations.contains(status.getRecord().getName()))
        || placementAttemptsById.merge(candidate.resourceId(), 1, Integer::sum)
            < MAX_PLACEMENT_ATTEMPTS) {
      return false;
    }
    placementAttemptsById.remove(candidate.resourceId());
    return true;
  }

  private DirectoryCommand assignMove(
      DrainRecord drain, Candidate candidate, String destination, String moveId) {
    queue.remove(candidate);
    placementAttemptsById.remove(candidate.resourceId());
    addMove(new DrainMove(moveId, candidate, destination));
    destinations.addRequests(destination, queue.getRequestsPerSecond(candidate));
    BeginMove.Builder begin =
        BeginMove.newBuilder()
            .setMoveId(moveId)
            .setResourceId(candidate.resourceId())
            .setExpectedSourceEpoch(candidate.epoch())
            .setDestination(destination)
            .setDrainId(drain.getId())
            .setSizeBytes(candidate.sizeBytes())
            .setMaxAllocatedBytes(destinations.getMaxAllocatedBytes(destination));
    return DirectoryCommand.newBuilder().setBeginMove(begin).build();
  }

  private void addMove(DrainMove move) {
    Candidate candidate = move.getCandidate();
    movesById.put(move.getId(), move);
    assignedResourceIds.add(candidate.resourceId());
    destinations.addMove(move.getDestination(), candidate.sizeBytes(), move.getRemainingBytes());
    bulkMoveCount += DrainMove.isBulk(candidate) ? 1 : 0;
    if (!DrainQueue.isSmall(candidate.sizeBytes())) {
      largeCandidatesByMoveId.put(move.getId(), candidate);
      byteWindow.addMove(move.getRemainingBytes());
    }
  }

  private void removeMove(DrainMove move) {
    Candidate candidate = move.getCandidate();
    movesById.remove(move.getId());
    assignedResourceIds.remove(candidate.resourceId());
    destinations.removeMove(move.getDestination(), candidate.sizeBytes(), move.getRemainingBytes());
    bulkMoveCount -= DrainMove.isBulk(candidate) ? 1 : 0;
    if (largeCandidatesByMoveId.remove(move.getId()) != null) {
      byteWindow.removeMove(move.getRemainingBytes());
    }
  }

  private void recordRound(
      DrainMove move, TransferRoundResponse response, Duration latency, Duration drainAge) {
    boolean isVerified = Copies.isVerified(response.getRecord());
    boolean wasCopying = move.getRemainingBytes() > 0;
    if (isVerified && !move.isVerified()) {
      destinations.recordVerification(
          move.getDestination(),
          response.getRecord().getVerifiedMembersCount(),
          move.getCandidate().sizeBytes());
    }
    removeMove(move);
    long addedBytes = move.recordRound(response, isVerified, latency);
    addMove(move);
    if (DrainQueue.isSmall(move.getCandidate().sizeBytes())) {
      return;
    }
    byteWindow.recordCopiedBytes(addedBytes, drainAge);
    if (wasCopying) {
      relocations.recordProgress(move, addedBytes);
    }
    // The first round includes the start of the move, and the last its end.
    if (DrainMove.isBulk(move.getCandidate())
        && move.getRemainingBytes() > 0
        && move.getTransferTime().compareTo(latency) > 0) {
      destinations.recordProgress(move.getDestination(), move.getBytesPerSecond());
    }
  }

  private boolean hasCapacity(NamespaceStatus destination) {
    return destinations.hasCapacity(destination.getRecord().getName());
  }

  private static boolean hasCapacity(DrainRecord drain, long activeCount) {
    return drain.getState() == DrainRecord.State.RUNNING && activeCount < drain.getConcurrency();
  }

  /** Returns the namespaces that accept placement; an empty {@code requested} permits all. */
  static List<NamespaceStatus> listPermitted(
      List<NamespaceStatus> namespaces, String source, List<String> requested) {
    return namespaces.stream()
        .filter(status -> status.getRecord().getState() == NamespaceRecord.State.OPEN)
        .filter(status -> Redundancy.ofNamespace(status).isFull())
        .filter(status -> !status.getRecord().getName().equals(source))
        .filter(status -> requested.isEmpty() || requested.contains(status.getRecord().getName()))
        .toList();
  }

  /** Returns those of {@code namespaces} that the placement rules permit for {@code name}. */
  static List<NamespaceStatus> listCompliant(List<NamespaceStatus> namespaces, String name) {
    return namespaces.stream()
        .filter(status -> PlacementRules.permitsName(status.getRecord(), name))
        .toList();
  }

  private static DirectoryCommand createFailure(
      DrainRecord drain,
      Candidate candidate,
      List<NamespaceStatus> permitted,
      List<NamespaceStatus> compliant) {
    String reason =
        permitted.isEmpty()
            ? "no destination accepts placement and has all its replicas"
            : compliant.isEmpty()
                ? NO_LABELS_REASON
                : NO_SPACE_REASON + candidate.sizeBytes() + " bytes";
    return DirectoryCommand.newBuilder()
        .setFailDrainResource(
            FailDrainResource.newBuilder()
                .setDrainId(drain.getId())
                .setResourceId(candidate.resourceId())
                .setReason(reason))
        .build();
  }
}
