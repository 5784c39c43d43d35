package dev.mover.rpc;

import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The same calls with mutual TLS. */
class BulkTlsTest extends BulkCallTest {
  private static SSLContext nodeContext;

  @BeforeAll
  static void createCertificates(@TempDir Path directory) throws IOException {
    TlsDirectory target = new TlsDirectory(directory.resolve("node"));
    CertificateAuthority.openOrCreate(directory)
        .issueCertificate(target, List.of("127.0.0.1"), Duration.ofHours(1));
    nodeContext = target.loadNodeContext();
  }

  @Override
  SSLContext getTlsContext() {
    return nodeContext;
  }
}
