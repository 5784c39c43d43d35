package dev.mover.git.store;

import com.google.common.io.ByteStreams;
import dev.mover.git.pack.PackData;
import dev.mover.git.proto.FileChecksums;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.storage.spi.RetryableException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.eclipse.jgit.lib.Constants;

/** Computes the {@link FileChecksums} of the bytes that pass through it. */
final class ChunkChecksums extends BulkOutputStream {
  private final OutputStream output;
  private final FileChecksums.Builder checksums = FileChecksums.newBuilder();
  private final CRC32C chunkChecksum = new CRC32C();
  private int chunkBytes;

  ChunkChecksums(OutputStream output) {
    this.output = output;
  }

  /**
   * Reads a pack or an index. The same read verifies its SHA-1 trailer, so that a wrong read gets
   * no valid checksum.
   */
  static FileChecksums computeForFile(Path file) throws IOException {
    ChunkChecksums checksums = new ChunkChecksums(OutputStream.nullOutputStream());
    MessageDigest digest = Constants.newMessageDigest();
    try (InputStream input = Files.newInputStream(file)) {
      ByteStreams.limit(input, Files.size(file) - PackData.TRAILER_BYTES)
          .transferTo(new DigestOutputStream(checksums, digest));
      byte[] trailer = input.readAllBytes();
      if (!Arrays.equals(trailer, digest.digest())) {
        throw new RetryableException(file + " does not match its SHA-1 trailer");
      }
      checksums.write(trailer);
    }
    return checksums.finish();
  }

  FileChecksums finish() {
    if (chunkBytes > 0) {
      endChunk();
    }
    return checksums.build();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    output.write(bytes, offset, length);
    for (int position = 0; position < length; ) {
      int partBytes = Math.min(length - position, ChunkedFile.CHUNK_BYTES - chunkBytes);
      chunkChecksum.update(bytes, offset + position, partBytes);
      position += partBytes;
      chunkBytes += partBytes;
      if (chunkBytes == ChunkedFile.CHUNK_BYTES) {
        endChunk();
      }
    }
  }

  private void endChunk() {
    checksums.addChunkCrc32C((int) chunkChecksum.getValue());
    checksums.setSizeBytes(checksums.getSizeBytes() + chunkBytes);
    chunkChecksum.reset();
    chunkBytes = 0;
  }
}
