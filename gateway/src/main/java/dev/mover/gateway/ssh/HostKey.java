package dev.mover.gateway.ssh;

import dev.mover.rpc.ClusterSecret;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import org.apache.sshd.common.util.security.SecurityUtils;

/** The Ed25519 key of all gateways. It is derived from the cluster secret, and stored nowhere. */
public final class HostKey {
  private HostKey() {}

  public static KeyPair deriveKeyPair(ClusterSecret secret) throws IOException {
    try {
      PrivateKey key =
          SecurityUtils.getEdDSASupport()
              .orElseThrow()
              .generateEDDSAPrivateKey(secret.sign("ssh-host-key", new byte[0]));
      return new KeyPair(SecurityUtils.recoverEDDSAPublicKey(key), key);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot derive the SSH host key: " + e.getMessage(), e);
    }
  }
}
