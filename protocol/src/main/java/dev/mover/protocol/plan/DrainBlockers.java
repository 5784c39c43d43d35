package dev.mover.protocol.plan;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.LiveDrain;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.SweptCopy;
import dev.mover.protocol.directory.DailyWindows;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.Blocker.Kind;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Lists what blocks a drain, with one entry for each cause. */
final class DrainBlockers {
  /** The number of entries of a kind whose reason or command names one resource. */
  private static final int MAX_COUNT_PER_KIND = 20;

  private static final Blocker NO_COORDINATOR =
      new Blocker(
          Kind.NO_COORDINATOR,
          "no coordinator is running, so no move or sweep makes progress. Start one; in a local cluster, with `mover cluster start-node coordinator-1`",
          "mover node run --config COORDINATOR_CONFIG_FILE");

  private final DrainObservation observation;
  private final DrainRecord drain;
  private final NamespaceRecord source;
  private final String name;
  private final ClusterHealth health;
  private final Map<Blocker, List<String>> namesByBlocker = new LinkedHashMap<>();

  private DrainBlockers(DrainObservation observation, NamespaceRecord source) {
    this.observation = observation;
    this.drain = observation.drain();
    this.source = source;
    this.name = source.getName();
    this.health = new ClusterHealth(observation.namespaces());
  }

  static List<Blocker> listBlockers(DrainObservation observation, NamespaceRecord source) {
    DrainBlockers blockers = new DrainBlockers(observation, source);
    blockers.addClusterBlockers();
    blockers.addMoveBlockers();
    blockers.addEvidenceBlockers();
    Map<Kind, Integer> countsByKind = new HashMap<>();
    return blockers.namesByBlocker.entrySet().stream()
        // The retention is the coordinators' setting, and so unknown without one.
        .filter(entry -> observation.hasCoordinator() || !entry.getKey().kind().isTemporary())
        .filter(
            entry ->
                countsByKind.merge(entry.getKey().kind(), 1, Integer::sum) <= MAX_COUNT_PER_KIND)
        .map(entry -> entry.getKey().withNames(entry.getValue()))
        .sorted(Comparator.comparing(Blocker::kind))
        .toList();
  }

  private void addClusterBlockers() {
    Optional<Blocker> outage = health.findOutage(name);
    if (Namespaces.isVacated(source)
        && source.getCopyCount() == 0
        && outage.filter(blocker -> blocker.kind() == Kind.NO_MAJORITY).isPresent()) {
      addBlocker(
          new Blocker(
              Kind.NO_MAJORITY,
              "every copy in %s is deleted, and only its removal remains. That checks its disks again and erases its logs, so start its nodes first"
                  .formatted(name),
              "mover namespace remove " + name));
      return;
    }
    outage.ifPresent(this::addBlocker);
    // Until the resources have left, a member that is down delays only the old copies.
    if (Namespaces.isVacated(source)) {
      health.findMissingReport(name).ifPresent(this::addBlocker);
    }
    boolean hasWork =
        Drains.isUnfinished(drain) || source.getCopyCount() > source.getResourceCount();
    if (!observation.hasCoordinator() && hasWork) {
      addBlocker(NO_COORDINATOR);
    }
  }

  private void addMoveBlockers() {
    String resume = "mover drain resume " + name;
    if (drain.getState() == DrainRecord.State.PAUSED) {
      addBlocker(new Blocker(Kind.DRAIN_PAUSED, "the drain is paused", resume));
    } else if (drain.getState() == DrainRecord.State.FAILED) {
      addFailures(resume);
    } else if (drain.getState() == DrainRecord.State.RUNNING && drain.getRemainingCount() > 0) {
      addWaits();
    }
    if (Drains.isUnfinished(drain) || drain.getState() == DrainRecord.State.FAILED) {
      addDestinationBlockers();
    }
    observation.liveMoves().stream()
        .map(LiveMove::getConvergenceWarning)
        .filter(warning -> !warning.isEmpty())
        .forEach(warning -> addBlocker(describeNonConvergence(warning)));
    for (MoveRecord move : observation.moves()) {
      describeMove(move).ifPresent(blocker -> addBlocker(blocker, move.getResourceName()));
    }
  }

  private void addWaits() {
    if (!DailyWindows.isOpen(drain.getWindow(), observation.nowMillis())) {
      String window = DailyWindows.formatWindow(drain.getWindow());
      addBlocker(
          new Blocker(Kind.WINDOW_CLOSED, "moves start only within " + window + " UTC", null));
    } else if (observation.liveDrain().getLimit() == LiveDrain.Limit.PLAN) {
      addBlocker(
          new Blocker(
              Kind.QUEUED_IN_PLAN, "earlier drains of the plan occupy the destinations", null));
    }
  }

  private Blocker describeNonConvergence(String warning) {
    return new Blocker(
        Kind.MOVE_NOT_CONVERGING,
        warning,
        drain.getMaxBytesPerSecond() == 0
            ? null
            : "mover drain update " + name + " --max-bandwidth 0");
  }

  private void addFailures(String resume) {
    if (!drain.getFailureReason().isEmpty() && health.findOutage(name).isEmpty()) {
      addBlocker(
          new Blocker(
              Kind.DRAIN_FAILED, drain.getFailureReason() + ". Correct that, then retry", resume));
    }
    observation
        .failures()
        .forEach(
            failure ->
                addBlocker(
                    new Blocker(
                        Kind.DRAIN_FAILED,
                        "the move failed: " + failure.getReason() + ". Correct that, then retry",
                        resume),
                    failure.getResourceName()));
  }

  private Optional<Blocker> describeMove(MoveRecord move) {
    if (move.getState() == MoveRecord.State.DIVERGED) {
      return Optional.of(
          new Blocker(
              Kind.DIVERGED,
              "the old copy was modified after its move, so it is kept. Review the differences; the output names the `move resolve` command",
              "mover move diff " + move.getId()));
    }
    if (move.getState() == MoveRecord.State.HELD && move.getHold() && !drain.getPartial()) {
      return Optional.of(
          new Blocker(
              Kind.MOVE_HELD,
              "a move was started with --hold",
              "mover move release " + move.getId()));
    }
    boolean isInbound = move.getDestination().getNamespace().equals(name);
    return isInbound && !drain.getPartial()
        ? health.findOutage(move.getSource().getNamespace())
        : Optional.empty();
  }

  /** One usable destination is enough, but a move cannot leave the one that it has chosen. */
  private void addDestinationBlockers() {
    if (drain.getRemainingCount() == 0) {
      return;
    }
    boolean hasDestination =
        DrainScheduler.listPermitted(observation.namespaces(), name, drain.getDestinationsList())
            .stream()
            .anyMatch(status -> health.findOutage(status.getRecord().getName()).isEmpty());
    List<NamespaceRecord> requested =
        observation.namespaces().stream()
            .map(NamespaceStatus::getRecord)
            .filter(namespace -> !namespace.getName().equals(name))
            .filter(
                namespace ->
                    drain.getDestinationsCount() == 0
                        || drain.getDestinationsList().contains(namespace.getName()))
            .toList();
    boolean isExplained = false;
    for (NamespaceRecord namespace : requested) {
      Optional<Blocker> blocker = health.findOutage(namespace.getName());
      if (!hasDestination && namespace.getState() == NamespaceRecord.State.OPEN) {
        blocker = blocker.or(() -> health.findShortage(namespace.getName()));
        isExplained = true;
      } else if (namespace.getInboundMoveCount() == 0) {
        continue;
      }
      blocker.ifPresent(this::addBlocker);
    }
    boolean isInsufficient =
        drain.getState() == DrainRecord.State.FAILED
            && observation.failures().stream()
                .map(DrainFailure::getReason)
                .anyMatch(
                    reason ->
                        reason.startsWith(DrainScheduler.NO_SPACE_REASON)
                            || reason.equals(DrainScheduler.NO_LABELS_REASON));
    Optional<Blocker> alternative =
        hasDestination && !isInsufficient ? Optional.empty() : describeOtherDestinations();
    alternative.ifPresent(this::addBlocker);
    if (!hasDestination && !isExplained && alternative.isEmpty()) {
      addBlocker(
          new Blocker(
              Kind.NO_DESTINATION,
              "no destination accepts placement. Open one that stays in use, or start a new namespace",
              requested.stream()
                  .map(NamespaceRecord::getName)
                  .filter(other -> !observation.retiredNames().contains(other))
                  .findFirst()
                  .map(other -> "mover namespace open " + other)
                  .orElse(null)));
    }
  }

  /** Returns a blocker if {@code --to} excludes namespaces that accept placement. */
  private Optional<Blocker> describeOtherDestinations() {
    List<String> openNames =
        DrainScheduler.listPermitted(observation.namespaces(), name, List.of()).stream()
            .map(status -> status.getRecord().getName())
            .filter(other -> health.findOutage(other).isEmpty())
            .toList();
    if (drain.getDestinationsCount() == 0 || drain.getDestinationsList().containsAll(openNames)) {
      return Optional.empty();
    }
    return Optional.of(
        new Blocker(
            Kind.NO_DESTINATION,
            "--to restricts the drain to %s, which cannot take its resources"
                .formatted(String.join(", ", drain.getDestinationsList())),
            "mover drain update " + name + " --to " + String.join(",", openNames)));
  }

  private void addEvidenceBlockers() {
    switch (observation.evidence()) {
      case DrainEvidence.None _ -> {}
      case DrainEvidence.Failure(String message) ->
          addBlocker(
              new Blocker(
                  Kind.NO_EVIDENCE, name + " did not report its contents (" + message + ")", null));
      case DrainEvidence.Listing listing -> addOldCopies(listing);
      case DrainEvidence.Scan(NamespaceContents contents) ->
          contents.findBlocker().ifPresent(this::addBlocker);
    }
  }

  /** A cause that will outlast the retention is listed before the retention has passed. */
  private void addOldCopies(DrainEvidence.Listing listing) {
    ReclaimPreconditions preconditions =
        new ReclaimPreconditions(observation.policy(), health, observation.nowMillis());
    Map<CopyId, String> keptReasons = new HashMap<>();
    listing.keptCopies().stream()
        .filter(SweptCopy::getFailedCheck)
        .forEach(copy -> keptReasons.put(copy.getCopy(), copy.getReason()));
    List<String> retainedNames = new ArrayList<>();
    long lastExpiryMillis = 0;
    for (ResourceRecord resource : listing.resources()) {
      for (CopyLocation location : Resources.listCopiesIn(resource, name)) {
        if (!Resources.isLeftover(location) || location.getRole() == CopyLocation.Role.DIVERGED) {
          continue;
        }
        CopyId id = Copies.createId(resource.getId(), location.getRoute().getEpoch());
        CopyRecord copy = listing.records().get(id);
        Optional<Blocker> blocker =
            copy != null && copy.hasSuccessor()
                ? preconditions.findHealthBlocker(resource, name)
                : health.findMissingReport(name);
        if (copy != null && preconditions.findRetention(copy).isPresent()) {
          retainedNames.add(resource.getName());
          lastExpiryMillis = Math.max(lastExpiryMillis, preconditions.getExpiryMillis(copy));
        } else if (blocker.isEmpty()) {
          blocker = Optional.of(describeEligibleCopy(keptReasons.getOrDefault(id, "")));
        }
        blocker.ifPresent(cause -> addBlocker(cause, resource.getName()));
      }
    }
    if (!retainedNames.isEmpty()) {
      namesByBlocker.put(describeRetention(lastExpiryMillis), retainedNames);
    }
  }

  private static Blocker describeEligibleCopy(String keptReason) {
    return keptReason.isEmpty()
        ? Blocker.SWEEP_PENDING
        : new Blocker(
            Kind.KEPT_BY_SWEEP,
            "the last sweep kept the old copy: " + keptReason + ". Correct that, then sweep again",
            "mover sweep run");
  }

  private Blocker describeRetention(long lastExpiryMillis) {
    return new Blocker(
        Kind.RETENTION,
        "sweep.oldCopyRetention keeps old copies, the last until %s"
            .formatted(
                Instant.ofEpochMilli(lastExpiryMillis + 999).truncatedTo(ChronoUnit.SECONDS)),
        Namespaces.isVacated(source) ? "mover drain finish " + name : null);
  }

  private void addBlocker(Blocker blocker) {
    namesByBlocker.putIfAbsent(blocker, new ArrayList<>());
  }

  private void addBlocker(Blocker blocker, String resourceName) {
    namesByBlocker.computeIfAbsent(blocker, _ -> new ArrayList<>()).add(resourceName);
  }
}
