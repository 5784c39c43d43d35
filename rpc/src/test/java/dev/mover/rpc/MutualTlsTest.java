package dev.mover.rpc;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsDirectory;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MutualTlsTest extends RpcFixture {
  private static final Duration ONE_HOUR = Duration.ofHours(1);

  @TempDir static Path directory;
  private static SSLContext nodeContext;

  @BeforeAll
  static void createCertificates() throws IOException {
    nodeContext = issueCertificate("ca", "127.0.0.1").loadNodeContext();
  }

  @Override
  SSLContext getTlsContext() {
    return nodeContext;
  }

  @Test
  void transfersBodiesOverPooledConnections() throws IOException {
    for (int sizeBytes : new int[] {0, 1, 16_384, 5_000_000, 7}) {
      byte[] body = new byte[sizeBytes];
      new Random(sizeBytes).nextBytes(body);
      assertThat(echoBody(server.getAddress(), body)).isEqualTo(body);
    }
  }

  @Test
  void slowServerServesEveryClient() throws Exception {
    // One at a time, the handshakes would take three of the eight attempts.
    int clientCount = 24;
    try (SlowTlsContext slowContext =
            new SlowTlsContext(
                issueCertificate("ca", "127.0.0.1"), ConnectionPool.SILENCE_TIMEOUT.dividedBy(8));
        RpcServer slowServer = RpcServer.start("127.0.0.1:0", secret, slowContext.getContext());
        ExecutorService executor = Executors.newCachedThreadPool()) {
      slowServer.register(ECHO, request -> request);
      Callable<Boolean> caller = () -> tryCallWithNewClient(slowServer.getAddress(), 8);
      checkState(caller.call(), "the slow server does not serve a single client");

      List<Future<Boolean>> results = executor.invokeAll(Collections.nCopies(clientCount, caller));

      assertThat(results.stream().filter(Future::resultNow).count()).isEqualTo(clientCount);
    }
  }

  @Test
  void rejectsMissingAndWrongCredentials() throws Exception {
    Path caFile = directory.resolve("ca/ca-cert.pem");
    // This client accepts the server, so only the server can reject the connection.
    TlsDirectory foreign = issueCertificate("other-ca", "127.0.0.1");
    Files.write(foreign.getCaFile(), Files.readAllBytes(caFile), StandardOpenOption.APPEND);

    assertRejected(secret, null);
    assertRejected(secret, TlsTrust.fromCaFile(caFile).getContext());
    assertRejected(secret, foreign.loadNodeContext());
    assertRejected(ClusterSecret.generate(), nodeContext);

    assertThat(client.call(server.getAddress(), ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
  }

  @Test
  void verifiesTheAdvertisedHostAndTheCaOfTheServer() throws IOException {
    try (RpcServer named =
            RpcServer.start(
                "127.0.0.1:0", secret, issueCertificate("ca", "a.test").loadNodeContext());
        RpcServer foreign =
            RpcServer.start(
                "127.0.0.1:0",
                secret,
                issueCertificate("third-ca", "127.0.0.1").loadNodeContext());
        RpcClient overriding =
            new RpcClient(secret, nodeContext, Map.of("a.test:1", named.getAddress()))) {
      named.register(ECHO, request -> request);
      assertThat(overriding.call("a.test:1", ECHO, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
      for (RpcServer target : List.of(named, foreign)) {
        assertThatThrownBy(() -> client.call(target.getAddress(), ECHO, REQUEST, TIMEOUT))
            .hasCauseInstanceOf(SSLHandshakeException.class);
      }
    }
  }

  @Test
  void encryptedKeepalivesSustainSlowAndBlockedWrites() throws Exception {
    Duration delay = ConnectionPool.SILENCE_TIMEOUT.plusSeconds(1);
    server.registerStreaming(
        CUSTOM,
        (request, exchange) -> {
          Thread.sleep(delay.multipliedBy(2));
          long count = exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          exchange.respond(StringValue.of(Long.toString(count)));
        });
    try (RpcCall<StringValue> call = client.open(server.getAddress(), CUSTOM, REQUEST, TIMEOUT)) {
      for (int index = 0; index < 30; index++) {
        call.getRequestBody().write(index);
        call.getRequestBody().flush();
        Thread.sleep(delay.dividedBy(30));
      }
      writeMebibytes(call.getRequestBody(), 32);
      assertThat(call.awaitResponse().getValue()).isEqualTo(Integer.toString(30 + (32 << 20)));
    }
  }

  @Test
  void frozenPeerIsDetectedBeforeDeadline() throws IOException {
    try (FaultProxy proxy = new FaultProxy(server.getPort());
        RpcCall<StringValue> reading =
            client.open(proxy.getAddress(), ECHO_BODY, REQUEST, ONE_HOUR);
        RpcCall<StringValue> writing =
            client.open(proxy.getAddress(), ECHO_BODY, REQUEST, ONE_HOUR)) {
      proxy.freeze();
      assertStatus(RpcException.Status.TIMEOUT, reading::awaitResponse);
      assertStatus(
          RpcException.Status.TIMEOUT, () -> writeMebibytes(writing.getRequestBody(), 1024));
    }
  }

  private boolean tryCallWithNewClient(String address, int attemptCount) {
    try (RpcClient other = new RpcClient(secret, nodeContext, Map.of())) {
      for (int attempt = 0; attempt < attemptCount; attempt++) {
        try {
          other.call(address, ECHO, REQUEST, TIMEOUT);
          return true;
        } catch (RpcException _) {
          // The next attempt starts another handshake.
        }
      }
      return false;
    }
  }

  private void assertRejected(ClusterSecret clientSecret, @Nullable SSLContext context) {
    try (RpcClient other = new RpcClient(clientSecret, context, Map.of())) {
      assertThatThrownBy(() -> other.call(server.getAddress(), ECHO, REQUEST, TIMEOUT))
          .isInstanceOf(RpcException.class);
    }
    assertThat(echoedRequests).isEmpty();
  }

  private static TlsDirectory issueCertificate(String authority, String host) throws IOException {
    TlsDirectory target = new TlsDirectory(directory.resolve(authority).resolve(host));
    CertificateAuthority.openOrCreate(directory.resolve(authority))
        .issueCertificate(target, List.of(host), ONE_HOUR);
    return target;
  }
}
