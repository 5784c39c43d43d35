package dev.mover.replication.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One use of a segment file: a header, then records. Integers are big-endian.
 *
 * <pre>
 * header  crc32c:4 magic:4 version:4 sequence:8 salt:8 previousLength:8
 * record  crc32c:4 salt:8 bodyLength:4 type:1 term:4 index:8 commitIndex:8 body
 * </pre>
 *
 * <p>The salt is random for each use, so bytes from an earlier use never parse as a record. One
 * thread at a time appends; any thread may read flushed records.
 */
final class Segment {
  static final int HEADER_BYTES = 36;
  static final int RECORD_HEADER_BYTES = 37;
  private static final int MAGIC = 0x4d564c47;
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_BODY_BYTES = 64 << 20;
  private static final SecureRandom RANDOM = new SecureRandom();

  final SegmentFile file;
  final long sequence;

  /** The valid length of the preceding segment, which distinguishes damage from a torn tail. */
  final long previousLength;

  private final long salt;
  private long length = HEADER_BYTES;
  private long highestIndex;

  interface RecordVisitor {
    void visit(LogRecord record, Location location) throws IOException;
  }

  record Location(Segment segment, long offset) {}

  private Segment(SegmentFile file, long sequence, long salt, long previousLength) {
    this.file = file;
    this.sequence = sequence;
    this.salt = salt;
    this.previousLength = previousLength;
  }

  static Segment create(SegmentFile file, long sequence, long previousLength, WriteBuffer buffer)
      throws IOException {
    Segment segment = new Segment(file, sequence, RANDOM.nextLong(), previousLength);
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES).putInt(0).putInt(MAGIC).putInt(FORMAT_VERSION);
    header.putLong(sequence).putLong(segment.salt).putLong(previousLength);
    buffer.startFile(file);
    buffer.write(header.putInt(0, computeChecksum(header, ByteString.EMPTY)).flip());
    return segment;
  }

  /** Returns the segment in {@code file}, or nothing if the file has no valid header. */
  static Optional<Segment> open(SegmentFile file) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    if (!file.readFully(header.array(), 0)
        || header.getInt() != computeChecksum(header, ByteString.EMPTY)
        || header.getInt() != MAGIC) {
      return Optional.empty();
    }
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has log format version %d; expected %d"
              .formatted(file.path(), version, FORMAT_VERSION));
    }
    return Optional.of(new Segment(file, header.getLong(), header.getLong(), header.getLong()));
  }

  /**
   * Returns the records of a file without a valid header, if its first record is intact. A released
   * file has none, since its first block is zeroed.
   */
  static Optional<Segment> openDamaged(SegmentFile file) throws IOException {
    byte[] recordSalt = new byte[Long.BYTES];
    if (!file.readFully(recordSalt, HEADER_BYTES + Integer.BYTES)) {
      return Optional.empty();
    }
    Segment segment = new Segment(file, 0, ByteBuffer.wrap(recordSalt).getLong(), 0);
    return segment.readRecord(HEADER_BYTES) == null ? Optional.empty() : Optional.of(segment);
  }

  long getLength() {
    return length;
  }

  long getHighestIndex() {
    return highestIndex;
  }

  /** Records that the entries above {@code lastIndex} have been replaced. */
  void limitHighestIndex(long lastIndex) {
    highestIndex = Math.min(highestIndex, lastIndex);
  }

  /** Visits the records up to the first invalid one. */
  void scanRecords(RecordVisitor visitor) throws IOException {
    for (LogRecord record = readRecord(length); record != null; record = readRecord(length)) {
      visitor.visit(record, advancePast(record));
    }
  }

  /** Returns the valid records beyond the part that has been scanned. */
  List<LogRecord> listRecordsBeyondEnd() throws IOException {
    byte[] rest = new byte[Math.toIntExact(file.getSizeBytes() - length)];
    List<LogRecord> records = new ArrayList<>();
    if (file.readFully(rest, length)) {
      ByteBuffer view = ByteBuffer.wrap(rest);
      for (int offset = 0; offset + RECORD_HEADER_BYTES <= rest.length; offset++) {
        LogRecord record =
            view.getLong(offset + Integer.BYTES) == salt ? readRecord(length + offset) : null;
        if (record != null) {
          records.add(record);
        }
      }
    }
    return records;
  }

  @CanIgnoreReturnValue
  Location appendRecord(LogRecord record, WriteBuffer buffer) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(RECORD_HEADER_BYTES).putInt(0).putLong(salt);
    header.putInt(record.body().size()).put(record.type().code).putInt(record.term());
    header.putLong(record.index()).putLong(record.commitIndex());
    buffer.write(header.putInt(0, computeChecksum(header, record.body())).flip());
    for (ByteBuffer part : record.body().asReadOnlyByteBufferList()) {
      buffer.write(part);
    }
    return advancePast(record);
  }

  /** Returns the record at {@code offset}, or null if there is no valid one. */
  @Nullable LogRecord readRecord(long offset) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(RECORD_HEADER_BYTES);
    if (!file.readFully(header.array(), offset)) {
      return null;
    }
    int checksum = header.getInt();
    long recordSalt = header.getLong();
    int bodyBytes = header.getInt();
    if (recordSalt != salt || bodyBytes < 0 || bodyBytes > MAX_BODY_BYTES) {
      return null;
    }
    byte[] content = new byte[bodyBytes];
    if (!file.readFully(content, offset + RECORD_HEADER_BYTES)) {
      return null;
    }
    ByteString body = UnsafeByteOperations.unsafeWrap(content);
    if (checksum != computeChecksum(header, body)) {
      return null;
    }
    return new LogRecord(
        LogRecord.Type.fromCode(header.get()),
        header.getInt(),
        header.getLong(),
        header.getLong(),
        body);
  }

  private Location advancePast(LogRecord record) {
    Location location = new Location(this, length);
    length += RECORD_HEADER_BYTES + record.body().size();
    highestIndex = Math.max(highestIndex, record.index());
    return location;
  }

  private static int computeChecksum(ByteBuffer header, ByteString body) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.slice(Integer.BYTES, header.capacity() - Integer.BYTES));
    body.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }
}
