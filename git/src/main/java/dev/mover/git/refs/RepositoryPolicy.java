package dev.mover.git.refs;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mover.git.proto.Policy;
import dev.mover.protocol.Digest;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.UncheckedIOException;

/** A decoded {@link Policy}. Immutable. */
public final class RepositoryPolicy {
  public static final RepositoryPolicy EMPTY =
      new RepositoryPolicy(ByteString.EMPTY, Policy.getDefaultInstance());

  private final ByteString encoded;
  private final Policy message;
  private final RefPatterns protectedRefs;
  private final RefPatterns hiddenRefs;
  private final Digest digest;

  private RepositoryPolicy(ByteString encoded, Policy message) {
    this.encoded = encoded;
    this.message = message;
    protectedRefs = new RefPatterns(message.getProtectedPatternsList());
    hiddenRefs = new RefPatterns(message.getHiddenPatternsList());
    digest = RefDigests.hashMetadata("policy", encoded);
  }

  /** Requires bytes that a checksum has covered since {@link #toBytes}. Retains none of them. */
  public static RepositoryPolicy fromBytes(ByteString encoded) {
    try {
      byte[] copy = encoded.toByteArray();
      return encoded.isEmpty()
          ? EMPTY
          : new RepositoryPolicy(ByteString.copyFrom(copy), Policy.parseFrom(copy));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(new CorruptCopyException("the policy is malformed", e));
    }
  }

  public ByteString toBytes() {
    return encoded;
  }

  public Policy toMessage() {
    return message;
  }

  public RefPatterns getProtectedRefs() {
    return protectedRefs;
  }

  public RefPatterns getHiddenRefs() {
    return hiddenRefs;
  }

  public long getMaxBlobBytes() {
    return message.getMaxBlobBytes() == 0 ? Long.MAX_VALUE : message.getMaxBlobBytes();
  }

  public boolean isReadOnly() {
    return message.getIsReadOnly();
  }

  Digest getDigest() {
    return digest;
  }
}
