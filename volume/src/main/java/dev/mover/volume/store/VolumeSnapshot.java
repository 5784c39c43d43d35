package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.volume.VolumeGeometry;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The source side of {@link VolumeRestore}. It preserves no old data: it serves current content and
 * tells the restore what has changed since. Restores that share a snapshot get equal deltas, and
 * therefore request equal pieces.
 */
final class VolumeSnapshot implements CopySnapshot {
  /** The largest remainder that is read while changes wait: two of the largest changes. */
  private static final int MAX_CAPTURED_CHUNKS = 2 * PreparedWrite.MAX_BODY_BYTES / CHUNK_BYTES;

  /** With more, which take 16 bytes of heap each, an empty restore compares sums like any other. */
  private static final int MAX_LISTED_RANGE_COUNT = 1 << 19;

  private final VolumeReplica replica;
  private final VolumeFiles files;
  private final ChangeTracker.Subscription subscription;

  /** The latest deltas without content, by the version that they start from. */
  private final Cache<Long, SnapshotDelta> deltas =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(4).build();

  private @Nullable SnapshotDelta listing;
  private volatile BooleanSupplier rereadCondition = () -> false;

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
      case DELTA -> {
        if (request.getIsEmpty()) {
          writeListing(response);
        } else {
          writeDelta(request.getSinceVersion(), new DirtyChunks(), response);
        }
      }
      case SUMS -> writeSums(new DataOutputStream(response));
      case HASHES -> {
        for (int group : request.getGroupsList()) {
          checkWithinVolume((long) group * VolumeGeometry.GROUP_CHUNKS + 1);
          response.write(replica.readLocked(() -> files.readHashPage(group)));
        }
      }
      case CHUNKS -> {
        boolean isReread = rereadCondition.getAsBoolean();
        for (ChunkRange range : ChunkRange.decodeAll(request.getRanges())) {
          checkWithinVolume(range.end());
          Caching caching = isReread ? Caching.BUFFERED_BULK : Caching.forBulkTransfer(range);
          replica.readContent(files, range, caching).writeTo(response);
        }
      }
      case TYPE_UNSPECIFIED, UNRECOGNIZED ->
          throw new InvalidRequestException(
              "unknown snapshot request type " + request.getTypeValue());
    }
  }

  @Override
  public Optional<FirstRequest> findFirstRequest() {
    return Optional.of(
        new FirstRequest(VolumeRestore.encodeListingRequest(), VolumeSnapshot::isCaptured));
  }

  @Override
  public void setRereadCondition(BooleanSupplier condition) {
    rereadCondition = condition;
  }

  @Override
  public void close() {
    subscription.close();
  }

  /** The receiver may know of a resize that this member has yet to apply. That is no damage. */
  private void checkWithinVolume(long endChunk) throws IOException {
    if (endChunk > files.getGeometry().getChunkCount()) {
      throw new IOException("the replica has not grown to " + endChunk + " chunks yet");
    }
  }

  private void writeSums(DataOutputStream response) throws IOException {
    for (int pageIndex : files.findSumPages().stream().toArray()) {
      response.writeInt(pageIndex);
      response.write(replica.readLocked(() -> files.readSumPage(pageIndex)));
    }
    response.writeInt(-1);
  }

  private static boolean isCaptured(ByteString response) throws IOException {
    return SnapshotDelta.parseDelimitedFrom(response.newInput()).getCoverage()
        == SnapshotDelta.Coverage.CAPTURED;
  }

  /** Presents all data as written, and includes it if there is little. */
  private void writeListing(OutputStream response) throws IOException {
    SnapshotDelta delta = getListing();
    if (delta.getCoverage() != SnapshotDelta.Coverage.LISTED
        || delta.getAllocatedChunkCount() * CHUNK_BYTES > MAX_INLINE_BYTES) {
      delta.writeDelimitedTo(response);
      return;
    }
    DirtyChunks dirty = new DirtyChunks();
    for (ChunkRange range : ChunkRange.decodeAll(delta.getWritten())) {
      dirty.addWritten(range);
    }
    if (dirty.countWrittenChunks() <= MAX_CAPTURED_CHUNKS) {
      // The capture holds the lock, and so should not wait for the device.
      BackgroundScheduler.PROCESS.awaitMetadataRead();
      for (ChunkRange range : dirty.getWrittenRanges()) {
        var _ = replica.readContent(files, range, Caching.BUFFERED);
      }
    }
    writeDelta(delta.getVersion(), dirty, response);
  }

  private synchronized SnapshotDelta getListing() throws IOException {
    if (listing == null) {
      SnapshotDelta.Builder delta = SnapshotDelta.newBuilder();
      setState(delta, replica.getState());
      files
          .listDataRanges(MAX_LISTED_RANGE_COUNT)
          .ifPresent(
              ranges ->
                  delta
                      .setCoverage(SnapshotDelta.Coverage.LISTED)
                      .setWritten(ChunkRange.encodeAll(ranges)));
      listing = delta.setVolumeSizeBytes(files.getGeometry().sizeBytes()).build();
    }
    return listing;
  }

  /**
   * Merges the tracked runs without the lock, and takes it only if the remainder is small.
   *
   * @param dirty the chunks that the restore lacks of {@code sinceVersion}
   */
  private void writeDelta(long sinceVersion, DirtyChunks dirty, OutputStream response)
      throws IOException {
    boolean isShared = dirty.countWrittenChunks() == 0;
    SnapshotDelta earlierAnswer = isShared ? deltas.getIfPresent(sinceVersion) : null;
    if (earlierAnswer != null) {
      earlierAnswer.writeDelimitedTo(response);
      return;
    }
    SnapshotDelta.Builder delta = SnapshotDelta.newBuilder().setVersion(sinceVersion);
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
        !isShared
                || delta.getCoverage() == SnapshotDelta.Coverage.CAPTURED
                || delta.getVersion() == sinceVersion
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
    delta.setCoverage(
        entries.isPresent() ? SnapshotDelta.Coverage.LISTED : SnapshotDelta.Coverage.UNTRACKED);
    setState(delta, state);
    return entries.isPresent() && dirty.countWrittenChunks() <= MAX_CAPTURED_CHUNKS;
  }

  private void setState(SnapshotDelta.Builder delta, VolumeState state) {
    delta
        .setVersion(state.version())
        .setDigest(state.digest().toBytes())
        .setAllocatedChunkCount(state.allocatedChunkCount())
        .setVolumeSizeBytes(files.getGeometry().sizeBytes())
        .setWrittenChunkTotal(replica.getTracker().getWrittenChunkTotal());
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
