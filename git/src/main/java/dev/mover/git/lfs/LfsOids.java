package dev.mover.git.lfs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The ids of Git LFS objects, which are the SHA-256 of their content. */
public final class LfsOids {
  public static final int OID_BYTES = 32;

  private static final Pattern OID = Pattern.compile("[0-9a-f]{64}");

  /** A pointer is a smaller blob. */
  public static final int MAX_POINTER_BYTES = 1024;

  /** The version line of any release, extension lines, and the object id. */
  private static final Pattern POINTER =
      Pattern.compile(
          "version https?://\\S+\\r?\\n(ext-.*\\r?\\n)*oid sha256:(?<oid>\\p{XDigit}{64})\\r?\\n");

  private LfsOids() {}

  /** Returns the oid that {@code blob} names, or null unless it is a pointer. */
  public static @Nullable ByteString parsePointer(byte[] blob) {
    Matcher pointer = POINTER.matcher(new String(blob, ISO_8859_1));
    return pointer.lookingAt() ? ByteString.fromHex(pointer.group("oid")) : null;
  }

  /** Returns empty unless {@code text} is 64 lowercase hexadecimal digits. */
  public static Optional<ByteString> parseOid(String text) {
    return OID.matcher(text).matches() ? Optional.of(ByteString.fromHex(text)) : Optional.empty();
  }

  public static String formatOid(ByteString oid) {
    return HexFormat.of().formatHex(oid.toByteArray());
  }
}
