package dev.mover.storage.state;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.storage.peer.CheckpointHeader;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The stored and wire form of a checkpoint: a length-delimited header, the length-delimited copies,
 * and the CRC32C of both. It is read and written one copy at a time.
 */
final class CheckpointFormat {
  /**
   * The copies include every tombstone. Members exchange this version, and older builds stored it.
   */
  static final int COMPLETE_VERSION = 1;

  /** The copies leave out what the {@link TombstoneStore} holds. */
  static final int LOCAL_VERSION = 2;

  /** Receives the copies of a checkpoint. */
  @FunctionalInterface
  interface CopyConsumer {
    void acceptCopy(CopyCheckpoint copy) throws IOException;
  }

  /** Passes the copies of a checkpoint to {@code consumer}. */
  @FunctionalInterface
  interface CopyProducer {
    void produceCopies(CopyConsumer consumer) throws IOException;
  }

  private CheckpointFormat() {}

  /** Verifies the checksum before it passes any copy to {@code consumer}. */
  static CheckpointHeader read(ByteSource source, String origin, CopyConsumer consumer)
      throws IOException {
    long length = source.size() - Integer.BYTES;
    if (length <= 0
        || ByteBuffer.wrap(source.slice(length, Integer.BYTES).read()).getInt()
            != source.slice(0, length).hash(Hashing.crc32c()).asInt()) {
      throw new IOException("the checkpoint from " + origin + " does not match its checksum");
    }
    try (InputStream input = source.slice(0, length).openBufferedStream()) {
      CheckpointHeader header = CheckpointHeader.parseDelimitedFrom(input);
      if (header.getFormatVersion() != COMPLETE_VERSION
          && header.getFormatVersion() != LOCAL_VERSION) {
        throw new IOException(
            "the checkpoint from %s has format version %d; this build reads versions %d and %d"
                .formatted(origin, header.getFormatVersion(), COMPLETE_VERSION, LOCAL_VERSION));
      }
      for (long copyCount = 0; copyCount < header.getCopyCount(); copyCount++) {
        CopyCheckpoint copy = CopyCheckpoint.parseDelimitedFrom(input);
        if (copy == null) {
          throw new IOException(
              "the checkpoint from %s ends after %d of %d copies"
                  .formatted(origin, copyCount, header.getCopyCount()));
        }
        consumer.acceptCopy(copy);
      }
      return header;
    }
  }

  static void write(CheckpointHeader header, CopyProducer copies, OutputStream destination)
      throws IOException {
    CheckedOutputStream output =
        new CheckedOutputStream(new BufferedOutputStream(destination, 64 << 10), new CRC32C());
    header.writeDelimitedTo(output);
    copies.produceCopies(copy -> copy.writeDelimitedTo(output));
    new DataOutputStream(output).writeInt((int) output.getChecksum().getValue());
    output.flush();
  }
}
