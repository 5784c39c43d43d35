package dev.mover.git.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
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

  /** A base, a delta and a result. */
  private static final int LIVE_OBJECT_COUNT = 3;

  /** A response decodes a larger object with working memory, which it holds for no client. */
  private static final int MAX_RESPONSE_OBJECT_BYTES = 1 << 20;

  /** Above the depth of the chains that git and merges produce by default. */
  private static final int STORED_CHAIN_DIVISOR = 64;

  private final List<Pack> packs;
  private final List<MemoryPacks.View> memoryPacks;
  private final WorkingMemory memory;
  private final ObjectCache<EntryKey> cache;

  /** Keeps each reverse index that this reader has used, even if the process's cache evicts it. */
  private final IdentityHashMap<Pack, Pack.ReverseIndex> reverseIndexes = new IdentityHashMap<>(4);

  private final ByteCursor indexCursor = new ByteCursor();
  private final ByteCursor dataCursor = new ByteCursor();
  private final byte[] excessByte = new byte[1];
  private @Nullable Inflater inflater;
  private long largestObjectBytes;
  private long decodedBytes;
  private boolean isRestartable;
  private ProgressListener progressListener = ProgressListener.NONE;
  private boolean verifiesEntries;
  private boolean isResponding;
  private ProgressListener responseWaitListener = ProgressListener.NONE;
  private boolean indexesVerified;

  private record EntryKey(long sourceId, long offset) {}

  /** A computation that can be repeated from its start. */
  @FunctionalInterface
  public interface Operation<T> {
    T run() throws IOException;
  }

  /** Creates a reader for background work. */
  public ObjectReader(List<Pack> packs, List<MemoryPacks.View> memoryPacks) {
    this(packs, memoryPacks, MemoryBudget.PROCESS.getAccount(MemoryPool.WORK, "background"));
  }

  /** Retains {@code packs} until {@link #close}. Earlier packs take precedence in lookups. */
  public ObjectReader(List<Pack> packs, List<MemoryPacks.View> memoryPacks, MemoryAccount account) {
    this.packs = packs;
    this.memoryPacks = memoryPacks;
    memory = new WorkingMemory(account);
    cache = new ObjectCache<>(memory);
    packs.forEach(Pack::retain);
  }

  /** Returns the reservation of the operation that uses this reader. */
  public WorkingMemory getMemory() {
    return memory;
  }

  /** {@code listener} is called while this reader decodes much or waits for memory. */
  public void setProgressListener(ProgressListener listener) {
    progressListener = listener;
    dataCursor.setProgressListener(listener);
  }

  public ProgressListener getProgressListener() {
    return progressListener;
  }

  /**
   * Runs {@code operation}, which may reserve from {@link #getMemory}. If that memory cannot grow,
   * releases all of it, waits for a larger amount and runs {@code operation} again.
   */
  @CanIgnoreReturnValue
  public <T> T runRestartable(Operation<T> operation) throws IOException {
    while (true) {
      isRestartable = true;
      try {
        return operation.run();
      } catch (WorkingMemory.ShortageException e) {
        releaseMemory();
        decodedBytes = 0;
        memory.awaitBytes(e.getRetryBytes(), progressListener);
      } finally {
        isRestartable = false;
      }
    }
  }

  /** The caller has dropped everything that it reserved memory for. */
  public void releaseMemory() {
    cache.clear();
    indexCursor.releaseBuffers();
    dataCursor.releaseBuffers();
    largestObjectBytes = 0;
    memory.close();
  }

  /** Releases the working memory. What is decoded later may be held for a slow client. */
  public void beginResponse() {
    isResponding = true;
    setProgressListener(ProgressListener.NONE);
    memory.switchAccount(memory.getAccount().withPool(MemoryPool.RESPONSE_OBJECTS));
    releaseMemory();
  }

  /**
   * {@code listener} is called while a response waits for memory that other clients hold. It may
   * wait for the client, so it is not called during a wait for working memory.
   */
  public void setResponseWaitListener(ProgressListener listener) {
    responseWaitListener = listener;
  }

  public ProgressListener getResponseWaitListener() {
    return responseWaitListener;
  }

  /** Decodes with working memory until the next {@link #beginResponse}. */
  public void switchToWorkPool() {
    memory.switchAccount(memory.getAccount().withPool(MemoryPool.WORK));
    releaseMemory();
  }

  /** Returns whether {@link #beginResponse} must be repeated before a write to the client. */
  public boolean isResponseInWorkPool() {
    return isResponding && memory.getAccount().pool() == MemoryPool.WORK;
  }

  /**
   * Makes the reader, and any {@code PackWriter} that uses it, check each entry before its use.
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

  /** Returns the packs that are files, in lookup order. */
  public List<Pack> getPacks() {
    return packs;
  }

  /** Returns the number of objects in the packs that are files, duplicates included. */
  public long countStoredObjects() {
    return packs.stream().mapToLong(Pack::getObjectCount).sum();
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
    return readSizeBytes(location.pack(), getOffset(location));
  }

  public long readSizeBytes(Pack pack, long offset) throws IOException {
    EntryHeader header = EntryHeader.read(dataCursor, pack.getData(), offset);
    if (!header.isDelta()) {
      return header.sizeBytes();
    }
    byte[] prefix = new byte[Delta.MAX_HEADER_BYTES];
    dataCursor.inflate(resetInflater(), prefix, prefix.length);
    return new Delta(prefix, pack.getData()).getResultBytes();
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

  public ByteCursor createCursor() {
    ByteCursor cursor = new ByteCursor();
    cursor.setProgressListener(progressListener);
    return cursor;
  }

  public Pack.ReverseIndex getReverseIndex(Pack pack) throws IOException {
    Pack.ReverseIndex order = reverseIndexes.get(pack);
    if (order == null) {
      order = pack.getReverseIndex();
      reverseIndexes.put(pack, order);
    }
    return order;
  }

  public long getOffset(ObjectLocation location) throws IOException {
    return location.pack().getOffset(location.position(), indexCursor);
  }

  /**
   * Returns the total size of everything decoded so far, a measure of CPU time. The ancestors of a
   * stored delta count only with a fraction, since the client has not chosen their number.
   */
  public long getDecodedBytes() {
    return decodedBytes;
  }

  /** Decodes an entry. If {@code pack} is thin, its bases come from this reader's packs. */
  public GitObject readEntry(PackData pack, long entryOffset) throws IOException {
    long sourceId = pack.getCacheKey();
    List<EntryHeader> deltas = new ArrayList<>();
    long offset = entryOffset;
    long startBytes = decodedBytes;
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
    if (pack instanceof Pack && !deltas.isEmpty()) {
      decodedBytes =
          startBytes + object.content().length + (decodedBytes - startBytes) / STORED_CHAIN_DIVISOR;
    }
    return object;
  }

  /** Inflates an entry's data and leaves {@code cursor} at the end of the entry. */
  public byte[] inflateEntry(PackData pack, EntryHeader header, ByteCursor cursor)
      throws IOException {
    reserveObject(pack, header.sizeBytes());
    byte[] content = new byte[(int) header.sizeBytes()];
    Inflater entryInflater = resetInflater();
    cursor.seek(pack.getData(), header.dataOffset());
    finishEntry(header, cursor.inflate(entryInflater, content, content.length), cursor);
    return content;
  }

  /** Checks that the current zlib stream ends after exactly the size that the header declares. */
  public void finishEntry(EntryHeader header, long inflatedBytes, ByteCursor cursor)
      throws IOException {
    if (inflatedBytes != header.sizeBytes()
        || cursor.inflate(Objects.requireNonNull(inflater), excessByte, 1) != 0) {
      throw cursor.createFormatError("object size differs from the declared " + header.sizeBytes());
    }
  }

  public Inflater resetInflater() {
    if (inflater == null) {
      inflater = new Inflater();
    } else {
      inflater.reset();
    }
    return inflater;
  }

  /** Reads the header of an entry, and leaves {@code cursor} at its compressed data. */
  public EntryHeader readHeader(PackData pack, long offset, ByteCursor cursor) throws IOException {
    if (verifiesEntries && pack instanceof Pack indexed && indexed.hasGitIndex()) {
      Pack.ReverseIndex order = getReverseIndex(indexed);
      return readHeader(indexed, order, order.findRank(offset), cursor);
    }
    return EntryHeader.read(cursor, pack.getData(), offset);
  }

  public EntryHeader readHeader(Pack pack, Pack.ReverseIndex order, int rank, ByteCursor cursor)
      throws IOException {
    if (verifiesEntries && pack.hasGitIndex()) {
      pack.verifyEntry(rank, order, cursor, indexCursor);
    }
    return EntryHeader.read(cursor, pack.getData(), order.getOffset(rank));
  }

  private void reserveObject(PackData pack, long sizeBytes) throws IOException {
    if (sizeBytes > PackLimits.MAX_DECODED_BYTES) {
      throw pack.getData().createFormatError("object of " + sizeBytes + " bytes is too large");
    }
    decodedBytes += sizeBytes;
    if (sizeBytes > largestObjectBytes) {
      if (isRestartable) {
        memory.reserveBytes(LIVE_OBJECT_COUNT * (sizeBytes - largestObjectBytes));
      } else {
        reserveOrAwaitObject(sizeBytes);
      }
      largestObjectBytes = sizeBytes;
    }
  }

  /** Outside a restartable operation, the reader's own buffers are all that it holds. */
  private void reserveOrAwaitObject(long sizeBytes) throws IOException {
    long totalBytes = LIVE_OBJECT_COUNT * sizeBytes;
    if (memory.getAccount().pool() != MemoryPool.WORK
        && (sizeBytes > MAX_RESPONSE_OBJECT_BYTES
            || totalBytes > memory.getAccount().getMaxReservationBytes())) {
      switchToWorkPool();
    }
    memory.checkFits(totalBytes);
    try {
      memory.reserveBytes(totalBytes - LIVE_OBJECT_COUNT * largestObjectBytes);
    } catch (WorkingMemory.ShortageException e) {
      releaseMemory();
      memory.awaitBytes(
          totalBytes,
          memory.getAccount().pool() == MemoryPool.WORK ? progressListener : responseWaitListener);
      memory.reserveBytes(totalBytes);
    }
  }
}
