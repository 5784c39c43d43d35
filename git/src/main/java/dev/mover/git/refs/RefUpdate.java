package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** A change of one ref. The zero id means that the ref is absent. */
public record RefUpdate(String name, ObjectId oldId, ObjectId newId) {
  private static final int ID_BYTES = Constants.OBJECT_ID_LENGTH;

  public boolean isCreation() {
    return oldId.equals(ObjectId.zeroId());
  }

  public boolean isDeletion() {
    return newId.equals(ObjectId.zeroId());
  }

  public int getEncodedBytes() {
    return Short.BYTES + name.length() + 2 * ID_BYTES;
  }

  /** Writes the name's 16-bit length, the name and both raw ids. */
  public void writeTo(OutputStream output) throws IOException {
    output.write(encodeTo(ByteBuffer.allocate(getEncodedBytes())).array());
  }

  /** Reads what {@link #writeTo} wrote, or returns null at the end of {@code input}. */
  public static @Nullable RefUpdate readFrom(InputStream input) throws IOException {
    int highByte = input.read();
    if (highByte < 0) {
      return null;
    }
    int nameBytes = (highByte << 8) | (input.read() & 0xff);
    byte[] bytes = new byte[nameBytes + 2 * ID_BYTES];
    ByteStreams.readFully(input, bytes);
    return new RefUpdate(
        new String(bytes, 0, nameBytes, ISO_8859_1),
        decodeId(bytes, nameBytes),
        decodeId(bytes, nameBytes + ID_BYTES));
  }

  public static ByteString encodeAll(Collection<RefUpdate> updates) {
    ByteBuffer buffer = ByteBuffer.allocate(sumEncodedBytes(updates));
    updates.forEach(update -> update.encodeTo(buffer));
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  public static int sumEncodedBytes(Collection<RefUpdate> updates) {
    int sizeBytes = 0;
    for (RefUpdate update : updates) {
      sizeBytes = Math.addExact(sizeBytes, update.getEncodedBytes());
    }
    return sizeBytes;
  }

  public static List<RefUpdate> readAll(InputStream input) throws IOException {
    List<RefUpdate> updates = new ArrayList<>();
    for (RefUpdate update; (update = readFrom(input)) != null; ) {
      updates.add(update);
    }
    return updates;
  }

  /** Returns the net effect of consecutive {@code updates}, in name order. */
  public static List<RefUpdate> coalesceAll(List<RefUpdate> updates) {
    // The sort is stable, and takes linear time for the ascending names of a large push.
    List<RefUpdate> sorted = new ArrayList<>(updates);
    sorted.sort(Comparator.comparing(RefUpdate::name));
    List<RefUpdate> coalesced = new ArrayList<>(sorted.size());
    for (RefUpdate update : sorted) {
      boolean repeatsName = !coalesced.isEmpty() && coalesced.getLast().name.equals(update.name);
      coalesced.add(
          repeatsName
              ? new RefUpdate(update.name, coalesced.removeLast().oldId, update.newId)
              : update);
    }
    coalesced.removeIf(update -> update.oldId.equals(update.newId));
    return coalesced;
  }

  /** Returns whether a file may hold {@code storedId} before or after this update is written. */
  boolean expectsValue(ObjectId storedId) {
    return storedId.equals(oldId) || storedId.equals(newId);
  }

  private ByteBuffer encodeTo(ByteBuffer buffer) {
    buffer.putShort((short) name.length()).put(name.getBytes(ISO_8859_1));
    oldId.copyRawTo(buffer);
    newId.copyRawTo(buffer);
    return buffer;
  }

  private static ObjectId decodeId(byte[] bytes, int offset) {
    return ObjectId.zeroId().compareTo(bytes, offset) == 0
        ? ObjectId.zeroId()
        : ObjectId.fromRaw(bytes, offset);
  }
}
