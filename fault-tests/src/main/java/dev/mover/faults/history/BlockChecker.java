package dev.mover.faults.history;

import com.google.common.collect.ImmutableSortedSet;
import dev.mover.faults.history.Operation.Attach;
import dev.mover.faults.history.Operation.BlockRead;
import dev.mover.faults.history.Operation.BlockWrite;
import dev.mover.faults.history.RegisterOrderChecker.Observation;
import dev.mover.faults.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Checks the blocks of one volume. Ranks order its writes, including those with an unknown outcome,
 * which must never overwrite a later write.
 */
final class BlockChecker {
  static final int MAX_ATOMIC_BLOCK_COUNT = 1024;

  private final Consumer<Violation> violations;
  private final Map<Long, Call> writesBySequence = new HashMap<>();
  private final Map<Long, Call> firstReadsBySequence = new HashMap<>();
  private final Map<Integer, NavigableSet<Long>> trimSequences = new HashMap<>();
  private final Map<Integer, List<Observation>> observations = new TreeMap<>();
  private final BlockAtomicityChecker atomicity = new BlockAtomicityChecker(writesBySequence);

  BlockChecker(Consumer<Violation> violations) {
    this.violations = violations;
  }

  void checkCalls(List<Call> calls) {
    List<Call> attaches =
        calls.stream()
            .filter(call -> call.operation() instanceof Attach && call.outcome() == Outcome.OK)
            .toList();
    for (Call call : calls) {
      if (call.operation() instanceof BlockWrite write) {
        addWrite(call, write);
        attaches.stream()
            .filter(
                attach -> call.outcome() == Outcome.OK && attach.endMicros() < call.startMicros())
            .filter(attach -> ((Attach) attach.operation()).attachment() > write.attachment())
            .findFirst()
            .map(attach -> new Violation(Promise.SINGLE_WRITER, attach + " did not fence " + call))
            .ifPresent(violations);
      }
    }
    for (Call call : calls) {
      if (call.operation() instanceof BlockRead read && call.outcome() == Outcome.OK) {
        addRead(call, read);
      }
    }
    atomicity.checkOverlapOrders().forEach(violations);
    firstReadsBySequence.forEach(this::addAtomicEffect);
    observations.forEach(
        (block, items) ->
            RegisterOrderChecker.findViolation("block " + block, items).ifPresent(violations));
  }

  private void addWrite(Call call, BlockWrite write) {
    writesBySequence.put(write.sequence(), call);
    atomicity.addWrite(write);
    Observation observation = new Observation(call, true, ImmutableSortedSet.of(write.rank()));
    for (int block = write.firstBlock(); block < write.firstBlock() + write.blockCount(); block++) {
      if (write.trim()) {
        getTrimSequences(block).add(write.sequence());
      }
      if (call.outcome() == Outcome.OK) {
        addObservation(block, observation);
      }
    }
  }

  private void addRead(Call call, BlockRead read) {
    int block = read.firstBlock();
    for (long sequence : read.sequences()) {
      if (sequence == BlockRead.ZEROS) {
        addObservation(block, new Observation(call, false, getTrimSequences(block)));
      } else if (isWritten(block, sequence, call)) {
        addObservation(
            block,
            new Observation(
                call, false, ImmutableSortedSet.of(atomicity.getWrite(sequence).rank())));
        firstReadsBySequence.merge(
            sequence, call, BinaryOperator.minBy(Comparator.comparingLong(Call::endMicros)));
      } else {
        violations.accept(
            new Violation(
                Promise.NO_PHANTOM_WRITES,
                "block %d holds invalid data, or that of a refused write (sequence %d): %s"
                    .formatted(block, sequence, call)));
        return;
      }
      block++;
    }
    atomicity.checkRead(call, read).ifPresent(violations);
  }

  /** An atomic write has reached all of its blocks once a read of any of them has returned it. */
  private void addAtomicEffect(long sequence, Call firstRead) {
    Call call = Objects.requireNonNull(writesBySequence.get(sequence));
    BlockWrite write = (BlockWrite) call.operation();
    if (write.blockCount() > MAX_ATOMIC_BLOCK_COUNT) {
      return;
    }
    Call effect =
        new Call(
            call.startMicros(),
            firstRead.endMicros(),
            call.resource(),
            call.gateway(),
            write,
            call.outcome(),
            "endMicros is that of the first read that returned one of its blocks");
    Observation observation = new Observation(effect, false, ImmutableSortedSet.of(write.rank()));
    for (int block = write.firstBlock(); block < write.firstBlock() + write.blockCount(); block++) {
      addObservation(block, observation);
    }
  }

  private boolean isWritten(int block, long sequence, Call read) {
    Call call = writesBySequence.get(sequence);
    return call != null
        && !call.outcome().isRefusal()
        && call.startMicros() <= read.endMicros()
        && call.operation() instanceof BlockWrite write
        && write.containsBlock(block);
  }

  private NavigableSet<Long> getTrimSequences(int block) {
    return trimSequences.computeIfAbsent(block, _ -> new TreeSet<>(Set.of(BlockRead.ZEROS)));
  }

  private void addObservation(int block, Observation observation) {
    observations.computeIfAbsent(block, _ -> new ArrayList<>()).add(observation);
  }
}
