package dev.mover.storage.command;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyRecords;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.ListChangedCopiesRequest;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.ReadBackupRequest;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.SshKeySet;
import dev.mover.replication.HistoryPosition;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.state.NamespaceState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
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
    if (request.getResourceIdsCount() > 0) {
      return findCopies(Set.copyOf(request.getResourceIdsList()));
    }
    ListCopiesResponse.Builder response =
        readPage(
            request,
            record ->
                record.getState() != CopyState.DELETED
                    && (!request.getExcludeNamed() || Copies.needsName(record))
                    && !(request.getExcludeIdle() && isIdle(record)));
    List<CopyRecord> page = response.getRecordsList();
    if (request.getIncludeSizes()) {
      response.addAllSizeBytes(readSizes(page, request));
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
    if (request.hasAfterSshKeyFingerprint()) {
      SshKeySet keys = state.getRecords().getBackup().getSshKeys();
      return ReadBackupResponse.newBuilder()
          .setBackup(
              DirectoryBackup.newBuilder()
                  .addAllSshKeys(
                      keys.listAfter(request.getAfterSshKeyFingerprint(), MAX_PAGE_SIZE)))
          .build();
    }
    return state
        .getRecords()
        .readBackup(request.getAfterTokenId(), MAX_PAGE_SIZE)
        .setFeatureLevel(group.getStatus().featureLevel())
        .build();
  }

  /** A tombstone leaves the memory only once the file has it, so the file is read last. */
  private ListCopiesResponse findCopies(Set<String> resourceIds) throws IOException {
    ListCopiesResponse.Builder response = ListCopiesResponse.newBuilder();
    Predicate<CopyRecord> isSelected =
        record -> resourceIds.contains(record.getId().getResourceId());
    state.getRecords().getRecords().stream().filter(isSelected).forEach(response::addRecords);
    return response.addAllRecords(state.getTombstones().listTombstones(isSelected)).build();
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

  private List<Long> readSizes(List<CopyRecord> page, ListCopiesRequest request)
      throws IOException {
    Deadline deadline =
        request.hasSizeTimeoutMillis()
            ? Deadline.after(Duration.ofMillis(request.getSizeTimeoutMillis()))
            : Deadline.NONE;
    Map<CopyId, Long> sizes = new ConcurrentHashMap<>();
    List<Replica> unknownReplicas = new ArrayList<>();
    for (CopyRecord record : page) {
      Replica replica = replicas.findReplica(record.getId()).orElse(null);
      OptionalLong size = replica == null ? OptionalLong.of(0) : replica.findKnownSizeBytes();
      size.ifPresentOrElse(
          sizeBytes -> sizes.put(record.getId(), sizeBytes), () -> unknownReplicas.add(replica));
    }
    ParallelTasks.runAll(
        unknownReplicas,
        SIZE_CONCURRENCY,
        replica -> {
          if (!deadline.isExpired()) {
            if (request.getIsBackground()) {
              BackgroundScheduler.PROCESS.awaitMetadataRead();
            }
            sizes.put(replica.getId(), replica.getSizeBytes());
          }
        });
    return page.stream().map(record -> sizes.getOrDefault(record.getId(), -1L)).toList();
  }

  private static boolean isIdle(CopyRecord record) {
    return record.getState() == CopyState.ACTIVE
        && record.getPinEpoch() == 0
        && !record.getAttributes().getClosed();
  }
}
