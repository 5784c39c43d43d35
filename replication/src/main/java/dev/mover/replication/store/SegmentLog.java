package dev.mover.replication.store;

import com.google.protobuf.ByteString;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.failure.Failpoints;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of records in segment files. Thread-safe.
 *
 * <p>No record is overwritten while its segment is in use, and each process starts a new segment,
 * so a torn tail is never followed by valid records. A segment is durable before its successor's
 * header is written, and starts with the latest state record, so older ones can be released.
 */
final class SegmentLog implements Closeable {
  /** A log with larger syncs is limited by bandwidth, which preallocation would halve. */
  private static final long MAX_PREALLOCATED_SYNC_BYTES = 128 << 10;

  private static final Duration SPARE_IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final SegmentPool pool;
  private final long segmentBytes;
  private final AtomicInteger spaceWaiterCount = new AtomicInteger();
  private final WriteBuffer buffer = new WriteBuffer(spaceWaiterCount);
  private final Deque<Segment> segments = new ArrayDeque<>();
  private ByteString latestState = ByteString.EMPTY;
  private boolean writable;
  private long allocatedBytes;
  private long segmentSyncCount;
  private long segmentStartNanos = System.nanoTime();

  /** The files of the segments up to this one are deleted instead of reused. */
  private volatile long erasedSequence;

  SegmentLog(Path directory, long segmentBytes) {
    this.pool = new SegmentPool(directory, spaceWaiterCount);
    this.segmentBytes = segmentBytes;
  }

  /** Visits every record. Called once, before any other method. */
  synchronized void replayRecords(Segment.RecordVisitor visitor) throws IOException {
    for (Segment segment : pool.openSegments()) {
      Segment previous = segments.peekLast();
      if (previous != null
          && (segment.sequence != previous.sequence + 1
              || segment.previousLength != previous.getLength())) {
        throw new CorruptLogException(
            "records are missing after offset %d of %s"
                .formatted(previous.getLength(), previous.file.path()));
      }
      segment.scanRecords(
          (record, location) -> {
            trackState(record);
            visitor.visit(record, location);
          });
      segments.add(segment);
    }
  }

  /**
   * Returns the intact records that replay discarded: those after the damage in the last segment,
   * or all of them if the header of the only segment is damaged.
   */
  synchronized List<LogRecord> listDiscardedRecords() throws IOException {
    if (!segments.isEmpty()) {
      return segments.getLast().listRecordsBeyondEnd();
    }
    List<Segment> damaged = pool.listDamagedSegments();
    return damaged.size() == 1 ? damaged.getFirst().listRecordsBeyondEnd() : List.of();
  }

  /** Returns the file of a segment that replay skipped because its header is damaged. */
  synchronized Optional<Path> findDamagedFile() throws IOException {
    return pool.listDamagedSegments().stream().map(segment -> segment.file.path()).findFirst();
  }

  synchronized EndMarker.Position getEnd() {
    Segment last = segments.peekLast();
    return last == null
        ? new EndMarker.Position(0, 0)
        : new EndMarker.Position(last.sequence, last.getLength());
  }

  synchronized Segment.Location appendRecord(LogRecord record) throws IOException {
    if (!writable || isSegmentFull()) {
      startSegment();
    }
    trackState(record);
    return segments.getLast().appendRecord(record, buffer);
  }

  synchronized void sync() throws IOException {
    long startNanos = System.nanoTime();
    buffer.drain();
    segmentSyncCount++;
    Failpoints.reach("log.sync");
    segments.getLast().file.sync();
    BackgroundScheduler.PROCESS.recordSync(System.nanoTime() - startNanos);
  }

  /** Releases the oldest segments that hold no entry above {@code index}. One caller at a time. */
  void releaseSegments(long index) throws IOException {
    for (Segment segment = pollObsolete(index); segment != null; segment = pollObsolete(index)) {
      pool.releaseFile(segment.file, /* isReusable= */ segment.sequence > erasedSequence);
    }
  }

  /**
   * Ends the current segment, and keeps every file that exists now from being reused. A reused file
   * holds its earlier records until they are overwritten. Excludes {@link #releaseSegments}.
   */
  void retireFiles(LongSupplier lastIndexSupplier) throws IOException {
    if (pool.deleteAllSpares()) {
      pool.preallocateSpare(segmentBytes);
    }
    synchronized (this) {
      erasedSequence = segments.getLast().sequence;
      writable = false;
      long lastIndex = lastIndexSupplier.getAsLong();
      segments.forEach(segment -> segment.limitHighestIndex(lastIndex));
    }
  }

  /** Preallocates the next segment of a log in use, and frees the spare files of an idle one. */
  void maintainSpares() throws IOException {
    Duration age;
    boolean needsSpare;
    synchronized (this) {
      age = Duration.ofNanos(System.nanoTime() - segmentStartNanos);
      long length = segments.getLast().getLength();
      needsSpare =
          length > Math.max(segmentBytes / 256, allocatedBytes / 8)
              && length < segmentSyncCount * MAX_PREALLOCATED_SYNC_BYTES;
    }
    if (needsSpare && !pool.hasSpare()) {
      pool.preallocateSpare(segmentBytes);
    } else if (age.compareTo(SPARE_IDLE_TIMEOUT) > 0) {
      pool.trimSpares();
    }
  }

  boolean isAwaitingSpace() {
    return spaceWaiterCount.get() > 0;
  }

  void deleteExcessSpares() throws IOException {
    pool.deleteExcessSpares();
  }

  @Override
  public synchronized void close() throws IOException {
    pool.close();
  }

  private synchronized @Nullable Segment pollObsolete(long index) throws IOException {
    if (segments.size() < 2 || segments.getFirst().getHighestIndex() > index) {
      return null;
    }
    if (segments.size() == 2) {
      sync(); // The remaining segment's state record may still be buffered.
    }
    return segments.removeFirst();
  }

  private void trackState(LogRecord record) {
    if (!record.isEntry()) {
      latestState = record.body();
    }
  }

  private boolean isSegmentFull() {
    long length = segments.getLast().getLength();
    return length >= segmentBytes || (length >= allocatedBytes && pool.hasSpare());
  }

  private void startSegment() throws IOException {
    Segment previous = segments.peekLast();
    if (previous != null) {
      sync();
    }
    SegmentFile file = pool.acquireFile();
    allocatedBytes = file.getSizeBytes();
    Segment segment =
        previous == null
            ? Segment.create(file, 1, 0, buffer)
            : Segment.create(file, previous.sequence + 1, previous.getLength(), buffer);
    segment.appendRecord(new LogRecord(LogRecord.Type.STATE, 0, 0, 0, latestState), buffer);
    segments.add(segment);
    segmentStartNanos = System.nanoTime();
    segmentSyncCount = 0;
    writable = true;
  }
}
