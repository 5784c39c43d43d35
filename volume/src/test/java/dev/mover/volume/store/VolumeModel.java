package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.VolumeGeometry.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.Extent;
import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A volume as a byte array, with an independent implementation of the digest. */
final class VolumeModel {
  private final byte[] content;

  VolumeModel(int sizeBytes) {
    content = new byte[sizeBytes];
  }

  /** Returns writes that favor the boundaries of sectors, chunks and groups. */
  List<BlockWrite> generateBatch(Random random) {
    return Stream.generate(() -> generateWrite(random)).limit(random.nextInt(4)).toList();
  }

  void applyBatch(List<BlockWrite> batch) {
    for (BlockWrite write : batch) {
      Arrays.fill(content, (int) write.offset(), (int) write.getEndOffset(), (byte) 0);
      write.data().copyTo(content, (int) write.offset());
    }
  }

  /** Applies random batches, decided together, to both the model and {@code volume}. */
  List<Change> writeRandomBatches(TestVolume volume, Random random, int batchCount)
      throws IOException {
    List<List<BlockWrite>> batches =
        Stream.generate(() -> generateBatch(random)).limit(batchCount).toList();
    batches.forEach(this::applyBatch);
    return volume.writeBatches(batches);
  }

  void assertMatches(TestVolume volume) throws IOException {
    assertThat(Arrays.mismatch(volume.read(0, content.length), content)).isEqualTo(-1);
    Digest expectedDigest = Digest.EMPTY;
    BitSet allocated = findAllocatedChunks();
    for (int chunk : allocated.stream().toArray()) {
      byte[] input =
          Bytes.concat(
              TestVolume.createSpec(content.length).getVolumeHashKey().toByteArray(),
              Longs.toByteArray(chunk),
              getChunk(chunk));
      expectedDigest =
          expectedDigest.plus(Digest.fromHash(Hashing.sha256().hashBytes(input).asBytes(), 0));
    }
    assertThat(volume.getStore().getVersionedDigest().digest()).isEqualTo(expectedDigest);
    assertThat(volume.getStore().getSizeBytes())
        .isEqualTo((long) allocated.cardinality() * CHUNK_BYTES);
    volume.getStore().verify(true);
  }

  void assertRangeMatches(TestVolume volume, int offset, int length) throws IOException {
    assertThat(
            Arrays.mismatch(
                volume.read(offset, length), Arrays.copyOfRange(content, offset, offset + length)))
        .isEqualTo(-1);
    BitSet allocated = findAllocatedChunks();
    int start = offset;
    for (Extent extent : volume.readExtents(offset, length)) {
      int end = start + (int) extent.lengthBytes();
      for (int chunk = start / CHUNK_BYTES; chunk <= (end - 1) / CHUNK_BYTES; chunk++) {
        assertThat(allocated.get(chunk)).isEqualTo(extent.allocated());
      }
      start = end;
    }
    assertThat(start).isEqualTo(offset + length);
  }

  private BitSet findAllocatedChunks() {
    BitSet allocated = new BitSet();
    for (int chunk = 0; chunk * CHUNK_BYTES < content.length; chunk++) {
      allocated.set(chunk, !Arrays.equals(getChunk(chunk), new byte[CHUNK_BYTES]));
    }
    return allocated;
  }

  private byte[] getChunk(int chunk) {
    return Arrays.copyOfRange(content, chunk * CHUNK_BYTES, (chunk + 1) * CHUNK_BYTES);
  }

  private BlockWrite generateWrite(Random random) {
    int[] alignments = {1, SECTOR_BYTES, CHUNK_BYTES, GROUP_BYTES};
    int alignment = alignments[random.nextInt(alignments.length)];
    int offset = random.nextInt(content.length) / alignment * alignment;
    offset = Math.max(0, offset - (random.nextInt(4) == 0 ? random.nextInt(100) : 0));
    int length = 1 + random.nextInt(random.nextBoolean() ? 3 * CHUNK_BYTES : 2 * GROUP_BYTES);
    length = Math.min(content.length - offset, Math.ceilDiv(length, alignment) * alignment);
    if (random.nextInt(3) == 0) {
      return BlockWrite.ofZeros(offset, length);
    }
    byte[] data = new byte[length];
    random.nextBytes(data);
    if (random.nextInt(3) == 0) {
      int start = random.nextInt(length);
      Arrays.fill(data, start, random.nextInt(start, length + 1), (byte) 0);
    }
    return BlockWrite.ofData(offset, ByteString.copyFrom(data));
  }
}
