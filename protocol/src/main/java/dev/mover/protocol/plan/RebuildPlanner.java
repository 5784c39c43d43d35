package dev.mover.protocol.plan;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand.RestoreResource;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Derives the directory's records of one resource from the namespaces' records of its copies.
 *
 * <p>The records must be read after every namespace has the new epoch floor. No copy or pin can
 * appear after that, and states only advance. So records that were read at different times give a
 * stale view, which {@link MovePlanner} and {@link SweepPlanner} tolerate.
 *
 * <pre>
 * copy                                                  role      move
 * the activated one with the highest epoch              CURRENT
 * STAGING, and the current copy is pinned or sealed     STAGING   open
 * any other STAGING: it is aborted, or can never pin    ABORTED   ABORTED
 * any other activated one                               OLD       CUTOVER, SWITCHED or DIVERGED
 * </pre>
 */
public final class RebuildPlanner {
  private static final Comparator<Route> EPOCH_ORDER =
      Comparator.comparingLong(Route::getEpoch).thenComparing(Route::getNamespace);

  private final String resourceId;
  private final Map<Route, CopyRecord> records = new HashMap<>();
  private final Set<Route> existingRoutes = new HashSet<>();

  public RebuildPlanner(String resourceId) {
    this.resourceId = resourceId;
  }

  /** Adds a copy that has files. If it is DELETED, a member has not unlinked them. */
  public void addExistingCopy(String namespace, CopyRecord record) {
    existingRoutes.add(createRoute(namespace, record));
    acceptRecord(namespace, record);
  }

  /** Takes the result of a step. A copy in a namespace that is left out is ABSENT. */
  public void acceptRecord(String namespace, CopyRecord record) {
    records.put(createRoute(namespace, record), record);
  }

  /**
   * Returns the next step, whose resulting record the caller passes to {@link #acceptRecord}: a
   * read of a copy that listings omit, or Abort for a pin whose destination was never staged.
   */
  public Optional<Step.NamespaceStep> planNext(boolean dryRun) {
    Optional<Route> unread =
        records.values().stream()
            .flatMap(RebuildPlanner::listLinks)
            .filter(route -> !records.containsKey(route))
            .min(EPOCH_ORDER);
    if (unread.isPresent()) {
      return Optional.of(
          new Step.ReadCopy(
              unread.get().getNamespace(), Copies.createId(resourceId, unread.get().getEpoch())));
    }
    Route route = findRoute();
    CopyRecord current = getRecord(route);
    if (dryRun
        || !Copies.isCurrent(current)
        || current.getPinEpoch() == 0
        || findDestination(route).isPresent()) {
      return Optional.empty();
    }
    return Optional.of(
        new Step.Execute(
            route.getNamespace(),
            NamespaceCommand.newBuilder()
                .setCopy(current.getId())
                .setAbort(
                    NamespaceCommand.Abort.newBuilder()
                        .setMoveEpoch(current.getPinEpoch())
                        .setLacksDestination(true))
                .build()));
  }

  /** Returns whether the route leads to a copy that no namespace has a record of. */
  public boolean isUnavailable() {
    return getRecord(findRoute()).getState() == CopyState.ABSENT;
  }

  /**
   * Call after the last step. If the route ends in an incarnation that was removed, supplies the
   * tombstone that was erased with it and returns true; further steps may follow.
   *
   * <p>That incarnation held no copy, so the resource was purged or had moved on. If a namespace is
   * lost, it may have moved there, and is routed there so that its old copies are recovered.
   */
  public boolean resolveErasedRoute(List<NamespaceRecord> namespaces) {
    Route route = findRoute();
    Optional<NamespaceRecord> lostNamespace =
        namespaces.stream().filter(Namespaces::isBeingSettled).findFirst();
    if (!isUnavailable()
        || namespaces.stream()
            .noneMatch(
                namespace ->
                    namespace.getName().equals(route.getNamespace())
                        && wasEmptied(namespace, lostNamespace.isPresent()))) {
      return false;
    }
    CopyRecord.Builder tombstone =
        CopyRecord.newBuilder()
            .setId(Copies.createId(resourceId, route.getEpoch()))
            .setState(CopyState.DELETED);
    lostNamespace.ifPresentOrElse(
        lost ->
            tombstone
                .getSuccessorBuilder()
                .setNamespace(lost.getName())
                .setEpoch(route.getEpoch() + 1),
        () -> tombstone.setPurged(true));
    records.put(route, tombstone.build());
    return true;
  }

  /**
   * Under a reused name, the current incarnation may instead have lost the record with its
   * majority. That counts only if the sweep would delete no copy of a purged resource. With {@code
   * hasLostNamespace} the resource stays live, and an old copy is the source of its recovery.
   */
  private boolean wasEmptied(NamespaceRecord namespace, boolean hasLostNamespace) {
    if (namespace.getState() == NamespaceRecord.State.REMOVED
        || namespace.getCondition() == NamespaceRecord.Condition.REMOVING) {
      return true;
    }
    return !Namespaces.isFenced(namespace)
        && namespace.getFencedIncarnationIdsCount() > 0
        && existingRoutes.stream()
            .map(route -> getRecord(route).getState())
            .allMatch(
                state ->
                    state == CopyState.DIVERGED
                        || state == CopyState.DELETED
                        || (hasLostNamespace
                            && (state == CopyState.RETIRED || state == CopyState.QUARANTINED)));
  }

  /** Call after the last step. Returns empty if the resource is purged and no copy remains. */
  public Optional<RestoreResource> createCommand() {
    Route route = findRoute();
    CopyRecord current = getRecord(route);
    Optional<Route> destination = findDestination(route);
    ResourceRecord.Builder resource = describeResource(route);
    List<MoveRecord> moves = new ArrayList<>();
    for (Route other : records.keySet().stream().sorted(EPOCH_ORDER).toList()) {
      CopyRecord copy = getRecord(other);
      if (other.equals(route)) {
        if (!current.getPurged() || existingRoutes.contains(route)) {
          Role role = current.getPurged() ? Role.PURGED : Role.CURRENT;
          resource.addCopies(CopyLocation.newBuilder().setRoute(route).setRole(role));
        }
      } else if (existingRoutes.contains(other) || copy.getState() == CopyState.STAGING) {
        Role role = destination.equals(Optional.of(other)) ? Role.STAGING : getLeftoverRole(copy);
        MoveRecord move = createMove(other, role, route);
        CopyLocation.Builder location =
            CopyLocation.newBuilder().setRoute(other).setRole(role).setMoveId(move.getId());
        String name = copy.getAttributes().getName();
        if (copy.hasSuccessor() && !name.isEmpty() && !name.equals(resource.getName())) {
          location.addReservedNames(name);
        }
        resource.addCopies(location);
        if (role == Role.STAGING) {
          resource.setOpenMoveId(move.getId());
        }
        moves.add(move);
      }
    }
    return resource.getCopiesCount() == 0
        ? Optional.empty()
        : Optional.of(
            RestoreResource.newBuilder().setResource(resource).addAllMoves(moves).build());
  }

  /**
   * Returns {@code restore} with the release or cancellation that the backup lists for its move.
   */
  public static RestoreResource applyOperatorRequests(
      RestoreResource restore, DirectoryConfiguration backup) {
    RestoreResource.Builder updated = restore.toBuilder();
    for (MoveRecord.Builder move : updated.getMovesBuilderList()) {
      if (!move.getId().equals(restore.getResource().getOpenMoveId())) {
        continue;
      }
      if (backup.getCancelledMoveIdsList().contains(move.getId())) {
        move.setCancelRequested(true).setHasOperatorRequest(true);
      } else if (backup.getReleasedMoveIdsList().contains(move.getId())) {
        move.setHold(false).setHasOperatorRequest(true);
      }
    }
    return updated.build();
  }

  private ResourceRecord.Builder describeResource(Route route) {
    CopyRecord current = getRecord(route);
    // A rename is a versioned write, so the highest version has the latest name.
    CopyRecord named =
        records.values().stream()
            .filter(copy -> copy.hasSpec())
            .max(
                Comparator.comparing((CopyRecord copy) -> !copy.getAttributes().getName().isEmpty())
                    .thenComparingLong(CopyRecord::getVersion))
            .orElseThrow();
    Attributes attributes = current.getAttributes();
    return ResourceRecord.newBuilder()
        .setId(resourceId)
        .setName(named.getAttributes().getName())
        .setNameVersion(named.getAttributes().getNameVersion())
        .setSpec(named.getSpec())
        .setState(current.getPurged() ? ResourceRecord.State.PURGED : ResourceRecord.State.LIVE)
        .setRoute(route)
        .setLastEpoch(
            records.values().stream().mapToLong(Copies::getHighestEpoch).max().orElseThrow())
        .setClosed(attributes.getClosed())
        .setClosedVersion(current.getVersion())
        .setClosedEpoch(current.hasSpec() ? route.getEpoch() : 0)
        .setClosedAtMillis(attributes.getClosedAtMillis());
  }

  private MoveRecord createMove(Route route, Role role, Route currentRoute) {
    CopyRecord copy = getRecord(route);
    if (copy.getState() != CopyState.STAGING) {
      // A source that was read before its Seal has no successor yet.
      return describeMove(route, copy.hasSuccessor() ? copy.getSuccessor() : currentRoute)
          .setCommitted(true)
          .setState(getCommittedState(copy))
          .setSwitchedAtMillis(copy.getRetiredAtMillis())
          .setFailureReason(role == Role.DIVERGED ? SweepPlanner.describeDivergence(copy) : "")
          .build();
    }
    MoveRecord.Builder move = describeMove(copy.getPredecessor(), route);
    if (role == Role.ABORTED) {
      return move.setState(MoveRecord.State.ABORTED)
          .setFailureReason(
              "it had ended, or had not pinned its source, when the directory was lost")
          .build();
    }
    if (getRecord(currentRoute).hasSuccessor()) {
      return move.setState(MoveRecord.State.CUTOVER).build();
    }
    // A move is held unless it is known to have begun unheld. See applyOperatorRequests.
    return move.setState(MoveRecord.State.COPYING)
        .setHold(!copy.hasOrigin() || copy.getOrigin().getHold())
        .build();
  }

  /** The id of a move without a recorded origin is the same in every run. */
  private MoveRecord.Builder describeMove(Route source, Route destination) {
    CopyRecord staged = getRecord(destination);
    return MoveRecord.newBuilder()
        .setId(
            staged.hasOrigin()
                ? staged.getOrigin().getMoveId()
                : "%.24s%08x".formatted(resourceId, destination.getEpoch()))
        .setDrainId(staged.getOrigin().getDrainId())
        .setSource(source)
        .setDestination(destination);
  }

  /** Returns the last copy that is known to have owned the resource. */
  private Route findRoute() {
    Stream<Route> activated =
        records.keySet().stream().filter(route -> Copies.wasActivated(getRecord(route)));
    Stream<Route> missing =
        records.values().stream()
            .flatMap(RebuildPlanner::listLinks)
            .filter(route -> getRecord(route).getState() == CopyState.ABSENT);
    return Stream.concat(activated, missing).max(EPOCH_ORDER).orElseThrow();
  }

  /** Returns the destination of the open move. A source that is missing may have been sealed. */
  private Optional<Route> findDestination(Route route) {
    CopyRecord source = getRecord(route);
    return records.keySet().stream()
        .filter(other -> getRecord(other).getState() == CopyState.STAGING)
        .filter(other -> getRecord(other).getPredecessor().equals(route))
        .filter(
            other ->
                source.getState() == CopyState.ABSENT
                    || Copies.isPinnedBy(source, other.getEpoch())
                    || Copies.isSealedFor(source, other.getEpoch()))
        .max(EPOCH_ORDER);
  }

  private CopyRecord getRecord(Route route) {
    return records.getOrDefault(route, CopyRecord.getDefaultInstance());
  }

  private static Route createRoute(String namespace, CopyRecord record) {
    return Route.newBuilder().setNamespace(namespace).setEpoch(record.getId().getEpoch()).build();
  }

  private static Stream<Route> listLinks(CopyRecord copy) {
    if (copy.getState() == CopyState.STAGING) {
      return Stream.of(copy.getPredecessor());
    }
    return copy.hasSuccessor() ? Stream.of(copy.getSuccessor()) : Stream.empty();
  }

  private static Role getLeftoverRole(CopyRecord copy) {
    if (copy.getState() == CopyState.STAGING) {
      return Role.ABORTED;
    }
    return copy.getState() == CopyState.DIVERGED ? Role.DIVERGED : Role.OLD;
  }

  private static MoveRecord.State getCommittedState(CopyRecord source) {
    if (Copies.isCurrent(source) || source.getState() == CopyState.SEALED) {
      return MoveRecord.State.CUTOVER;
    }
    return source.getState() == CopyState.DIVERGED
        ? MoveRecord.State.DIVERGED
        : MoveRecord.State.SWITCHED;
  }
}
