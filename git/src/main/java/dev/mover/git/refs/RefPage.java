package dev.mover.git.refs;

import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryCache;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * A leaf whose lines are a range of a file. They are on the heap only while the process's cache
 * keeps them, and are checked against a checksum when they are read again.
 */
final class RefPage extends MemoryCache.Entry implements RefBlock {
  private static final int OVERHEAD_BYTES = 112;

  private final RefPageFile file;
  private final long offset;
  private final int sizeBytes;
  private final int checksum;
  private final int refCount;
  private final String firstName;
  private volatile @Nullable RefLeaf cachedLeaf;

  /** Outlives an eviction, so that a listing does not peel the refs again. */
  private volatile boolean knownWithoutTags;

  /** The range holds the refs of {@code leaf}, and has the CRC32C {@code checksum}. */
  RefPage(RefLeaf leaf, RefPageFile file, long offset, int sizeBytes, int checksum) {
    this.file = file;
    this.offset = offset;
    this.sizeBytes = sizeBytes;
    this.checksum = checksum;
    refCount = leaf.getRefCount();
    firstName = leaf.getRef(0).getName();
    knownWithoutTags = leaf.isKnownWithoutTags();
  }

  @Override
  public RefLeaf getLeaf() {
    RefLeaf leaf = cachedLeaf;
    if (leaf == null) {
      leaf = readLeaf();
      cacheLeaf(leaf);
    } else {
      markReferenced();
    }
    return leaf;
  }

  @Override
  public RefLeaf getLeafForScan() {
    RefLeaf leaf = cachedLeaf;
    return leaf != null ? leaf : readLeaf();
  }

  @Override
  public boolean isResident() {
    return cachedLeaf != null;
  }

  @Override
  public int compareFirstName(String name) {
    return firstName.compareTo(name);
  }

  @Override
  public int getRefCount() {
    return refCount;
  }

  @Override
  public long getContentBytes() {
    return sizeBytes + (long) refCount * RefLeaf.OVERHEAD_BYTES_PER_REF;
  }

  @Override
  public long getHeapBytes() {
    return (long) OVERHEAD_BYTES + firstName.length();
  }

  @Override
  public ObjectId getValue(String name) {
    return getLeaf().getValue(name);
  }

  @Override
  public List<RefNode> withValue(String name, ObjectId id) {
    return getLeaf().withValue(name, id);
  }

  @Override
  public Iterator<Ref> iterator() {
    return getLeafForScan().iterator();
  }

  @Override
  public RefLeaf getLeafForListing() {
    RefLeaf leaf = cachedLeaf;
    if (leaf == null) {
      leaf = readLeaf();
      offerLeaf(leaf);
    } else {
      markReferenced();
    }
    return leaf;
  }

  @Override
  public void markWithoutTags() {
    knownWithoutTags = true;
  }

  /** Caches {@code leaf}, which a scan has read, unless the cache is better used otherwise. */
  void offerLeaf(RefLeaf leaf) {
    if (MemoryBudget.PROCESS.getCache().admitsScans()) {
      cacheLeaf(leaf);
    }
  }

  private void cacheLeaf(RefLeaf leaf) {
    cachedLeaf = leaf;
    MemoryBudget.PROCESS.getCache().addEntry(this, leaf.getHeapBytes() + getHeapBytes());
  }

  @Override
  protected void evict() {

    cachedLeaf = null;
  }

  private RefLeaf readLeaf() {
    byte[] text = new byte[sizeBytes];
    try {
      CRC32C actual = new CRC32C();
      actual.update(text, 0, file.readAt(offset, text, 0, sizeBytes));
      if ((int) actual.getValue() != checksum) {
        throw new CorruptCopyException(file + " was modified after offset " + offset);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return RefLeaf.decodeTextLines(text, refCount, knownWithoutTags);
  }
}
