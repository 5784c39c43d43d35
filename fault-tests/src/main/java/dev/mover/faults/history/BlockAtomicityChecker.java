package dev.mover.faults.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.mover.faults.history.Operation.BlockRead;
import dev.mover.faults.history.Operation.BlockWrite;
import dev.mover.faults.history.Violation.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks the rules that span the blocks of a volume: a read shows one instant, and concurrent
 * overlapping writes apply in the same order to every block.
 */
final class BlockAtomicityChecker {
  private final Map<Long, Call> writesBySequence;
  private final Map<Integer, NavigableSet<Long>> sequencesByBlock = new HashMap<>();
  private final ListMultimap<Long, Long> sequencesByRank = ArrayListMultimap.create();

  /** An edge leads from a write's sequence to that of a write that was applied after it. */
  private final Map<Long, MutableGraph<Long>> ordersByRank = new HashMap<>();

  BlockAtomicityChecker(Map<Long, Call> writesBySequence) {
    this.writesBySequence = writesBySequence;
  }

  void addWrite(BlockWrite write) {
    sequencesByRank.put(write.rank(), write.sequence());
    for (int block = write.firstBlock(); write.containsBlock(block); block++) {
      getSequences(block).add(write.sequence());
    }
  }

  /** Every write must have been added, and {@code read} must hold only zeros and their data. */
  Optional<Violation> checkRead(Call call, BlockRead read) {
    Set<Long> visibleSequences = new HashSet<>(read.sequences());
    visibleSequences.remove(BlockRead.ZEROS);
    long earliestMicros =
        visibleSequences.stream()
            .mapToLong(sequence -> getCall(sequence).startMicros())
            .reduce(call.startMicros(), Math::max);
    visibleSequences.removeIf(
        sequence -> getWrite(sequence).blockCount() > BlockChecker.MAX_ATOMIC_BLOCK_COUNT);
    int block = read.firstBlock();
    for (long value : read.sequences()) {
      long rank = value == BlockRead.ZEROS ? findLastTrim(block, call) : getWrite(value).rank();
      for (long sequence : getSequences(block).tailSet(rank, true)) {
        boolean visible = visibleSequences.contains(sequence);
        boolean applied = visible || isAcknowledgedBefore(sequence, earliestMicros);
        if (getWrite(sequence).rank() == rank) {
          if (applied && value != BlockRead.ZEROS && sequence != value) {
            ordersByRank.computeIfAbsent(rank, this::createRealTimeOrder).putEdge(sequence, value);
          }
        } else if (getCall(sequence).startMicros() > call.endMicros()) {
          break;
        } else if (applied && !isAcknowledgedBefore(sequence, call.startMicros())) {
          // RegisterOrderChecker reports a missing write that was acknowledged before the read.
          return Optional.of(
              new Violation(
                  Promise.ATOMIC_WRITES,
                  "block %d lacks %s, although the same read shows that write or a later one: %s"
                      .formatted(block, getCall(sequence), call)));
        }
      }
      block++;
    }
    return Optional.empty();
  }

  /** Checks the orders that the calls of {@link #checkRead} have shown. */
  List<Violation> checkOverlapOrders() {
    return ordersByRank.values().stream()
        .filter(order -> Graphs.hasCycle(order))
        .map(
            order ->
                new Violation(
                    Promise.ATOMIC_WRITES,
                    "overlapping writes have the cyclic order %s: %s"
                        .formatted(
                            order.edges(), order.nodes().stream().map(this::getCall).toList())))
        .toList();
  }

  BlockWrite getWrite(long sequence) {
    return (BlockWrite) getCall(sequence).operation();
  }

  private MutableGraph<Long> createRealTimeOrder(long rank) {
    MutableGraph<Long> order = GraphBuilder.directed().build();
    for (long earlier : sequencesByRank.get(rank)) {
      for (long later : sequencesByRank.get(rank)) {
        if (isAcknowledgedBefore(earlier, getCall(later).startMicros())) {
          order.putEdge(earlier, later);
        }
      }
    }
    return order;
  }

  /** Returns the highest sequence that can explain zeros in {@code block}. */
  private long findLastTrim(int block, Call read) {
    for (long sequence : getSequences(block).descendingSet()) {
      if (getWrite(sequence).trim() && getCall(sequence).startMicros() <= read.endMicros()) {
        return sequence;
      }
    }
    return BlockRead.ZEROS;
  }

  private boolean isAcknowledgedBefore(long sequence, long timeMicros) {
    return getCall(sequence).outcome() == Outcome.OK && getCall(sequence).endMicros() < timeMicros;
  }

  private NavigableSet<Long> getSequences(int block) {
    return sequencesByBlock.computeIfAbsent(block, _ -> new TreeSet<>());
  }

  private Call getCall(long sequence) {
    return Objects.requireNonNull(writesBySequence.get(sequence));
  }
}
