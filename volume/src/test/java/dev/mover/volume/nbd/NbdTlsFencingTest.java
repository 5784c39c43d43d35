package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsContexts;
import dev.mover.runtime.tls.TlsDirectory;
import dev.mover.runtime.tls.TlsTrust;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeats the fencing tests with TLS, where unread writes are still encrypted. */
class NbdTlsFencingTest extends NbdFencingTest {
  private static TlsDirectory certificates;
  private static TlsTrust trust;

  private Socket lastTcpSocket;

  @BeforeAll
  static void createCertificates(@TempDir Path caDirectory) throws IOException {
    certificates = new TlsDirectory(caDirectory);
    CertificateAuthority.openOrCreate(caDirectory)
        .issueCertificate(certificates, List.of("localhost"), Duration.ofHours(1));
    trust = TlsTrust.fromCaFile(certificates.getCaFile());
  }

  @Override
  SSLContext getServerContext() throws IOException {
    return certificates.loadGatewayContext();
  }

  @Override
  NbdClient connectClient(NbdServer target) throws IOException {
    return closer.register(NbdClient.connect(getTlsUri("localhost", target), trust));
  }

  @Override
  Socket negotiateTransport(Socket socket) throws IOException {
    lastTcpSocket = socket;
    writeOption(
        new DataOutputStream(socket.getOutputStream()), NbdProtocol.OPT_STARTTLS, new byte[0]);
    assertThat(ByteBuffer.wrap(socket.getInputStream().readNBytes(20)).getInt(12))
        .isEqualTo(NbdProtocol.REP_ACK);
    return TlsContexts.createClientSocket(
        trust.getContext(), socket, HostAndPort.fromParts("localhost", socket.getPort()));
  }

  @Test
  void disconnectRequestShutsDownTlsBeforeTcp() throws IOException {
    sendRequest(connectLegacyClient().getOutputStream(), NbdProtocol.CMD_DISC, 0, 0, new byte[0]);
    assertThat(lastTcpSocket.getInputStream().readAllBytes())
        .as("the close_notify record")
        .isNotEmpty();
  }

  @Test
  void plaintextClientIsRefused() {
    assertThatThrownBy(() -> NbdClient.connect(getUri(server, EXPORT_NAME)))
        .hasMessageContaining("requires TLS");
  }

  @Test
  void clientVerifiesHostAndCa() {
    assertThatThrownBy(() -> NbdClient.connect(getTlsUri("127.0.0.1", server), trust))
        .isInstanceOf(SSLHandshakeException.class);
    assertThatThrownBy(() -> NbdClient.connect(getTlsUri("localhost", server)))
        .isInstanceOf(SSLHandshakeException.class);
  }

  private static URI getTlsUri(String host, NbdServer target) {
    return URI.create("nbds://" + host + ":" + target.getAddress().getPort() + "/" + EXPORT_NAME);
  }
}
