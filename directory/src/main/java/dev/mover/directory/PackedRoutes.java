package dev.mover.directory;

import com.google.common.base.Ascii;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.Route;
import dev.mover.protocol.directory.ResourceNames;
import it.unimi.dsi.fastutil.Hash;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a cached route as one byte array: 16 bytes of id, the length of the name, the name, and
 * then the other fields with variable lengths. A prefix of that layout serves as a lookup key.
 */
final class PackedRoutes {
  private static final int ID_BYTES = 16;
  private static final int NAME_OFFSET = ID_BYTES + 1;
  private static final int MAX_NUMERIC_FIELD_BYTES = 64;

  /** {@code generation} counts the directory histories that the cache has seen. */
  record CachedRoute(ResourceRoute route, int generation) {}

  /** Compares entries by resource id. */
  static final class IdStrategy implements Hash.Strategy<byte[]> {
    @Override
    public int hashCode(byte[] entry) {
      int hash = 0;
      for (int index = 0; index < ID_BYTES; index++) {
        hash = mixHash(hash, entry[index]);
      }
      return hash;
    }

    @Override
    public boolean equals(byte @Nullable [] left, byte @Nullable [] right) {
      return left != null && right != null && Arrays.equals(left, 0, ID_BYTES, right, 0, ID_BYTES);
    }
  }

  /** Compares entries by name, ignoring letter case. */
  static final class NameStrategy implements Hash.Strategy<byte[]> {
    @Override
    public int hashCode(byte[] entry) {
      int hash = 0;
      for (int index = 0; index < getNameLength(entry); index++) {
        hash = mixHash(hash, getLowerCaseCharacter(entry, index));
      }
      return hash;
    }

    @Override
    public boolean equals(byte @Nullable [] left, byte @Nullable [] right) {
      if (left == null || right == null || getNameLength(left) != getNameLength(right)) {
        return false;
      }
      for (int index = 0; index < getNameLength(left); index++) {
        if (getLowerCaseCharacter(left, index) != getLowerCaseCharacter(right, index)) {
          return false;
        }
      }
      return true;
    }
  }

  private PackedRoutes() {}

  /** Returns a lookup key, unless no resource can have this id. */
  static Optional<byte[]> createIdKey(String id) {
    return id.length() == 2 * ID_BYTES
            && id.chars()
                .allMatch(digit -> HexFormat.isHexDigit(digit) && !Character.isUpperCase(digit))
        ? Optional.of(HexFormat.of().parseHex(id))
        : Optional.empty();
  }

  /** Returns a lookup key. A non-ASCII character becomes '?', which no name contains. */
  static Optional<byte[]> createNameKey(String name) {
    return name.length() > ResourceNames.MAX_LENGTH
        ? Optional.empty()
        : Optional.of(allocateEntry(name, 0));
  }

  static byte[] encode(CachedRoute cached) {
    ResourceRoute route = cached.route();
    byte[] entry =
        allocateEntry(
            route.getName(), route.getRoute().getNamespace().length() + MAX_NUMERIC_FIELD_BYTES);
    System.arraycopy(HexFormat.of().parseHex(route.getId()), 0, entry, 0, ID_BYTES);
    int offset = NAME_OFFSET + getNameLength(entry);
    CodedOutputStream output = CodedOutputStream.newInstance(entry, offset, entry.length - offset);
    try {
      output.writeStringNoTag(route.getRoute().getNamespace());
      output.writeInt64NoTag(route.getRoute().getEpoch());
      output.writeInt32NoTag(route.getSpec().getKindValue());
      output.writeInt64NoTag(route.getSpec().getVolumeSizeBytes());
      output.writeBoolNoTag(route.getSpec().getReadOnly());
      output.writeInt64NoTag(route.getRevision());
      output.writeInt32NoTag(cached.generation());
    } catch (IOException e) {
      throw new IllegalStateException("the route of " + route.getId() + " exceeds its buffer", e);
    }
    return Arrays.copyOf(entry, offset + output.getTotalBytesWritten());
  }

  static CachedRoute decode(byte[] entry) {
    int offset = NAME_OFFSET + getNameLength(entry);
    CodedInputStream input = CodedInputStream.newInstance(entry, offset, entry.length - offset);
    try {
      ResourceRoute route =
          ResourceRoute.newBuilder()
              .setId(HexFormat.of().formatHex(entry, 0, ID_BYTES))
              .setName(
                  new String(entry, NAME_OFFSET, getNameLength(entry), StandardCharsets.US_ASCII))
              .setRoute(
                  Route.newBuilder().setNamespace(input.readString()).setEpoch(input.readInt64()))
              .setSpec(
                  ResourceSpec.newBuilder()
                      .setKindValue(input.readInt32())
                      .setVolumeSizeBytes(input.readInt64())
                      .setReadOnly(input.readBool()))
              .setRevision(input.readInt64())
              .build();
      return new CachedRoute(route, input.readInt32());
    } catch (IOException e) {
      throw new IllegalStateException("a cached route is malformed", e);
    }
  }

  private static byte[] allocateEntry(String name, int suffixBytes) {
    byte[] nameBytes = name.getBytes(StandardCharsets.US_ASCII);
    byte[] entry = new byte[NAME_OFFSET + nameBytes.length + suffixBytes];
    entry[ID_BYTES] = (byte) nameBytes.length;
    System.arraycopy(nameBytes, 0, entry, NAME_OFFSET, nameBytes.length);
    return entry;
  }

  private static int getNameLength(byte[] entry) {
    return Byte.toUnsignedInt(entry[ID_BYTES]);
  }

  private static char getLowerCaseCharacter(byte[] entry, int index) {
    return Ascii.toLowerCase((char) entry[NAME_OFFSET + index]);
  }

  /** One FNV-1a step. A multiplier of 31 collides often on names that differ in a few digits. */
  private static int mixHash(int hash, int value) {
    return (hash ^ value) * 0x01000193;
  }
}
