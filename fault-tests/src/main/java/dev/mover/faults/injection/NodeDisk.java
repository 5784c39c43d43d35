package dev.mover.faults.injection;

import com.google.common.io.MoreFiles;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import java.util.TreeMap;

/**
 * Modifies the data directory of one node, which must be stopped unless a method says otherwise.
 */
public record NodeDisk(Path dataDirectory) {
  // The layout of dev.mover.replication.store.Segment.
  private static final int SEGMENT_MAGIC = 0x4d564c47;
  private static final int SEGMENT_MAGIC_OFFSET = 4;
  private static final int SEGMENT_SEQUENCE_OFFSET = 12;
  private static final int SEGMENT_SALT_OFFSET = 20;
  private static final int SEGMENT_HEADER_BYTES = 36;
  private static final int RECORD_SALT_OFFSET = 4;
  private static final int RECORD_LENGTH_OFFSET = 12;
  private static final int RECORD_HEADER_BYTES = 37;
  private static final int TORN_BODY_BYTES = 8192;

  public void wipeData() throws IOException {
    DurableFiles.deleteRecursively(dataDirectory);
  }

  /** Saves the data for {@link #restoreSnapshot}. The node may be suspended instead of stopped. */
  public void saveSnapshot() throws IOException {
    DurableFiles.deleteRecursively(getSnapshotDirectory());
    Subprocesses.runCommand(
        "cp", "-a", "--sparse=always", dataDirectory.toString(), getSnapshotDirectory().toString());
  }

  /** Rolls the data back to the saved snapshot, which is consumed. */
  public void restoreSnapshot() throws IOException {
    if (Files.notExists(getSnapshotDirectory())) {
      throw new NoSuchFileException(getSnapshotDirectory().toString());
    }
    wipeData();
    Files.move(getSnapshotDirectory(), dataDirectory);
  }

  /** Writes an incomplete record after the last log record, as an interrupted append does. */
  public void tearLogTail(Random random) throws IOException {
    Path file = findNewestSegment();
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    long salt = content.getLong(SEGMENT_SALT_OFFSET);
    int offset = SEGMENT_HEADER_BYTES;
    while (offset + RECORD_HEADER_BYTES <= content.limit()
        && content.getLong(offset + RECORD_SALT_OFFSET) == salt) {
      offset += RECORD_HEADER_BYTES + content.getInt(offset + RECORD_LENGTH_OFFSET);
    }
    byte[] record = new byte[RECORD_HEADER_BYTES + random.nextInt(TORN_BODY_BYTES)];
    random.nextBytes(record);
    ByteBuffer.wrap(record)
        .putLong(RECORD_SALT_OFFSET, salt)
        .putInt(RECORD_LENGTH_OFFSET, TORN_BODY_BYTES);
    try (RandomAccessFile segment = new RandomAccessFile(file.toFile(), "rw")) {
      segment.seek(offset);
      segment.write(record);
    }
  }

  private Path findNewestSegment() throws IOException {
    TreeMap<Long, Path> segments = new TreeMap<>();
    for (Path file : MoreFiles.listFiles(dataDirectory.resolve("log"))) {
      if (file.toString().endsWith(".segment") && Files.size(file) >= SEGMENT_HEADER_BYTES) {
        ByteBuffer header =
            ByteBuffer.wrap(MoreFiles.asByteSource(file).slice(0, SEGMENT_HEADER_BYTES).read());
        if (header.getInt(SEGMENT_MAGIC_OFFSET) == SEGMENT_MAGIC) {
          segments.put(header.getLong(SEGMENT_SEQUENCE_OFFSET), file);
        }
      }
    }
    if (segments.isEmpty()) {
      throw new IOException("dataDirectory " + dataDirectory + " contains no log segment");
    }
    return segments.lastEntry().getValue();
  }

  private Path getSnapshotDirectory() {
    return dataDirectory.resolveSibling("data-snapshot");
  }
}
