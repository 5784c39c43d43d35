package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import dev.mover.volume.BulkTasks;
import java.io.IOException;
import java.util.BitSet;

/**
 * Adds the later writes of a damaged replica to an intact, older one. It copies the chunks whose
 * hashes differ, so damage to any other chunk is left behind. The caller checks the result against
 * the damaged replica's digest.
 */
final class VolumeRebase {
  private final VolumeFiles damaged;
  private final VolumeFiles base;

  VolumeRebase(VolumeFiles damaged, VolumeFiles base) {
    this.damaged = damaged;
    this.base = base;
  }

  void addLaterWrites() throws IOException {
    BitSet pages = damaged.findSumPages();
    pages.or(base.findSumPages());
    BitSet groups = new BitSet();
    for (int pageIndex : pages.stream().toArray()) {
      damaged.markDifferentSums(pageIndex, base.readSumPage(pageIndex), groups);
    }
    BulkTasks.runAll(groups.stream().iterator(), this::copyLaterChunks);
  }

  private void copyLaterChunks(int group) throws IOException {
    ChunkRange range = ChunkRange.ofGroup(group, base.getGeometry());
    ByteString data = damaged.readData(range, Caching.BULK);
    byte[] baseHashes = base.readHashPage(group);
    byte[] storedHashes = damaged.readUnverifiedGroup(group).getHashes();
    byte[] dataHashes = damaged.getHasher().computeHashes(range.start(), data);
    // Either the stored hash or the data may be the damaged part, so both must differ.
    for (ChunkRange later :
        range.selectChunks(
            index ->
                ChunkHashes.differsAt(storedHashes, baseHashes, index)
                    && ChunkHashes.differsAt(dataHashes, baseHashes, index))) {
      int offset = (int) (later.start() - range.start()) * CHUNK_BYTES;
      ByteString laterData = data.substring(offset, offset + (int) later.getLengthBytes());
      for (ChunkRun run :
          ChunkContent.ofData(base.getHasher(), later.start(), laterData).toRuns()) {
        base.writeRun(run, Caching.BUFFERED);
      }
    }
    base.recomputeSum(group);
  }
}
