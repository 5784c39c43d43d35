package dev.mover.protocol.plan;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;

/**
 * What one coordinator knows about a move. Each of the three records may be stale.
 *
 * @param source ABSENT until a reply has carried the record
 * @param destination ABSENT until a reply has carried the record
 * @param caughtUp the latest round of the transfer left a remainder that fits a pause
 * @param transferFailed the latest round of the transfer failed
 * @param pauseBudgetMillis the time left to append the remainder, if the source is PAUSED
 * @param allowsRemainder the destination understands a Seal with a remainder
 * @param abortReason why this coordinator gives the move up, or empty
 * @param permanentFailure another attempt would fail for the same {@code abortReason}
 */
record MoveView(
    MoveRecord move,
    CopyRecord source,
    CopyRecord destination,
    boolean caughtUp,
    boolean transferFailed,
    long pauseBudgetMillis,
    boolean allowsRemainder,
    String abortReason,
    boolean permanentFailure,
    boolean discardAttempted,
    boolean purgeReported,
    MoveProgress progress) {}
