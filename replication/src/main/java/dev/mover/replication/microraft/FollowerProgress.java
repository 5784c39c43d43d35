package dev.mover.replication.microraft;

import dev.mover.replication.proto.Member;
import java.time.Duration;

/**
 * What the leader knows about a follower or learner.
 *
 * @param matchIndex 0 until the member has acknowledged an entry in this term
 * @param silence the time since its latest response, or since the leader began to track it
 */
public record FollowerProgress(
    Member member, long matchIndex, Duration silence, boolean responsive) {}
