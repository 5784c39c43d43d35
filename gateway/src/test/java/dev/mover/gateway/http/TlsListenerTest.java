package dev.mover.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.time.Conditions;
import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsDirectory;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TlsListenerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Closer closer = Closer.create();
  private final AtomicInteger requestCount = new AtomicInteger();
  private TlsTrust trust;
  private SSLContext serverContext;
  private int port;

  @BeforeEach
  void startListener(@TempDir Path directory) throws IOException {
    TlsDirectory tlsDirectory = new TlsDirectory(directory);
    CertificateAuthority.openOrCreate(directory)
        .issueCertificate(tlsDirectory, List.of("git.example.com"), Duration.ofDays(1));
    Files.move(tlsDirectory.getCertificateFile(), directory.resolve("gateway-cert.pem"));
    Files.move(tlsDirectory.getKeyFile(), directory.resolve("gateway-key.pem"));
    Files.delete(tlsDirectory.getCaFile());
    trust = TlsTrust.fromCaFile(tlsDirectory.getGatewayCertificateFile());
    serverContext = tlsDirectory.loadGatewayContext();

    HttpListener listener =
        HttpListener.start(
            HostAndPort.fromParts("127.0.0.1", 0),
            serverContext,
            List.of(new CountingService()),
            MemoryBudget.PROCESS);
    port = closer.register(listener).getPort();
  }

  @AfterEach
  void stopListener() throws IOException {
    closer.close();
  }

  @Test
  void warmupNeedsNeitherTheCaNorTheHostNameOfTheCertificate() {
    TlsWarmup warmup = closer.register(new TlsWarmup(Duration.ofDays(1)));
    assertThat(warmup.hasEnded()).isFalse();

    warmup.startRequests(new InetSocketAddress(port), trust);

    Conditions.waitUntil(() -> requestCount.get() > 30, TIMEOUT);
    assertThat(requestCount).hasValueGreaterThan(30);
  }

  @Test
  void failedWarmupEnds() {
    TlsWarmup warmup = closer.register(new TlsWarmup(Duration.ofDays(1)));

    warmup.startRequests(new InetSocketAddress(port), TlsTrust.SYSTEM);

    Conditions.waitUntil(warmup::hasEnded, TIMEOUT);
    assertThat(warmup.hasEnded()).isTrue();
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void stalledHandshakesDoNotSuspendAccepting() throws IOException {
    for (int count = 0; count <= TlsConnectionFactory.MAX_QUEUED_TASKS; count++) {
      Socket socket = closer.register(new Socket(InetAddress.getLoopbackAddress(), port));
      socket.getOutputStream().write(22); // The content type of a handshake record.
    }

    try (Socket socket =
        trust.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
      socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
      assertThat(socket.getInputStream()).asString(US_ASCII).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void idleTimeoutClosesAHandshakeOnlyWhileItWaitsForTheClient() throws Exception {
    SslContextFactory.Server contextFactory = new SslContextFactory.Server();
    contextFactory.setSslContext(serverContext);
    TlsConnectionFactory tls = new TlsConnectionFactory(contextFactory, "HTTP/1.1");
    Server server = new Server();
    ServerConnector connector = new ServerConnector(server, 1, 1, tls, new HttpConnectionFactory());
    connector.setHost("127.0.0.1");
    server.addConnector(connector);
    CompletableFuture<Boolean> expiresDuringTask = new CompletableFuture<>();
    tls.addBean(
        new SslHandshakeListener() {
          @Override
          public void handshakeSucceeded(Event event) {
            expiresDuringTask.complete(acceptsIdleTimeout(connector));
          }
        });
    server.start();

    try (SSLSocket socket =
        (SSLSocket)
            trust.getSocketFactory().createSocket(connector.getHost(), connector.getLocalPort())) {
      Conditions.waitUntil(() -> !connector.getConnectedEndPoints().isEmpty(), TIMEOUT);
      assertThat(acceptsIdleTimeout(connector)).isTrue();
      socket.startHandshake();
      assertThat(expiresDuringTask).succeedsWithin(TIMEOUT).isEqualTo(false);
    } finally {
      server.stop();
    }
  }

  private static boolean acceptsIdleTimeout(ServerConnector connector) {
    return connector
        .getConnectedEndPoints()
        .iterator()
        .next()
        .getConnection()
        .onIdleExpired(new TimeoutException());
  }

  private final class CountingService implements HttpService {
    @Override
    public boolean matchesRequest(Exchange exchange) {
      return true;
    }

    @Override
    public void serveRequest(Exchange exchange) throws IOException {
      requestCount.incrementAndGet();
      exchange.sendText("ok");
    }
  }
}
