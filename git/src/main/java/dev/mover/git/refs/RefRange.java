package dev.mover.git.refs;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** A view of consecutive refs of a {@link RefTable}. */
public final class RefRange {
  private final RefBlock block;
  private final RefLeaf leaf;
  private final int startIndex;
  private final int endIndex;

  RefRange(RefBlock block, RefLeaf leaf, int startIndex, int endIndex) {
    this.block = block;
    this.leaf = leaf;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
  }

  public int getRefCount() {
    return endIndex - startIndex;
  }

  public Ref getRef(int index) {
    return leaf.getRef(startIndex + index);
  }

  /** Returns one pkt-line "ID NAME" for each ref from {@code index} on. */
  public ByteString getPacketLines(int index) {
    return leaf.getPacketLines(startIndex + index, endIndex);
  }

  /** Writes the line "ID NAME" for each ref, as packed-refs has it. */
  void writeTextLines(OutputStream output) throws IOException {
    for (int index = startIndex; index < endIndex; index++) {
      leaf.writeTextLine(index, output);
    }
  }

  /** Returns the object behind an annotated tag, or null if the value is not one. Memoized. */
  public @Nullable ObjectId findTagTarget(int index, TagPeeler peeler) throws IOException {
    return leaf.findTagTarget(startIndex + index, peeler);
  }

  public boolean hasAnnotatedTags(TagPeeler peeler) throws IOException {
    boolean hasTags = leaf.hasAnnotatedTags(startIndex, endIndex, peeler);
    if (leaf.isKnownWithoutTags()) {
      block.markWithoutTags();
    }
    return hasTags;
  }
}
