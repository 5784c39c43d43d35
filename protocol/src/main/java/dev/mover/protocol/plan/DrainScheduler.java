package dev.mover.protocol.plan;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DirectoryCommand.FailDrainResource;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.Redundancy;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which resource of the {@link DrainQueue} a drain moves next, and where. The directory
 * enforces the concurrency when it applies BeginMove, so concurrent schedulers cannot exceed it.
 * Not thread-safe.
 */
public final class DrainScheduler {
  /** A resource whose current copy, with {@code epoch}, is in the drained namespace. */
  public record Candidate(String resourceId, long epoch, long sizeBytes) {}

  private record Assignment(Candidate candidate, String destination) {}

  /**
   * Free space and availability are reported seconds late, so a resource fails only when this many
   * listings have found no destination for it.
   */
  static final int MAX_PLACEMENT_ATTEMPTS = 40;

  private final Map<String, Integer> placementAttemptsById = new HashMap<>();
  private final DrainQueue queue = new DrainQueue();
  private final Map<String, Assignment> assignmentsByMoveId = new HashMap<>();

  /** Replaces the queue. Resources with an assigned move are left out. */
  public void replaceCandidates(Collection<Candidate> candidates) {
    Set<String> assignedIds = new HashSet<>();
    assignmentsByMoveId.values().forEach(move -> assignedIds.add(move.candidate().resourceId()));
    queue.clear();
    candidates.stream()
        .filter(candidate -> !assignedIds.contains(candidate.resourceId()))
        .forEach(queue::add);
  }

  /** Returns the number of moves that count toward the concurrency. */
  public int getMoveCount() {
    return assignmentsByMoveId.size();
  }

  public boolean hasCandidates() {
    return !queue.isEmpty();
  }

  /**
   * Returns BeginMove or FailDrainResource for the next resource, or empty if the drain has to
   * wait. A move counts toward the concurrency until it is rejected or {@link #finishMove}.
   *
   * @param drainAge the time since this scheduler took over the drain
   */
  public Optional<DirectoryCommand> planNext(
      DrainRecord drain, List<NamespaceStatus> namespaces, String moveId, Duration drainAge) {
    if (!hasCapacity(drain, assignmentsByMoveId.size())
        || queue.isEmpty()
        || namespaces.isEmpty()) {
      return Optional.empty();
    }
    List<NamespaceStatus> permitted =
        listPermitted(namespaces, drain.getNamespace(), drain.getDestinationsList());
    if (!permitted.isEmpty() && permitted.stream().noneMatch(NamespaceStatus::getAvailable)) {
      return Optional.empty();
    }
    Placement placement = new Placement(permitted.stream().map(this::addAssignedLoad).toList());
    while (!queue.isEmpty()) {
      Candidate candidate = queue.pollNext(listMoving(), drain.getConcurrency(), drainAge);
      if (candidate == null) {
        break;
      }
      Optional<String> destination = placement.chooseNamespace(candidate.sizeBytes(), _ -> true);
      if (destination.isPresent()) {
        return Optional.of(assignMove(drain, candidate, destination.get(), moveId));
      }
      if (recordFailedPlacement(candidate)) {
        return Optional.of(createFailure(drain, candidate, permitted));
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code candidate} has failed. Otherwise it returns with the next listing. */
  private boolean recordFailedPlacement(Candidate candidate) {
    // The bytes that a move in progress has written count as both used and assigned.
    if (!assignmentsByMoveId.isEmpty()
        || placementAttemptsById.merge(candidate.resourceId(), 1, Integer::sum)
            < MAX_PLACEMENT_ATTEMPTS) {
      return false;
    }
    placementAttemptsById.remove(candidate.resourceId());
    return true;
  }

  private DirectoryCommand assignMove(
      DrainRecord drain, Candidate candidate, String destination, String moveId) {
    assignmentsByMoveId.put(moveId, new Assignment(candidate, destination));
    BeginMove.Builder begin =
        BeginMove.newBuilder()
            .setMoveId(moveId)
            .setResourceId(candidate.resourceId())
            .setExpectedSourceEpoch(candidate.epoch())
            .setDestination(destination)
            .setDrainId(drain.getId());
    return DirectoryCommand.newBuilder().setBeginMove(begin).build();
  }

  /** Counts a move of this drain that another scheduler began. */
  public void adoptMove(MoveRecord move) {
    Candidate candidate = new Candidate(move.getResourceId(), move.getSource().getEpoch(), 0);
    assignmentsByMoveId.putIfAbsent(
        move.getId(), new Assignment(candidate, move.getDestination().getNamespace()));
  }

  /** Takes the duration of a move that has ended, before {@link #finishMove}. */
  public void recordDuration(String moveId, Duration duration) {
    Assignment assignment = assignmentsByMoveId.get(moveId);
    if (assignment != null) {
      queue.recordDuration(assignment.candidate(), duration, listMoving());
    }
  }

  public void finishMove(String moveId) {
    assignmentsByMoveId.remove(moveId);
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
    return Optional.empty();
  }

  private List<Candidate> listMoving() {
    return assignmentsByMoveId.values().stream().map(Assignment::candidate).toList();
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

  /** A status is seconds old and most moves take milliseconds, so its move count is replaced. */
  private NamespaceStatus addAssignedLoad(NamespaceStatus status) {
    LongSummaryStatistics sizes =
        assignmentsByMoveId.values().stream()
            .filter(move -> move.destination().equals(status.getRecord().getName()))
            .mapToLong(move -> move.candidate().sizeBytes())
            .summaryStatistics();
    return status.toBuilder()
        .setRecord(status.getRecord().toBuilder().setInboundMoveCount(sizes.getCount()))
        .setFreeBytes(status.getFreeBytes() - sizes.getSum())
        .build();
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
