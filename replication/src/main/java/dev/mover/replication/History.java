package dev.mover.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.mover.replication.proto.MemberState;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A sequence of terms within which no committed entry is lost. Only two operations lose entries,
 * and each starts a history: a rebuild from a survivor changes the group id, and a forced recovery
 * raises the number.
 *
 * <p>The forced member logs the new number together with its new term. Every Raft message and probe
 * response carries the sender's number, which the receiver logs before it adopts the sender's term.
 * A majority that lacks a committed entry includes the forced member, so its leader has the number.
 *
 * <p>History {@code n} starts at term {@code n * 65,536}, far above the terms that the unreachable
 * members may have used. Any number of elections may follow within it.
 *
 * @param rebuildCount the number of rebuilds since the group was formed
 * @param number 0 until the first forced recovery. A rebuild keeps it
 */
public record History(String groupId, int rebuildCount, int number) {
  private static final int TERM_SHIFT = 16;

  /** A disk that is rolled back and forced twice should not repeat a number. */
  private static final int MAX_NUMBER_INCREMENT = 64;

  /** Returns the history of {@code term}, which the member with {@code state} has reached. */
  public static History fromState(MemberState state, long term) {
    return new History(
        state.getGroupId(),
        state.getFormerGroupIdsCount(),
        Math.min(state.getHistoryNumber(), computeMaxNumber(term)));
  }

  /**
   * Returns the highest number that the history of {@code term} can have. Version 0.3.0 and earlier
   * ones neither store nor send a number, so their terms count as belonging to that history.
   */
  public static int computeMaxNumber(long term) {
    return Math.toIntExact(term >> TERM_SHIFT);
  }

  /** Returns a history of this group that starts after this one, and after {@code term}. */
  public History chooseSuccessor(int term) {
    int increment = ThreadLocalRandom.current().nextInt(1, MAX_NUMBER_INCREMENT + 1);
    return new History(groupId, rebuildCount, Math.max(number, computeMaxNumber(term)) + increment);
  }

  /** Returns the id that feed cursors and route caches store. It is the same in every version. */
  public long getId() {
    return Hashing.sha256().hashString(groupId + "/" + number, UTF_8).asLong();
  }

  /** Returns the term of the latest forced recovery, or 0. */
  public int getForcedTerm() {
    return Math.toIntExact((long) number << TERM_SHIFT);
  }

  /** Returns whether the group was neither rebuilt nor forced to recover. */
  public boolean isOriginal() {
    return rebuildCount == 0 && number == 0;
  }

  /** Returns whether a forced recovery lies between {@code term} and this history's terms. */
  public boolean startedAfter(long term) {
    return getForcedTerm() > term;
  }
}
