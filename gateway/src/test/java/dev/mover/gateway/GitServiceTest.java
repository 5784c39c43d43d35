package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.NAME;
import static dev.mover.gateway.FakeCluster.RESOURCE_ID;
import static dev.mover.gateway.ScriptedNamespace.replyWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.ResourceKind;
import dev.mover.rpc.client.RpcClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Smart HTTP through a real listener and router, against scripted storage. */
class GitServiceTest extends GitServiceFixture {
  @Test
  void servesANameWithOrWithoutSuffixInAnyLetterCase() throws Exception {
    cluster.source.readResponse = output -> output.write("refs".getBytes(UTF_8));
    cluster.addResource("b".repeat(32), "api/v1/moves", ResourceKind.REPOSITORY);

    for (String name : List.of("acme/web.git", "acme/web", "ACME/Web.git", "api/v1/moves")) {
      HttpResponse<String> response = sendRequest(createRequest(name + ADVERTISEMENT));
      assertThat(response.body()).isEqualTo("refs");
      assertThat(response.headers().firstValue("Content-Type"))
          .contains("application/x-git-upload-pack-advertisement");
    }
  }

  @Test
  void acceptsTheTokenAsBasicPasswordOrUserName() throws Exception {
    for (String credentials : List.of("user:" + tokens.issueAdmin(), tokens.issueAdmin() + ":")) {
      String header = "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
      assertThat(getStatus(NAME, header)).isEqualTo(200);
    }
    for (String header : List.of("Basic !", "Basic Og==", "Bearer", "Digest x")) {
      assertThat(getStatus(NAME, header)).isEqualTo(401);
    }
  }

  @Test
  void revealsNoNameToATokenThatDoesNotCoverIt() throws Exception {
    String header =
        "Bearer "
            + tokens.encodeToken(Claims.create(Scope.ADMIN, "b".repeat(32), Claims.NO_EXPIRY));
    cluster.addResource("b".repeat(32), "acme/other", ResourceKind.REPOSITORY);

    for (String name : List.of(NAME, "acme/absent")) {
      assertThat(getStatus(name, "Bearer invalid")).isEqualTo(401);
      assertThat(getStatus(name, header)).isEqualTo(404);
    }
  }

  @Test
  void limitsAPrefixTokenToTheNamesBelowItsPrefix() throws Exception {
    String header =
        "Bearer " + tokens.encodeToken(Claims.create(Scope.READ, "ACME/*", Claims.NO_EXPIRY));
    cluster.addResource("b".repeat(32), "acme/team/api", ResourceKind.REPOSITORY);
    cluster.addResource("c".repeat(32), "acme-labs/web", ResourceKind.REPOSITORY);
    cluster.addResource("d".repeat(32), "acme", ResourceKind.REPOSITORY);

    assertThat(getStatus(NAME, header)).isEqualTo(200);
    assertThat(getStatus("acme/team/api", header)).isEqualTo(200);
    assertThat(getStatus("acme-labs/web", header)).isEqualTo(404);
    assertThat(getStatus("acme", header)).isEqualTo(404);

    cluster.addResource(RESOURCE_ID, "other/web", ResourceKind.REPOSITORY);
    assertThat(getStatus("other/web", header)).isEqualTo(404);
  }

  @Test
  void acceptsNoTokenBeforeRevocationsAreLoaded() throws Exception {
    cluster.loaded = false;

    assertThat(getStatus(NAME, "Bearer " + tokens.issueAdmin())).isEqualTo(503);
  }

  @Test
  void refusesARevokedToken() throws Exception {
    Claims claims = Claims.create(Scope.READ, RESOURCE_ID, Claims.NO_EXPIRY);
    String header = "Bearer " + tokens.encodeToken(claims);

    assertThat(getStatus(NAME, header)).isEqualTo(200);
    cluster.revokedTokenIds.add(claims.tokenId());
    assertThat(getStatus(NAME, header)).isEqualTo(401);
  }

  @Test
  void refusesATokenWithARevokedIndirectIssuer() throws Exception {
    Claims root = Claims.create(Scope.ADMIN, Claims.ALL_RESOURCES, Claims.NO_EXPIRY);
    Claims revoked = root.deriveToken(Scope.ADMIN, Claims.ALL_RESOURCES, Long.MAX_VALUE);
    Claims sibling = root.deriveToken(Scope.READ, RESOURCE_ID, Long.MAX_VALUE);
    Claims descendant =
        revoked
            .deriveToken(Scope.ADMIN, Claims.ALL_RESOURCES, Long.MAX_VALUE)
            .deriveToken(Scope.READ, RESOURCE_ID, Long.MAX_VALUE);
    String header = "Bearer " + tokens.encodeToken(descendant);

    assertThat(getStatus(NAME, header)).isEqualTo(200);
    cluster.revokedTokenIds.add(revoked.tokenId());
    assertThat(getStatus(NAME, header)).isEqualTo(401);
    assertThat(getStatus(NAME, "Bearer " + tokens.encodeToken(sibling))).isEqualTo(200);
  }

  @Test
  void answersTheProbeWithoutStorage() throws Exception {
    HttpResponse<String> response = sendRequest(createPush("0000".getBytes(UTF_8)));

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).isEmpty();
    assertThat(cluster.source.writes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "8388608,200",
    "8388608,1048575",
    "8388608,1048576",
    "8388608,3000000",
    "0,200",
    "0,3000000"
  })
  void replaysPlainChunkedAndGzipBodiesUnchanged(long memoryBytes, int sizeBytes) throws Exception {
    startListener(memoryBytes, MAX_PUSH_BYTES, Duration.ofSeconds(60), 100);
    byte[] body = createPushBody(sizeBytes);
    Claims claims =
        Claims.create(Scope.WRITE, RESOURCE_ID, Claims.NO_EXPIRY).withSubject("s".repeat(255));
    ByteString.Output expected = ByteString.newOutput();
    GitRequests.encodePush(AUTHORS.createAuthor(claims), output -> output.write(body))
        .writeTo(expected);

    for (HttpRequest.Builder request :
        List.of(
            createPush(body),
            createChunkedPush(body),
            createPush(compressBody(body)).header("Content-Encoding", "gzip"))) {
      cluster.source.setReplies(
          replyWith(AccessResponse.Status.RETRY, 1), replyWith(AccessResponse.Status.OK, 2));
      request.setHeader("Authorization", "Bearer " + tokens.encodeToken(claims));
      assertThat(sendRequest(request).body()).contains("ok refs/heads/main");
    }

    assertThat(cluster.source.bodies.stream().map(expected.toByteString()::equals))
        .hasSize(6)
        .containsOnly(true);
  }

  @Test
  void forwardsNoTruncatedOrMalformedBody() throws Exception {
    byte[] compressed = compressBody(createPushBody(5000));

    for (HttpRequest.Builder request :
        List.of(
            createPush(Arrays.copyOf(compressed, 3000)).header("Content-Encoding", "gzip"),
            createPush(createPushBody(200)).header("Content-Encoding", "gzip"),
            createPush("not a push".getBytes(UTF_8)))) {
      assertThat(sendRequest(request).statusCode()).isEqualTo(400);
    }
    assertThat(cluster.source.writes).isEmpty();
  }

  @Test
  void rejectsEachRefOfAnOversizedPushAndReleasesItsSpace() throws Exception {
    byte[] body = createPushBody(MAX_PUSH_BYTES + 1);

    for (int index = 0; index < 4; index++) {
      for (HttpRequest.Builder request : List.of(createPush(body), createChunkedPush(body))) {
        assertThat(sendRequest(request).body())
            .contains("ng refs/heads/main the request exceeds the size limit");
      }
    }

    assertThat(cluster.source.writes).isEmpty();
    assertThat(sendRequest(createPush(createPushBody(MAX_PUSH_BYTES))).body())
        .contains("ok refs/heads/main");
  }

  @Test
  void rejectsAPushWhenTheSpoolIsFull() throws Exception {
    startListener(8 << 20, 1000, Duration.ofSeconds(60), 100);

    assertThat(sendRequest(createPush(createPushBody(2 << 20))).body())
        .contains("ng refs/heads/main", "gateway.maxSpoolSize");
  }

  @Test
  void rejectsEachRefWithARetryMessageWhenTheHoldTimesOut() throws Exception {
    startListener(8 << 20, 0, Duration.ofMillis(500), 100);
    cluster.source.setReplies(replyWith(AccessResponse.Status.RETRY, 1));

    HttpResponse<String> response = sendRequest(createPush(createPushBody(200)));

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).contains("ng refs/heads/main timed out, please retry");
  }

  @Test
  void reportsAnInvalidPackAsAnUnpackError() throws Exception {
    cluster.source.setReplies(replyWith(AccessResponse.Status.INVALID, 1));

    assertThat(sendRequest(createPush(createPushBody(200))).body())
        .contains("unpack ", "ng refs/heads/main")
        .doesNotContain("unpack ok");
  }

  @Test
  void sendsKeepalivesOnAHeldPushAndServesOtherRepositories() throws Exception {
    startListener(8 << 20, 0, Duration.ofSeconds(60), 4);
    cluster.addResource("b".repeat(32), "acme/other", ResourceKind.REPOSITORY);
    ScriptedNamespace.Reply success = replyWith(AccessResponse.Status.OK, 1);
    CompletableFuture<AccessResponse> heldResponse = new CompletableFuture<>();
    cluster.source.setReplies(heldResponse::join, success);

    try (InputStream report =
        client.send(createPush(createPushBody(200)).build(), BodyHandlers.ofInputStream()).body()) {
      assertThat(report.readNBytes(5)).asString(UTF_8).isEqualTo("0005\1");
      assertThat(getStatus(NAME, "Bearer " + tokens.issueAdmin())).isEqualTo(503);
      assertThat(getStatus("acme/other", "Bearer " + tokens.issueAdmin())).isEqualTo(200);
      heldResponse.complete(success.produceResponse());
      assertThat(report.readAllBytes()).asString(UTF_8).contains("ok refs/heads/main");
    }
  }

  @Test
  void abortsTheConnectionIfStorageFailsWithinAResponse() throws Exception {
    cluster.source.readResponse =
        output -> {
          output.write(new byte[RpcClient.MAX_MULTIPLEXED_BODY_BYTES + 100_000]);
          output.flush();
          throw new IOException("scripted failure");
        };

    // A pack without a side band is passed on as it arrives, and an advertisement is withheld.
    assertThatThrownBy(
            () ->
                sendRequest(
                    createRequest(NAME + "/git-upload-pack")
                        .header("Content-Type", "application/x-git-upload-pack-request")
                        .POST(BodyPublishers.ofString("0000"))))
        .isInstanceOf(IOException.class);
    assertThat(sendRequest(createRequest(NAME + ADVERTISEMENT)).statusCode()).isBetween(500, 599);
  }
}
