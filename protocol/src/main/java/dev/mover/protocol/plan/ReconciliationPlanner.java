package dev.mover.protocol.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mover.protocol.Attributes;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyLocation.Role;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryCommand.ReconcileResource;
import dev.mover.protocol.DirectoryConfiguration;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Derives the directory's records of one resource from the namespaces' records of its copies, after
 * the directory was erased or has lost entries.
 *
 * <p>The records must be read after every namespace has the new epoch floor. No copy or pin can
 * appear after that, and states only advance. So records that were read at different times give a
 * stale view, which {@link MovePlanner} and {@link SweepPlanner} tolerate.
 *
 * <pre>
 * copy                                                  step       role     move
 * the activated one with the highest epoch                         CURRENT
 * STAGING, and the current copy is pinned or sealed                STAGING  open
 * any other STAGING: it is aborted, or can never pin    Discard    ABORTED  ABORTED
 * a STAGING fork                                        Discard
 * any other activated one                               Supersede  OLD      committed
 * </pre>
 */
public final class ReconciliationPlanner {
  /**
   * One pass over the namespaces.
   *
   * @param epochFloor a move with a higher epoch began after the pass, which leaves it alone
   * @param isRecovery the directory has kept a prefix of its log. After a rebuild of an erased one,
   *     coordinators and the namespaces themselves retire the old copies.
   * @param unreadNamespaces those that do not answer and are not declared lost
   * @param backup lists the operators' releases and cancellations of open moves
   */
  public record Pass(
      long epochFloor,
      boolean isRecovery,
      Set<String> unreadNamespaces,
      DirectoryConfiguration backup) {}

  private static final Comparator<Route> EPOCH_ORDER =
      Comparator.comparingLong(Route::getEpoch).thenComparing(Route::getNamespace);

  private final String resourceId;
  private final ResourceRecord listed;
  private final Pass pass;
  private final Map<Route, CopyRecord> records = new HashMap<>();
  private final Set<Route> existingRoutes = new HashSet<>();

  /** {@code listed} is the directory's record, or the default instance if it has none. */
  public ReconciliationPlanner(String resourceId, ResourceRecord listed, Pass pass) {
    this.resourceId = resourceId;
    this.listed = listed;
    this.pass = pass;
  }

  /** Adds a copy that has files. If it is DELETED, a member has not unlinked them. */
  public void addExistingCopy(String namespace, CopyRecord record) {
    existingRoutes.add(new CopyAddress(namespace, record.getId()).getRoute());
    acceptRecord(namespace, record);
  }

  /** Takes the result of a step. A copy in a namespace that is left out is ABSENT. */
  public void acceptRecord(String namespace, CopyRecord record) {
    Route route = new CopyAddress(namespace, record.getId()).getRoute();
    records.put(route, record);
    if (pass.unreadNamespaces().contains(namespace)
        && listRecordedActivations().noneMatch(route::equals)) {
      // The successor of a SEALED copy may still need its Activate, so that move stays open.
      listRoutes().stream()
          .filter(source -> getRecord(source).getState() == CopyState.SEALED)
          .filter(source -> getRecord(source).getSuccessor().equals(route))
          .findAny()
          .map(source -> record.toBuilder().setState(CopyState.STAGING).setPredecessor(source))
          .ifPresent(staged -> records.put(route, staged.build()));
    }
  }

  /** Returns the next step, whose resulting record the caller passes to {@link #acceptRecord}. */
  public Optional<Step.NamespaceStep> planNext(boolean dryRun) {
    Optional<Route> unread =
        listLinks().filter(route -> !records.containsKey(route)).min(EPOCH_ORDER);
    if (unread.isPresent()) {
      return Optional.of(
          new Step.ReadCopy(
              unread.get().getNamespace(), Copies.createId(resourceId, unread.get().getEpoch())));
    }
    return listRoutes().stream()
        .filter(route -> !dryRun && !pass.unreadNamespaces().contains(route.getNamespace()))
        .<Step.NamespaceStep>flatMap(
            route ->
                planCommand(route).stream()
                    .map(command -> new Step.Execute(route.getNamespace(), command)))
        .findFirst();
  }

  private Optional<NamespaceCommand> planCommand(Route route) {
    CopyRecord copy = getRecord(route);
    if (!Copies.precedesRetirement(copy) || route.getEpoch() > pass.epochFloor()) {
      return Optional.empty();
    }
    Optional<Route> destination = findDestination(findRoute());
    if (!wasActivated(route)) {
      // A sender that saw a Seal which the source has lost could still activate the copy.
      return destination.equals(Optional.of(route))
          ? Optional.empty()
          : Optional.of(Copies.createDiscard(copy.getId()));
    }
    Optional<Route> successor =
        listActivatedRoutes().filter(later -> later.getEpoch() > route.getEpoch()).min(EPOCH_ORDER);
    if (successor.isPresent()) {
      return successor
          .filter(_ -> pass.isRecovery())
          .map(later -> Copies.createSupersession(copy, later));
    }
    long pinEpoch = copy.getPinEpoch();
    return Copies.isCurrent(copy)
            && pinEpoch != 0
            && pinEpoch <= pass.epochFloor()
            && destination.isEmpty()
            && Resources.findOpenDestination(listed)
                .filter(open -> open.getEpoch() == pinEpoch)
                .isEmpty()
        ? Optional.of(Copies.createAbortWithoutDestination(copy, pinEpoch))
        : Optional.empty();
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

  /** Call after the last step. Returns empty if the directory has nothing to change. */
  public Optional<ReconcileResource> createCommand() {
    Route latest = findRoute();
    if (latest.getEpoch() == 0) {
      return Optional.empty();
    }
    Optional<Route> open = Resources.findOpenDestination(listed);
    // Unless a later move is lost, a coordinator finds out how the open one has ended.
    boolean keepsMove =
        open.isPresent()
            && findDestination(latest)
                .map(open.get()::equals)
                .orElse(latest.equals(listed.getRoute()) || latest.equals(open.get()));
    Route route = keepsMove ? listed.getRoute() : latest;
    Optional<Route> destination = keepsMove ? open : findDestination(route);
    ResourceRecord.Builder resource = describeResource(route);
    Map<Route, CopyLocation> locations = new TreeMap<>(EPOCH_ORDER);
    listed.getCopiesList().forEach(copy -> locations.put(copy.getRoute(), copy));
    if (open.isPresent() && !keepsMove) {
      resource.clearOpenMoveId();
      locations.computeIfPresent(
          open.get(), (_, copy) -> copy.toBuilder().setRole(Role.ABORTED).build());
    }
    boolean isPurged = resource.getState() == ResourceRecord.State.PURGED;
    if (!isPurged
        || locations.containsKey(route)
        || (existingRoutes.contains(route) && !route.equals(listed.getRoute()))) {
      Role role = isPurged ? Role.PURGED : Role.CURRENT;
      locations.put(route, CopyLocation.newBuilder().setRoute(route).setRole(role).build());
    }
    List<MoveRecord> moves = new ArrayList<>();
    for (Route other : listRoutes()) {
      CopyRecord copy = getRecord(other);
      Role role = destination.equals(Optional.of(other)) ? Role.STAGING : getLeftoverRole(other);
      CopyLocation known = locations.get(other);
      boolean isChanged =
          known == null
              ? (existingRoutes.contains(other) || copy.getState() == CopyState.STAGING)
                  && (copy.hasPredecessor() || role != Role.ABORTED)
                  && Resources.findCopy(listed, other.getEpoch()).isEmpty()
              : known.getRole() != role && !Resources.isOldCopy(known);
      if (other.equals(route) || !isChanged) {
        continue;
      }
      MoveRecord move = createMove(other, role, route);
      if (pass.isRecovery()) {
        // The directory may have ended a move with the original id, and counted it in a drain.
        String key = "%s/%d/%d".formatted(resourceId, pass.epochFloor(), other.getEpoch());
        String id = UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString().replace("-", "");
        move = move.toBuilder().setId(id).clearDrainId().build();
      }
      CopyLocation.Builder location =
          CopyLocation.newBuilder().setRoute(other).setRole(role).setMoveId(move.getId());
      String name = copy.getAttributes().getName();
      if (copy.hasSuccessor() && !name.isEmpty() && !name.equals(resource.getName())) {
        location.addReservedNames(name);
      }
      locations.put(other, location.build());
      if (role == Role.STAGING) {
        resource.setOpenMoveId(move.getId());
      }
      moves.add(move);
    }
    resource.addAllCopies(locations.values());
    if (locations.isEmpty()
        || (resource.getState() == listed.getState()
            && resource.getCopiesList().equals(listed.getCopiesList()))) {
      return Optional.empty();
    }
    ReconcileResource.Builder command = ReconcileResource.newBuilder().setResource(resource);
    if (listed.hasSpec()) {
      command.setReplaced(listed);
    }
    return Optional.of(command.addAllMoves(moves).build());
  }

  private ResourceRecord.Builder describeResource(Route route) {
    CopyRecord current = getRecord(route);
    ResourceRecord.Builder resource =
        listed.toBuilder()
            .clearCopies()
            .setState(isPurged(route) ? ResourceRecord.State.PURGED : ResourceRecord.State.LIVE)
            .setRoute(route)
            .setLastEpoch(
                records.values().stream()
                    .mapToLong(Copies::getHighestEpoch)
                    .reduce(listed.getLastEpoch(), Math::max));
    if (listed.hasSpec()) {
      // The sweep corrects the name and the closed hint.
      return resource;
    }
    // A rename is a versioned write, so the highest version has the latest name.
    CopyRecord named =
        records.values().stream()
            .filter(copy -> copy.hasSpec())
            .max(
                Comparator.comparing((CopyRecord copy) -> !copy.getAttributes().getName().isEmpty())
                    .thenComparingLong(CopyRecord::getVersion))
            .orElseThrow();
    Attributes attributes = current.getAttributes();
    String name = named.getAttributes().getName();
    return resource
        .setId(resourceId)
        .setName(pass.isRecovery() ? ResourceNames.createRecoveredName(resourceId, name) : name)
        .setNameVersion(named.getAttributes().getNameVersion())
        .setSpec(named.getSpec())
        .setClosed(attributes.getClosed())
        .setClosedVersion(current.getVersion())
        .setClosedEpoch(current.hasSpec() ? route.getEpoch() : 0)
        .setClosedAtMillis(attributes.getClosedAtMillis());
  }

  /** A namespace that has lost a Purge does not undo the directory's record of it. */
  private boolean isPurged(Route route) {
    return getRecord(route).getPurged()
        || (route.equals(listed.getRoute())
            && (listed.getState() == ResourceRecord.State.PURGED
                || listed.getState() == ResourceRecord.State.RELEASED));
  }

  private MoveRecord createMove(Route route, Role role, Route currentRoute) {
    CopyRecord copy = getRecord(route);
    if (role == Role.OLD || role == Role.DIVERGED) {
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
      move.setState(MoveRecord.State.CUTOVER);
    } else {
      // A move is held unless it is known to have begun unheld.
      move.setState(MoveRecord.State.COPYING)
          .setHold(!copy.hasOrigin() || copy.getOrigin().getHold());
    }
    if (pass.backup().getCancelledMoveIdsList().contains(move.getId())) {
      move.setCancelRequested(true).setHasOperatorRequest(true);
    } else if (pass.backup().getReleasedMoveIdsList().contains(move.getId())) {
      move.setHold(false).setHasOperatorRequest(true);
    }
    return move.build();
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

  /** Returns the last copy that is known to have owned the resource, or the default instance. */
  private Route findRoute() {
    return listActivatedRoutes()
        .max(Comparator.comparingLong(Route::getEpoch).thenComparing(listed.getRoute()::equals))
        .orElse(Route.getDefaultInstance());
  }

  private Stream<Route> listActivatedRoutes() {
    return Stream.of(
            listRoutes().stream().filter(route -> Copies.wasActivated(getRecord(route))),
            listLinks()
                .filter(route -> getRecord(route).getState() == CopyState.ABSENT)
                .filter(route -> !route.equals(listed.getRoute())),
            listRecordedActivations())
        .flatMap(Function.identity());
  }

  /** Returns the copies whose activation the directory or a later copy records. */
  private Stream<Route> listRecordedActivations() {
    return Stream.concat(
        records.values().stream()
            .filter(CopyRecord::hasPredecessor)
            .map(CopyRecord::getPredecessor),
        Resources.listActivatedRoutes(listed).stream());
  }

  private boolean wasActivated(Route route) {
    return listActivatedRoutes().anyMatch(route::equals);
  }

  /** Returns the destination of the open move. A source that is missing may have been sealed. */
  private Optional<Route> findDestination(Route route) {
    CopyRecord source = getRecord(route);
    return listRoutes().stream()
        .filter(other -> isMoveDestination(getRecord(other)))
        .filter(other -> getRecord(other).getPredecessor().equals(route) && !isPurged(route))
        .filter(
            other ->
                Copies.isSealedFor(source, other.getEpoch())
                    || (!Resources.hasEndedMove(listed, other.getEpoch())
                        && (source.getState() == CopyState.ABSENT
                            || Copies.isPinnedBy(source, other.getEpoch()))))
        .max(EPOCH_ORDER);
  }

  private static boolean isMoveDestination(CopyRecord copy) {
    return copy.getState() == CopyState.STAGING && !copy.hasForkPoint();
  }

  private List<Route> listRoutes() {
    return records.keySet().stream().sorted(EPOCH_ORDER).toList();
  }

  private CopyRecord getRecord(Route route) {
    return records.getOrDefault(route, CopyRecord.getDefaultInstance());
  }

  /** Returns the copies that must be read, although the listings may omit them. */
  private Stream<Route> listLinks() {
    return Stream.concat(
        listed.hasRoute() ? Stream.of(listed.getRoute()) : Stream.empty(),
        records.values().stream()
            .filter(copy -> isMoveDestination(copy) || copy.hasSuccessor())
            .map(copy -> copy.hasSuccessor() ? copy.getSuccessor() : copy.getPredecessor()));
  }

  private Role getLeftoverRole(Route route) {
    if (!wasActivated(route) && !route.equals(listed.getRoute())) {
      return Role.ABORTED;
    }
    return getRecord(route).getState() == CopyState.DIVERGED ? Role.DIVERGED : Role.OLD;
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
