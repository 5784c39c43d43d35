package dev.mover.bench.resource;

import dev.mover.bench.client.ObjectSink;
import dev.mover.bench.client.PackEncoder;
import dev.mover.bench.client.PackEncoder.DeflatedEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** The versions of one path as pack entries, each whole or a delta against the next newer one. */
final class VersionChain {
  /** The default of git's pack.depth. */
  private static final int MAX_DELTA_DEPTH = 50;

  private static final int MAX_INSERT_BYTES = 127;

  /** A copy instruction with three bytes of offset and three bytes of size. */
  private static final int COPY_OPCODE = 0b1111_0111;

  /** Overwrites the content at {@code offset}. */
  static final class Edit {
    private final int offset;
    private final byte[] bytes;

    Edit(int offset, byte[] bytes) {
      this.offset = offset;
      this.bytes = bytes;
    }
  }

  private final int type;
  private final List<DeflatedEntry> entries = new ArrayList<>();
  private byte[] content;
  private int deltaDepth;

  VersionChain(int type, byte[] content) {
    this.type = type;
    this.content = content;
  }

  /** Returns the id of the newest version. */
  ObjectId computeId() {
    return ObjectSink.computeId(type, content);
  }

  /** Adds a version. {@code edits} ascend and are disjoint. Returns the growth of the pack. */
  int applyEdits(List<Edit> edits, Deflater deflater) {
    if (deltaDepth == MAX_DELTA_DEPTH) {
      storeWhole(deflater);
    } else {
      entries.add(
          DeflatedEntry.deflate(Constants.OBJ_OFS_DELTA, encodeReverseDelta(edits), deflater));
      deltaDepth++;
    }
    edits.forEach(edit -> System.arraycopy(edit.bytes, 0, content, edit.offset, edit.bytes.length));
    return entries.getLast().estimatePackedBytes();
  }

  /** Adds a version that shares nothing with the previous one. Returns the growth of the pack. */
  int replaceContent(byte[] newContent, Deflater deflater) {
    storeWhole(deflater);
    content = newContent;
    return entries.getLast().estimatePackedBytes();
  }

  /** Stores the newest version. No version may be added afterwards. */
  void finish(Deflater deflater) {
    storeWhole(deflater);
  }

  int getVersionCount() {
    return entries.size();
  }

  void writeNewestFirst(PackEncoder encoder) throws IOException {
    for (DeflatedEntry entry : entries.reversed()) {
      encoder.addEntry(entry);
    }
  }

  private void storeWhole(Deflater deflater) {
    entries.add(DeflatedEntry.deflate(type, content, deflater));
    deltaDepth = 0;
  }

  /** Returns the delta that restores the current content from the edited one. */
  private byte[] encodeReverseDelta(List<Edit> edits) {
    ByteArrayOutputStream delta = new ByteArrayOutputStream();
    writeSize(delta);
    writeSize(delta);
    int offset = 0;
    for (Edit edit : edits) {
      writeCopy(delta, offset, edit.offset - offset);
      offset = edit.offset + edit.bytes.length;
      for (int start = edit.offset; start < offset; start += MAX_INSERT_BYTES) {
        int insertBytes = Math.min(MAX_INSERT_BYTES, offset - start);
        delta.write(insertBytes);
        delta.write(content, start, insertBytes);
      }
    }
    writeCopy(delta, offset, content.length - offset);
    return delta.toByteArray();
  }

  private void writeSize(ByteArrayOutputStream delta) {
    int remaining = content.length;
    for (; remaining > 0x7f; remaining >>>= 7) {
      delta.write(remaining | 0x80);
    }
    delta.write(remaining);
  }

  private static void writeCopy(ByteArrayOutputStream delta, int offset, int sizeBytes) {
    if (sizeBytes > 0) {
      delta.write(COPY_OPCODE);
      for (int value : new int[] {offset, sizeBytes}) {
        delta.write(value);
        delta.write(value >>> 8);
        delta.write(value >>> 16);
      }
    }
  }
}
