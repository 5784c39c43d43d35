package dev.mover.git.store;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.CodedOutputStream;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.StateRecord;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file whose last complete record is the flushed state. Not thread-safe.
 *
 * <p>A frame is a length, a {@link StateRecord} and a CRC32C that also covers the previous frame's.
 * An empty frame marks the preceding record and its pending ref writes as durable. Appending costs
 * one fsync; replacing the file would cost two and an inode.
 */
final class StateFile {
  static final String FILE_NAME = "mover-state";

  private static final int FRAME_OVERHEAD_BYTES = 2 * Integer.BYTES;
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final int MIN_COMPACTION_BYTES = 16 << 10;
  private static final int MAX_SIZE_TO_RECORD_RATIO = 16;

  private final Path path;
  private long validBytes;
  private int lastChecksum;

  /** Whether the last record that was read has its mark. */
  private boolean isCompleted;

  StateFile(Path repositoryDirectory) {
    this.path = repositoryDirectory.resolve(FILE_NAME);
  }

  /**
   * Like {@link #readRecord}, but makes a record that has no mark durable. Its fsync may have
   * failed, after which Linux keeps the unwritten pages as clean and no later fsync writes them.
   */
  @Nullable StateRecord recoverRecord() throws IOException {
    byte[] content = readContent();
    StateRecord record = parseRecord(ByteBuffer.wrap(content));
    if (record != null && !isCompleted) {
      try {
        replaceContent(content);
        if (record.equals(wrapManifest(record.getManifest())) && validBytes == content.length) {
          appendFrame(StateRecord.getDefaultInstance(), false);
        }
      } catch (IOException e) {
        overwriteContent(content);
      }
    }
    return record;
  }

  /**
   * Needs no free block, so a full disk stops no read. It leaves no mark, because a file system may
   * not repair the mapping of a block whose first writeback failed.
   */
  private void overwriteContent(byte[] content) throws IOException {
    Files.deleteIfExists(getTemporaryPath());
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.write(content);
      DurableFiles.syncFile(file.getChannel(), path);
    }
  }

  private Path getTemporaryPath() {
    return path.resolveSibling("mover-state.tmp");
  }

  /** Returns the last record, or null if there is none. A torn tail is ignored. */
  @Nullable StateRecord readRecord() throws IOException {
    return parseRecord(ByteBuffer.wrap(readContent()));
  }

  private @Nullable StateRecord parseRecord(ByteBuffer content) throws IOException {
    validBytes = 0;
    lastChecksum = 0;
    ByteBuffer lastBody = null;
    isCompleted = false;
    for (ByteBuffer body; (body = readFrame(content)) != null; ) {
      isCompleted = !body.hasRemaining();
      lastBody = isCompleted ? lastBody : body;
    }
    if (lastBody == null) {
      return null;
    }
    StateRecord record = StateRecord.parseFrom(lastBody);
    RepositoryState.checkFormatVersion(record.getManifest().getFormatVersion(), path);
    return isCompleted ? wrapManifest(record.getManifest()) : record;
  }

  /** Creates the file without a record or an fsync, and returns its path. */
  @CanIgnoreReturnValue
  Path createEmptyFile() throws IOException {
    validBytes = 0;
    lastChecksum = 0;
    return Files.write(path, new byte[0]);
  }

  /** Creates the file with a completed record but without an fsync, and returns its path. */
  Path createCompletedFile(Manifest manifest) throws IOException {
    byte[] record = encodeFrame(0, wrapManifest(manifest));
    setLastFrame(0, record);
    byte[] mark = encodeFrame(lastChecksum, StateRecord.getDefaultInstance());
    setLastFrame(validBytes, mark);
    return Files.write(path, Bytes.concat(record, mark));
  }

  /** Everything that {@code manifest} describes must be durable, as must the file's name. */
  void appendFirstRecord(Manifest manifest) throws IOException {
    appendRecord(wrapManifest(manifest));
  }

  void deleteFile() throws IOException {
    if (Files.deleteIfExists(path)) {
      DurableFiles.syncDirectory(DurableFiles.getParent(path));
    }
  }

  void appendRecord(StateRecord record) throws IOException {
    appendFrame(record, true);
  }

  /** Marks the last record complete. No fsync is needed: without the mark, its writes repeat. */
  void markCompleted(Manifest manifest) throws IOException {
    long maxBytes = (long) MAX_SIZE_TO_RECORD_RATIO * manifest.getSerializedSize();
    if (validBytes >= Math.max(MIN_COMPACTION_BYTES, maxBytes)) {
      byte[] frame = encodeFrame(0, wrapManifest(manifest));
      replaceContent(frame);
      setLastFrame(0, frame);
    }
    appendFrame(StateRecord.getDefaultInstance(), false);
  }

  private byte[] readContent() throws IOException {
    return DurableFiles.exists(path) ? Files.readAllBytes(path) : new byte[0];
  }

  private void replaceContent(byte[] content) throws IOException {
    DurableFiles.syncAndRename(Files.write(getTemporaryPath(), content), path);
  }

  private void appendFrame(StateRecord body, boolean durable) throws IOException {
    ByteBuffer frame = ByteBuffer.wrap(encodeFrame(lastChecksum, body));
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      if (channel.truncate(validBytes).size() < validBytes) {
        throw new CorruptCopyException(path + " is truncated");
      }
      while (frame.hasRemaining()) {
        // The channel copies what it writes to a native buffer, which the thread then keeps.
        ByteBuffer part =
            frame.slice(frame.position(), Math.min(frame.remaining(), MAX_WRITE_BYTES));
        frame.position(frame.position() + channel.write(part, validBytes + frame.position()));
      }
      if (durable) {
        DurableFiles.sync(List.of(path));
      }
    } catch (NoSuchFileException e) {
      throw new CorruptCopyException(path + " is missing", e);
    }
    setLastFrame(validBytes, frame.array());
  }

  private void setLastFrame(long offset, byte[] frame) {
    validBytes = offset + frame.length;
    lastChecksum = ByteBuffer.wrap(frame).getInt(frame.length - Integer.BYTES);
  }

  private @Nullable ByteBuffer readFrame(ByteBuffer content) {
    int length = content.remaining() < FRAME_OVERHEAD_BYTES ? -1 : content.getInt();
    if (length < 0 || length > content.remaining() - Integer.BYTES) {
      return null;
    }
    ByteBuffer body = content.slice(content.position(), length);
    int checksum = content.position(content.position() + length).getInt();
    if (checksum != computeChecksum(lastChecksum, body.duplicate())) {
      return null;
    }
    validBytes = content.position();
    lastChecksum = checksum;
    return body;
  }

  private static byte[] encodeFrame(int previousChecksum, StateRecord body) throws IOException {
    int length = body.getSerializedSize();
    ByteBuffer frame = ByteBuffer.allocate(FRAME_OVERHEAD_BYTES + length).putInt(length);
    body.writeTo(CodedOutputStream.newInstance(frame.array(), Integer.BYTES, length));
    int checksum = computeChecksum(previousChecksum, frame.slice(Integer.BYTES, length));
    return frame.putInt(Integer.BYTES + length, checksum).array();
  }

  private static int computeChecksum(int previousChecksum, ByteBuffer body) {
    CRC32C checksum = new CRC32C();
    checksum.update(Ints.toByteArray(previousChecksum));
    checksum.update(body);
    return (int) checksum.getValue();
  }

  private static StateRecord wrapManifest(Manifest manifest) {
    return StateRecord.newBuilder().setManifest(manifest).build();
  }
}
