package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Digest;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** The elements of a repository's {@link Digest}: each ref, HEAD and the metadata. */
public final class RefDigests {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(RefDigests::createSha256);

  private RefDigests() {}

  /** Hashes the name, NUL and the raw id. An absent ref contributes nothing. */
  public static Digest hashRef(String name, ObjectId id) {
    if (id.equals(ObjectId.zeroId())) {
      return Digest.EMPTY;
    }
    int idOffset = name.length() + 1;
    byte[] element =
        Arrays.copyOf(name.getBytes(ISO_8859_1), idOffset + Constants.OBJECT_ID_LENGTH);
    id.copyRawTo(element, idOffset);
    return hashElement(element);
  }

  /** Hashes "HEAD", NUL and the name of the target. */
  public static Digest hashHead(String target) {
    return hashElement(("HEAD\0" + target).getBytes(ISO_8859_1));
  }

  /** Hashes {@code label}, NUL and {@code content}. Empty content contributes nothing. */
  static Digest hashMetadata(String label, ByteString content) {
    return content.isEmpty()
        ? Digest.EMPTY
        : hashElement(ByteString.copyFromUtf8(label + '\0').concat(content).toByteArray());
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide SHA-256", e);
    }
  }

  private static Digest hashElement(byte[] element) {
    return Digest.fromHash(SHA_256.get().digest(element), 0);
  }
}
