package dev.mover.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A log index, and the history that it belongs to. Within one history no committed entry is lost.
 *
 * <p>Only two operations lose entries. A rebuild from a survivor changes the group id. A forced
 * recovery raises the high bits of the member's term, and a majority that lacks a committed entry
 * includes that member, so its leader's term has those bits too.
 */
public record HistoryPosition(long historyId, long index) {
  private static final int ELECTION_BITS = 16;

  /** A disk that is rolled back and forced twice should not repeat a history. */
  private static final int MAX_HISTORY_INCREMENT = 64;

  public static long computeHistoryId(String groupId, long term) {
    return Hashing.sha256().hashString(groupId + "/" + (term >> ELECTION_BITS), UTF_8).asLong();
  }

  /** Returns whether a forced recovery lies between {@code earlierTerm} and {@code term}. */
  public static boolean isInLaterHistory(int term, int earlierTerm) {
    return term >> ELECTION_BITS > earlierTerm >> ELECTION_BITS;
  }

  /** Returns the first term of a history after that of {@code term}. */
  public static int chooseTermOfNewHistory(int term) {
    long increment = ThreadLocalRandom.current().nextInt(1, MAX_HISTORY_INCREMENT + 1);
    return Math.toIntExact(((term >> ELECTION_BITS) + increment) << ELECTION_BITS);
  }
}
