package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.NAME;
import static dev.mover.gateway.FakeCluster.RESOURCE_ID;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.ReadGrant;
import dev.mover.protocol.Route;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.time.Conditions;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of the cache, a follower and the leader supplies a streamed read. */
final class SharedReadTest extends GitServiceFixture {
  private static final String WANT = "0032want " + "1".repeat(40) + "\n";
  private static final String CLONE = WANT + "00000009done\n";
  private static final String CLONE_BY_REF = WANT + "0014deepen-not main\n00000009done\n";
  private static final String LINES = "0008NAK\n";

  private final AtomicInteger responseCount = new AtomicInteger();
  private final AtomicInteger admissionCount = new AtomicInteger();
  private final ReadGrant.Builder grant =
      ReadGrant.newBuilder().setHistoryId(7).setVersion(5).setResponseBaseVersion(2);
  private volatile String padding = "";

  @BeforeEach
  void scriptStorage() {
    for (ScriptedNamespace namespace : List.of(cluster.source, cluster.destination)) {
      namespace.admissionReply =
          () -> {
            admissionCount.incrementAndGet();
            return AccessResponse.newBuilder()
                .setStatus(AccessResponse.Status.OK)
                .setGrant(grant)
                .build();
          };
      namespace.readResponse =
          output ->
              output.write(createResponse(responseCount.incrementAndGet()).getBytes(ISO_8859_1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 100})
  void servesAnEqualCloneFromTheCacheUntilItsBaseVersionRises(int packetCount) throws Exception {
    padding = ("ea60\1" + "x".repeat(59_995)).repeat(packetCount);
    startListener(8 << 20, 64 << 20, Duration.ofSeconds(60), 100);

    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));
    grant.setVersion(9).setResponseBaseVersion(5);
    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));
    grant.setResponseBaseVersion(6);
    assertThat(fetch(CLONE)).isEqualTo(createResponse(2));
    assertThat(fetch(CLONE)).isEqualTo(createResponse(2));
  }

  @Test
  void requestThatNamesARefNeedsTheSameVersion() throws Exception {
    assertThat(fetch(CLONE_BY_REF)).isEqualTo(createResponse(1));
    assertThat(fetch(CLONE_BY_REF)).isEqualTo(createResponse(1));
    grant.setVersion(6);

    assertThat(fetch(CLONE_BY_REF)).isEqualTo(createResponse(2));
  }

  @Test
  void refListingNeedsTheSameVersion() throws Exception {
    String listing = "0014command=ls-refs\n0001" + "0011ref-prefix x\n".repeat(100) + "0000";
    assertThat(fetch(listing)).isEqualTo(createResponse(1));
    assertThat(fetch(listing)).isEqualTo(createResponse(1));
    grant.setVersion(6);

    assertThat(fetch(listing)).isEqualTo(createResponse(2));
  }

  @Test
  void anotherRequestHistoryEpochOrVisibilityMissesTheCache() throws Exception {
    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));

    assertThat(fetch(CLONE.replace('1', '2'))).isEqualTo(createResponse(2));
    assertThat(sendRequest(createFetch(CLONE).header("Git-Protocol", "version=2")).body())
        .isEqualTo(createResponse(3));
    String reader = tokens.encodeToken(Claims.create(Scope.READ, RESOURCE_ID, Claims.NO_EXPIRY));
    assertThat(
            sendRequest(createFetch(CLONE).setHeader("Authorization", "Bearer " + reader)).body())
        .isEqualTo(createResponse(4));
    grant.setHistoryId(8);
    assertThat(fetch(CLONE)).isEqualTo(createResponse(5));
    cluster.advanceRoute(RESOURCE_ID, Route.newBuilder().setNamespace("ns-2").setEpoch(2).build());
    assertThat(fetch(CLONE)).isEqualTo(createResponse(6));
  }

  @Test
  void cachedResponseNeedsAuthorizationAndAdmission() throws Exception {
    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));
    String other = tokens.encodeToken(Claims.create(Scope.ADMIN, "b".repeat(32), Claims.NO_EXPIRY));

    assertThat(
            sendRequest(createFetch(CLONE).setHeader("Authorization", "Bearer " + other))
                .statusCode())
        .isIn(403, 404);
    cluster.source.admissionReply = ScriptedNamespace.replyWith(AccessResponse.Status.CLOSED, 6);
    assertThat(sendRequest(createFetch(CLONE)).statusCode()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0013ERR not our ref", LINES + "0009\1PACK000b\3error\n0000", LINES})
  void responseWithoutAWholePackIsNotCached(String failure) throws Exception {
    cluster.source.readResponse = output -> output.write(failure.getBytes(ISO_8859_1));
    assertThat(fetch(CLONE)).isEqualTo(failure);
    scriptStorage();

    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));
  }

  @Test
  void concurrentClonesShareOneResponse() throws Exception {
    CountDownLatch release = blockFirstResponse(/* fails= */ false);

    assertThat(fetchConcurrently(release)).containsOnly(createResponse(1));
    assertThat(cluster.source.reads).hasSize(1);
  }

  @Test
  void waitingCloneTakesOverFromOneThatFails() throws Exception {
    CountDownLatch release = blockFirstResponse(/* fails= */ true);

    assertThat(fetchConcurrently(release))
        .filteredOn(createResponse(2)::equals)
        .as("every response but that of the failed request")
        .hasSize(7);
  }

  @Test
  void pushEvictsCachedResponsesFromTheSpool() throws Exception {
    startListener(/* memoryBytes= */ 1 << 20, 4 << 20, Duration.ofSeconds(60), 100);
    padding = ("ea60\1" + "x".repeat(59_995)).repeat(40);
    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));
    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));

    assertThat(sendRequest(createPush(createPushBody(3 << 20))).body())
        .contains("ok refs/heads/main");
    assertThat(fetch(CLONE)).isEqualTo(createResponse(2));
  }

  @Test
  void followerServesAReadOnlyWhileTheLeaderIsBusy() throws Exception {
    grant.addFollowerAddresses(cluster.destination.getAddress());
    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));
    assertThat(cluster.destination.reads).isEmpty();

    grant.setLeaderReadCount(1).setVersion(6).setResponseBaseVersion(6);
    assertThat(fetch(CLONE)).isEqualTo(createResponse(2));
    assertThat(cluster.destination.reads)
        .singleElement()
        .satisfies(read -> assertThat(read.getGrant().getVersion()).isEqualTo(6))
        .satisfies(read -> assertThat(read.getGrant().getHistoryId()).isEqualTo(7));
  }

  @ParameterizedTest
  @ValueSource(strings = {"refuses", "lags", "is silent", "is damaged", "exits"})
  void leaderServesTheReadOfAFollowerThat(String failure) throws Exception {
    ScriptedNamespace follower = cluster.destination;
    CountDownLatch release = new CountDownLatch(1);
    closer.register(release::countDown);
    switch (failure) {
      case "refuses" ->
          follower.setReplies(ScriptedNamespace.replyWith(AccessResponse.Status.MOVED, 5));
      case "lags" ->
          follower.setReplies(ScriptedNamespace.failWith(RpcException.Status.UNAVAILABLE));
      case "is silent" ->
          follower.setReplies(
              () -> {
                Uninterruptibles.awaitUninterruptibly(release);
                return AccessResponse.getDefaultInstance();
              });
      default -> {}
    }
    follower.readResponse =
        output -> {
          if (failure.equals("exits")) {
            output.write((LINES + "0009\1PACK").getBytes(ISO_8859_1));
            output.flush();
            follower.close();
          }
          throw new RpcException(RpcException.Status.CORRUPT, "scripted failure");
        };
    grant.addFollowerAddresses(follower.getAddress()).setLeaderReadCount(1);

    assertThat(fetch(CLONE)).isEqualTo(createResponse(1));
    assertThat(follower.reads).hasSize(1);
    grant.setVersion(6).setResponseBaseVersion(6);
    assertThat(fetch(CLONE)).isEqualTo(createResponse(2));
    if (failure.equals("lags") || failure.equals("is silent")) {
      assertThat(follower.reads).as("the reads of an excluded follower").hasSize(1);
    }
  }

  private CountDownLatch blockFirstResponse(boolean fails) {
    CountDownLatch release = new CountDownLatch(1);
    cluster.source.readResponse =
        output -> {
          int responseIndex = responseCount.incrementAndGet();
          Uninterruptibles.awaitUninterruptibly(release);
          if (fails && responseIndex == 1) {
            throw new RpcException(RpcException.Status.INVALID, "scripted failure");
          }
          output.write(createResponse(responseIndex).getBytes(ISO_8859_1));
        };
    return release;
  }

  private List<String> fetchConcurrently(CountDownLatch release) {
    List<CompletableFuture<HttpResponse<String>>> responses =
        Stream.generate(() -> client.sendAsync(createFetch(CLONE).build(), BodyHandlers.ofString()))
            .limit(8)
            .toList();
    Conditions.waitUntil(() -> admissionCount.get() == 8, Duration.ofMinutes(1));
    release.countDown();
    return responses.stream().map(response -> response.join().body()).toList();
  }

  private String createResponse(int index) {
    return LINES + "000a\1PACK" + index + padding + "0000";
  }

  private String fetch(String request) throws IOException, InterruptedException {
    return client
        .send(createFetch(request).build(), BodyHandlers.ofString())
        .body()
        .replace("0005\1", "");
  }

  private HttpRequest.Builder createFetch(String request) {
    return createRequest(NAME + ".git/git-upload-pack")
        .header("Content-Type", "application/x-git-upload-pack-request")
        .POST(BodyPublishers.ofString(request, ISO_8859_1));
  }
}
