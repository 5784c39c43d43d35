package dev.mover.git.store;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.git.store.ChunkedFile.Chunk;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PieceWindow;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Fetches packs under their final names, as pieces in file order. No progress is recorded: after an
 * interruption, a chunk whose checksum already matches is not fetched again, and at most two of a
 * file were unfinished.
 */
final class PackDownload {
  /** Below this size, opening the replica on other members costs more than it gains. */
  private static final int MIN_STRIPED_FILE_BYTES = 8 << 20;

  private static final int MAX_UNFINISHED_CHUNK_COUNT = 2;

  /**
   * The piece is written only after {@code prerequisite}, and requested earlier only on a long
   * path.
   */
  private record PieceTask(ChunkDownload chunk, int index, @Nullable ChunkDownload prerequisite) {}

  private final PackDirectory packs;
  private final SnapshotSource source;

  PackDownload(PackDirectory packs, SnapshotSource source) {
    this.packs = packs;
    this.source = source;
  }

  /** The directory may hold parts of the packs in {@code heldPackIds}. */
  void fetchPacks(List<StoredPack> missing, Set<String> heldPackIds) throws IOException {
    List<ChunkDownload> downloads = new ArrayList<>();
    Map<Piece, ChunkDownload> heldPieces = new HashMap<>();
    for (StoredPack pack : missing) {
      boolean isHeld = heldPackIds.contains(pack.record().getId());
      for (ChunkedFile file : pack.getFiles()) {
        ByteString contentId = pack.computeContentId(file);
        for (Chunk chunk : file.getChunks()) {
          ChunkDownload download = new ChunkDownload(chunk, contentId, isHeld);
          downloads.add(download);
          for (int index = 0; isHeld && index < download.checksums.length; index++) {
            heldPieces.put(download.createPiece(index), download);
          }
        }
      }
    }
    if (!heldPieces.isEmpty()) {
      source.reportResumption(piece -> canSupply(heldPieces.get(piece)));
      ParallelTasks.runAll(downloads, PackDirectory.CHUNK_CONCURRENCY, ChunkDownload::wasStored);
    }
    List<PieceTask> tasks = listTasks(downloads);
    PieceWindow window = new PieceWindow(tasks.size(), source::isCritical);
    window.fetchAll(
        Iterators.transform(tasks.iterator(), task -> awaitRequestTurn(task, window)),
        task -> task.chunk().fetchAndVerify(task.index(), task.prerequisite()));
  }

  private static PieceTask awaitRequestTurn(PieceTask task, PieceWindow window) {
    if (task.prerequisite() != null && !window.isPathLong()) {
      Uninterruptibles.awaitUninterruptibly(task.prerequisite().pendingPieces);
    }
    return task;
  }

  /**
   * A slow piece must not leave a hole far behind the others, whose chunk a restart would repeat.
   */
  private static List<PieceTask> listTasks(List<ChunkDownload> downloads) throws IOException {
    List<PieceTask> tasks = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < downloads.size(); chunkIndex++) {
      ChunkDownload download = downloads.get(chunkIndex);
      ChunkDownload prerequisite =
          download.chunk.index() >= MAX_UNFINISHED_CHUNK_COUNT
              ? downloads.get(chunkIndex - MAX_UNFINISHED_CHUNK_COUNT)
              : null;
      if (prerequisite != null && prerequisite.wasStored()) {
        prerequisite = null;
      }
      for (int index = 0; !download.wasStored() && index < download.checksums.length; index++) {
        tasks.add(new PieceTask(download, index, prerequisite));
      }
    }
    return tasks;
  }

  private static boolean canSupply(@Nullable ChunkDownload download) {
    try {
      return download != null && download.wasStored();
    } catch (IOException e) {
      return false; // The local restore repeats the read, and reports its failure.
    }
  }

  /** The pieces of one chunk arrive in any order, and the last one verifies the whole. */
  private final class ChunkDownload {
    private final Chunk chunk;
    private final ByteString contentId;
    private final int[] checksums;
    private final AtomicInteger receivedCount = new AtomicInteger();
    private final CountDownLatch pendingPieces;
    private boolean needsCheck;
    private boolean wasStored;

    ChunkDownload(Chunk chunk, ByteString contentId, boolean mayBeStored) {
      needsCheck = mayBeStored;
      this.chunk = chunk;
      this.contentId = contentId;
      checksums = new int[Math.ceilDiv(chunk.getSizeBytes(), SnapshotSource.PIECE_BYTES)];
      pendingPieces = new CountDownLatch(checksums.length);
    }

    /** Returns whether the file held the chunk before this download. Reads it at most once. */
    @CanIgnoreReturnValue
    synchronized boolean wasStored() throws IOException {
      if (needsCheck) {
        wasStored = PackFile.isStored(packs.getPath(chunk.file()), chunk);
        needsCheck = false;
      }
      return wasStored;
    }

    Piece createPiece(int index) {
      return new Piece(
          RepositorySnapshot.encodeRangeRequest(
              contentId, chunk, index * SnapshotSource.PIECE_BYTES, getPieceLength(index)),
          0,
          chunk.file().getSizeBytes() < MIN_STRIPED_FILE_BYTES ? ByteString.EMPTY : contentId);
    }

    void fetchAndVerify(int index, @Nullable ChunkDownload prerequisite) throws IOException {
      try {
        fetchPiece(source, index, prerequisite);
      } finally {
        pendingPieces.countDown();
      }
      if (receivedCount.incrementAndGet() < checksums.length) {
        return;
      }
      try {
        verifyChunk();
      } catch (CorruptCopyException e) {
        source.retryWithEachSender(
            e,
            sender -> {
              for (int retryIndex = 0; retryIndex < checksums.length; retryIndex++) {
                fetchPiece(sender, retryIndex, null);
              }
              verifyChunk();
            });
      }
    }

    private void fetchPiece(SnapshotSource sender, int index, @Nullable ChunkDownload prerequisite)
        throws IOException {
      int position = index * SnapshotSource.PIECE_BYTES;
      int length = getPieceLength(index);
      long fileBytes = chunk.file().getSizeBytes();
      sender.receivePiece(
          createPiece(index),
          content -> {
            if (prerequisite != null) {
              Uninterruptibles.awaitUninterruptibly(prerequisite.pendingPieces);
            }
            try (PackFile file = PackFile.openForWriting(packs.getPath(chunk.file()), fileBytes)) {
              checksums[index] = file.writeRange(chunk.getOffset() + position, length, content);
            }
          });
    }

    private void verifyChunk() throws CorruptCopyException {
      int checksum = checksums[0];
      for (int index = 1; index < checksums.length; index++) {
        checksum = Crc32cMath.concatenate(checksum, checksums[index], getPieceLength(index));
      }
      chunk.verifyChecksum(checksum);
    }

    private int getPieceLength(int index) {
      return Math.min(
          SnapshotSource.PIECE_BYTES, chunk.getSizeBytes() - index * SnapshotSource.PIECE_BYTES);
    }
  }
}
