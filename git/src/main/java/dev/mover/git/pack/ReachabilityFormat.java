package dev.mover.git.pack;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The stored form of a {@link ReachabilityIndex}: a signature, the tip, the generation count, the
 * sections (an index id and its values), the pairs of id and value, and a CRC32C. Each list follows
 * its length. Numbers have 32 bits, in big-endian order.
 */
public final class ReachabilityFormat {
  /** "MRI" and the format's version. */
  private static final int SIGNATURE = 0x4d524901;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int BUFFER_VALUE_COUNT = BUFFER_BYTES / Integer.BYTES;

  private ReachabilityFormat() {}

  public static void writeIndex(ReachabilityIndex index, OutputStream target) throws IOException {
    CRC32C checksum = new CRC32C();
    DataOutputStream output =
        new DataOutputStream(
            new CheckedOutputStream(new BufferedOutputStream(target, BUFFER_BYTES), checksum));
    output.writeInt(SIGNATURE);
    index.tip().copyRawTo(output);
    output.writeInt(index.generationCount());
    output.writeInt(index.sectionsByIndexId().size());
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    for (var section : index.sectionsByIndexId().entrySet()) {
      int[] values = section.getValue().values();
      section.getKey().copyRawTo(output);
      output.writeInt(values.length);
      for (int start = 0; start < values.length; start += BUFFER_VALUE_COUNT) {
        int count = Math.min(values.length - start, BUFFER_VALUE_COUNT);
        buffer.asIntBuffer().put(values, start, count);
        output.write(buffer.array(), 0, count * Integer.BYTES);
      }
    }
    output.writeInt(index.valuesById().size());
    for (Map.Entry<ObjectId, Integer> entry : index.valuesById().entrySet()) {
      entry.getKey().copyRawTo(output);
      output.writeInt(entry.getValue());
    }
    output.writeInt((int) checksum.getValue());
    output.flush();
  }

  /** Throws unless the {@code sizeBytes} of {@code source} are an intact index. */
  public static ReachabilityIndex readIndex(
      InputStream source, long sizeBytes, WorkingMemory memory) throws IOException {
    CRC32C checksum = new CRC32C();
    DataInputStream input =
        new DataInputStream(
            new CheckedInputStream(new BufferedInputStream(source, BUFFER_BYTES), checksum));
    if (input.readInt() != SIGNATURE) {
      throw new IOException("the signature is not that of a reachability index");
    }
    ObjectId tip = readId(input);
    int generationCount = input.readInt();
    Map<ObjectId, ReachabilityIndex.Section> sections = new HashMap<>();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      ObjectId indexId = readId(input);
      int valueCount = readCount(input, sizeBytes / Integer.BYTES);
      memory.reserveBytes((long) valueCount * Integer.BYTES);
      int[] values = new int[valueCount];
      for (int start = 0; start < valueCount; start += BUFFER_VALUE_COUNT) {
        int count = Math.min(valueCount - start, BUFFER_VALUE_COUNT);
        input.readFully(buffer.array(), 0, count * Integer.BYTES);
        buffer.asIntBuffer().get(values, start, count);
      }
      sections.put(indexId, ReachabilityIndex.Section.create(values));
    }
    int idCount = readCount(input, sizeBytes / (OBJECT_ID_LENGTH + Integer.BYTES));
    memory.reserveBytes((long) idCount * ReachabilityIndex.BYTES_PER_ID);
    Map<ObjectId, Integer> valuesById = HashMap.newHashMap(idCount);
    for (int count = 0; count < idCount; count++) {
      valuesById.put(readId(input), input.readInt());
    }
    if ((int) checksum.getValue() != input.readInt()) {
      throw new IOException("the reachability index does not match its checksum");
    }
    return new ReachabilityIndex(tip, generationCount, sections, valuesById);
  }

  private static int readCount(DataInputStream input, long maxCount) throws IOException {
    int count = input.readInt();
    if (count < 0 || count > maxCount) {
      throw new IOException("the count " + count + " exceeds the size of the reachability index");
    }
    return count;
  }

  private static ObjectId readId(DataInputStream input) throws IOException {
    byte[] id = new byte[OBJECT_ID_LENGTH];
    input.readFully(id);
    return ObjectId.fromRaw(id);
  }
}
