package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Tokens;
import dev.mover.gateway.http.HttpListener;
import dev.mover.gateway.push.PreReceiveWebhook;
import dev.mover.gateway.push.PushAdmission;
import dev.mover.gateway.routing.Router;
import dev.mover.gateway.smarthttp.GitService;
import dev.mover.gateway.smarthttp.PushHandler;
import dev.mover.gateway.smarthttp.RepositoryWriter;
import dev.mover.gateway.smarthttp.SpoolFactory;
import dev.mover.runtime.memory.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A real listener and router in front of scripted storage. */
abstract class GitServiceFixture {
  static final int MAX_PUSH_BYTES = 4 << 20;
  static final Authors AUTHORS = new Authors(() -> true);
  static final String ADVERTISEMENT = "/info/refs?service=git-upload-pack";

  final Closer closer = Closer.create();
  final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  FakeCluster cluster;
  Tokens tokens;
  PreReceiveWebhook webhook;
  int port;

  @BeforeEach
  void startGateway() throws IOException {
    cluster = new FakeCluster();
    tokens = new Tokens(cluster.secret);
    startListener(8 << 20, 8 << 20, Duration.ofSeconds(60), 100);
  }

  @AfterEach
  void stopGateway() throws IOException {
    client.shutdownNow();
    closer.close();
    cluster.close();
  }

  void startListener(long memoryBytes, long diskBytes, Duration holdTimeout, int maxRequestCount)
      throws IOException {
    Path directory = Files.createTempDirectory("spool");
    closer.register(() -> Files.delete(directory)); // Fails if a spool file remains.
    SpoolFactory spools = new SpoolFactory(directory, new MemoryBudget(4 * memoryBytes), diskBytes);
    Router router = cluster.createRouter(holdTimeout);
    GitService service =
        new GitService(
            new Authenticator(tokens, cluster, InstantSource.system()),
            new Authorizer(cluster),
            router,
            spools,
            new PushHandler(
                closer.register(
                    new RepositoryWriter(
                        router, new Authorizer(cluster), new PushAdmission(AUTHORS, webhook))),
                spools,
                MAX_PUSH_BYTES),
            maxRequestCount);
    port =
        closer
            .register(
                HttpListener.start(
                    HostAndPort.fromParts("127.0.0.1", 0),
                    null,
                    List.of(service),
                    MemoryBudget.PROCESS))
            .getPort();
  }

  int getStatus(String name, String authorization) throws Exception {
    return sendRequest(
            createRequest(name + ADVERTISEMENT).setHeader("Authorization", authorization))
        .statusCode();
  }

  HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), BodyHandlers.ofString());
  }

  HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/" + path))
        .header("Authorization", "Bearer " + tokens.issueAdmin());
  }

  HttpRequest.Builder createPush(byte[] body) {
    return createRequest(NAME + ".git/git-receive-pack")
        .header("Content-Type", "application/x-git-receive-pack-request")
        .POST(BodyPublishers.ofByteArray(body));
  }

  HttpRequest.Builder createChunkedPush(byte[] body) {
    return createPush(body)
        .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)));
  }

  /** Returns one command followed by random bytes instead of a pack. */
  static byte[] createPushBody(int sizeBytes) {
    String command =
        "0".repeat(40) + " " + "1".repeat(40) + " refs/heads/main\0report-status side-band-64k";
    byte[] body = new byte[sizeBytes];
    new Random(1).nextBytes(body);
    return ByteBuffer.wrap(body)
        .put("%04x%s0000".formatted(command.length() + 4, command).getBytes(UTF_8))
        .array();
  }

  static byte[] compressBody(byte[] body) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(body);
    }
    return compressed.toByteArray();
  }
}
