package dev.mover.replication.member;

import dev.mover.replication.microraft.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What the Raft executor publishes to other threads.
 *
 * @param catchUpIndex once this index is applied, the member has caught up with the leader of
 *     {@code term}; {@link #UNKNOWN_INDEX} until an entry of that term is committed here
 */
public record RaftView(int term, @Nullable Endpoint leader, boolean leading, long catchUpIndex) {
  public static final long UNKNOWN_INDEX = Long.MAX_VALUE;
  static final RaftView INITIAL = new RaftView(0, null, false, UNKNOWN_INDEX);
}
