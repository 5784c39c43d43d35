package dev.mover.git.fetch;

import dev.mover.git.fetch.CommitGraph.Node;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the commits that the client requests and lacks. It walks both histories newest first and
 * stops when only the client's commits remain. Skewed commit times can only add redundant commits.
 */
final class CommitSelection {
  private final CommitGraph graph;
  private final Set<ObjectId> shallowCommits;
  private final Keepalive keepalive;
  private final PriorityQueue<Node> queue =
      new PriorityQueue<>(
          Comparator.<Node>comparingLong(commit -> -commit.timeSeconds)
              .thenComparingInt(commit -> commit.sequence));
  private final List<Node> selected = new ArrayList<>();
  private int reachedCount;
  private int queuedMissingCount;

  /** Neither history continues past {@code shallowCommits}. */
  CommitSelection(CommitGraph graph, Set<ObjectId> shallowCommits, Keepalive keepalive) {
    this.graph = graph;
    this.shallowCommits = shallowCommits;
    this.keepalive = keepalive;
  }

  void addTips(List<Node> wants, List<Node> haves) throws IOException {
    for (Node have : haves) {
      markClientHas(have);
    }
    wants.forEach(this::enqueueCommit);
  }

  /** Returns null if the walk has not ended after {@code maxStepCount}. It can be continued. */
  @Nullable List<Node> selectCommits(long maxStepCount) throws IOException {
    for (long stepCount = 0; queuedMissingCount > 0 || mayReachSelected(); stepCount++) {
      if (stepCount == maxStepCount) {
        return null;
      }
      keepalive.sendIfDue();
      Node commit = queue.remove();
      commit.expanded = true;
      if (!commit.clientHas) {
        queuedMissingCount--;
        selected.add(commit);
      }
      for (ObjectId parent : getParents(commit)) {
        if (commit.clientHas) {
          markClientHas(graph.getCommit(parent));
        } else {
          enqueueCommit(graph.getCommit(parent));
        }
      }
    }
    selected.removeIf(commit -> commit.clientHas);
    return selected;
  }

  /** Commits made within one second have no order, so the walk continues briefly among them. */
  private boolean mayReachSelected() {
    Node next = queue.peek();
    return next != null
        && !selected.isEmpty()
        && next.timeSeconds >= selected.getLast().timeSeconds
        && next.sequence < 2 * selected.getLast().sequence + 4;
  }

  private List<ObjectId> getParents(Node commit) {
    return shallowCommits.contains(commit) ? List.of() : commit.parents;
  }

  private void enqueueCommit(Node commit) {
    if (commit.sequence == 0) {
      commit.sequence = ++reachedCount;
      queue.add(commit);
      queuedMissingCount++;
    }
  }

  /** Marks {@code start} and those of its ancestors that the walk has already reached. */
  private void markClientHas(Node start) throws IOException {
    Deque<Node> pending = new ArrayDeque<>(List.of(start));
    while (!pending.isEmpty()) {
      Node commit = pending.pop();
      if (commit.clientHas) {
        continue;
      }
      enqueueCommit(commit);
      commit.clientHas = true;
      if (!commit.expanded) {
        queuedMissingCount--;
        continue;
      }
      for (ObjectId parent : getParents(commit)) {
        pending.push(graph.getCommit(parent));
      }
    }
  }
}
