package dev.mover.git.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Finds and decodes the objects of a fixed set of packs, for one thread. */
public final class ObjectReader implements AutoCloseable {
  /** Far above any valid chain; it only ends the traversal of a cycle in a corrupt pack. */
  private static final int MAX_CHAIN_LENGTH = 1 << 20;

  /** Caching every result of a long chain would evict the chains of all other paths. */
  private static final int CACHED_DELTA_INTERVAL = 8;

  private final List<Pack> packs;
  private final List<MemoryPacks.View> memoryPacks;
  private final MemoryReservation memory = new MemoryReservation();
  private final ObjectCache<EntryKey> cache = new ObjectCache<>(memory);
  private final ByteCursor indexCursor = new ByteCursor();
  private final ByteCursor dataCursor = new ByteCursor();
  private final byte[] excessByte = new byte[1];
  private @Nullable Inflater inflater;
  private long largestObjectBytes;
  private long decodedBytes;
  private boolean verifiesEntries;
  private boolean indexesVerified;

  private record EntryKey(long sourceId, long offset) {}

  /** Retains {@code packs} until {@link #close}. Earlier packs take precedence in lookups. */
  public ObjectReader(List<Pack> packs, List<MemoryPacks.View> memoryPacks) {
    this.packs = packs;
    this.memoryPacks = memoryPacks;
    packs.forEach(Pack::retain);
  }

  /** Returns the reservation of the operation that uses this reader. */
  public MemoryReservation getMemory() {
    return memory;
  }

  /**
   * Makes the reader, and any {@link PackWriter} that uses it, check each entry before its use.
   * This needs the reverse index of each pack that is read.
   */
  public void enableEntryVerification() {
    verifiesEntries = true;
  }

  /** Rules out a damaged index as the reason why an object was not found. */
  public void verifyIndexes() throws IOException {
    if (!indexesVerified) {
      for (Pack pack : packs) {
        pack.verifyIndex();
      }
      indexesVerified = true;
    }
  }

  public @Nullable ObjectLocation findObject(AnyObjectId id) throws IOException {
    for (Pack pack : packs) {
      int position = pack.findPosition(id, indexCursor);
      if (position >= 0) {
        return new ObjectLocation(pack, position);
      }
    }
    for (MemoryPacks.View view : memoryPacks) {
      ObjectLocation location = view.findObject(id, indexCursor);
      if (location != null) {
        return location;
      }
    }
    return null;
  }

  /** Returns the location of an object that a ref or a stored object refers to. */
  @CanIgnoreReturnValue
  public ObjectLocation locateObject(AnyObjectId id) throws IOException {
    ObjectLocation location = findObject(id);
    if (location == null) {
      throw new CorruptCopyException("object " + id.name() + " is missing");
    }
    return location;
  }

  public int readType(ObjectLocation location) throws IOException {
    Pack pack = location.pack();
    long offset = getOffset(location);
    for (int depth = 0; depth < MAX_CHAIN_LENGTH; depth++) {
      EntryHeader header = readHeader(pack, offset, dataCursor);
      if (!header.isDelta()) {
        return header.type();
      }
      offset = header.findBaseOffset(pack, indexCursor);
    }
    throw dataCursor.createFormatError("delta chain is cyclic");
  }

  /** Never verifies the entry, because a size filter would then read the blobs that it omits. */
  public long readSizeBytes(ObjectLocation location) throws IOException {
    EntryHeader header =
        EntryHeader.read(dataCursor, location.pack().getData(), getOffset(location));
    if (!header.isDelta()) {
      return header.sizeBytes();
    }
    byte[] prefix = new byte[Delta.MAX_HEADER_BYTES];
    dataCursor.inflate(resetInflater(), prefix, prefix.length);
    return new Delta(prefix, location.pack().getData()).getResultBytes();
  }

  /** Follows annotated tags and returns the first object that is not one. */
  public ObjectId peelTags(ObjectId id) throws IOException {
    ObjectId current = id;
    while (readType(locateObject(current)) == OBJ_TAG) {
      current = ObjectParser.parseTag(readObject(current).content()).target();
    }
    return current;
  }

  public GitObject readObject(AnyObjectId id) throws IOException {
    return readObject(locateObject(id));
  }

  public GitObject readObject(ObjectLocation location) throws IOException {
    return readEntry(location.pack(), getOffset(location));
  }

  @Override
  public void close() {
    if (inflater != null) {
      inflater.end();
    }
    memory.close();
    packs.forEach(Pack::release);
  }

  long getOffset(ObjectLocation location) throws IOException {
    return location.pack().getOffset(location.position(), indexCursor);
  }

  /** Returns the total size of everything decoded so far, a measure of CPU time. */
  long getDecodedBytes() {
    return decodedBytes;
  }

  /** Decodes an entry. If {@code pack} is thin, its bases come from this reader's packs. */
  GitObject readEntry(PackData pack, long entryOffset) throws IOException {
    long sourceId = pack.getData().getId();
    List<EntryHeader> deltas = new ArrayList<>();
    long offset = entryOffset;
    GitObject object;
    while ((object = cache.get(new EntryKey(sourceId, offset))) == null) {
      EntryHeader header = readHeader(pack, offset, dataCursor);
      if (!header.isDelta()) {
        object = new GitObject(header.type(), inflateEntry(pack, header, dataCursor));
        if (header.type() != OBJ_COMMIT || !deltas.isEmpty()) {
          cache.put(new EntryKey(sourceId, offset), object);
        }
        break;
      }
      deltas.add(header);
      offset = header.findBaseOffset(pack, indexCursor);
      if (deltas.size() > MAX_CHAIN_LENGTH || (offset < 0 && pack instanceof Pack)) {
        throw dataCursor.createFormatError("delta chain has no base");
      }
      if (offset < 0) {
        object = readObject(Objects.requireNonNull(header.baseId()));
        break;
      }
    }
    for (int distance = deltas.size() - 1; distance >= 0; distance--) {
      EntryHeader header = deltas.get(distance);
      Delta delta = new Delta(inflateEntry(pack, header, dataCursor), pack.getData());
      reserveObject(pack, delta.getResultBytes());
      object = new GitObject(object.type(), delta.applyTo(object.content()));
      if (distance < CACHED_DELTA_INTERVAL || distance % CACHED_DELTA_INTERVAL == 0) {
        cache.put(new EntryKey(sourceId, header.offset()), object);
      }
      dataCursor.yieldPeriodically(delta.getResultBytes());
    }
    return object;
  }

  /** Inflates an entry's data and leaves {@code cursor} at the end of the entry. */
  byte[] inflateEntry(PackData pack, EntryHeader header, ByteCursor cursor) throws IOException {
    reserveObject(pack, header.sizeBytes());
    byte[] content = new byte[(int) header.sizeBytes()];
    Inflater entryInflater = resetInflater();
    cursor.seek(pack.getData(), header.dataOffset());
    finishEntry(header, cursor.inflate(entryInflater, content, content.length), cursor);
    return content;
  }

  /** Checks that the current zlib stream ends after exactly the size that the header declares. */
  void finishEntry(EntryHeader header, long inflatedBytes, ByteCursor cursor) throws IOException {
    if (inflatedBytes != header.sizeBytes()
        || cursor.inflate(Objects.requireNonNull(inflater), excessByte, 1) != 0) {
      throw cursor.createFormatError("object size differs from the declared " + header.sizeBytes());
    }
  }

  Inflater resetInflater() {
    if (inflater == null) {
      inflater = new Inflater();
    } else {
      inflater.reset();
    }
    return inflater;
  }

  /** Reads the header of an entry, and leaves {@code cursor} at its compressed data. */
  EntryHeader readHeader(PackData pack, long offset, ByteCursor cursor) throws IOException {
    if (verifiesEntries && pack instanceof Pack indexed) {
      indexed.verifyEntry(offset, cursor, indexCursor);
    }
    return EntryHeader.read(cursor, pack.getData(), offset);
  }

  private void reserveObject(PackData pack, long sizeBytes) throws IOException {
    if (sizeBytes > PackLimits.MAX_DECODED_BYTES) {
      throw pack.getData().createFormatError("object of " + sizeBytes + " bytes is too large");
    }
    decodedBytes += sizeBytes;
    if (sizeBytes > largestObjectBytes) {
      // A base, a delta and a result are live at once.
      memory.reserveBytes(3 * (sizeBytes - largestObjectBytes));
      largestObjectBytes = sizeBytes;
    }
  }
}
