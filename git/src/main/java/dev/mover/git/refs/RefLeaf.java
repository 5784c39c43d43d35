package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Consecutive refs, stored as the pkt-lines "ID NAME" that advertise them. */
final class RefLeaf implements RefBlock {
  static final RefLeaf EMPTY = new RefLeaf(0, 0);

  /** A length prefix, an offset and a tag target, and a share of the leaf's headers. */
  static final int OVERHEAD_BYTES_PER_REF = 16;

  private static final int ID_OFFSET = 4;
  private static final int NAME_OFFSET = ID_OFFSET + Constants.OBJECT_ID_STRING_LENGTH + 1;

  private final byte[] lines;

  /** The start of each line, and the end of the last. */
  private final int[] offsets;

  /** For each ref: null until it is peeled, and the zero id unless it is an annotated tag. */
  private final AtomicReferenceArray<@Nullable ObjectId> tagTargets;

  private volatile boolean knownWithoutTags;

  private RefLeaf(int refCount, int byteCount) {
    lines = new byte[byteCount];
    offsets = new int[refCount + 1];
    tagTargets = new AtomicReferenceArray<>(refCount);
  }

  /** {@code refs} must be in name order. */
  static RefLeaf encodeRefs(List<Ref> refs) {
    int byteCount = 0;
    for (Ref ref : refs) {
      byteCount += NAME_OFFSET + ref.getName().length() + 1;
    }
    RefLeaf leaf = new RefLeaf(refs.size(), byteCount);
    for (int index = 0; index < refs.size(); index++) {
      Ref ref = refs.get(index);
      int offset = leaf.offsets[index];
      byte[] name = ref.getName().getBytes(ISO_8859_1);
      int lineBytes = NAME_OFFSET + name.length + 1;
      PacketLines.encodeLength(lineBytes, leaf.lines, offset);
      ref.getId().copyTo(leaf.lines, offset + ID_OFFSET);
      leaf.lines[offset + NAME_OFFSET - 1] = ' ';
      System.arraycopy(name, 0, leaf.lines, offset + NAME_OFFSET, name.length);
      leaf.lines[offset + lineBytes - 1] = '\n';
      leaf.offsets[index + 1] = offset + lineBytes;
      leaf.tagTargets.setPlain(index, RefNames.isBranch(ref.getName()) ? ObjectId.zeroId() : null);
    }
    return leaf;
  }

  /** Decodes the lines of packed-refs for {@code refCount} refs, and skips peeled values. */
  static RefLeaf decodeTextLines(byte[] text, int refCount, boolean knownWithoutTags) {
    int[] starts = new int[refCount];
    int[] lengths = new int[refCount];
    int byteCount = 0;
    for (int index = 0, start = 0, end = 0; index < refCount; start = end) {
      while (text[end] != '\n') {
        end++;
      }
      end++;
      if (text[start] != '^') {
        starts[index] = start;
        lengths[index++] = end - start;
        byteCount += ID_OFFSET + end - start;
      }
    }
    RefLeaf leaf = new RefLeaf(refCount, byteCount);
    for (int index = 0; index < refCount; index++) {
      int offset = leaf.offsets[index];
      PacketLines.encodeLength(ID_OFFSET + lengths[index], leaf.lines, offset);
      System.arraycopy(text, starts[index], leaf.lines, offset + ID_OFFSET, lengths[index]);
      leaf.offsets[index + 1] = offset + ID_OFFSET + lengths[index];
      boolean isPeeled = knownWithoutTags || RefNames.isBranch(leaf.getName(index));
      leaf.tagTargets.setPlain(index, isPeeled ? ObjectId.zeroId() : null);
    }
    leaf.knownWithoutTags = knownWithoutTags;
    return leaf;
  }

  @Override
  public int getRefCount() {
    return offsets.length - 1;
  }

  @Override
  public long getContentBytes() {
    return lines.length + (long) getRefCount() * (OVERHEAD_BYTES_PER_REF - ID_OFFSET);
  }

  @Override
  public long getHeapBytes() {
    return getContentBytes();
  }

  @Override
  public RefLeaf getLeaf() {
    return this;
  }

  @Override
  public RefLeaf getLeafForScan() {
    return this;
  }

  @Override
  public boolean isResident() {
    return true;
  }

  @Override
  public int compareFirstName(String name) {
    return compareName(0, name);
  }

  @Override
  public ObjectId getValue(String name) {
    int index = findLowerBound(name);
    return hasName(index, name) ? getId(index) : ObjectId.zeroId();
  }

  @Override
  public List<RefNode> withValue(String name, ObjectId id) {
    int index = findLowerBound(name);
    RefLeaf replacement =
        id.equals(ObjectId.zeroId()) ? EMPTY : encodeRefs(List.of(new Ref(name, id)));
    RefLeaf leaf = replaceRefs(index, hasName(index, name) ? index + 1 : index, replacement);
    int refCount = leaf.getRefCount();
    if (refCount <= MAX_ENTRY_COUNT) {
      return refCount == 0 ? List.of() : List.of(leaf);
    }
    return List.of(
        leaf.replaceRefs(refCount / 2, refCount, EMPTY), leaf.replaceRefs(0, refCount / 2, EMPTY));
  }

  @Override
  public Iterator<Ref> iterator() {
    return IntStream.range(0, getRefCount()).mapToObj(this::getRef).iterator();
  }

  Ref getRef(int index) {
    return new Ref(getName(index), getId(index));
  }

  boolean isKnownWithoutTags() {
    return knownWithoutTags;
  }

  /** Returns whether {@code text} has what {@link #writeTextLine} writes in the given range. */
  boolean hasTextLine(int index, byte[] text, int startOffset, int endOffset) {
    return Arrays.equals(
        lines, offsets[index] + ID_OFFSET, offsets[index + 1], text, startOffset, endOffset);
  }

  ByteString getPacketLines(int startIndex, int endIndex) {
    return UnsafeByteOperations.unsafeWrap(
        lines, offsets[startIndex], offsets[endIndex] - offsets[startIndex]);
  }

  void writeTextLine(int index, OutputStream output) throws IOException {
    output.write(
        lines, offsets[index] + ID_OFFSET, offsets[index + 1] - offsets[index] - ID_OFFSET);
  }

  @Nullable ObjectId findTagTarget(int index, TagPeeler peeler) throws IOException {
    ObjectId target = tagTargets.get(index);
    if (target == null) {
      ObjectId id = getId(index);
      ObjectId peeledId = peeler.peelTags(id);
      target = peeledId.equals(id) ? ObjectId.zeroId() : peeledId;
      tagTargets.set(index, target);
    }
    return target.equals(ObjectId.zeroId()) ? null : target;
  }

  boolean hasAnnotatedTags(int startIndex, int endIndex, TagPeeler peeler) throws IOException {
    if (knownWithoutTags) {
      return false;
    }
    for (int index = startIndex; index < endIndex; index++) {
      if (findTagTarget(index, peeler) != null) {
        return true;
      }
    }
    if (endIndex - startIndex == getRefCount()) {
      knownWithoutTags = true;
    }
    return false;
  }

  /** Compares the name of the ref at {@code index} with {@code name}, as strings compare. */
  int compareName(int index, String name) {
    int nameOffset = offsets[index] + NAME_OFFSET;
    int commonLength = Math.min(getNameLength(index), name.length());
    for (int position = 0; position < commonLength; position++) {
      int difference = Byte.toUnsignedInt(lines[nameOffset + position]) - name.charAt(position);
      if (difference != 0) {
        return difference;
      }
    }
    return getNameLength(index) - name.length();
  }

  private String getName(int index) {
    return new String(lines, offsets[index] + NAME_OFFSET, getNameLength(index), ISO_8859_1);
  }

  private int getNameLength(int index) {
    return offsets[index + 1] - offsets[index] - NAME_OFFSET - 1;
  }

  private ObjectId getId(int index) {
    return ObjectId.fromString(lines, offsets[index] + ID_OFFSET);
  }

  private boolean hasName(int index, String name) {
    return index < getRefCount() && compareName(index, name) == 0;
  }

  /** Returns the number of refs before {@code name}. */
  int findLowerBound(String name) {
    int low = 0;
    int high = getRefCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareName(middle, name) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private RefLeaf replaceRefs(int startIndex, int endIndex, RefLeaf replacement) {
    int insertedCount = replacement.getRefCount();
    RefLeaf result =
        new RefLeaf(
            getRefCount() - (endIndex - startIndex) + insertedCount,
            lines.length - (offsets[endIndex] - offsets[startIndex]) + replacement.lines.length);
    copyRefs(0, result, 0, startIndex);
    replacement.copyRefs(0, result, startIndex, insertedCount);
    copyRefs(endIndex, result, startIndex + insertedCount, getRefCount() - endIndex);
    return result;
  }

  /** {@code target} is unpublished, and is filled up to {@code targetIndex}. */
  private void copyRefs(int startIndex, RefLeaf target, int targetIndex, int refCount) {
    int startOffset = offsets[startIndex];
    int targetOffset = target.offsets[targetIndex];
    System.arraycopy(
        lines,
        startOffset,
        target.lines,
        targetOffset,
        offsets[startIndex + refCount] - startOffset);
    for (int index = 0; index < refCount; index++) {
      target.offsets[targetIndex + index + 1] =
          offsets[startIndex + index + 1] - startOffset + targetOffset;
      target.tagTargets.setPlain(targetIndex + index, tagTargets.get(startIndex + index));
    }
  }
}
