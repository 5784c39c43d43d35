package dev.mover.bench.client;

import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** Streams a version 2 pack. */
public final class PackEncoder implements ObjectSink, AutoCloseable {
  /** A compressed entry. The base of an {@code OBJ_OFS_DELTA} is the entry that precedes it. */
  public record DeflatedEntry(int type, int inflatedBytes, ByteString data) {
    private static final int TYPICAL_HEADER_BYTES = 3;

    public static DeflatedEntry deflate(int type, byte[] content, Deflater deflater) {
      deflater.reset();
      deflater.setInput(content);
      deflater.finish();
      ByteString data = ByteString.EMPTY;
      byte[] buffer = new byte[content.length / 2 + 128];
      while (!deflater.finished()) {
        data = data.concat(ByteString.copyFrom(buffer, 0, deflater.deflate(buffer)));
      }
      return new DeflatedEntry(type, content.length, data);
    }

    public int estimatePackedBytes() {
      return TYPICAL_HEADER_BYTES + data.size();
    }
  }

  private final CountingOutputStream counter;
  private final DigestOutputStream output;
  private final Deflater deflater = new Deflater();
  private final byte[] buffer = new byte[8192];
  private long lastEntryOffset;

  public PackEncoder(OutputStream target, int objectCount) throws IOException {
    counter = new CountingOutputStream(target);
    output = new DigestOutputStream(counter, Constants.newMessageDigest());
    output.write(
        ByteBuffer.allocate(12)
            .put(Constants.PACK_SIGNATURE)
            .putInt(2)
            .putInt(objectCount)
            .array());
  }

  @Override
  public ObjectId addObject(int type, byte[] content) throws IOException {
    writeEntryHeader(type, content.length);
    // Generated binary blobs are random, so compressing them would only cost time.
    boolean incompressible = type == Constants.OBJ_BLOB && RawText.isBinary(content);
    writeDeflated(content, incompressible ? Deflater.NO_COMPRESSION : Deflater.BEST_SPEED);
    return ObjectSink.computeId(type, content);
  }

  /** Adds a blob without holding it in memory. {@code sizeBytes} is a multiple of 1 MiB. */
  public ObjectId addBlobOfZeros(long sizeBytes) throws IOException {
    writeEntryHeader(Constants.OBJ_BLOB, sizeBytes);
    MessageDigest id = Constants.newMessageDigest();
    id.update(Constants.encodeASCII("blob " + sizeBytes + "\0"));
    deflater.reset();
    deflater.setLevel(Deflater.DEFAULT_COMPRESSION);
    DeflaterOutputStream compressed = new DeflaterOutputStream(output, deflater);
    byte[] zeros = new byte[1 << 20];
    for (long offset = 0; offset < sizeBytes; offset += zeros.length) {
      id.update(zeros);
      compressed.write(zeros);
    }
    compressed.finish();
    return ObjectId.fromRaw(id.digest());
  }

  /** Returns the offset of the next entry. */
  public long getOffset() {
    return counter.getCount();
  }

  /**
   * Adds the object {@code content} as a delta against {@code base}, the entry at {@code
   * baseOffset}.
   */
  public void addDelta(long baseOffset, byte[] base, byte[] content) throws IOException {
    ByteArrayOutputStream delta = new ByteArrayOutputStream();
    new DeltaIndex(base).encode(delta, content);
    long distance = getOffset() - baseOffset;
    writeEntryHeader(Constants.OBJ_OFS_DELTA, delta.size());
    writeDistance(distance, 0);
    writeDeflated(delta.toByteArray(), Deflater.BEST_SPEED);
  }

  public void addEntry(DeflatedEntry entry) throws IOException {
    long distance = getOffset() - lastEntryOffset;
    writeEntryHeader(entry.type(), entry.inflatedBytes());
    if (entry.type() == Constants.OBJ_OFS_DELTA) {
      writeDistance(distance, 0);
    }
    entry.data().writeTo(output);
  }

  /** Writes the trailing checksum. */
  public void finish() throws IOException {
    output.write(output.getMessageDigest().digest());
  }

  @Override
  public void close() {
    deflater.end();
  }

  private void writeEntryHeader(int type, long sizeBytes) throws IOException {
    lastEntryOffset = getOffset();
    int headerByte = (type << 4) | (int) (sizeBytes & 0x0f);
    for (long remaining = sizeBytes >>> 4; remaining > 0; remaining >>>= 7) {
      output.write(headerByte | 0x80);
      headerByte = (int) (remaining & 0x7f);
    }
    output.write(headerByte);
  }

  private void writeDistance(long distance, int continuationBit) throws IOException {
    if (distance > 0x7f) {
      writeDistance((distance >> 7) - 1, 0x80);
    }
    output.write((int) (distance & 0x7f) | continuationBit);
  }

  private void writeDeflated(byte[] content, int level) throws IOException {
    deflater.reset();
    deflater.setLevel(level);
    deflater.setInput(content);
    deflater.finish();
    while (!deflater.finished()) {
      output.write(buffer, 0, deflater.deflate(buffer));
    }
  }
}
