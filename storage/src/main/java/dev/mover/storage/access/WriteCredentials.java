package dev.mover.storage.access;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.WriteCredential;
import dev.mover.rpc.ClusterSecret;
import java.time.Duration;

/**
 * Signs and checks permissions to write to one copy. The epoch in a credential fences a stale
 * writer; the expiry only limits how long a captured credential is useful.
 */
public final class WriteCredentials {
  private static final String PURPOSE = "write-credential-1";
  private static final Duration LIFETIME = Duration.ofMinutes(15);

  private final ClusterSecret secret;

  public WriteCredentials(ClusterSecret secret) {
    this.secret = secret;
  }

  public WriteCredential issue(CopyId copy) {
    return issue(copy, System.currentTimeMillis());
  }

  /** Issues a credential by the clock of a storage node; see {@code AccessResponse.time_millis}. */
  public WriteCredential issue(CopyId copy, long nowMillis) {
    WriteCredential.Builder credential =
        WriteCredential.newBuilder()
            .setCopy(copy)
            .setExpiresAtMillis(nowMillis + LIFETIME.toMillis());
    byte[] signature = secret.sign(PURPOSE, credential.build().toByteArray());
    return credential.setSignature(ByteString.copyFrom(signature)).build();
  }

  public boolean isAuthentic(WriteCredential credential) {
    return secret.verify(
        PURPOSE,
        credential.toBuilder().clearSignature().build().toByteArray(),
        credential.getSignature().toByteArray());
  }
}
