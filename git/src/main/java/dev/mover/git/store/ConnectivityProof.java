package dev.mover.git.store;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.RepositoryChange;
import java.util.zip.CRC32C;

/**
 * The record that a repository's refs, and every link of every stored object, resolve. A copy with
 * the same refs and the same pack bytes is then connected without a walk.
 *
 * <p>The proof is by induction. An empty repository is connected. A change keeps it so if it is
 * exactly what the leader validated, and a merge if it passes {@link
 * dev.mover.git.pack.verify.MergeProof}. Any other state, such as one that version 0.1.0 wrote, has
 * no proof until a restore or the scrub has walked it.
 */
final class ConnectivityProof {
  private static final int CHANGE_PROOF_BYTES = encodeChangeProof(ByteString.EMPTY).size();
  private static final int MANIFEST_PROOF_BYTES = 16;

  private ConnectivityProof() {}

  /** Returns the body of a change that has passed validation. */
  static ByteString encodeValidatedChange(RepositoryChange change) {
    ByteString body = change.toByteString();
    return body.concat(encodeChangeProof(body));
  }

  static boolean isValidatedChange(ByteString body) {
    int length = body.size() - CHANGE_PROOF_BYTES;
    return body.isEmpty()
        || (length >= 0 && body.endsWith(encodeChangeProof(body.substring(0, length))));
  }

  /** Returns a hash of the digest of the refs and of the checksums of every pack. */
  static ByteString hashManifest(Manifest manifest) {
    byte[] content = manifest.toBuilder().clearConnectivityProof().build().toByteArray();
    return ByteString.copyFrom(
        Hashing.sha256().hashBytes(content).asBytes(), 0, MANIFEST_PROOF_BYTES);
  }

  static boolean isProven(Manifest manifest) {
    return manifest.getConnectivityProof().equals(hashManifest(manifest));
  }

  private static ByteString encodeChangeProof(ByteString body) {
    CRC32C checksum = new CRC32C();
    body.asReadOnlyByteBufferList().forEach(checksum::update);
    return RepositoryChange.newBuilder()
        .setValidatedCrc32C((int) checksum.getValue())
        .build()
        .toByteString();
  }
}
