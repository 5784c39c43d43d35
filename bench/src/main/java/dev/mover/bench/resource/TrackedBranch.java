package dev.mover.bench.resource;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.Deque;
import org.eclipse.jgit.lib.ObjectId;

/** A branch that one writer at a time fast-forwards. It is not reused after a failed push. */
final class TrackedBranch {
  /** Starts the branches of runs that share a population. Each run checks only its own. */
  static final String RUN_PREFIX = "refs/heads/run-";

  private static final int MAX_RECENT_COMMIT_COUNT = 16;

  private final String refName;
  private final Deque<ObjectId> recentCommits = new ArrayDeque<>(1);
  private long acknowledgedCount;
  private ObjectId attemptedCommit = ObjectId.zeroId();

  TrackedBranch(String refName) {
    this.refName = refName;
  }

  String getRefName() {
    return refName;
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /**
   * Returns the number of acknowledged pushes after {@code commit}, or of all if it is not recent.
   */
  long countPushesAfter(ObjectId commit) {
    int index = Iterables.indexOf(recentCommits, commit::equals);
    return index < 0 ? acknowledgedCount : index;
  }

  /** Returns the last acknowledged commit, or zero. */
  ObjectId getTip() {
    return recentCommits.isEmpty() ? ObjectId.zeroId() : recentCommits.getFirst();
  }

  void recordAttempt(ObjectId commit) {
    attemptedCommit = commit;
  }

  void acknowledgeAttempt() {
    if (recentCommits.size() == MAX_RECENT_COMMIT_COUNT) {
      recentCommits.removeLast();
    }
    recentCommits.addFirst(attemptedCommit);
    acknowledgedCount++;
  }

  /** A push without an acknowledgement may or may not have been applied. */
  boolean isPermittedValue(ObjectId value) {
    return value.equals(getTip()) || value.equals(attemptedCommit);
  }
}
