package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

import com.google.common.collect.Iterables;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.PruneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Pushes, prunes, repairs and moves of one repository. A write is validated against a replica that
 * may lag, decided later, and committed later still, as after a change of leader. {@link
 * PruneRules} and the guards of the log are production code. No ref may dangle, no prune may drop
 * what the reflog keeps, and no repair or move may bring a dropped object back.
 */
final class PruneSimulation {
  private static final int DURATION_MILLIS = 4_000;
  private static final int REF_COUNT = 3;

  /** One copy: its record, and its content after each version since it was copied. */
  private static final class Copy {
    final List<SimulatedRepository> states = new ArrayList<>();
    CopyRecord record;

    Copy(CopyRecord.Builder record, SimulatedRepository state) {
      this.record = record.setVersion(state.version()).build();
      states.add(state);
    }
  }

  private final EventLoop loop;
  private final String resourceId;
  private final List<SimulatedRepository> oldCopies = new ArrayList<>();
  private Copy current;
  private int objectCount;

  PruneSimulation(EventLoop loop) {
    this.loop = loop;
    resourceId = loop.generateId();
    current = createCopy(1, SimulatedRepository.EMPTY);
  }

  void runPhases() {
    loop.repeatAction(20 << loop.drawInteger(3), this::isRunning, this::startPush);
    loop.repeatAction(100 << loop.drawInteger(3), this::isRunning, this::startPrune);
    loop.repeatAction(200, this::isRunning, this::repairReplica);
    loop.repeatAction(400, this::isRunning, this::startMove);
    loop.repeatAction(
        300,
        this::isRunning,
        () -> decideLater(current, "empty", _ -> true, SimulatedRepository::withEmptyChange));
    loop.advanceTime(DURATION_MILLIS);
  }

  private boolean isRunning() {
    return loop.getTimeMillis() < DURATION_MILLIS;
  }

  /** The parent is any object that the replica has, reachable or not. */
  private void startPush() {
    SimulatedRepository validated = drawReplica();
    int parent =
        validated.parents().isEmpty() || loop.drawBoolean(0.3)
            ? SimulatedRepository.NO_OBJECT
            : loop.drawElement(validated.parents().keySet().asList());
    int ref = loop.drawInteger(REF_COUNT);
    int object = ++objectCount;
    decideLater(
        current,
        "push",
        state -> PruneRules.mayCommitPush(validated.version(), state.pruneVersion()),
        state -> state.withPush(ref, object, parent));
  }

  private void startPrune() {
    SimulatedRepository examined = drawReplica();
    int position = Math.max(0, examined.reflog().size() - 2 * loop.drawInteger(3));
    Map<Integer, Integer> keptObjects = examined.selectReachableObjects(position);
    decideLater(
        current,
        "prune",
        state -> PruneRules.mayCommitRepack(examined.version(), state.contentVersion()),
        state -> state.withPrune(keptObjects, position));
  }

  private void decideLater(
      Copy copy,
      String kind,
      Predicate<SimulatedRepository> condition,
      UnaryOperator<SimulatedRepository> change) {
    loop.scheduleAction(
        drawDelayMillis(),
        () -> {
          SimulatedRepository base = copy.states.getLast();
          if (!condition.test(base)) {
            loop.recordEvent("prunes", kind + " is prepared again", base.version());
            return;
          }
          loop.scheduleAction(drawDelayMillis(), () -> commitWrite(copy, kind, base, change));
        });
  }

  /** The change takes effect on the copy's latest state, whatever it was decided on. */
  private void commitWrite(
      Copy copy, String kind, SimulatedRepository base, UnaryOperator<SimulatedRepository> change) {
    if (!tryCommand(
        copy,
        command -> command.getWriteBuilder().setBaseVersion(base.version()).addChangesBuilder())) {
      loop.recordEvent(
          "prunes", kind + " rejected while " + copy.record.getState(), base.version());
      return;
    }
    checkInvariant(copy.equals(current), "an old copy accepted a write", copy.record);
    copy.states.add(change.apply(copy.states.getLast()));
    loop.recordEvent("prunes", kind + " committed", copy.record.getVersion());
    checkCompleteness(copy.states.getLast());
  }

  /** A damaged replica takes objects from a lagging member or from an old copy. */
  private void repairReplica() {
    SimulatedRepository damaged = drawReplica();
    SimulatedRepository source =
        oldCopies.isEmpty() || loop.drawBoolean(0.5) ? drawReplica() : loop.drawElement(oldCopies);
    if (source.version() > damaged.version()) {
      return;
    }
    Map<Integer, Integer> objects = new TreeMap<>(source.parents());
    objects.putAll(damaged.parents());
    SimulatedRepository repaired = damaged.withObjects(objects);
    if (!PruneRules.mayCopyAllObjects(source.pruneVersion(), damaged.pruneVersion())) {
      repaired = repaired.withObjects(repaired.selectReachableObjects(damaged.keptPosition()));
      loop.recordEvent("prunes", "repair repeats a prune", damaged.version());
    }
    checkCompleteness(repaired);
    checkInvariant(
        damaged.parents().keySet().containsAll(repaired.parents().keySet()),
        "a repair brought a pruned object back",
        repaired);
  }

  private void startMove() {
    Copy source = current;
    long epoch = Math.max(source.record.getId().getEpoch(), source.record.getAbortedEpoch()) + 1;
    if (source.record.getPinEpoch() == 0
        && tryCommand(source, command -> command.getPinBuilder().setMoveEpoch(epoch))) {
      copyAndSeal(source, epoch);
    }
  }

  /** A prune keeps the digest, so only the version tells the Seal that the copy is outdated. */
  private void copyAndSeal(Copy source, long epoch) {
    SimulatedRepository copied = drawReplica();
    loop.scheduleAction(
        drawDelayMillis(),
        () -> {
          SimulatedRepository latest = source.states.getLast();
          if (!tryCommand(
              source,
              command ->
                  command
                      .getSealBuilder()
                      .setVersion(copied.version())
                      .setDigest(copied.computeDigest())
                      .setSourceDigest(latest.computeDigest())
                      .getDestinationBuilder()
                      .setEpoch(epoch))) {
            if (latest.pruneVersion() > copied.version()) {
              loop.recordEvent("prunes", "seal rejected after a prune", latest.version());
            }
            copyAndSeal(source, epoch);
            return;
          }
          checkInvariant(copied.equals(latest), "a move lost a write or undid a prune", copied);
          oldCopies.add(latest);
          current = createCopy(epoch, copied);
        });
  }

  private static void checkCompleteness(SimulatedRepository state) {
    for (int object :
        Iterables.concat(state.listRoots(state.keptPosition()), state.parents().values())) {
      checkInvariant(
          object == SimulatedRepository.NO_OBJECT || state.parents().containsKey(object),
          "a ref, a young reflog entry or a stored object names the missing object " + object,
          state);
    }
  }

  private Copy createCopy(long epoch, SimulatedRepository state) {
    return new Copy(
        CopyRecord.newBuilder()
            .setId(Copies.createId(resourceId, epoch))
            .setState(CopyState.ACTIVE),
        state);
  }

  private static boolean tryCommand(Copy copy, Consumer<NamespaceCommand.Builder> operation) {
    NamespaceCommand.Builder command = NamespaceCommand.newBuilder();
    operation.accept(command);
    CommandResult result = Copies.predictResult(copy.record, command.build());
    copy.record = result.getRecord();
    return result.getRejection().isEmpty();
  }

  /** Returns the state of a member of the current copy, which may lag. */
  private SimulatedRepository drawReplica() {
    int lag = loop.drawBoolean(0.8) ? 0 : loop.drawInteger(4);
    return current.states.get(Math.max(0, current.states.size() - 1 - lag));
  }

  private int drawDelayMillis() {
    return 1 + loop.drawInteger(loop.drawBoolean(0.9) ? 10 : 300);
  }
}
