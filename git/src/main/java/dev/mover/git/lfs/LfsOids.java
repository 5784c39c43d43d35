package dev.mover.git.lfs;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;

/** The ids of Git LFS objects, which are the SHA-256 of their content. */
public final class LfsOids {
  public static final int OID_BYTES = 32;

  private static final Pattern OID = Pattern.compile("[0-9a-f]{64}");

  private LfsOids() {}

  /** Returns empty unless {@code text} is 64 lowercase hexadecimal digits. */
  public static Optional<ByteString> parseOid(String text) {
    return OID.matcher(text).matches() ? Optional.of(ByteString.fromHex(text)) : Optional.empty();
  }

  public static String formatOid(ByteString oid) {
    return HexFormat.of().formatHex(oid.toByteArray());
  }
}
