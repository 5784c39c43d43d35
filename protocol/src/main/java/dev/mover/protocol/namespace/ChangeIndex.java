package dev.mover.protocol.namespace;

import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ListChangedCopiesRequest;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.ResourceKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The log index at which each repository of a namespace was last written or activated. One thread
 * calls {@link #recordCopy}; any thread may read.
 *
 * <p>Invariant: an entry's index is never below that of its copy's last change. A higher one only
 * repeats a report, so members need not agree, and an unknown index is replaced by the
 * checkpoint's. A copy leaves at Retire, when its successor's Activate reports the repository
 * instead. The directory reports a purge only some time after Purge, so the latest purged copies
 * stay, until a restart from a checkpoint.
 */
public final class ChangeIndex {
  static final int MAX_PURGED_COUNT = 4096;

  private record Entry(long index, CopyRecord record) {}

  private final Map<CopyId, Entry> entries = new ConcurrentHashMap<>();
  private final SequencedSet<CopyId> purgedIds = new LinkedHashSet<>();
  private volatile long highestIndex;

  public static ChangeIndex fromCheckpoint(List<CopyCheckpoint> copies, long checkpointIndex) {
    ChangeIndex changes = new ChangeIndex();
    for (CopyCheckpoint copy : copies) {
      changes.recordCopy(
          copy.getChangeIndex() == 0 ? checkpointIndex : copy.getChangeIndex(), copy.getRecord());
    }
    return changes;
  }

  /** Takes the record that the log entry at {@code index} has produced. */
  public void recordCopy(long index, CopyRecord record) {
    if (record.getSpec().getKind() == ResourceKind.VOLUME) {
      return;
    }
    if (record.getPurged()) {
      if (entries.containsKey(record.getId())
          && purgedIds.add(record.getId())
          && purgedIds.size() > MAX_PURGED_COUNT) {
        entries.remove(purgedIds.removeFirst());
      }
      return;
    }
    if (!Copies.isCurrent(record) && record.getState() != CopyState.SEALED) {
      entries.remove(record.getId());
      return;
    }
    Entry entry =
        entries.merge(
            record.getId(),
            new Entry(index, record),
            (previous, next) ->
                previous.record().getVersion() == record.getVersion()
                    ? new Entry(previous.index(), record)
                    : next);
    if (entry.index() > highestIndex) {
      highestIndex = entry.index();
    }
  }

  /**
   * Returns a view of {@code copies}, which may have been captured earlier, with the current
   * indexes.
   */
  public List<CopyCheckpoint> addIndexes(List<CopyCheckpoint> copies) {
    return new MappedList<>(
        copies,
        copy -> {
          Entry entry = entries.get(copy.getRecord().getId());
          return entry == null ? copy : copy.toBuilder().setChangeIndex(entry.index()).build();
        });
  }

  /** Returns one page. It is ordered by id, because members may disagree on the indexes. */
  public ListChangedCopiesResponse.Builder listChanges(ListChangedCopiesRequest request) {
    ListChangedCopiesResponse.Builder response = ListChangedCopiesResponse.newBuilder();
    if (request.getLimit() <= 0 || highestIndex <= request.getAfterIndex()) {
      return response;
    }
    TreeMap<CopyId, CopyRecord> page = new TreeMap<>(Copies.ID_ORDER);
    for (Entry entry : entries.values()) {
      CopyId id = entry.record().getId();
      if (entry.index() > request.getAfterIndex()
          && Copies.ID_ORDER.compare(id, request.getAfter()) > 0) {
        page.put(id, entry.record());
        if (page.size() > request.getLimit()) {
          page.pollLastEntry();
          response.setHasMore(true);
        }
      }
    }
    return response.addAllRecords(page.values());
  }
}
