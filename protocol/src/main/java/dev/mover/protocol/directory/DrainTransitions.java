package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;
import static dev.mover.protocol.directory.GuardException.requireIdentifier;
import static dev.mover.protocol.directory.Table.joinKey;

import dev.mover.protocol.DailyWindow;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.ConfirmDrain;
import dev.mover.protocol.DirectoryCommand.FailDrainResource;
import dev.mover.protocol.DirectoryCommand.StartDrain;
import dev.mover.protocol.DirectoryCommand.StartPlan;
import dev.mover.protocol.DirectoryCommand.UpdateDrain;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.DrainRecord.State;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/**
 * The commands that control a drain. {@link DrainProgress} makes it COMPLETED or FAILED.
 *
 * <pre>
 * RUNNING -PAUSE-> PAUSED    PAUSED, FAILED -RESUME-> RUNNING
 * RUNNING, PAUSED, FAILED -CANCEL-> CANCELLED
 * </pre>
 */
final class DrainTransitions {

  private static final int MAX_LISTED_RESOURCE_COUNT = 100_000;

  private final DirectoryTables tables;
  private final NamespaceTransitions namespaces;
  private final MoveTransitions moves;
  private final DrainProgress progress;

  DrainTransitions(
      DirectoryTables tables,
      NamespaceTransitions namespaces,
      MoveTransitions moves,
      DrainProgress progress) {
    this.tables = tables;
    this.namespaces = namespaces;
    this.moves = moves;
    this.progress = progress;
  }

  void startDrain(DirectoryCommand command) throws GuardException {
    StartDrain start = command.getStartDrain();
    if (!tables.drainNamespaces.contains(start.getDrainId())) {
      addDrain(command, createDrain(command, start, Set.of(start.getNamespace())), start);
    }
  }

  void startPlan(DirectoryCommand command) throws GuardException {
    StartPlan plan = command.getStartPlan();
    require(plan.getDrainsCount() > 0, "the plan lists no namespace");
    String planId = plan.getDrains(0).getDrainId();
    if (tables.drainNamespaces.contains(planId)) {
      return;
    }
    Set<String> sources = new TreeSet<>();
    for (StartDrain start : plan.getDrainsList()) {
      require(
          sources.add(start.getNamespace()), "namespace %s is listed twice", start.getNamespace());
    }
    List<DrainRecord.Builder> drains = new ArrayList<>();
    for (StartDrain start : plan.getDrainsList()) {
      DrainRecord.Builder drain =
          createDrain(command, start, sources).setPlanId(planId).setPlanIndex(drains.size());
      replaceWindow(drain, plan.getWindow());
      drains.add(drain);
    }
    drains.forEach(drain -> addDrain(command, drain, plan.getDrains(drain.getPlanIndex())));
  }

  /** Checks every guard, and writes nothing. {@code sources} are drained together. */
  private DrainRecord.Builder createDrain(
      DirectoryCommand command, StartDrain start, Set<String> sources) throws GuardException {
    String namespace = namespaces.requireNamespace(start.getNamespace()).getName();
    NamespaceTransitions.requireNormal(tables.namespaces.get(namespace));
    requireIdentifier("drain id", start.getDrainId());
    DrainRecord previous = tables.drains.find(namespace).orElse(DrainRecord.getDefaultInstance());
    require(
        !Drains.isUnfinished(previous),
        "namespace %s already has a %s drain",
        namespace,
        previous.getState());
    require(
        start.getResourceIdsCount() <= MAX_LISTED_RESOURCE_COUNT,
        "a drain can list at most %d resources, but lists %d",
        MAX_LISTED_RESOURCE_COUNT,
        start.getResourceIdsCount());
    DrainRecord.Builder drain =
        DrainRecord.newBuilder()
            .setId(start.getDrainId())
            .setNamespace(namespace)
            .addAllDestinations(start.getDestinationsList())
            .setConcurrency(getConcurrency(command, start))
            .setMaxBytesPerSecond(start.getMaxBytesPerSecond())
            .setPlannedBytes(start.getPlannedBytes())
            .addAllRestricted(start.getRestrictedList())
            .setNeedsConfirmation(
                (start.getNeedsConfirmation() || command.hasStartPlan())
                    && start.getResourceIdsCount() == 0)
            .setPartial(start.getResourceIdsCount() > 0)
            .setStartedAtMillis(command.getTimeMillis());
    requireValidLimits(drain);
    requireValidDestinations(drain, sources);
    return drain;
  }

  private void addDrain(DirectoryCommand command, DrainRecord.Builder drain, StartDrain start) {
    tables.drainNamespaces.put(drain.getId(), drain.getNamespace());
    replaceTargets(drain, start.getResourceIdsList());
    runDrain(drain);
    putDrain(command, "drain.start", drain);
  }

  private static int getConcurrency(DirectoryCommand command, StartDrain start) {
    if (start.getConcurrency() != 0) {
      return start.getConcurrency();
    }
    return command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4
        ? Moves.DEFAULT_DRAIN_CONCURRENCY
        : Moves.RELEASE_0_3_DRAIN_CONCURRENCY;
  }

  private static void replaceWindow(DrainRecord.Builder drain, DailyWindow window) {
    if (window.getStartMinute() == window.getEndMinute()) {
      drain.clearWindow();
    } else {
      drain.setWindow(window);
    }
  }

  void updateDrain(DirectoryCommand command) throws GuardException {
    UpdateDrain update = command.getUpdateDrain();
    String namespace = namespaces.requireNamespace(update.getNamespace()).getName();
    DrainRecord.Builder drain =
        requireFound(tables.drains.find(namespace), "a drain of", namespace).toBuilder();
    require(
        update.getDrainId().isEmpty() || update.getDrainId().equals(drain.getId()),
        "drain %s is not the latest drain of %s",
        update.getDrainId(),
        namespace);
    if (update.hasPlannedBytes() && command.getFeatureLevel() >= FeatureLevel.RELEASE_0_4) {
      tables.drains.put(namespace, drain.setPlannedBytes(update.getPlannedBytes()).build());
      return;
    }
    if (update.getResetsRateBaseline()) {
      tables.drains.put(namespace, resetRateBaseline(command, drain).build());
      return;
    }
    UpdateDrain.Action action = update.getAction();
    if (action == UpdateDrain.Action.CANCEL && drain.getState() == State.CANCELLED) {
      return;
    }
    require(
        Drains.isUnfinished(drain)
            || (drain.getState() == State.FAILED && action != UpdateDrain.Action.PAUSE),
        "the drain of %s is %s",
        namespace,
        drain.getState());
    if (action == UpdateDrain.Action.RESUME) {
      NamespaceTransitions.requireNormal(tables.namespaces.get(namespace));
    }
    updateParameters(drain, update);
    switch (action) {
      case PAUSE -> drain.setState(State.PAUSED);
      case RESUME -> runDrain(drain);
      case CANCEL -> cancelDrain(drain, command.getTimeMillis());
      case NONE, UNRECOGNIZED -> {}
    }
    putDrain(
        command,
        action == UpdateDrain.Action.NONE
            ? "drain.update"
            : "drain." + action.name().toLowerCase(Locale.ROOT),
        drain);
  }

  void confirmDrain(ConfirmDrain confirmation, long timeMillis) throws GuardException {
    String namespace = confirmation.getNamespace();
    DrainRecord drain = requireFound(tables.drains.find(namespace), "a drain of", namespace);
    require(
        drain.getId().equals(confirmation.getDrainId()) && Drains.awaitsConfirmation(drain),
        "drain %s awaits no confirmation",
        confirmation.getDrainId());
    if (confirmation.getFailureReason().isEmpty()) {
      tables.drains.put(
          namespace,
          drain.toBuilder().setState(State.COMPLETED).setFinishedAtMillis(timeMillis).build());
    } else {
      progress.failDrain(namespace, confirmation.getFailureReason(), timeMillis);
    }
  }

  void failResource(FailDrainResource failure) throws GuardException {
    ResourceRecord resource =
        requireFound(
            tables.resources.find(failure.getResourceId()), "resource", failure.getResourceId());
    progress.recordPermanentFailure(failure.getDrainId(), resource, failure.getReason());
  }

  private void updateParameters(DrainRecord.Builder drain, UpdateDrain update)
      throws GuardException {
    if (update.hasConcurrency()) {
      drain.setConcurrency(update.getConcurrency());
    }
    if (update.hasMaxBytesPerSecond()) {
      drain.setMaxBytesPerSecond(update.getMaxBytesPerSecond());
    }
    requireValidLimits(drain);
    if (update.getReplaceDestinations()) {
      requireValidDestinations(
          drain.clearDestinations().addAllDestinations(update.getDestinationsList()),
          Set.of(drain.getNamespace()));
    }
    if (update.hasWindow()) {
      replaceWindow(drain, update.getWindow());
    }
  }

  private void replaceTargets(DrainRecord.Builder drain, List<String> resourceIds) {
    String namespace = drain.getNamespace();
    tables.drainTargets.deleteAll(joinKey(namespace, ""));
    List<String> targets =
        resourceIds.stream()
            .distinct()
            .flatMap(id -> tables.resources.find(id).stream())
            .filter(
                resource ->
                    Resources.isLive(resource)
                        && resource.getRoute().getNamespace().equals(namespace))
            .map(ResourceRecord::getId)
            .toList();
    targets.forEach(id -> tables.drainTargets.put(joinKey(namespace, id), id));
    drain.setRemainingCount(targets.size());
  }

  private void runDrain(DrainRecord.Builder drain) {
    String namespace = drain.getNamespace();
    if (!drain.getPartial()) {
      tables.namespaces.put(
          namespace,
          tables.namespaces.get(namespace).toBuilder()
              .setState(NamespaceRecord.State.CLOSED)
              .build());
    }
    tables.drainFailures.deleteAll(joinKey(namespace, ""));
    drain.setState(State.RUNNING).clearFailedCount().clearFailureReason().clearFinishedAtMillis();
  }

  private void cancelDrain(DrainRecord.Builder drain, long timeMillis) {
    drain.setState(State.CANCELLED).setFinishedAtMillis(timeMillis);
    tables.moveIndex.listAll(IndexKeys.UNFINISHED_MOVES).stream()
        .map(tables.moves::get)
        .filter(move -> Moves.isOpen(move) && move.getDrainId().equals(drain.getId()))
        .forEach(moves::requestCancellation);
  }

  private static DrainRecord.Builder resetRateBaseline(
      DirectoryCommand command, DrainRecord.Builder drain) {
    drain
        .getRateBaselineBuilder()
        .setTimeMillis(command.getTimeMillis())
        .setMovedCount(drain.getMovedCount())
        .setCopiedBytes(drain.getMovedBytes() + command.getUpdateDrain().getActiveBytes());
    return drain;
  }

  private void putDrain(DirectoryCommand command, String action, DrainRecord.Builder drain) {
    tables.drains.put(drain.getNamespace(), resetRateBaseline(command, drain).build());
    progress.markChanged(drain.getNamespace());
    tables.appendEvent(
        command,
        action,
        drain.getNamespace(),
        "destinations="
            + drain.getDestinationsList()
            + " concurrency="
            + drain.getConcurrency()
            + " maxBytesPerSecond="
            + drain.getMaxBytesPerSecond()
            + (drain.hasWindow() ? " window=" + DailyWindows.formatWindow(drain.getWindow()) : ""));
  }

  private void requireValidDestinations(DrainRecord.Builder drain, Set<String> sources)
      throws GuardException {
    for (String destination : drain.getDestinationsList()) {
      require(
          !sources.contains(destination),
          "namespace %s cannot be drained into itself",
          destination);
      namespaces.requireOpen(destination);
    }
    require(
        tables.namespaces.listAll("").stream()
            .anyMatch(
                other ->
                    other.getState() == NamespaceRecord.State.OPEN
                        && !sources.contains(other.getName())),
        "no namespace other than %s accepts placement",
        String.join(", ", sources));
  }

  private static void requireValidLimits(DrainRecord.Builder drain) throws GuardException {
    require(
        drain.getConcurrency() >= 1,
        "concurrency must be positive, but is %s",
        drain.getConcurrency());
    require(
        drain.getMaxBytesPerSecond() >= 0,
        "maxBytesPerSecond must not be negative, but is %d",
        drain.getMaxBytesPerSecond());
  }
}
