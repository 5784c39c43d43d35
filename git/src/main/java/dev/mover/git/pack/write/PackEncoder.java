package dev.mover.git.pack.write;

import dev.mover.git.pack.PackData;
import dev.mover.git.pack.object.GitObject;
import dev.mover.runtime.BulkOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.internal.storage.file.BasePackIndexWriter;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/** Writes the elements of the pack format, and tracks the position and each entry's CRC-32. */
public final class PackEncoder extends BulkOutputStream {
  private static final int FORMAT_VERSION = 2;

  private final OutputStream output;
  private final CRC32 entryChecksum = new CRC32();
  private final byte[] scratch = new byte[16];
  private @Nullable Deflater deflater;
  private long position;
  private boolean computesChecksums = true;

  /** {@code position} is the offset in the pack of the first byte written. */
  public PackEncoder(OutputStream output, long position) {
    this.output = output;
    this.position = position;
  }

  public static byte[] encodePackHeader(int objectCount) {
    ByteBuffer header = ByteBuffer.allocate(PackData.HEADER_BYTES).put(Constants.PACK_SIGNATURE);
    return header.putInt(FORMAT_VERSION).putInt(objectCount).array();
  }

  /** Writes git's idx format, version 2. Sorts {@code objects}. */
  public static void writeGitIndex(
      List<? extends PackedObjectInfo> objects, byte[] packChecksum, OutputStream output)
      throws IOException {
    Collections.sort(objects);
    BasePackIndexWriter.createVersion(output, 2).write(objects, packChecksum);
  }

  /** Returns the index for {@code Pack.withCompactIndex}. Sorts {@code objects}. */
  public static byte[] encodeCompactIndex(List<? extends PackedObjectInfo> objects) {
    Collections.sort(objects);
    ByteBuffer index =
        ByteBuffer.allocate(objects.size() * (Constants.OBJECT_ID_LENGTH + Integer.BYTES));
    objects.forEach(object -> object.copyRawTo(index));
    objects.forEach(object -> index.putInt(Math.toIntExact(object.getOffset())));
    return index.array();
  }

  /** Saves the work for {@link #getEntryChecksum}, which only an index needs. */
  void disableChecksums() {
    computesChecksums = false;
  }

  public long getPosition() {
    return position;
  }

  public int getEntryChecksum() {
    return (int) entryChecksum.getValue();
  }

  public void beginEntry(int type, long sizeBytes) throws IOException {
    entryChecksum.reset();
    int length = 0;
    long current = ((long) type << 4) | (sizeBytes & 15);
    for (long remainder = sizeBytes >>> 4; remainder != 0; remainder >>>= 7) {
      scratch[length++] = (byte) (current | 0x80);
      current = remainder & 0x7f;
    }
    scratch[length++] = (byte) current;
    write(scratch, 0, length);
  }

  public void writeBaseDistance(long distance) throws IOException {
    int start = scratch.length - 1;
    scratch[start] = (byte) (distance & 0x7f);
    for (long remainder = distance >>> 7; remainder != 0; remainder >>>= 7) {
      scratch[--start] = (byte) (0x80 | (--remainder & 0x7f));
    }
    write(scratch, start, scratch.length - start);
  }

  public void writeWholeObject(GitObject object) throws IOException {
    beginEntry(object.type(), object.content().length);
    writeDeflated(object.content());
  }

  /** Ends an entry whose header is written. */
  void writeDeflated(byte[] data) throws IOException {
    DeflaterOutputStream compressed = openDeflater(4096);
    compressed.write(data);
    compressed.finish();
  }

  /** Returns {@code data} compressed, and writes nothing. */
  byte[] deflate(byte[] data) throws IOException {
    ByteArrayOutputStream deflated = new ByteArrayOutputStream(data.length / 2 + 64);
    DeflaterOutputStream compressed = new DeflaterOutputStream(deflated, resetDeflater(), 4096);
    compressed.write(data);
    compressed.finish();
    return deflated.toByteArray();
  }

  /** Returns the stream for the object's content. Its {@code finish} ends the entry. */
  public DeflaterOutputStream beginWholeObject(int type, long sizeBytes, int bufferBytes)
      throws IOException {
    beginEntry(type, sizeBytes);
    return openDeflater(bufferBytes);
  }

  DeflaterOutputStream openDeflater(int bufferBytes) {
    return new DeflaterOutputStream(this, resetDeflater(), bufferBytes);
  }

  private Deflater resetDeflater() {
    if (deflater == null) {
      deflater = new Deflater(Deflater.BEST_SPEED);
    } else {
      deflater.reset();
    }
    return deflater;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    output.write(bytes, offset, length);
    if (computesChecksums) {
      entryChecksum.update(bytes, offset, length);
    }
    position += length;
  }

  /** Releases the deflater and leaves the underlying stream open. */
  @Override
  public void close() {
    if (deflater != null) {
      deflater.end();
    }
  }
}
