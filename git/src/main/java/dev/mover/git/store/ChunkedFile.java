package dev.mover.git.store;

import dev.mover.git.pack.io.BlockChecksums;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.proto.FileChecksums;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** A pack or index file, divided into chunks that are transferred and verified independently. */
record ChunkedFile(String name, FileChecksums checksums, ByteSource content) {
  static final int CHUNK_BYTES = 16 << 20;

  private static final int COPY_BUFFER_BYTES = 256 << 10;

  interface PartCopier {
    /**
     * Copies {@code length} bytes at {@code position} of a chunk, and leaves them in the buffer.
     */
    void copyPart(int position, int length) throws IOException;
  }

  record Chunk(ChunkedFile file, int index) {
    long getOffset() {
      return (long) index * CHUNK_BYTES;
    }

    int getSizeBytes() {
      return (int) Math.min(CHUNK_BYTES, file.getSizeBytes() - getOffset());
    }

    /** Copies the chunk from the retained {@code content}, and then throws if it was corrupt. */
    void copyTo(OutputStream output) throws IOException {
      byte[] buffer = allocateCopyBuffer();
      copyParts(
          buffer,
          (position, length) -> {
            file.content.readFully(getOffset() + position, buffer, length);
            output.write(buffer, 0, length);
          });
    }

    /** Copies a range of the chunk from the retained {@code content}, without verification. */
    void copyRange(int offsetBytes, int lengthBytes, OutputStream output) throws IOException {
      Path path = file.content.getPath();
      if (path != null
          && PackFile.tryCopyRange(path, getOffset() + offsetBytes, lengthBytes, output)) {
        return;
      }
      byte[] buffer = allocateCopyBuffer();
      for (int position = 0; position < lengthBytes; position += buffer.length) {
        int length = Math.min(buffer.length, lengthBytes - position);
        file.content.readFully(getOffset() + offsetBytes + position, buffer, length);
        output.write(buffer, 0, length);
      }
    }

    /** Runs {@code copier} for each part that fits {@code buffer}, then verifies the checksum. */
    void copyParts(byte[] buffer, PartCopier copier) throws IOException {
      CRC32C checksum = new CRC32C();
      for (int position = 0; position < getSizeBytes(); position += buffer.length) {
        int length = Math.min(buffer.length, getSizeBytes() - position);
        copier.copyPart(position, length);
        checksum.update(buffer, 0, length);
      }
      verifyChecksum((int) checksum.getValue());
    }

    byte[] allocateCopyBuffer() {
      return new byte[Math.min(COPY_BUFFER_BYTES, getSizeBytes())];
    }

    boolean matchesChecksum(byte[] content) {
      CRC32C checksum = new CRC32C();
      checksum.update(content);
      return (int) checksum.getValue() == file.checksums.getChunkCrc32C(index);
    }

    void verifyChecksum(int actual) throws CorruptCopyException {
      if (actual != file.checksums.getChunkCrc32C(index)) {
        throw new CorruptCopyException(
            "%s has a checksum mismatch in bytes %d-%d"
                .formatted(file.name, getOffset(), getOffset() + getSizeBytes() - 1));
      }
    }
  }

  long getSizeBytes() {
    return checksums.getSizeBytes();
  }

  /**
   * Verifies {@code content}, and returns a source that yields only the bytes that were verified. A
   * later read from the device, the page cache or the block cache may otherwise return others.
   */
  ByteSource openVerifiedContent() throws IOException {
    BlockChecksums blockChecksums = new BlockChecksums();
    content.retain();
    try {
      for (Chunk chunk : getChunks()) {
        chunk.copyTo(blockChecksums);
      }
    } finally {
      content.release();
    }
    return content.withChecksums(blockChecksums);
  }

  List<Chunk> getChunks() {
    return IntStream.range(0, checksums.getChunkCrc32CCount())
        .mapToObj(index -> new Chunk(this, index))
        .toList();
  }
}
