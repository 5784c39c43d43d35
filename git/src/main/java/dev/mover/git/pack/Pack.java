package dev.mover.git.pack;

import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.NB;
import org.jspecify.annotations.Nullable;

/**
 * A self-contained pack without duplicate objects, and its index. An object's <em>position</em> is
 * its index in id order; its <em>rank</em> is its index in offset order. Thread-safe.
 */
public final class Pack implements PackData {
  private static final int OVERHEAD_BYTES = 1024;
  private static final int POSITION_BITS = 24;
  private static final int ID_BYTES = Constants.OBJECT_ID_LENGTH;
  private static final int IDX_HEADER_BYTES = 8 + 256 * Integer.BYTES;
  private static final int MAX_INTERPOLATION_STEPS = 8;

  /** One search of the index costs about as much as adding this many ids to a filter. */
  private static final int OBJECTS_PER_MISS = 64;

  private static final int MIN_MISSES_FOR_FILTER = 256;

  private final ByteSource data;
  private final ByteSource index;
  private final int objectCount;
  private final long idTableStart;
  private final long offsetTableStart;
  private volatile @Nullable CachedValue<ReverseIndex> reverseIndex;

  private final AtomicInteger missCount = new AtomicInteger();
  private volatile @Nullable CachedValue<ObjectIdFilter> filter;
  private volatile @Nullable ObjectId indexId;

  private Pack(
      ByteSource data, ByteSource index, int objectCount, long idTableStart, int bytesPerId) {
    this.data = data;
    this.index = index;
    this.objectCount = objectCount;
    this.idTableStart = idTableStart;
    this.offsetTableStart = idTableStart + (long) objectCount * bytesPerId;
  }

  /** Returns a pack whose {@code index} has git's idx format, version 2. */
  public static Pack withGitIndex(ByteSource data, ByteSource index, int objectCount) {
    return new Pack(data, index, objectCount, IDX_HEADER_BYTES, ID_BYTES + Integer.BYTES);
  }

  /** Returns a pack whose {@code index} is the sorted ids followed by their 32-bit offsets. */
  public static Pack withCompactIndex(byte[] data, byte[] index) {
    int objectCount = index.length / (ID_BYTES + Integer.BYTES);
    return new Pack(
        ByteSource.wrapArray(data), ByteSource.wrapArray(index), objectCount, 0, ID_BYTES);
  }

  @Override
  public ByteSource getData() {
    return data;
  }

  public ByteSource getIndex() {
    return index;
  }

  public int getObjectCount() {
    return objectCount;
  }

  public long getSizeBytes() {
    return data.getSizeBytes() + index.getSizeBytes();
  }

  /** Returns a bound on the heap that a pack in files takes, apart from what the cache holds. */
  public long getHeapBytes() {
    return OVERHEAD_BYTES
        + Math.min(
            (long) objectCount * (Long.BYTES + Short.BYTES), 2L * CachedValue.MIN_EVICTABLE_BYTES);
  }

  public void retain() {
    data.retain();
    index.retain();
  }

  public void release() {
    data.release();
    index.release();
  }

  @Override
  public long findOffset(AnyObjectId id, ByteCursor cursor) throws IOException {
    int position = findPosition(id, cursor);
    return position < 0 ? -1 : getOffset(position, cursor);
  }

  /**
   * Returns the position of {@code id}, or -1. A lookup tries every pack of a repository, so a pack
   * that is often searched in vain builds a filter.
   */
  public int findPosition(AnyObjectId id, ByteCursor cursor) throws IOException {
    ObjectIdFilter currentFilter = findValue(filter);
    if (currentFilter != null) {
      return currentFilter.mightContain(id) ? searchIndex(id, cursor) : -1;
    }
    int position = searchIndex(id, cursor);
    if (position < 0
        && missCount.incrementAndGet() == MIN_MISSES_FOR_FILTER + objectCount / OBJECTS_PER_MISS) {
      filter = CachedValue.create(new ObjectIdFilter(this), (long) objectCount * Short.BYTES);
      missCount.set(0);
    }
    return position;
  }

  /**
   * Ids are uniformly distributed, so interpolation search reads one or two blocks of an index of
   * any size.
   */
  private int searchIndex(AnyObjectId id, ByteCursor cursor) throws IOException {
    long key = 0;
    for (int byteIndex = 0; byteIndex < Integer.BYTES; byteIndex++) {
      key = (key << 8) | id.getByte(byteIndex);
    }
    int low = 0;
    int high = objectCount;
    long lowKey = 0;
    long highKey = 0xffffffffL;
    for (int step = 0; low < high; step++) {
      int middle =
          step < MAX_INTERPOLATION_STEPS
              ? low + (int) ((key - lowKey) * (high - low) / (highKey - lowKey + 1))
              : (low + high) >>> 1;
      cursor.seek(index, idTableStart + (long) middle * ID_BYTES);
      byte[] candidate = cursor.readRawId();
      int comparison = id.compareTo(candidate, 0);
      if (comparison == 0) {
        return middle;
      } else if (comparison < 0) {
        high = middle;
        highKey = NB.decodeUInt32(candidate, 0);
      } else {
        low = middle + 1;
        lowKey = NB.decodeUInt32(candidate, 0);
      }
    }
    return -1;
  }

  public ObjectId getId(int position, ByteCursor cursor) throws IOException {
    cursor.seek(index, idTableStart + (long) position * ID_BYTES);
    return ObjectId.fromRaw(cursor.readRawId());
  }

  public long getOffset(int position, ByteCursor cursor) throws IOException {
    cursor.seek(index, offsetTableStart + (long) position * Integer.BYTES);
    int offset = cursor.readInt();
    if (offset >= 0) {
      return offset;
    }
    long largeOffsetTableStart = offsetTableStart + (long) objectCount * Integer.BYTES;
    cursor.seek(index, largeOffsetTableStart + (long) (offset & Integer.MAX_VALUE) * Long.BYTES);
    return ((long) cursor.readInt() << 32) | Integer.toUnsignedLong(cursor.readInt());
  }

  public int getEntryChecksum(int position, ByteCursor cursor) throws IOException {
    long checksumTableStart = idTableStart + (long) objectCount * ID_BYTES;
    cursor.seek(index, checksumTableStart + (long) position * Integer.BYTES);
    return cursor.readInt();
  }

  /** Checks the entry at {@code rank} against the CRC-32 that the index records for it. */
  public void verifyEntry(
      int rank, ReverseIndex order, ByteCursor dataCursor, ByteCursor indexCursor)
      throws IOException {
    long offset = order.getOffset(rank);
    int expectedChecksum = getEntryChecksum(order.getPosition(rank), indexCursor);
    dataCursor.seek(data, offset);
    if (dataCursor.computeChecksum(order.getOffset(rank + 1)) != expectedChecksum) {
      throw data.createFormatError("checksum mismatch in the entry at offset " + offset);
    }
  }

  /** Checks the whole index against its SHA-1 trailer. */
  public void verifyIndex() throws IOException {
    if (!hasGitIndex()) {
      return;
    }
    MessageDigest checksum = Constants.newMessageDigest();
    ByteCursor cursor = new ByteCursor();
    cursor.seek(index, 0);
    cursor.copyTo(
        new DigestOutputStream(OutputStream.nullOutputStream(), checksum),
        index.getSizeBytes() - TRAILER_BYTES);
    if (!Arrays.equals(checksum.digest(), cursor.readRawId())) {
      throw index.createFormatError("checksum mismatch");
    }
  }

  /** A compact index, which exists only in memory, has no checksums. */
  boolean hasGitIndex() {
    return idTableStart != 0;
  }

  /** Returns the SHA-1 trailer of a git index, which identifies the position of every object. */
  ObjectId getIndexId() throws IOException {
    ObjectId id = indexId;
    if (id == null) {
      ByteCursor cursor = new ByteCursor();
      cursor.seek(index, index.getSizeBytes() - TRAILER_BYTES);
      id = ObjectId.fromRaw(cursor.readRawId());
      indexId = id;
    }
    return id;
  }

  public ReverseIndex getReverseIndex() throws IOException {
    ReverseIndex cached = findValue(reverseIndex);
    return cached != null ? cached : buildReverseIndex();
  }

  private synchronized ReverseIndex buildReverseIndex() throws IOException {
    ReverseIndex result = findValue(reverseIndex);
    if (result == null) {
      ByteCursor cursor = new ByteCursor();
      long[] entries = new long[objectCount];
      for (int position = 0; position < objectCount; position++) {
        entries[position] = (getOffset(position, cursor) << POSITION_BITS) | position;
      }
      Arrays.sort(entries);
      result = new ReverseIndex(entries);
      reverseIndex = CachedValue.create(result, (long) objectCount * Long.BYTES);
    }
    return result;
  }

  private static <T> @Nullable T findValue(@Nullable CachedValue<T> cached) {
    return cached == null ? null : cached.getValue();
  }

  /** The pack's entries in offset order. */
  public final class ReverseIndex {
    private static final int NEAR_RANK_COUNT = 8;

    private final long[] entries;

    private ReverseIndex(long[] entries) {
      this.entries = entries;
    }

    public int findRank(long offset) throws IOException {
      return findRankBetween(0, objectCount, offset);
    }

    /** Like {@link #findRank}, for the base of the entry at {@code rank}, which is usually near. */
    public int findRankBefore(int rank, long offset) throws IOException {
      int distance = NEAR_RANK_COUNT;
      while (distance < rank && getOffset(rank - distance) > offset) {
        distance *= NEAR_RANK_COUNT;
      }
      return findRankBetween(Math.max(0, rank - distance), rank, offset);
    }

    private int findRankBetween(int startRank, int endRank, long offset) throws IOException {
      int found = Arrays.binarySearch(entries, startRank, endRank, offset << POSITION_BITS);
      int rank = found >= 0 ? found : -found - 1;
      if (rank == objectCount || getOffset(rank) != offset) {
        throw data.createFormatError("no entry starts at offset " + offset);
      }
      return rank;
    }

    /** Returns the offset of an entry, or of the trailer if {@code rank} is the object count. */
    public long getOffset(int rank) {
      return rank == objectCount
          ? data.getSizeBytes() - TRAILER_BYTES
          : entries[rank] >>> POSITION_BITS;
    }

    public int getPosition(int rank) {
      return (int) (entries[rank] & ((1 << POSITION_BITS) - 1));
    }
  }
}
