package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_BYTES;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;
import static dev.mover.volume.store.ChunkHashes.PAGE_BYTES;

import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.protocol.DivergedEntry;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.DivergedReplica;
import dev.mover.storage.spi.VersionedDigest;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads a replica's raw image, whatever its size, at a cost proportional to its allocated bytes.
 *
 * <p>The chunks that {@link OverwrittenChunks} saved appear in place of the writes that replaced
 * them, which the current copy holds. A chunk that was modified more than once appears with its
 * newest modification, and the listing reports the others as a problem.
 *
 * <p>An export is the image's size (0 if there is no image), then an offset, a length and the bytes
 * of each group that is not all zeros, then the offset -1.
 */
record DivergedVolume(Path directory, VolumeGeometry geometry, ChunkHasher chunkHasher)
    implements DivergedReplica {
  private static final byte[] ZERO_GROUP = new byte[GROUP_BYTES];

  @FunctionalInterface
  private interface GroupConsumer {
    void acceptGroup(long offset, byte[] data) throws IOException;
  }

  /** The saved chunks of a replica, and the hashes of what the log wrote in their place. */
  private record Overlay(OverwrittenChunks chunks, SparseFile hashes, ChunkHasher hasher) {
    /** Replaces each chunk of the group {@code data} that has no newer modification. */
    void applyTo(long offset, byte[] data) throws IOException {
      List<OverwrittenChunks.Entry> entries =
          chunks.findEntries(ChunkRange.ofBytes(offset, offset + GROUP_BYTES));
      if (entries.isEmpty()) {
        return;
      }
      byte[] expected = readPadded(hashes, offset / GROUP_BYTES * PAGE_BYTES, PAGE_BYTES);
      byte[] actual = hasher.computeHashes(offset / CHUNK_BYTES, ByteString.copyFrom(data));
      for (OverwrittenChunks.Entry entry : entries) {
        int index = (int) (entry.chunk() - offset / CHUNK_BYTES);
        if (!ChunkHashes.differsAt(expected, actual, index)) {
          chunks.readData(entry).copyTo(data, index * CHUNK_BYTES);
        }
      }
    }
  }

  private record Image(SparseFile file, @Nullable Overlay overlay) {
    long findData(long offset) throws IOException {
      long savedOffset =
          overlay == null
              ? SparseFile.NO_DATA
              : overlay
                  .chunks()
                  .findNextEntry(offset / CHUNK_BYTES)
                  .map(entry -> entry.chunk() * CHUNK_BYTES)
                  .orElse(SparseFile.NO_DATA);
      return Math.min(file.findData(offset), savedOffset);
    }

    byte[] readGroup(long offset) throws IOException {
      byte[] data = readPadded(file, offset, GROUP_BYTES);
      if (overlay != null) {
        overlay.applyTo(offset, data);
      }
      return data;
    }
  }

  @Override
  public void hashFile(Path file, Hasher hasher) throws IOException {
    hasher.putLong(Files.size(file));
    try (SparseFile input = SparseFile.open(file, SparseFile.Mode.READ_ONLY)) {
      readNonZeroGroups(
          new Image(input, null), (offset, data) -> hasher.putLong(offset).putBytes(data));
    }
  }

  @Override
  public void listEntries(EntryConsumer consumer) throws IOException {
    for (String name : ForeignEntries.listNames(directory)) {
      consumer.acceptEntry(
          DivergedEntry.newBuilder().setProblem(name + " is not a file of a volume").build());
    }
    try (SparseFile data = openFile(VolumeFiles.DATA_FILE);
        SparseFile hashes = openFile(VolumeFiles.HASH_FILE)) {
      Overlay overlay = createOverlay(hashes);
      Image image = new Image(data, overlay);
      listModifiedRanges(image, hashes, consumer);
      listSupersededChunks(image, overlay.chunks(), consumer);
    } catch (NoSuchFileException e) {
      consumer.acceptEntry(
          DivergedEntry.newBuilder().setProblem(e.getFile() + " is missing").build());
    }
  }

  /** A volume is saved as a new one, which shares nothing with the current copy. */
  @Override
  public void exportSelection(ByteString selection, OutputStream output) throws IOException {
    exportContent(output);
  }

  @Override
  public void exportContent(OutputStream output) throws IOException {
    Path file = directory.resolve(VolumeFiles.DATA_FILE);
    DataOutputStream fields = new DataOutputStream(output);
    if (!DurableFiles.exists(file)) {
      fields.writeLong(0);
      return;
    }
    boolean hasHashes = DurableFiles.exists(directory.resolve(VolumeFiles.HASH_FILE));
    try (SparseFile input = openFile(VolumeFiles.DATA_FILE);
        SparseFile hashes = hasHashes ? openFile(VolumeFiles.HASH_FILE) : null) {
      Image image = new Image(input, hashes == null ? null : createOverlay(hashes));
      long chunkCount = Math.ceilDiv(Files.size(file), CHUNK_BYTES);
      long sizeBytes =
          chunkCount > geometry.getChunkCount() || hasModifiedPadding(image)
              ? Math.max(chunkCount, geometry.getChunkCount()) * CHUNK_BYTES
              : geometry.sizeBytes();
      fields.writeLong(sizeBytes);
      readNonZeroGroups(
          image,
          (offset, data) -> {
            int length = (int) Math.min(data.length, sizeBytes - offset);
            fields.writeLong(offset);
            fields.writeInt(length);
            fields.write(data, 0, length);
          });
    }
    fields.writeLong(-1);
  }

  /** Returns whether a byte between the end of the volume and that of its last chunk is not 0. */
  private boolean hasModifiedPadding(Image image) throws IOException {
    int offset = (int) (geometry.sizeBytes() % GROUP_BYTES);
    return offset % CHUNK_BYTES != 0
        && !Arrays.equals(
            image.readGroup(geometry.sizeBytes() - offset),
            offset,
            GROUP_BYTES,
            ZERO_GROUP,
            offset,
            GROUP_BYTES);
  }

  private void listModifiedRanges(Image data, SparseFile hashes, EntryConsumer consumer)
      throws IOException {
    long startChunk = 0;
    long endChunk = 0;
    for (long group = findGroup(data, hashes, 0);
        group >= 0;
        group = findGroup(data, hashes, group + 1)) {
      byte[] expected = readPadded(hashes, group * PAGE_BYTES, PAGE_BYTES);
      byte[] actual =
          chunkHasher.computeHashes(
              group * GROUP_CHUNKS,
              UnsafeByteOperations.unsafeWrap(data.readGroup(group * GROUP_BYTES)));
      for (int index = 0; index < GROUP_CHUNKS; index++) {
        long chunk = group * GROUP_CHUNKS + index;
        if (ChunkHashes.differsAt(expected, actual, index)) {
          if (chunk != endChunk) {
            reportRange(startChunk, endChunk, consumer);
            startChunk = chunk;
          }
          endChunk = chunk + 1;
        }
      }
    }
    reportRange(startChunk, endChunk, consumer);
  }

  private void listSupersededChunks(Image image, OverwrittenChunks chunks, EntryConsumer consumer)
      throws IOException {
    for (OverwrittenChunks.Entry entry : chunks.findEntries(ChunkRange.ALL)) {
      long offset = entry.chunk() * CHUNK_BYTES;
      int groupOffset = (int) (offset % GROUP_BYTES);
      ByteString exported =
          ByteString.copyFrom(image.readGroup(offset - groupOffset), groupOffset, CHUNK_BYTES);
      if (!exported.equals(chunks.readData(entry))) {
        String problem =
            "the chunk at offset %d was modified again; its content before version %d is only in %s"
                .formatted(offset, entry.version(), directory.resolve(OverwrittenChunks.FILE_NAME));
        consumer.acceptEntry(DivergedEntry.newBuilder().setProblem(problem).build());
      }
    }
  }

  private Overlay createOverlay(SparseFile hashes) throws IOException {
    return new Overlay(new OverwrittenChunks(directory), hashes, chunkHasher);
  }

  private static void reportRange(long startChunk, long endChunk, EntryConsumer consumer)
      throws IOException {
    if (startChunk < endChunk) {
      consumer.acceptEntry(
          DivergedEntry.newBuilder()
              .setOffsetBytes(startChunk * CHUNK_BYTES)
              .setLengthBytes((endChunk - startChunk) * CHUNK_BYTES)
              .build());
    }
  }

  /** Returns the first group from {@code group} on that has data or hashes, or -1. */
  private static long findGroup(Image data, SparseFile hashes, long group) throws IOException {
    long dataOffset = data.findData(group * GROUP_BYTES);
    long hashOffset = hashes.findData(group * PAGE_BYTES);
    return Math.min(dataOffset, hashOffset) == SparseFile.NO_DATA
        ? -1
        : Math.min(dataOffset / GROUP_BYTES, hashOffset / PAGE_BYTES);
  }

  private static void readNonZeroGroups(Image image, GroupConsumer consumer) throws IOException {
    for (long offset = image.findData(0); offset != SparseFile.NO_DATA; ) {
      long groupOffset = offset - offset % GROUP_BYTES;
      byte[] data = image.readGroup(groupOffset);
      if (!Arrays.equals(data, ZERO_GROUP)) {
        consumer.acceptGroup(groupOffset, data);
      }
      offset = image.findData(groupOffset + GROUP_BYTES);
    }
  }

  /** Reads zeros past the end of the file. */
  static byte[] readPadded(SparseFile file, long offset, int length) throws IOException {
    return Arrays.copyOf(
        file.read(offset, Math.clamp(file.getSizeBytes() - offset, 0, length)), length);
  }

  private SparseFile openFile(String name) throws IOException {
    return SparseFile.open(directory.resolve(name), SparseFile.Mode.READ_ONLY);
  }

  @Override
  public Optional<CopySnapshot> openSealedSnapshot(VersionedDigest sealed) {
    return Optional.empty();
  }
}
