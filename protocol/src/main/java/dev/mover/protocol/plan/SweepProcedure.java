package dev.mover.protocol.plan;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One sweep over the copies of one resource. It folds replies into the inputs of {@link
 * SweepPlanner}. A copy whose step fails or makes no progress is kept, and the sweep continues with
 * the next copy. Not thread-safe.
 */
public final class SweepProcedure {
  /**
   * The directory's indexes of resources to sweep. Their copies may be in no namespace's listing.
   */
  public static final List<DirectoryQuery.Subset> CANDIDATE_SUBSETS =
      List.of(
          DirectoryQuery.Subset.RESERVED,
          DirectoryQuery.Subset.CLOSED,
          DirectoryQuery.Subset.WITH_LEFTOVER_COPIES);

  /** An older inspection no longer justifies a deletion, so a delayed sweep repeats it. */
  private static final long MAX_INSPECTION_AGE_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * When a running sweep begins another procedure for a resource. A copy that is kept because of a
   * failure waits for the next sweep.
   *
   * @param visitedLeftovers the leftover copies that the procedure has planned for
   * @param atMillis when the first of them may become eligible by itself
   */
  public record Revisit(List<Route> visitedLeftovers, long atMillis) {
    public boolean isDue(ResourceRecord resource, long nowMillis) {
      return nowMillis >= atMillis || !visitedLeftovers.containsAll(listLeftovers(resource));
    }
  }

  private final SweepPolicy policy;
  private final ClusterHealth health;
  private final boolean dryRun;
  private final String name;
  private final Map<Route, CopyRecord> records;
  private final Map<Route, InspectResponse> inspections = new HashMap<>();
  private final Map<Route, Long> inspectionTimesMillis = new HashMap<>();
  private final Deque<Route> pendingRoutes = new ArrayDeque<>();
  private final List<SweptCopy> reclaimedCopies = new ArrayList<>();
  private final List<SweptCopy> keptCopies = new ArrayList<>();
  private final List<Route> visitedLeftovers;
  private long revisitAtMillis = Long.MAX_VALUE;
  private ResourceRecord resource;
  private @Nullable Step previousStep;
  private @Nullable DirectoryResult purgeAnnouncement;
  private String previousFailure = "";
  private @Nullable CopyState initialState;

  /** {@code knownRecords} saves reads; it may be stale or incomplete. */
  public SweepProcedure(
      ResourceRecord resource,
      Map<Route, CopyRecord> knownRecords,
      SweepPolicy policy,
      boolean dryRun) {
    this(resource, knownRecords, policy, ClusterHealth.UNKNOWN, dryRun);
  }

  public SweepProcedure(
      ResourceRecord resource,
      Map<Route, CopyRecord> knownRecords,
      SweepPolicy policy,
      ClusterHealth health,
      boolean dryRun) {
    this.health = health;
    this.resource = resource;
    this.name = resource.getName();
    this.records = new HashMap<>(knownRecords);
    this.policy = policy;
    this.dryRun = dryRun;
    this.visitedLeftovers = listLeftovers(resource);
    // Newest first: after a purge, the old copies need no inspection of the current one.
    resource.getCopiesList().forEach(copy -> pendingRoutes.addFirst(copy.getRoute()));
  }

  /** Returns whether a copy in a namespace's listing is a reason to sweep its resource. */
  public static boolean isCandidate(CopyRecord copy) {
    return copy.getState() == CopyState.ACTIVE
        ? copy.getPinEpoch() != 0 || copy.getAttributes().getClosed()
        : copy.getState() != CopyState.DELETED;
  }

  /** Returns the next step, or empty when every copy is deleted or kept. */
  public Optional<Step> planNext(long nowMillis) {
    dropOldInspections(nowMillis);
    while (!pendingRoutes.isEmpty()) {
      Route route = pendingRoutes.getFirst();
      if (initialState == null && records.containsKey(route)) {
        initialState = getState(route);
      }
      switch (new SweepPlanner(resource, records, inspections, policy, health, dryRun, nowMillis)
          .planCopy(route)) {
        case Plan.Done _ -> {}
        case Plan.Wait(String reason) -> {
          keepCopy(route, reason, nowMillis);
          revisitAtMillis = Math.min(revisitAtMillis, findEligibilityMillis(route, nowMillis));
        }
        case Plan.Run(List<Step> steps) -> {
          Step step = preparePurge(steps.getFirst());
          if (step.equals(previousStep)) {
            keepCopy(route, previousFailure, nowMillis);
          } else if (dryRun && !isAllowedInDryRun(route, step)) {
            reportDryRun(route, step, nowMillis);
          } else {
            previousStep = step;
            return Optional.of(step);
          }
        }
      }
      pendingRoutes.removeFirst();
      initialState = null;
    }
    return Optional.empty();
  }

  /**
   * Returns {@code step}, unless it is a Purge. That follows an announcement, so that the feed
   * cannot miss the deletion, and names the history of the directory that has the announcement.
   */
  private Step preparePurge(Step step) {
    if (dryRun
        || !(step instanceof Step.Execute(String namespace, NamespaceCommand command)
            && command.hasPurge())) {
      return step;
    }
    if (purgeAnnouncement != null) {
      NamespaceCommand.Builder purge = command.toBuilder();
      if (purgeAnnouncement.hasEpochFloor()) {
        purge.getPurgeBuilder().setEpochFloor(purgeAnnouncement.getEpochFloor());
      }
      return new Step.Execute(namespace, purge.build());
    }
    DirectoryCommand.Builder announcement = DirectoryCommand.newBuilder();
    announcement
        .getSetClosedBuilder()
        .setResourceId(resource.getId())
        .setClosed(true)
        .setVersion(command.getPurge().getVersion())
        .setPrecedesPurge(true);
    return new Step.UpdateDirectory(announcement.build());
  }

  public void acceptReply(Step step, Reply reply) {
    switch (reply) {
      case Reply.CopyReply(CommandResult result) -> {
        Route route = getRoute(step, result.getRecord());
        records.put(route, result.getRecord());
        inspections.remove(route);
        previousFailure =
            result.getRejectionCause() == CommandResult.RejectionCause.MISSING_REPORT
                ? "a node of %s did not report its files; `mover node list` shows which nodes are down"
                    .formatted(route.getNamespace())
                : result.getRejection();
      }
      case Reply.InspectReply(InspectResponse response) -> {
        Route route = getRoute(step, response.getRecord());
        records.put(route, response.getRecord());
        inspectionTimesMillis.remove(route);
        inspections.put(route, response);
      }
      case Reply.DirectoryReply(DirectoryResult result) ->
          acceptDirectoryResult(((Step.UpdateDirectory) step).command(), result);
      case Reply.Failure(String message) -> previousFailure = message;
      case Reply.TransferReply _ ->
          throw new IllegalArgumentException("a sweep sends no TransferRound");
    }
  }

  /** Returns the deleted copies; in a dry run, the eligible ones. */
  public List<SweptCopy> getReclaimedCopies() {
    return List.copyOf(reclaimedCopies);
  }

  public List<SweptCopy> getKeptCopies() {
    return List.copyOf(keptCopies);
  }

  public String getResourceId() {
    return resource.getId();
  }

  /** Returns when another procedure could get further than this one. */
  public Revisit getRevisit() {
    return new Revisit(visitedLeftovers, revisitAtMillis);
  }

  public boolean isNameReleased() {
    return resource.getState() == ResourceRecord.State.RELEASED;
  }

  private static List<Route> listLeftovers(ResourceRecord resource) {
    return resource.getCopiesList().stream()
        .filter(Resources::isLeftover)
        .map(CopyLocation::getRoute)
        .toList();
  }

  /** A move retires its source just after the directory has listed it as an old copy. */
  private long findEligibilityMillis(Route route, long nowMillis) {
    CopyRecord copy = records.getOrDefault(route, CopyRecord.getDefaultInstance());
    if (copy.getState() == CopyState.SEALED && visitedLeftovers.contains(route)) {
      return nowMillis;
    }
    long expiryMillis = copy.getRetiredAtMillis() + policy.oldCopyRetention().toMillis();
    return copy.getState() == CopyState.RETIRED && expiryMillis > nowMillis
        ? expiryMillis
        : Long.MAX_VALUE;
  }

  private void dropOldInspections(long nowMillis) {
    inspections
        .keySet()
        .removeIf(
            route ->
                nowMillis - inspectionTimesMillis.computeIfAbsent(route, _ -> nowMillis)
                    > MAX_INSPECTION_AGE_MILLIS);
  }

  private void acceptDirectoryResult(DirectoryCommand command, DirectoryResult result) {
    if (command.getSetClosed().getPrecedesPurge() && result.getRejection().isEmpty()) {
      purgeAnnouncement = result;
    }
    previousFailure = result.getRejection();
    if (result.hasResource()) {
      resource = result.getResource();
    }
    if (command.hasRecordDeleted()
        && !command.getRecordDeleted().getReplicasRemain()
        && result.getRejection().isEmpty()
        && !wasDiscardedByMove()) {
      reclaimedCopies.add(
          describeCopy(
              pendingRoutes.getFirst(),
              Objects.requireNonNull(initialState),
              command.getRecordDeleted().getDetail()));
    }
  }

  private boolean wasDiscardedByMove() {
    return initialState == CopyState.DELETED
        && !Copies.wasActivated(Objects.requireNonNull(records.get(pendingRoutes.getFirst())));
  }

  /** The inspection of a DELETED copy only waits for what its members do by themselves. */
  private boolean isAllowedInDryRun(Route route, Step step) {
    return step instanceof Step.ReadCopy
        || (step instanceof Step.Inspect && getState(route) == CopyState.DELETED);
  }

  private void reportDryRun(Route route, Step step, long nowMillis) {
    if (!(step instanceof Step.UpdateDirectory(DirectoryCommand command))) {
      reclaimedCopies.add(describeCopy(route, getState(route), describeEligibility(route)));
    } else if (command.hasRecordDiverged()) {
      keepCopy(route, command.getRecordDiverged().getReason(), nowMillis);
    } else if (command.getRecordDeleted().getReplicasRemain()) {
      keepCopy(route, "purged, but not yet unlinked on every member", nowMillis);
    } else if (command.hasSetClosed()) {
      resource = Resources.applyClosedHint(resource, command.getSetClosed(), nowMillis).build();
      pendingRoutes.addLast(route);
    }
  }

  private String describeEligibility(Route route) {
    if (getState(route) == CopyState.ABSENT
        && Resources.listOldCopies(resource, _ -> true).stream()
            .anyMatch(copy -> copy.getRoute().equals(route))) {
      return SweepPlanner.LOST_COPY_DETAIL;
    }
    return switch (getState(route)) {
      case ACTIVE -> "closed for longer than sweep.deletedRetention";
      case ABSENT, STAGING -> "left by an aborted move or an unfinished create";
      default -> "old copy; deleted if it matches the sealed digest and the current copy is intact";
    };
  }

  private void keepCopy(Route route, String reason, long nowMillis) {
    CopyRecord copy = records.getOrDefault(route, CopyRecord.getDefaultInstance());
    boolean failedCheck =
        visitedLeftovers.contains(route)
            && copy.getState() != CopyState.SEALED
            && new ReclaimPreconditions(policy, health, nowMillis)
                .findBlocker(resource, route.getNamespace(), copy)
                .isEmpty();
    keptCopies.add(
        describeCopy(route, copy.getState(), reason).toBuilder()
            .setFailedCheck(failedCheck)
            .build());
  }

  private CopyState getState(Route route) {
    return records.getOrDefault(route, CopyRecord.getDefaultInstance()).getState();
  }

  private SweptCopy describeCopy(Route route, CopyState state, String reason) {
    return SweptCopy.newBuilder()
        .setName(name)
        .setNamespace(route.getNamespace())
        .setCopy(Copies.createId(resource.getId(), route.getEpoch()))
        .setState(state)
        .setReason(reason)
        .build();
  }

  private static Route getRoute(Step step, CopyRecord record) {
    return Route.newBuilder()
        .setNamespace(((Step.NamespaceStep) step).namespace())
        .setEpoch(record.getId().getEpoch())
        .build();
  }
}
