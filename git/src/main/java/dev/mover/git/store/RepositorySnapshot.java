package dev.mover.git.store;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.verify.MergeProof;
import dev.mover.git.proto.PackRecord;
import dev.mover.git.proto.SnapshotHeader;
import dev.mover.git.proto.SnapshotRequest;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefTable;
import dev.mover.git.refs.RefUpdate;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Serves one state of a repository to {@link RepositoryRestore}. Unflushed objects and small packs
 * are served as one pack, built in memory. Starting a move therefore costs the source no fsync, and
 * a repository does not gain two files with each move.
 */
final class RepositorySnapshot implements CopySnapshot {
  /** More refs are streamed to each receiver. */
  private static final int MAX_INLINE_REF_COUNT = 16_384;

  private final AppliedState.View view;
  private final RepositoryState state;
  private final ReachabilityFile reachability;

  /** Each file by its name and by its content id. */
  private final Supplier<Map<ByteString, ChunkedFile>> files = Suppliers.memoize(this::indexFiles);

  private boolean closed;

  private RepositorySnapshot(
      AppliedState.View view, RepositoryState state, ReachabilityFile reachability) {
    this.reachability = reachability;
    this.view = view;
    this.state = state;
  }

  /** Takes ownership of {@code view}. */
  static RepositorySnapshot open(AppliedState.View view, ReachabilityFile reachability)
      throws IOException {
    RepositoryState state = view.state();
    try {
      PackMerge merge =
          PackMerge.mergeUnflushedPacks(
              state,
              MergePolicy.selectForSnapshot(state, MAX_INLINE_BYTES),
              RepositorySnapshot::mergeInMemory);
      int replacedCount = state.repacks().getReplacedPacksCount();
      return new RepositorySnapshot(
          view, state.withMerge(merge).withoutReplacedPacks(replacedCount), reachability);
    } catch (IOException e) {
      view.close();
      throw e;
    }
  }

  @Override
  public void serve(ByteString encodedRequest, OutputStream response) throws IOException {
    SnapshotRequest request = SnapshotRequest.parseFrom(encodedRequest);
    try (AppliedState.View _ = retainState()) {
      switch (request.getRequestCase()) {
        case OVERVIEW -> serveOverview(request.getOverview(), response);
        case CHUNK -> serveChunk(request.getChunk(), response);
        case ENTRY ->
            EntryExchange.serveRequest(
                Lists.transform(state.packs(), StoredPack::pack), request.getEntry(), response);
        case REACHABILITY_INDEX -> reachability.copyTo(response);
        case REQUEST_NOT_SET -> throw new InvalidRequestException("unknown snapshot request");
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public Optional<FirstRequest> findFirstRequest() {
    boolean isComplete = selectInlinePacks(Set.of()).size() == state.packs().size();
    return state.refState().refs().getRefCount() <= MAX_INLINE_REF_COUNT
        ? Optional.of(new FirstRequest(encodeOverviewRequest(Set.of()), _ -> isComplete))
        : Optional.empty();
  }

  static ByteString encodeRangeRequest(
      ByteString contentId, ChunkedFile.Chunk chunk, int offsetBytes, int lengthBytes) {
    return SnapshotRequest.newBuilder()
        .setChunk(
            SnapshotRequest.Chunk.newBuilder()
                .setFileName(chunk.file().name())
                .setContentId(contentId)
                .setChunkIndex(chunk.index())
                .setOffsetBytes(offsetBytes)
                .setLengthBytes(lengthBytes))
        .build()
        .toByteString();
  }

  static ByteString encodeOverviewRequest(Set<String> heldPackIds) {
    return SnapshotRequest.newBuilder()
        .setOverview(SnapshotRequest.Overview.newBuilder().addAllHeldPackIds(heldPackIds))
        .build()
        .toByteString();
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      view.close();
    }
  }

  private static StoredPack mergeInMemory(List<Pack> packs) throws IOException {
    long inputBytes = packs.stream().mapToLong(Pack::getSizeBytes).sum();
    ByteArrayOutputStream data = new ByteArrayOutputStream(Math.toIntExact(inputBytes));
    ByteArrayOutputStream index = new ByteArrayOutputStream();
    PackRecord record = StoredPack.writeMerged(RandomIds.generateId(), packs, data, index);
    Pack merged =
        Pack.withGitIndex(
            ByteSource.wrapArray(data.toByteArray()),
            ByteSource.wrapArray(index.toByteArray()),
            record.getObjectCount());
    MergeProof.checkMerge(packs, merged);
    return new StoredPack(record, merged);
  }

  /** Lets a response finish even if the snapshot is closed meanwhile. */
  private synchronized AppliedState.View retainState() throws IOException {
    if (closed || !state.refState().refs().tryRetainPages()) {
      throw new IOException("snapshot is closed");
    }
    return new AppliedState.View(state, state.openReader());
  }

  private void serveOverview(SnapshotRequest.Overview request, OutputStream response)
      throws IOException {
    List<StoredPack> inlinePacks =
        request.getOmitsInlinePacks()
            ? List.of()
            : selectInlinePacks(Set.copyOf(request.getHeldPackIdsList()));
    RefTable refs = state.refState().refs();
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    SnapshotHeader.newBuilder()
        .setManifest(state.toManifest())
        .setRefCount(refs.getRefCount())
        .setHasReachabilityIndex(hasLargePacks() && reachability.getSizeBytes() > 0)
        .addAllInlinePackIds(Lists.transform(inlinePacks, pack -> pack.record().getId()))
        .build()
        .writeDelimitedTo(buffer);
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    for (Ref ref : refs) {
      new RefUpdate(ref.getName(), ObjectId.zeroId(), ref.getId()).writeTo(buffer);
      if (buffer.size() >= 64 << 10) {
        buffer.writeTo(response);
        buffer.reset();
        meter.awaitSliceIfDue();
      }
    }
    buffer.writeTo(response);
    for (ChunkedFile.Chunk chunk : PackDirectory.listChunks(inlinePacks)) {
      chunk.copyTo(response);
    }
  }

  private boolean hasLargePacks() {
    return state.packs().stream().mapToLong(StoredPack::getSizeBytes).sum() > MAX_INLINE_BYTES;
  }

  /** Returns all missing packs or none, because only pieces are sent once for all receivers. */
  private List<StoredPack> selectInlinePacks(Set<String> heldIds) {
    List<StoredPack> missing =
        state.packs().stream().filter(pack -> !heldIds.contains(pack.record().getId())).toList();
    return missing.stream().mapToLong(StoredPack::getSizeBytes).sum() <= MAX_INLINE_BYTES
        ? missing
        : List.of();
  }

  private void serveChunk(SnapshotRequest.Chunk request, OutputStream response) throws IOException {
    ChunkedFile file =
        files
            .get()
            .get(
                request.getContentId().isEmpty()
                    ? request.getFileNameBytes()
                    : request.getContentId());
    int index = request.getChunkIndex();
    if (file == null || index < 0 || index >= file.checksums().getChunkCrc32CCount()) {
      throw new InvalidRequestException(
          "snapshot has no chunk " + index + " of " + request.getFileName());
    }
    ChunkedFile.Chunk chunk = new ChunkedFile.Chunk(file, index);
    if (request.getLengthBytes() == 0) {
      chunk.copyTo(response);
    } else {
      chunk.copyRange(request.getOffsetBytes(), request.getLengthBytes(), response);
    }
  }

  /** Includes the small packs that were merged, which another member may hold unmerged. */
  private Map<ByteString, ChunkedFile> indexFiles() {
    Map<ByteString, ChunkedFile> index = new HashMap<>();
    for (StoredPack pack : Iterables.concat(view.state().packs(), state.packs())) {
      for (ChunkedFile file : pack.getFiles()) {
        index.put(ByteString.copyFromUtf8(file.name()), file);
        index.put(pack.computeContentId(file), file);
      }
    }
    return index;
  }
}
