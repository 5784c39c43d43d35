package dev.mover.git.fetch;

import dev.mover.git.fetch.CommitGraph.Node;
import dev.mover.git.pack.ReachabilityIndex;
import dev.mover.git.pack.ReachabilityLookup;
import dev.mover.git.pack.io.ByteCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The history of some commits, in the terms of a {@link ReachabilityIndex}.
 *
 * @param generation the history has every object of this generation or less
 * @param otherCommits its remaining commits, newest first
 */
record IndexedHistory(int generation, List<Node> otherCommits) {
  /** Returns null if the walk would pass more than {@code maxCommitCount} commits. */
  static @Nullable IndexedHistory resolve(
      Collection<Node> tips,
      ReachabilityLookup index,
      CommitGraph graph,
      int maxCommitCount,
      Keepalive keepalive)
      throws IOException {
    record IndexedCommit(Node commit, int value) {
      boolean isCoveredBy(int generation) {
        return value != 0 && ReachabilityIndex.getGeneration(value) <= generation;
      }
    }
    ByteCursor cursor = new ByteCursor();
    // The newest commits come first, because they lead to the highest generation.
    PriorityQueue<IndexedCommit> pending =
        new PriorityQueue<>(Comparator.comparingLong(next -> -next.commit().timeSeconds));
    Set<Node> reached = new HashSet<>();
    List<IndexedCommit> walked = new ArrayList<>();
    int generation = 0;
    for (Collection<Node> found = tips; ; ) {
      for (Node commit : found) {
        int value = reached.add(commit) ? index.findValue(commit, cursor) : -1;
        if (value != -1 && ReachabilityIndex.hasKind(value, ReachabilityIndex.Kind.CHAIN_COMMIT)) {
          generation = Math.max(generation, ReachabilityIndex.getGeneration(value));
        } else if (value != -1) {
          pending.add(new IndexedCommit(commit, value));
        }
      }
      while (!pending.isEmpty() && pending.element().isCoveredBy(generation)) {
        pending.remove();
      }
      if (pending.isEmpty()) {
        break;
      }
      if (walked.size() == maxCommitCount) {
        return null;
      }
      keepalive.sendIfDue();
      walked.add(pending.remove());
      found = graph.getParents(walked.getLast().commit());
    }
    int finalGeneration = generation;
    return new IndexedHistory(
        generation,
        walked.stream()
            .filter(next -> !next.isCoveredBy(finalGeneration))
            .map(IndexedCommit::commit)
            .toList());
  }
}
