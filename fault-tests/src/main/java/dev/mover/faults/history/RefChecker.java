package dev.mover.faults.history;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import dev.mover.faults.history.Operation.RefRead;
import dev.mover.faults.history.Operation.RefWrite;
import dev.mover.faults.history.RegisterOrderChecker.Observation;
import dev.mover.faults.history.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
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
  private static final long DELETED_INDEX = Long.MAX_VALUE;

  private final Consumer<Violation> violations;
  private final Table<String, String, Call> writesByRefAndNewId = HashBasedTable.create();
  private final Map<String, Long> deletionStartMicros = new HashMap<>();
  private final SetMultimap<String, String> linkedRefs = HashMultimap.create();

  RefChecker(Consumer<Violation> violations) {
    this.violations = violations;
  }

  void checkCalls(List<Call> calls) {
    Set<String> refs = new TreeSet<>();
    for (Call call : calls) {
      if (call.operation() instanceof RefWrite write) {
        addWrite(call, write);
        refs.add(write.ref());
      } else if (call.operation() instanceof RefRead read) {
        refs.addAll(read.refs().keySet());
      } else if (call.operation() instanceof Operation.Fetch && call.outcome() == Outcome.REFUSED) {
        violations.accept(
            new Violation(Promise.DURABLE_WRITES, "an advertised commit is missing: " + call));
      }
    }
    refs.removeAll(Set.copyOf(linkedRefs.values()));
    refs.forEach(ref -> checkRef(ref, calls));
  }

  private void addWrite(Call call, RefWrite write) {
    linkedRefs.putAll(write.ref(), write.linkedRefs().keySet());
    if (!write.newId().equals(Operation.ABSENT_REF)) {
      writesByRefAndNewId.put(write.ref(), write.newId(), call);
    } else if (!call.outcome().isRefusal()) {
      deletionStartMicros.merge(write.ref(), call.startMicros(), Math::min);
    }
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
                listCandidateIndexes(ref, call, index.getAsLong())));
      }
    }
    RegisterOrderChecker.findViolation(ref, observations).ifPresent(violations);
    observations.stream()
        .flatMap(observation -> chain.checkLinkedRefs(observation.call()).stream())
        .findFirst()
        .ifPresent(violations);
  }

  /** An absent ref is either not yet created or already deleted. */
  private NavigableSet<Long> listCandidateIndexes(String ref, Call call, long chainIndex) {
    if (chainIndex == 0 && call.operation() instanceof RefWrite) {
      return ImmutableSortedSet.of(DELETED_INDEX);
    }
    return chainIndex == 0
            && deletionStartMicros.getOrDefault(ref, Long.MAX_VALUE) <= call.endMicros()
        ? ImmutableSortedSet.of(chainIndex, DELETED_INDEX)
        : ImmutableSortedSet.of(chainIndex);
  }

  private static Optional<String> findObservedValue(String ref, Call call) {
    if (call.outcome() != Outcome.OK) {
      return Optional.empty();
    }
    if (call.operation() instanceof RefRead read) {
      return Optional.of(getValue(read.refs(), ref));
    }
    return call.operation() instanceof RefWrite write && write.ref().equals(ref)
        ? Optional.of(write.newId())
        : Optional.empty();
  }

  private static String getValue(Map<String, String> refs, String ref) {
    return refs.getOrDefault(ref, Operation.ABSENT_REF);
  }

  private final class Chain {
    private final String ref;
    private final Map<String, Long> indexes = new HashMap<>(Map.of(Operation.ABSENT_REF, 0L));
    private final Map<String, Call> successors = new HashMap<>();
    private final Map<String, Map<String, String>> linkedValuesById = new HashMap<>();

    Chain(String ref) {
      this.ref = ref;
    }

    /** Checks that a read shows the linked refs as of the push that wrote its value of the ref. */
    Optional<Violation> checkLinkedRefs(Call call) {
      if (!(call.operation() instanceof RefRead read)) {
        return Optional.empty();
      }
      Map<String, String> expected =
          linkedValuesById.getOrDefault(getValue(read.refs(), ref), Map.of());
      return linkedRefs.get(ref).stream()
          .filter(name -> !getValue(read.refs(), name).equals(getValue(expected, name)))
          .findFirst()
          .map(
              name ->
                  new Violation(
                      Promise.ATOMIC_WRITES,
                      "the atomic pushes of %s left %s at %s, but it was read by %s"
                          .formatted(ref, name, getValue(expected, name), call)));
    }

    /**
     * Returns the index of {@code value}, or empty after reporting why it cannot be in the chain.
     */
    OptionalLong addValue(String value, Call observer) {
      Long knownIndex = indexes.get(value);
      if (knownIndex != null) {
        return OptionalLong.of(knownIndex);
      }
      Call call = writesByRefAndNewId.get(ref, value);
      if (call == null
          || call.outcome().isRefusal()
          || call.startMicros() > observer.endMicros()
          || !(call.operation() instanceof RefWrite write)) {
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
      Map<String, String> linkedValues =
          new HashMap<>(linkedValuesById.getOrDefault(write.oldId(), Map.of()));
      linkedValues.putAll(write.linkedRefs());
      linkedValuesById.put(value, linkedValues);
      indexes.put(value, parentIndex.getAsLong() + 1);
      return OptionalLong.of(parentIndex.getAsLong() + 1);
    }
  }
}
