package dev.mover.bench.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.internal.storage.pack.BinaryDelta;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a pack in memory, without the servers' code. Each delta must follow its base. JGit's
 * in-memory repository is unsuitable: its global block cache fails under concurrent eviction.
 */
public final class PackDecoder {
  private static final long SIGNATURE_AND_VERSION = 0x5041434b_00000002L;

  /** {@code type} is one of JGit's {@code OBJ_} constants. */
  public record GitObject(int type, ByteString content) {}

  private final ByteBuffer input;
  private final Inflater inflater;
  private final Map<ObjectId, GitObject> objectsById = new HashMap<>();
  private final Map<Integer, GitObject> objectsByOffset = new HashMap<>();

  private PackDecoder(ByteBuffer input, Inflater inflater) {
    this.input = input;
    this.inflater = inflater;
  }

  /** Returns the objects by the hash of their content, and throws if {@code pack} is malformed. */
  public static Map<ObjectId, GitObject> decodePack(ByteString pack) throws IOException {
    try (Inflater inflater = new Inflater()) {
      return new PackDecoder(ByteBuffer.wrap(pack.toByteArray()), inflater).readObjects();
    } catch (DataFormatException
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException e) {
      throw new IOException(e.toString(), e);
    }
  }

  private Map<ObjectId, GitObject> readObjects() throws IOException, DataFormatException {
    int trailerOffset = input.limit() - Constants.OBJECT_ID_LENGTH;
    MessageDigest checksum = Constants.newMessageDigest();
    checksum.update(input.slice(0, trailerOffset));
    if (!ByteBuffer.wrap(checksum.digest())
            .equals(input.slice(trailerOffset, Constants.OBJECT_ID_LENGTH))
        || input.getLong() != SIGNATURE_AND_VERSION) {
      throw new IOException("its checksum or its header is invalid");
    }
    for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
      int offset = input.position();
      GitObject object = readEntry(offset);
      objectsByOffset.put(offset, object);
      objectsById.put(ObjectSink.computeId(object.type(), object.content().toByteArray()), object);
    }
    if (input.position() != trailerOffset) {
      throw new IOException(
          "its entries end at offset %d; expected %d".formatted(input.position(), trailerOffset));
    }
    return objectsById;
  }

  private GitObject readEntry(int offset) throws IOException, DataFormatException {
    byte current = input.get();
    int type = (current >> 4) & 7;
    int sizeBytes = current & 0x0f;
    for (int shift = 4; current < 0; shift += 7) {
      current = input.get();
      sizeBytes |= (current & 0x7f) << shift;
    }
    return switch (type) {
      case Constants.OBJ_OFS_DELTA ->
          applyDelta(objectsByOffset.get(offset - readBaseDistance()), sizeBytes);
      case Constants.OBJ_REF_DELTA -> {
        byte[] baseId = new byte[Constants.OBJECT_ID_LENGTH];
        input.get(baseId);
        yield applyDelta(objectsById.get(ObjectId.fromRaw(baseId)), sizeBytes);
      }
      default -> new GitObject(type, ByteString.copyFrom(inflateEntry(sizeBytes)));
    };
  }

  private int readBaseDistance() {
    int distance = -1;
    byte current;
    do {
      current = input.get();
      distance = ((distance + 1) << 7) | (current & 0x7f);
    } while (current < 0);
    return distance;
  }

  private GitObject applyDelta(@Nullable GitObject base, int deltaBytes)
      throws IOException, DataFormatException {
    if (base == null) {
      throw new IOException("the delta at offset " + input.position() + " has no earlier base");
    }
    return new GitObject(
        base.type(),
        ByteString.copyFrom(
            BinaryDelta.apply(base.content().toByteArray(), inflateEntry(deltaBytes))));
  }

  private byte[] inflateEntry(int sizeBytes) throws IOException, DataFormatException {
    byte[] content = new byte[sizeBytes];
    inflater.reset();
    inflater.setInput(input);
    if (inflater.inflate(content) != sizeBytes
        || inflater.inflate(new byte[1]) != 0
        || !inflater.finished()) {
      throw new IOException("an entry does not inflate to its size of " + sizeBytes + " bytes");
    }
    return content;
  }
}
