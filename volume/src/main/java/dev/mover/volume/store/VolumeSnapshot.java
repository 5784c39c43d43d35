package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The source side of {@link VolumeRestore}. It preserves no old data: it serves current content and
 * tells the restore what has changed since. Restores that share a snapshot get equal deltas, and
 * therefore request equal pieces.
 */
final class VolumeSnapshot implements CopySnapshot {
  /** The largest remainder that is read while changes wait: two of the largest changes. */
  private static final int MAX_CAPTURED_CHUNKS = 2 * PreparedWrite.MAX_BODY_BYTES / CHUNK_BYTES;

  private final VolumeReplica replica;
  private final VolumeFiles files;
  private final ChangeTracker.Subscription subscription;

  /** The latest deltas without content, by the version that they start from. */
  private final Cache<Long, SnapshotDelta> deltas =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(4).build();

  VolumeSnapshot(VolumeReplica replica) throws IOException {
    this.replica = replica;
    files = replica.getFiles();
    subscription = replica.trackChanges();
  }

  @Override
  public void serve(ByteString encodedRequest, OutputStream response) throws IOException {
    SnapshotRequest request = SnapshotRequest.parseFrom(encodedRequest);
    VolumeState.checkFormatVersion(request.getFormatVersion(), "the snapshot request");
    switch (request.getType()) {
      case DELTA -> writeDelta(request.getSinceVersion(), response);
      case SUMS -> writeSums(new DataOutputStream(response));
      case HASHES -> {
        for (int group : request.getGroupsList()) {
          response.write(replica.readLocked(() -> files.readHashPage(group)));
        }
      }
      case CHUNKS -> {
        for (ChunkRange range : ChunkRange.decodeAll(request.getRanges())) {
          replica.readContent(files, range, Caching.forBulkTransfer(range)).writeTo(response);
        }
      }
      case TYPE_UNSPECIFIED, UNRECOGNIZED ->
          throw new InvalidRequestException(
              "unknown snapshot request type " + request.getTypeValue());
    }
  }

  @Override
  public void close() {
    subscription.close();
  }

  private void writeSums(DataOutputStream response) throws IOException {
    for (int pageIndex : files.findSumPages().stream().toArray()) {
      response.writeInt(pageIndex);
      response.write(replica.readLocked(() -> files.readSumPage(pageIndex)));
    }
    response.writeInt(-1);
  }

  /** Merges the tracked runs without the lock, and takes it only if the remainder is small. */
  private void writeDelta(long sinceVersion, OutputStream response) throws IOException {
    SnapshotDelta earlierAnswer = deltas.getIfPresent(sinceVersion);
    if (earlierAnswer != null) {
      earlierAnswer.writeDelimitedTo(response);
      return;
    }
    SnapshotDelta.Builder delta = SnapshotDelta.newBuilder().setVersion(sinceVersion);
    DirtyChunks dirty = new DirtyChunks();
    List<ChunkContent> captured =
        extendDelta(delta, dirty)
            ? replica.readLocked(() -> captureRemainder(delta, dirty))
            : List.of();
    if (delta.getCoverage() != SnapshotDelta.Coverage.UNTRACKED) {
      delta.setWritten(ChunkRange.encodeAll(dirty.getWrittenRanges()));
      delta.setZeroed(ChunkRange.encodeAll(dirty.getZeroedRanges()));
    }
    // A restore would request a cached delta that ends at sinceVersion again and again.
    SnapshotDelta answer =
        delta.getCoverage() == SnapshotDelta.Coverage.CAPTURED || delta.getVersion() == sinceVersion
            ? delta.build()
            : deltas.asMap().computeIfAbsent(sinceVersion, _ -> delta.build());
    answer.writeDelimitedTo(response);
    for (ChunkContent content : captured) {
      content.writeTo(response);
    }
  }

  /**
   * Advances {@code delta} to the current version, and returns whether it can be captured. Without
   * the lock, {@code dirty} may also receive runs of later versions, which the next delta repeats.
   */
  private boolean extendDelta(SnapshotDelta.Builder delta, DirtyChunks dirty) {
    VolumeState state = replica.getState();
    Optional<List<ChangeTracker.Entry>> entries =
        replica.getTracker().getEntriesSince(delta.getVersion());
    entries.ifPresent(dirty::addEntries);
    delta
        .setCoverage(
            entries.isPresent() ? SnapshotDelta.Coverage.LISTED : SnapshotDelta.Coverage.UNTRACKED)
        .setVersion(state.version())
        .setDigest(state.digest().toBytes())
        .setAllocatedChunkCount(state.allocatedChunkCount())
        .setWrittenChunkTotal(replica.getTracker().getWrittenChunkTotal());
    return entries.isPresent() && dirty.countWrittenChunks() <= MAX_CAPTURED_CHUNKS;
  }

  private List<ChunkContent> captureRemainder(SnapshotDelta.Builder delta, DirtyChunks dirty)
      throws IOException {
    List<ChunkContent> captured = new ArrayList<>();
    if (extendDelta(delta, dirty)) {
      delta.setCoverage(SnapshotDelta.Coverage.CAPTURED);
      for (ChunkRange range : dirty.getWrittenRanges()) {
        captured.add(files.readContent(range, Caching.BUFFERED));
      }
    }
    return captured;
  }
}
