package dev.mover.replication.recovery;

import dev.mover.replication.History;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.LogPosition;
import dev.mover.replication.store.LogStore;
import java.io.IOException;

/**
 * Detects that this member has committed or checkpointed entries that a forced recovery gave up
 * without it. It would skip the leader's entries with those indexes. Its disk may be the only one
 * with the lost writes, so it halts instead of discarding them.
 */
public final class DivergenceCheck {
  private DivergenceCheck() {}

  /**
   * Returns whether {@code request}, from the leader of {@code term}, has made the member halt.
   *
   * @param checkpoint the last entry of the checkpoint that the member has loaded or copied
   */
  public static boolean haltIfDiverged(
      MemberContext context, LogPosition checkpoint, int term, AppendRequest request) {
    LogStore store = context.store();
    History history = store.getHistory(term);
    if (history.number() == 0) {
      return false;
    }
    long commitIndex = Math.min(store.getCommitIndex(), store.getLastIndex());
    LogPosition committed =
        checkpoint.getIndex() > commitIndex ? checkpoint : store.getPosition(commitIndex);
    if (!history.startedAfter(committed.getTerm()) || !contradictsEntry(request, committed)) {
      return false;
    }
    context
        .lifecycle()
        .halt(
            "the disk of node %s cannot rejoin %s. Move its data directory away, keep it, and restart the node"
                .formatted(context.getNodeId(), context.options().groupName()),
            new IOException(
                "it has committed entry %d of term %d, which the forced recovery in term %d gave up"
                    .formatted(
                        committed.getIndex(), committed.getTerm(), history.getForcedTerm())));
    return true;
  }

  /** Terms never decrease along a log, so an earlier entry of a later term contradicts it too. */
  private static boolean contradictsEntry(AppendRequest request, LogPosition committed) {
    long distance = committed.getIndex() - request.getPrevious().getIndex();
    if (distance < 0) {
      return false;
    }
    int entryCount = (int) Math.min(distance, request.getEntriesCount());
    int term =
        entryCount == 0
            ? request.getPrevious().getTerm()
            : request.getEntries(entryCount - 1).getTerm();
    return entryCount == distance ? term != committed.getTerm() : term > committed.getTerm();
  }
}
