package dev.mover.git.pack.receive;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.primitives.Longs;
import dev.mover.git.pack.Delta;
import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.PackLimits;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.TreeDifference;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.sha1.Sha1CollisionException;
import org.jspecify.annotations.Nullable;

/**
 * Computes the ids of a pushed pack's objects, with SHA-1 collision detection. A first pass reads
 * the entries in order and enforces the size limits; a second pass resolves deltas depth first.
 */
final class PackIndexer implements PackData {
  private static final int BYTES_PER_DELTA = 112;

  private record PendingDelta(long offset, int checksum, @Nullable PendingDelta sibling) {}

  private record ResolvableDelta(PendingDelta delta, int type, int depth) {}

  private final ByteSource data;
  private final ObjectReader repository;
  private final ReceivedObjects objects;
  private final LargeDeltaExpander expander;
  private final long maxExpandedBytes;
  private final ObjectRules rules;
  private final ByteCursor cursor;
  private final HashPipeline hashes;
  private final CheckedOutputStream entryChecksum =
      new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32());
  private final Map<Long, PendingDelta> deltasByBaseOffset = new HashMap<>();
  private final Map<ObjectId, PendingDelta> deltasByBaseId = new LinkedHashMap<>();
  private final Deque<ResolvableDelta> resolvable = new ArrayDeque<>();
  private long expandedBytes;

  /**
   * Every delta base so far is a tree of this pack without an alias of .git, so only the entries
   * that a delta adds need checking. The trees of git/git are 6 GB, nearly all in deltas.
   */
  private boolean hasOnlyCheckedBases = true;

  /** {@code data} is the pack without its trailer. */
  PackIndexer(
      ByteSource data,
      ObjectReader repository,
      ReceivedObjects objects,
      LargeDeltaExpander expander,
      long maxExpandedBytes,
      ObjectRules rules) {
    this.data = data;
    this.rules = rules;
    this.repository = repository;
    this.objects = objects;
    this.expander = expander;
    this.cursor = repository.createCursor();
    this.hashes = new HashPipeline(repository.getMemory());
    this.maxExpandedBytes = maxExpandedBytes;
  }

  void indexObjects(int objectCount) throws IOException {
    expander.reset();
    try {
      long offset = HEADER_BYTES;
      for (int index = 0; index < objectCount; index++) {
        scanEntry(EntryHeader.read(cursor, data, offset));
        offset = cursor.getPosition();
      }
      if (offset != data.getSizeBytes()) {
        throw data.createFormatError("unexpected data after the last object");
      }
      resolveDeltas();
    } catch (Sha1CollisionException e) {
      throw new InvalidRequestException("pack contains a SHA-1 collision: " + e.getMessage(), e);
    }
  }

  @Override
  public ByteSource getData() {
    return data;
  }

  @Override
  public long findOffset(AnyObjectId id, ByteCursor indexCursor) {
    ReceivedObjects.Entry entry = objects.findEntry(id);
    return entry == null || entry.thinBase || entry.getOffset() == 0 ? -1 : entry.getOffset();
  }

  private void scanEntry(EntryHeader header) throws IOException {
    long maxBytes =
        header.type() == OBJ_BLOB || header.isDelta()
            ? PackLimits.MAX_BLOB_BYTES
            : PackLimits.MAX_DECODED_BYTES;
    PackLimits.checkLimit("object size in bytes", header.sizeBytes(), maxBytes);
    addExpandedBytes(header.sizeBytes());
    if (header.isDelta()) {
      scanDelta(header);
    } else if (header.type() == OBJ_BLOB
        && header.sizeBytes() > HashPipeline.MAX_QUEUED_BLOB_BYTES) {
      ObjectId id = hashLargeBlob(header);
      rules.checkBlob(id, header.sizeBytes(), repository);
      objects.addObject(id, OBJ_BLOB, header.offset(), computeEntryChecksum(header));
    } else {
      GitObject object =
          new GitObject(header.type(), repository.inflateEntry(this, header, cursor));
      int checksum = computeEntryChecksum(header);
      hashes.submitObject(
          object,
          id -> {
            objects.addObject(id, object.type(), header.offset(), checksum);
            addContent(id, object, TreeDifference.EMPTY_TREE);
          });
    }
  }

  private void scanDelta(EntryHeader header) throws IOException {
    Delta delta;
    if (header.sizeBytes() > PackLimits.MAX_DECODED_BYTES) {
      EntryStream content = new EntryStream(repository, data, header, cursor);
      delta = new Delta(content, data);
      content.transferTo(OutputStream.nullOutputStream());
    } else {
      delta = new Delta(repository.inflateEntry(this, header, cursor), data);
    }
    PackLimits.checkLimit(
        "object size in bytes", delta.getResultBytes(), PackLimits.MAX_BLOB_BYTES);
    if (Longs.max(header.sizeBytes(), delta.getBaseBytes(), delta.getResultBytes())
        > PackLimits.MAX_DECODED_BYTES) {
      expander.markLarge(header.offset());
    }
    addExpandedBytes(delta.getResultBytes());
    repository.getMemory().reserveBytes(BYTES_PER_DELTA);
    int checksum = computeEntryChecksum(header);
    BiFunction<Object, @Nullable PendingDelta, PendingDelta> prepend =
        (_, sibling) -> new PendingDelta(header.offset(), checksum, sibling);
    if (header.baseId() == null) {
      deltasByBaseOffset.compute(header.baseOffset(), prepend);
    } else {
      deltasByBaseId.compute(header.baseId(), prepend);
    }
  }

  private void resolveDeltas() throws IOException {
    hashes.completeAll();
    for (ReceivedObjects.Entry whole : objects.getPackedObjects()) {
      scheduleDeltas(deltasByBaseOffset.remove(whole.getOffset()), whole.getType(), 1);
      scheduleDeltas(deltasByBaseId.remove(whole), whole.getType(), 1);
      resolveScheduled();
    }
    finishScheduled();
    hasOnlyCheckedBases = false;
    for (ObjectId baseId : List.copyOf(deltasByBaseId.keySet())) {
      ObjectLocation base =
          deltasByBaseId.containsKey(baseId) ? repository.findObject(baseId) : null;
      if (base != null) {
        int type = repository.readType(base);
        PendingDelta first = deltasByBaseId.remove(baseId);
        if (repository.readSizeBytes(base) <= PackLimits.MAX_DECODED_BYTES) {
          objects.addThinBase(baseId, type);
        } else {
          // The sizes that these deltas declare may be wrong.
          for (PendingDelta delta = first; delta != null; delta = delta.sibling()) {
            expander.markLarge(delta.offset());
          }
        }
        scheduleDeltas(first, type, 1);
        finishScheduled();
      }
    }
    if (!deltasByBaseId.isEmpty()) {
      ObjectId baseId = deltasByBaseId.keySet().iterator().next();
      repository.verifyIndexes();
      throw new InvalidRequestException("missing necessary objects: delta base " + baseId.name());
    }
    if (!deltasByBaseOffset.isEmpty()) {
      throw data.createFormatError("a delta's base offset is not the start of an object");
    }
  }

  /** Also resolves the ref deltas that become resolvable once their bases are hashed. */
  private void finishScheduled() throws IOException {
    do {
      resolveScheduled();
      hashes.completeAll();
    } while (!resolvable.isEmpty());
  }

  private void resolveScheduled() throws IOException {
    while (!resolvable.isEmpty()) {
      resolveDelta(resolvable.pop());
    }
  }

  private void resolveDelta(ResolvableDelta next) throws IOException {
    PackLimits.checkLimit("delta chain depth", next.depth(), PackLimits.MAX_DELTA_DEPTH);
    long offset = next.delta().offset();
    if (expander.hasLargeDeltas() && tryExpandDelta(next)) {
      return;
    }
    byte[] baseTree = next.type() == OBJ_TREE ? readBase(offset) : TreeDifference.EMPTY_TREE;
    GitObject object = repository.readEntry(this, offset);
    // Bases evicted from the cache are decoded again, so the work can exceed the expanded size.
    PackLimits.checkLimit(
        "decoded size in bytes", repository.getDecodedBytes(), 4 * maxExpandedBytes);
    hashes.submitObject(
        object,
        id -> {
          objects.addObject(id, object.type(), offset, next.delta().checksum());
          addContent(id, object, baseTree);
          if (findOffset(id, cursor) < 0) {
            checkAcyclic(offset);
          }
          scheduleDeltas(deltasByBaseId.remove(id), object.type(), next.depth() + 1);
        });
    scheduleDeltas(deltasByBaseOffset.remove(offset), object.type(), next.depth() + 1);
  }

  private void addContent(ObjectId id, GitObject object, byte[] baseTree) throws IOException {
    boolean addsDotGit = objects.addLinks(id, object, baseTree);
    if (object.type() == OBJ_BLOB) {
      rules.checkBlob(id, object.content().length, repository);
    } else if (object.type() == OBJ_TREE && (addsDotGit || !hasOnlyCheckedBases)) {
      hasOnlyCheckedBases &= !rules.checkTree(id, object.content(), repository);
    }
  }

  /** Returns false if the delta can be resolved in memory. */
  private boolean tryExpandDelta(ResolvableDelta next) throws IOException {
    long offset = next.delta().offset();
    EntryHeader header = EntryHeader.read(cursor, data, offset);
    long baseOffset = header.findBaseOffset(this, cursor);
    if (!expander.requiresExpansion(offset, baseOffset)) {
      return false;
    }
    if (next.type() != OBJ_BLOB) {
      throw new InvalidRequestException(
          "size of a deltified %s exceeds the limit of %d bytes"
              .formatted(Constants.typeString(next.type()), PackLimits.MAX_DECODED_BYTES));
    }
    long resultBytes =
        new Delta(new EntryStream(repository, data, header, cursor), data).getResultBytes();
    ObjectId id = expander.expandDelta(this, header, baseOffset);
    rules.checkBlob(id, resultBytes, repository);
    PackLimits.checkLimit(
        "decoded size in bytes", expander.getInflatedBaseBytes(), 4 * maxExpandedBytes);
    objects.addObject(id, OBJ_BLOB, offset, next.delta().checksum());
    scheduleDeltas(deltasByBaseId.remove(id), OBJ_BLOB, next.depth() + 1);
    scheduleDeltas(deltasByBaseOffset.remove(offset), OBJ_BLOB, next.depth() + 1);
    return true;
  }

  /**
   * Handles a base that was taken from the repository and then found in the pack as a delta. The
   * pack's own entry serves as the base, unless its chain leads back to itself.
   */
  private void checkAcyclic(long entryOffset) throws IOException {
    long offset = entryOffset;
    for (int depth = 0; offset > 0 && !expander.isExpanded(offset); depth++) {
      PackLimits.checkLimit("delta chain depth", depth, PackLimits.MAX_DELTA_DEPTH);
      EntryHeader header = EntryHeader.read(cursor, data, offset);
      ObjectId baseId = header.baseId();
      offset =
          baseId == null
              ? header.baseOffset()
              : Objects.requireNonNull(objects.findEntry(baseId)).getOffset();
    }
  }

  private byte[] readBase(long deltaOffset) throws IOException {
    EntryHeader header = EntryHeader.read(cursor, data, deltaOffset);
    long baseOffset = header.findBaseOffset(this, cursor);
    return baseOffset < 0
        ? repository.readObject(Objects.requireNonNull(header.baseId())).content()
        : repository.readEntry(this, baseOffset).content();
  }

  private void scheduleDeltas(@Nullable PendingDelta first, int type, int depth) {
    for (PendingDelta delta = first; delta != null; delta = delta.sibling()) {
      resolvable.push(new ResolvableDelta(delta, type, depth));
    }
  }

  private ObjectId hashLargeBlob(EntryHeader header) throws IOException {
    BlobHasher hasher = new BlobHasher(header.sizeBytes(), OutputStream.nullOutputStream(), cursor);
    new EntryStream(repository, data, header, cursor).transferTo(hasher);
    return hasher.computeId();
  }

  /** Returns the CRC-32 of the entry that ends at the cursor. */
  private int computeEntryChecksum(EntryHeader header) throws IOException {
    long endOffset = cursor.getPosition();
    entryChecksum.getChecksum().reset();
    cursor.seek(data, header.offset());
    cursor.copyTo(entryChecksum, endOffset);
    return (int) entryChecksum.getChecksum().getValue();
  }

  private void addExpandedBytes(long sizeBytes) throws InvalidRequestException {
    expandedBytes += sizeBytes;
    PackLimits.checkLimit("expanded pack size in bytes", expandedBytes, maxExpandedBytes);
  }
}
