package dev.mover.replication.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that says how far a sole voter's log was synced, so that damage at the log's end is not
 * taken for a torn write.
 *
 * <pre>
 * sequence:8 length:8 crc32c:4
 * </pre>
 *
 * <p>It is written after the sync that it describes, so it is always a lower bound, and it is
 * synced only when it is closed. The caller serializes the calls.
 */
final class EndMarker implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(EndMarker.class);
  private static final int POSITION_BYTES = 2 * Long.BYTES;
  private static final int FILE_BYTES = POSITION_BYTES + Integer.BYTES;

  /** The first {@code length} bytes of the segment with number {@code sequence}. */
  record Position(long sequence, long length) {
    boolean isAfter(Position other) {
      return sequence != other.sequence ? sequence > other.sequence : length > other.length;
    }
  }

  private final Path path;
  private @Nullable FileChannel channel;
  private boolean isFailureReported;

  EndMarker(Path directory) {
    path = directory.resolve("end");
  }

  /** Returns nothing if the file is absent or torn. */
  Optional<Position> readPosition() throws IOException {
    ByteBuffer content;
    try {
      content = ByteBuffer.wrap(Files.readAllBytes(path));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    return content.remaining() == FILE_BYTES
            && content.getInt(POSITION_BYTES) == computeChecksum(content)
        ? Optional.of(new Position(content.getLong(), content.getLong()))
        : Optional.empty();
  }

  /** A failure, such as a full disk, leaves an earlier bound and must not stop the log. */
  void writePosition(Position position) {
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    content.putLong(position.sequence()).putLong(position.length());
    content.putInt(computeChecksum(content)).flip();
    try {
      if (channel == null) {
        channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      }
      channel.write(content, 0);
    } catch (IOException e) {
      if (!isFailureReported) {
        isFailureReported = true;
        LOG.warn("Cannot write {}; damage to the newest log entry may go undetected", path, e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (FileChannel current = channel) {
      if (current != null && current.isOpen()) {
        current.force(false);
      }
    }
  }

  private static int computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(0, POSITION_BYTES));
    return (int) checksum.getValue();
  }
}
