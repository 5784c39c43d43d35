package dev.mover.faults.history;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Table;
import com.google.errorprone.annotations.FormatMethod;
import dev.mover.faults.history.Operation.ReflogRead;
import dev.mover.faults.history.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one repository's reflog only grows, that each ref's entries form a chain, and that
 * they are exactly the applied pushes. The client's last read must be a complete one.
 */
final class ReflogChecker {
  /** A push's value of one ref. {@code subject} is empty if it is unknown. */
  private record Push(Call call, String subject) {}

  private final Consumer<Violation> violations;
  private final NavigableMap<Long, ReflogRead.Entry> entriesByPosition = new TreeMap<>();
  private final Table<String, String, Push> pushesByRefAndNewId = HashBasedTable.create();
  private final Table<String, String, Long> positionsByRefAndNewId = HashBasedTable.create();
  private final List<RegisterOrderChecker.Observation> observations = new ArrayList<>();
  private long lastReadStartMicros = Long.MIN_VALUE;

  ReflogChecker(Consumer<Violation> violations) {
    this.violations = violations;
  }

  void checkCalls(List<Call> calls) {
    calls.forEach(this::addCall);
    // An import merges the pushes of its source, and those are not recorded as calls to mover.
    boolean isImported =
        entriesByPosition.values().stream().anyMatch(entry -> !entry.origin().equals("CLIENT"));
    if (entriesByPosition.isEmpty()
        || entriesByPosition.lastKey() == entriesByPosition.size() - 1) {
      checkChains();
      if (!isImported) {
        entriesByPosition.values().forEach(this::checkEntry);
        pushesByRefAndNewId.cellSet().forEach(this::checkPush);
      }
    }
    RegisterOrderChecker.findViolation("the reflog", observations)
        .ifPresent(violation -> report("%s", violation));
  }

  private void addCall(Call call) {
    switch (call.operation()) {
      case Operation.RefWrite write -> {
        addPush(write.ref(), write.newId(), new Push(call, ""));
        write.linkedRefs().forEach((ref, id) -> addPush(ref, id, new Push(call, "")));
      }
      case Operation.PolicyProbe probe when !probe.newId().isEmpty() ->
          addPush(probe.ref(), probe.newId(), new Push(call, probe.subject()));
      case ReflogRead read when call.outcome() == Outcome.OK -> addRead(call, read);
      default -> {}
    }
  }

  /** Only the chains check deletions, whose values are not unique. */
  private void addPush(String ref, String newId, Push push) {
    if (!newId.equals(Operation.ABSENT_REF)) {
      pushesByRefAndNewId.put(ref, newId, push);
    }
  }

  private void addRead(Call call, ReflogRead read) {
    for (ReflogRead.Entry entry : read.entries()) {
      ReflogRead.Entry known = entriesByPosition.putIfAbsent(entry.position(), entry);
      if (known != null && !known.equals(entry)) {
        report("%s was replaced by %s", known, entry);
      }
    }
    lastReadStartMicros = Math.max(lastReadStartMicros, call.startMicros());
    long entryCount = read.entries().isEmpty() ? 0 : read.entries().getLast().position() + 1;
    observations.add(
        new RegisterOrderChecker.Observation(call, false, ImmutableSortedSet.of(entryCount)));
  }

  private void checkChains() {
    Map<String, String> values = new HashMap<>();
    long version = 0;
    for (ReflogRead.Entry entry : entriesByPosition.values()) {
      String previousId =
          Objects.requireNonNullElse(values.put(entry.ref(), entry.newId()), Operation.ABSENT_REF);
      if (!previousId.equals(entry.oldId()) || entry.version() < version) {
        report("%s follows the value %s and version %d", entry, previousId, version);
      }
      version = entry.version();
    }
  }

  private void checkEntry(ReflogRead.Entry entry) {
    if (entry.newId().equals(Operation.ABSENT_REF)) {
      return;
    }
    Push push = pushesByRefAndNewId.get(entry.ref(), entry.newId());
    boolean isRepeated =
        positionsByRefAndNewId.put(entry.ref(), entry.newId(), entry.position()) != null;
    if (push == null
        || push.call.outcome().isRefusal()
        || !(push.subject.isEmpty() || push.subject.equals(entry.subject()))
        || isRepeated) {
      report(
          "%s is repeated, or its push was refused, not sent or another subject's: %s",
          entry, push);
    }
  }

  private void checkPush(Table.Cell<String, String, Push> push) {
    Call call = Objects.requireNonNull(push.getValue()).call;
    Long position = positionsByRefAndNewId.get(push.getRowKey(), push.getColumnKey());
    if (call.outcome() != Outcome.OK) {
      return;
    }
    if (position == null) {
      if (call.endMicros() < lastReadStartMicros) {
        report("no entry has the acknowledged value of %s: %s", push.getRowKey(), call);
      }
    } else if (call.operation() instanceof Operation.PolicyProbe) {
      // It has one entry, so it is ordered with the reads like a write of the entry count.
      observations.add(
          new RegisterOrderChecker.Observation(call, true, ImmutableSortedSet.of(position + 1)));
    }
  }

  @FormatMethod
  private void report(String format, @Nullable Object... arguments) {
    violations.accept(new Violation(Promise.COMPLETE_REFLOG, format.formatted(arguments)));
  }
}
