package dev.mover.replication.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A handle to a log entry, whose body is cached in memory or read from its segment. */
public final class StoredEntry {
  private final long index;
  private final int term;
  private final boolean membershipChange;
  private final int sizeBytes;

  /** The total size of the entries up to this one, from an arbitrary origin. */
  long cumulativeBytes;

  // The body is evicted only after the location is set.
  volatile @Nullable ByteString cachedBody;
  volatile Segment.@Nullable Location location;

  StoredEntry(LogRecord record) {
    index = record.index();
    term = record.term();
    membershipChange = record.type() == LogRecord.Type.MEMBERSHIP;
    sizeBytes = Segment.RECORD_HEADER_BYTES + record.body().size();
  }

  public long getIndex() {
    return index;
  }

  public int getTerm() {
    return term;
  }

  public boolean isMembershipChange() {
    return membershipChange;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether this member's log holds the entry durably. */
  public boolean isFlushed() {
    return location != null;
  }

  public boolean isCached() {
    return cachedBody != null;
  }

  /** Returns the body. Fails if it is damaged, and may fail once the entry has been compacted. */
  public ByteString readBody() throws IOException {
    ByteString body = cachedBody;
    if (body != null) {
      return body;
    }
    Segment.Location source = Objects.requireNonNull(location);
    LogRecord record = source.segment().readRecord(source.offset());
    if (record == null || record.index() != index) {
      throw new CorruptLogException(
          "entry %d in %s fails its checksum".formatted(index, source.segment().file.path()));
    }
    return record.body();
  }
}
