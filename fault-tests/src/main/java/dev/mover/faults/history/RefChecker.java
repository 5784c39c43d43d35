package dev.mover.faults.history;

import com.google.common.collect.ImmutableSortedSet;
import dev.mover.faults.history.Operation.RefRead;
import dev.mover.faults.history.Operation.RefWrite;
import dev.mover.faults.history.RegisterOrderChecker.Observation;
import dev.mover.faults.history.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Checks the refs of one repository. A push is applied if it was acknowledged, or its value was
 * read or replaced by an applied push. The applied pushes of a ref must form one chain, which
 * orders them.
 */
final class RefChecker {
  private final Consumer<Violation> violations;
  private final Map<String, Call> writesByNewId = new HashMap<>();

  RefChecker(Consumer<Violation> violations) {
    this.violations = violations;
  }

  void checkCalls(List<Call> calls) {
    Set<String> refs = new TreeSet<>();
    for (Call call : calls) {
      if (call.operation() instanceof RefWrite write) {
        writesByNewId.put(write.newId(), call);
        refs.add(write.ref());
      } else if (call.operation() instanceof RefRead read) {
        refs.addAll(read.refs().keySet());
      } else if (call.operation() instanceof Operation.Fetch && call.outcome() == Outcome.REFUSED) {
        violations.accept(
            new Violation(Promise.DURABLE_WRITES, "an advertised commit is missing: " + call));
      }
    }
    refs.forEach(ref -> checkRef(ref, calls));
  }

  private void checkRef(String ref, List<Call> calls) {
    Chain chain = new Chain(ref);
    List<Observation> observations = new ArrayList<>();
    for (Call call : calls) {
      Optional<String> value = findObservedValue(ref, call);
      if (value.isPresent()) {
        OptionalLong index = chain.addValue(value.get(), call);
        if (index.isEmpty()) {
          break;
        }
        observations.add(
            new Observation(
                call,
                call.operation() instanceof RefWrite,
                ImmutableSortedSet.of(index.getAsLong())));
      }
    }
    RegisterOrderChecker.findViolation(ref, observations).ifPresent(violations);
  }

  private static Optional<String> findObservedValue(String ref, Call call) {
    if (call.outcome() != Outcome.OK) {
      return Optional.empty();
    }
    if (call.operation() instanceof RefRead read) {
      return Optional.of(read.refs().getOrDefault(ref, Operation.ABSENT_REF));
    }
    return call.operation() instanceof RefWrite write && write.ref().equals(ref)
        ? Optional.of(write.newId())
        : Optional.empty();
  }

  private final class Chain {
    private final String ref;
    private final Map<String, Long> indexes = new HashMap<>(Map.of(Operation.ABSENT_REF, 0L));
    private final Map<String, Call> successors = new HashMap<>();

    Chain(String ref) {
      this.ref = ref;
    }

    /**
     * Returns the index of {@code value}, or empty after reporting why it cannot be in the chain.
     */
    OptionalLong addValue(String value, Call observer) {
      Long knownIndex = indexes.get(value);
      if (knownIndex != null) {
        return OptionalLong.of(knownIndex);
      }
      Call call = writesByNewId.get(value);
      if (call == null
          || call.outcome().isRefusal()
          || call.startMicros() > observer.endMicros()
          || !(call.operation() instanceof RefWrite write && write.ref().equals(ref))) {
        violations.accept(
            new Violation(
                Promise.NO_PHANTOM_WRITES,
                "%s has the value %s of a push that was refused or not sent: %s, observed by %s"
                    .formatted(ref, value, call, observer)));
        return OptionalLong.empty();
      }
      Call conflictingCall = successors.putIfAbsent(write.oldId(), call);
      if (conflictingCall != null) {
        violations.accept(
            new Violation(
                Promise.SINGLE_WRITER,
                "two pushes replaced the same value: " + conflictingCall + " and " + call));
        return OptionalLong.empty();
      }
      OptionalLong parentIndex = addValue(write.oldId(), observer);
      if (parentIndex.isEmpty()) {
        return parentIndex;
      }
      indexes.put(value, parentIndex.getAsLong() + 1);
      return OptionalLong.of(parentIndex.getAsLong() + 1);
    }
  }
}
