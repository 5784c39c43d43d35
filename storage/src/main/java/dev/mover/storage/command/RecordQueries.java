package dev.mover.storage.command;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.ListChangedCopiesRequest;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.ReadBackupRequest;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.replication.HistoryPosition;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Linearizable reads of a namespace's records. */
public final class RecordQueries {
  private static final int MAX_PAGE_SIZE = 10_000;
  private static final int SIZE_CONCURRENCY = 16;

  private final NamespaceGroup group;
  private final NamespaceState state;
  private final ReplicaSet replicas;

  public RecordQueries(NamespaceGroup group, NamespaceState state, ReplicaSet replicas) {
    this.group = group;
    this.state = state;
    this.replicas = replicas;
  }

  public CopyRecords getCopies(CopyIds request) throws IOException {
    group.getLog().awaitReadIndex();

    return CopyRecords.newBuilder()
        .setHistoryId(group.getLog().getHistory().getId())
        .addAllRecords(request.getIdsList().stream().map(state.getRecords()::getRecord).toList())
        .build();
  }

  public ListCopiesResponse listCopies(ListCopiesRequest request) throws IOException {
    group.getLog().awaitReadIndex();
    ListCopiesResponse.Builder response =
        readPage(
            request,
            record ->
                record.getState() != CopyState.DELETED
                    && (!request.getExcludeNamed() || Copies.needsName(record))
                    && !(request.getExcludeIdle() && isIdle(record)));
    List<CopyRecord> page = response.getRecordsList();
    if (request.getIncludeSizes()) {
      Map<CopyId, Long> sizes = new ConcurrentHashMap<>();
      ParallelTasks.runAll(
          page,
          SIZE_CONCURRENCY,
          record -> sizes.put(record.getId(), readSize(record.getId(), request.getIsBackground())));
      page.forEach(record -> response.addSizeBytes(sizes.getOrDefault(record.getId(), 0L)));
    }
    return response.build();
  }

  public ListChangedCopiesResponse listChangedCopies(ListChangedCopiesRequest request)
      throws IOException {
    HistoryPosition position = group.getLog().awaitHistoryPosition();
    return state
        .getChangeIndex()
        .listChanges(request)
        .setHistoryId(position.historyId())
        .setIndex(position.index())
        .build();
  }

  public ListCopiesResponse listPendingDeletions(ListCopiesRequest request) throws IOException {
    group.checkReady();
    return readPage(
            request,
            record ->
                Copies.wasActivated(record)
                    && state.getPendingDeletions().containsKey(record.getId()))
        .build();
  }

  public ReadBackupResponse readBackup(ReadBackupRequest request) throws IOException {
    group.getLog().awaitReadIndex();
    return state
        .getRecords()
        .readBackup(request.getAfterTokenId(), MAX_PAGE_SIZE)
        .setFeatureLevel(group.getStatus().featureLevel())
        .build();
  }

  private ListCopiesResponse.Builder readPage(
      ListCopiesRequest request, Predicate<CopyRecord> filter) {
    int limit =
        request.getLimit() > 0 ? Math.min(request.getLimit(), MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
    List<CopyRecord> matches =
        state.getRecords().getRecordsAfter(request.getAfter()).stream()
            .filter(filter)
            .limit(limit + 1L)
            .toList();
    return ListCopiesResponse.newBuilder()
        .addAllRecords(matches.subList(0, Math.min(limit, matches.size())))
        .setHasMore(matches.size() > limit);
  }

  private long readSize(CopyId id, boolean isBackground) throws IOException {
    Replica replica = replicas.findReplica(id).orElse(null);
    if (replica == null) {
      return 0;
    }
    if (isBackground && !replica.hasKnownSize()) {
      BackgroundScheduler.PROCESS.awaitMetadataRead();
    }
    return replica.getSizeBytes();
  }

  private static boolean isIdle(CopyRecord record) {
    return record.getState() == CopyState.ACTIVE
        && record.getPinEpoch() == 0
        && !record.getAttributes().getClosed();
  }
}
