package dev.mover.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityChecksTest {
  @TempDir Path directory;

  @Test
  void nonLoopbackAddressesNeedTlsOrTheSetting() throws IOException {
    NodeConfig local =
        NodeConfig.builder("a", NodeRole.GATEWAY, directory)
            .setHttpAddress("localhost:1")
            .setNbdAddress("[::1]:2")
            .build();
    SecurityChecks.requireProtectedTransport(local);
    for (NodeConfig exposed :
        List.of(
            local.toBuilder().setListenAddress("0.0.0.0:1").build(),
            local.toBuilder().setHttpAddress("a.test:1").build(),
            local.toBuilder().setNbdAddress("[::]:1").build(),
            local.toBuilder().setDirectoryAddresses(List.of("192.0.2.1:1")).build())) {
      assertThatThrownBy(() -> SecurityChecks.requireProtectedTransport(exposed))
          .hasMessageContaining("security.allowPlaintext");
      SecurityChecks.requireProtectedTransport(
          exposed.toBuilder().setTlsDirectory(new TlsDirectory(directory)).build());
      SecurityChecks.requireProtectedTransport(
          exposed.toBuilder()
              .setSettings(Settings.DEFAULTS.with("security.allowPlaintext", "true"))
              .build());
    }
  }

  @Test
  void keyThatOthersCanReadIsRefused() throws IOException {
    TlsDirectory files = issueCertificate("a", Duration.ofDays(1));
    Files.setPosixFilePermissions(files.getKeyFile(), PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(files::loadNodeContext).hasMessageContaining("chmod 600");
  }

  @Test
  void expiredCertificateWrongKeyAndWrongCaAreNamed() throws IOException {
    TlsDirectory expired = issueCertificate("expired", Duration.ofHours(-1));
    assertThatThrownBy(expired::loadNodeContext)
        .hasMessageContainingAll("node-cert.pem", "NotAfter");

    TlsDirectory files = issueCertificate("a", Duration.ofDays(1));
    Files.write(files.getKeyFile(), Files.readAllBytes(expired.getKeyFile()));
    assertThatThrownBy(files::loadNodeContext).hasMessageContaining("node-key.pem is not the key");

    Files.write(files.getCaFile(), Files.readAllBytes(expired.getCaFile()));
    assertThatThrownBy(files::loadNodeContext).hasMessageContaining("not valid under the CA");
  }

  @Test
  void pemFilesMayHaveCrlf() throws IOException {
    TlsDirectory files = issueCertificate("a", Duration.ofDays(1));
    for (Path file : List.of(files.getCaFile(), files.getCertificateFile(), files.getKeyFile())) {
      Files.writeString(file, Files.readString(file).replace("\n", "\r\n") + "\r\n");
    }
    assertThat(files.loadNodeContext()).isNotNull();
  }

  private TlsDirectory issueCertificate(String name, Duration validity) throws IOException {
    TlsDirectory files = new TlsDirectory(directory.resolve(name));
    CertificateAuthority.openOrCreate(files.path())
        .issueCertificate(files, List.of(name), validity);
    return files;
  }
}
