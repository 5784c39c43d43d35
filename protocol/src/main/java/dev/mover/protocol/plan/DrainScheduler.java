package dev.mover.protocol.plan;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DirectoryCommand.FailDrainResource;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.TransferRoundResponse;
import dev.mover.protocol.directory.Moves;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.Redundancy;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which resource of the {@link DrainQueue} a drain moves next, when, and where. Every move
 * needs room in the {@link DrainWindow}, and a large one also in the {@link DrainByteWindow}. The
 * directory enforces the concurrency when it applies BeginMove, so concurrent schedulers cannot
 * exceed it. The cost of a decision does not depend on the number of small moves. Not thread-safe.
 */
public final class DrainScheduler {
  /** A resource whose current copy, with {@code epoch}, is in the drained namespace. */
  public record Candidate(String resourceId, long epoch, long sizeBytes) {}

  private record Assignment(Candidate candidate, String destination, long transferredBytes) {
    long getRemainingBytes() {
      return Math.max(0, candidate.sizeBytes() - transferredBytes);
    }
  }

  /** The placement among the {@code permitted} ones of {@code namespaces}. */
  private record Targets(
      List<NamespaceStatus> namespaces,
      List<String> requestedNames,
      List<NamespaceStatus> permitted,
      Placement placement) {}

  /**
   * Free space and availability are reported seconds late, so a resource fails only when this many
   * listings have found no destination for it.
   */
  static final int MAX_PLACEMENT_ATTEMPTS = 40;

  private final Map<String, Integer> placementAttemptsById = new HashMap<>();
  private final DrainQueue queue = new DrainQueue();
  private final DrainWindow window = new DrainWindow();
  private final DrainByteWindow byteWindow = new DrainByteWindow();
  private final DrainDestinations destinations = new DrainDestinations();
  private final Map<String, Assignment> assignmentsByMoveId = new HashMap<>();
  private final Set<String> assignedResourceIds = new HashSet<>();
  private final Map<String, Candidate> largeCandidatesByMoveId = new HashMap<>();
  private Set<String> otherDrainsDestinations = Set.of();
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

  /** Returns the number of moves that count toward the concurrency. */
  public int getMoveCount() {
    return assignmentsByMoveId.size();
  }

  public int getWindowSize() {
    return window.getSize();
  }

  public boolean hasCandidates() {
    return !queue.isEmpty();
  }

  /**
   * Returns BeginMove or FailDrainResource for the next resource, or empty if the drain has to
   * wait. A move counts toward the concurrency until it is rejected or {@link #finishMove}.
   */
  public Optional<DirectoryCommand> planNext(
      DrainRecord drain, List<NamespaceStatus> namespaces, Supplier<String> moveIds) {
    if (!hasCapacity(drain, getMoveCount())
        || getMoveCount() >= window.getSize()
        || namespaces.isEmpty()) {
      return Optional.empty();
    }
    Targets current = getTargets(drain, namespaces);
    if (!current.permitted().isEmpty()
        && current.permitted().stream()
            .noneMatch(status -> status.getAvailable() && hasCapacity(status))) {
      return Optional.empty();
    }
    for (Candidate next = peekNext(drain); next != null; next = peekNext(drain)) {
      long sizeBytes = next.sizeBytes();
      Optional<String> destination =
          current
              .placement()
              .chooseByBacklog(sizeBytes, name -> destinations.computeBacklog(name, sizeBytes));
      if (destination.isEmpty() && !current.permitted().stream().allMatch(this::hasCapacity)) {
        // Only a destination that is at its limit of moves may have the space.
        break;
      }
      queue.remove(next);
      if (destination.isPresent()) {
        return Optional.of(assignMove(drain, next, destination.get(), moveIds.get()));
      }
      if (recordFailedPlacement(next, current.permitted())) {
        return Optional.of(createFailure(drain, next, current.permitted()));
      }
    }
    return Optional.empty();
  }

  /** Counts a move of this drain that another scheduler began. */
  public void adoptMove(MoveRecord move) {
    if (!assignmentsByMoveId.containsKey(move.getId())) {
      Candidate candidate =
          new Candidate(
              move.getResourceId(),
              move.getSource().getEpoch(),
              move.getProgress().getTotalBytes());
      addAssignment(
          move.getId(), new Assignment(candidate, move.getDestination().getNamespace(), 0));
      targets = null;
    }
  }

  /**
   * Takes a step of a move that has got {@code reply} after {@code latency}.
   *
   * @param drainAge the time since this scheduler took over the drain
   */
  public void recordStep(
      String moveId, Step step, Reply reply, Duration latency, Duration drainAge) {
    if (reply instanceof Reply.TransferReply(TransferRoundResponse response)) {
      recordTransferredBytes(moveId, response.getTransferredBytes(), drainAge);
    } else if (step instanceof Step.Execute(_, NamespaceCommand command)
        && reply instanceof Reply.CopyReply) {
      if (command.hasPin()) {
        window.recordSourceCommit(latency);
      } else if (command.hasStage()) {
        window.recordDestinationCommit(latency);
      }
    }
  }

  /** Takes the duration of a move that has ended, before {@link #finishMove}. */
  public void recordDuration(String moveId, Duration duration) {
    Assignment assignment = assignmentsByMoveId.get(moveId);
    if (assignment != null) {
      long sizeBytes = assignment.candidate().sizeBytes();
      window.recordMove(sizeBytes, duration, getMoveCount());
      destinations.recordDuration(assignment.destination(), sizeBytes, duration);
    }
  }

  public void finishMove(String moveId) {
    Assignment assignment = assignmentsByMoveId.remove(moveId);
    if (assignment == null) {
      return;
    }
    Candidate candidate = assignment.candidate();
    assignedResourceIds.remove(candidate.resourceId());
    destinations.removeMove(
        assignment.destination(), candidate.sizeBytes(), assignment.getRemainingBytes());
    if (largeCandidatesByMoveId.remove(moveId) != null) {
      byteWindow.removeMove(assignment.getRemainingBytes());
    }
  }

  /** Takes the reply to a command from {@link #planNext}, and returns the move that it began. */
  public Optional<MoveRecord> acceptReply(DirectoryCommand command, Reply reply) {
    String moveId = command.getBeginMove().getMoveId();
    Assignment assignment = assignmentsByMoveId.get(moveId);
    if (assignment == null) {
      return Optional.empty();
    }
    if (reply instanceof Reply.DirectoryReply(DirectoryResult result)) {
      if (result.getRejection().isEmpty()) {
        return Optional.of(result.getMove());
      }
      // A resource that is rejected for any other reason returns with the next listing.
      if (result.hasDrain()
          && !hasCapacity(result.getDrain(), result.getDrain().getActiveCount())) {
        queue.add(assignment.candidate());
      }
    } else {
      queue.add(assignment.candidate());
    }
    finishMove(moveId);
    targets = null;
    return Optional.empty();
  }

  /**
   * While both kinds wait, large moves get at most half of the concurrency, so that both overlap.
   */
  private @Nullable Candidate peekNext(DrainRecord drain) {
    Candidate small = queue.peekSmall();
    int concurrency = Math.min(drain.getConcurrency(), window.getSize());
    if (!byteWindow.hasCapacity(drain.getMaxBytesPerSecond())
        || (small != null && 2 * largeCandidatesByMoveId.size() >= concurrency)) {
      return small;
    }
    Candidate large =
        queue.peekLarge(
            largeCandidatesByMoveId.values(),
            byteWindow.getHalfMoveCount(drain.getMaxBytesPerSecond()));
    return large != null ? large : small;
  }

  private Targets getTargets(DrainRecord drain, List<NamespaceStatus> namespaces) {
    if (targets == null
        || !targets.namespaces().equals(namespaces)
        || !targets.requestedNames().equals(drain.getDestinationsList())) {
      List<NamespaceStatus> permitted =
          listPermitted(namespaces, drain.getNamespace(), drain.getDestinationsList());
      targets =
          new Targets(
              namespaces,
              drain.getDestinationsList(),
              permitted,
              new Placement(permitted.stream().map(destinations::addPendingLoad).toList()));
    }
    return targets;
  }

  /** Returns whether {@code candidate} has failed. Otherwise it returns with the next listing. */
  private boolean recordFailedPlacement(Candidate candidate, List<NamespaceStatus> permitted) {
    // The bytes that a move in progress has written count as both used and assigned.
    if (!assignmentsByMoveId.isEmpty()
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
    addAssignment(moveId, new Assignment(candidate, destination, 0));
    BeginMove.Builder begin =
        BeginMove.newBuilder()
            .setMoveId(moveId)
            .setResourceId(candidate.resourceId())
            .setExpectedSourceEpoch(candidate.epoch())
            .setDestination(destination)
            .setDrainId(drain.getId())
            .setSizeBytes(candidate.sizeBytes());
    return DirectoryCommand.newBuilder().setBeginMove(begin).build();
  }

  private void addAssignment(String moveId, Assignment assignment) {
    Candidate candidate = assignment.candidate();
    assignmentsByMoveId.put(moveId, assignment);
    assignedResourceIds.add(candidate.resourceId());
    destinations.addMove(
        assignment.destination(), candidate.sizeBytes(), assignment.getRemainingBytes());
    if (!DrainQueue.isSmall(candidate.sizeBytes())) {
      largeCandidatesByMoveId.put(moveId, candidate);
      byteWindow.addMove(assignment.getRemainingBytes());
    }
  }

  private void recordTransferredBytes(String moveId, long transferredBytes, Duration drainAge) {
    Assignment assignment = assignmentsByMoveId.get(moveId);
    if (assignment == null || !largeCandidatesByMoveId.containsKey(moveId)) {
      return;
    }
    // A new leader of the destination counts from 0.
    long addedBytes = Math.max(0, transferredBytes - assignment.transferredBytes());
    byteWindow.recordCopiedBytes(addedBytes, drainAge);
    finishMove(moveId);
    addAssignment(
        moveId, new Assignment(assignment.candidate(), assignment.destination(), transferredBytes));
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

  private static DirectoryCommand createFailure(
      DrainRecord drain, Candidate candidate, List<NamespaceStatus> permitted) {
    String reason =
        permitted.isEmpty()
            ? "no destination accepts placement and has all its replicas"
            : "no available destination has space for " + candidate.sizeBytes() + " bytes";
    return DirectoryCommand.newBuilder()
        .setFailDrainResource(
            FailDrainResource.newBuilder()
                .setDrainId(drain.getId())
                .setResourceId(candidate.resourceId())
                .setReason(reason))
        .build();
  }
}
