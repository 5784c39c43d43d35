package dev.mover.gateway.ssh;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.mover.rpc.ClusterSecret;
import java.io.IOException;
import java.nio.charset.Charset;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.junit.jupiter.api.Test;

final class PublicKeyFileTest {
  private final String line;
  private final String base64;

  PublicKeyFileTest() throws IOException {
    line = PublicKeyEntry.toString(HostKey.deriveKeyPair(ClusterSecret.generate()).getPublic());
    base64 = line.substring(line.indexOf(' ') + 1);
  }

  @Test
  void savedFormsYieldTheSameKey() {
    PublicKeyFile expected = new PublicKeyFile("ssh-ed25519", base64, "Zoë at ssh-host");
    List<String> texts =
        List.of(
            line + " Zoë at ssh-host",
            "# laptop\r\n\r\n  " + line.replace(' ', '\t') + "  Zoë at ssh-host \r\n\r\n",
            line.replace(' ', '\u00A0') + " Zoë at ssh-host\r",
            "command=\"serve \\\"a, ssh-rsa b\\\"\",no-pty,No-X11-Forwarding "
                + line
                + " Zoë at ssh-host\n",
            "---- BEGIN SSH2 PUBLIC KEY ----\r\nComment: \"Zoë at \\\r\nssh-host\"\r\n%s\r\n%s\r\n---- END SSH2 PUBLIC KEY ----\r\n"
                .formatted(base64.substring(0, 64), base64.substring(64)));
    for (String text : texts) {
      assertThat(PublicKeyFile.parse(text.getBytes(UTF_8))).isEqualTo(expected);
      for (Charset charset : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
        assertThat(PublicKeyFile.parse(("\uFEFF" + text).getBytes(charset))).isEqualTo(expected);
      }
    }
    assertThat(PublicKeyFile.parse(expected.formatLine())).isEqualTo(expected);
  }

  @Test
  void refusalsNameTheCauseAndQuoteNoKey() throws GeneralSecurityException {
    KeyPairGenerator rsa = KeyPairGenerator.getInstance("RSA");
    rsa.initialize(1024);
    Map.ofEntries(
            Map.entry("# none\n", "no public key"),
            Map.entry("-----BEGIN OPENSSH PRIVATE KEY-----\n" + base64, "private key"),
            Map.entry("PuTTY-User-Key-File-3: ssh-ed25519\n" + base64, "private key"),
            Map.entry("-----BEGIN PUBLIC KEY-----\n" + base64, "ssh-keygen -i"),
            Map.entry(line + "\n" + line, "2 public keys"),
            Map.entry(line.substring(0, 50) + "\n" + line.substring(50), "several lines"),
            Map.entry(line.substring(0, 60), "truncated"),
            Map.entry(base64, "in the form"),
            Map.entry("ssh-rsa " + base64, "differs"),
            Map.entry("ssh-dss AAAAB3NzaC1kc3M=", "must be one of"),
            Map.entry("no-pty,from=\"10.0.0.0/8\" " + line, "'from'"),
            Map.entry(PublicKeyEntry.toString(rsa.generateKeyPair().getPublic()), "1024 bits"))
        .forEach(
            (text, cause) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> PublicKeyFile.parse(text).computeFingerprint())
                    .withMessageContaining(cause)
                    .withMessageNotContaining(base64.substring(30, 45)));
  }

  @Test
  void mutatedFileIsRefusedOrYieldsAKeyThatParsesAgain() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int index = 0; index < 5000; index++) {
      StringBuilder text = new StringBuilder("restrict,command=\"a\" " + line + " comment");
      int start = random.nextInt(text.length());
      String inserted = String.valueOf("\"\\ ,\n=A/#\0-".charAt(random.nextInt(11)));
      text.replace(
          start, start + random.nextInt(3), inserted.repeat(index % 100 == 0 ? 30_000 : 1));
      PublicKeyFile key;
      try {
        key = PublicKeyFile.parse(text.toString());
        assertThat(key.computeFingerprint()).matches(PublicKeyFile::isIdOrFingerprint);
      } catch (IllegalArgumentException e) {
        assertThat(e.getMessage()).hasSizeLessThan(300);
        continue;
      }
      assertThat(PublicKeyFile.parse(key.formatLine())).isEqualTo(key);
      acceptedCount++;
    }
    assertThat(acceptedCount).isBetween(100, 4900);
  }
}
