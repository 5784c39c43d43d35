package dev.mover.git.pack.object;

import java.security.MessageDigest;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** A decoded object. {@code type} is one of JGit's OBJ_ constants; {@code content} is shared. */
@SuppressWarnings("ArrayRecordComponent")
public record GitObject(int type, byte[] content) {
  /** Returns a hasher that yields an object's id after its content. It detects no collision. */
  public static MessageDigest createIdHasher(int type, long sizeBytes) {
    MessageDigest hasher = Constants.newMessageDigest();
    hasher.update(Constants.encodeASCII(Constants.typeString(type) + ' ' + sizeBytes + '\0'));
    return hasher;
  }

  /** Detects no collision, so it is not for content that a client chooses freely. */
  public ObjectId computeId() {
    return ObjectId.fromRaw(createIdHasher(type, content.length).digest(content));
  }
}
