package dev.mover.gateway;

import static dev.mover.gateway.FakeCluster.RESOURCE_ID;
import static dev.mover.gateway.ScriptedNamespace.failWith;
import static dev.mover.gateway.ScriptedNamespace.replyWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.AccessResponse.Status;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.time.Conditions;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.access.WriteCredentials;
import dev.mover.storage.spi.AccessException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterTest {
  private static final Duration LONG_HOLD = Duration.ofSeconds(60);
  private static final Duration SHORT_HOLD = Duration.ofSeconds(1);
  private static final ByteString BODY = ByteString.copyFromUtf8("body");
  private static final Route DESTINATION =
      Route.newBuilder().setNamespace("ns-2").setEpoch(2).build();
  private static final CopyRecord SEALED =
      CopyRecord.newBuilder()
          .setState(CopyState.SEALED)
          .setVersion(7)
          .setDigest(ByteString.copyFromUtf8("sealed"))
          .setSuccessor(DESTINATION)
          .build();
  private static final CopyRecord STAGING =
      CopyRecord.newBuilder()
          .setState(CopyState.STAGING)
          .setVersion(6)
          .setDigest(ByteString.copyFromUtf8("staged"))
          .build();

  private FakeCluster cluster;
  private Router router;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeCluster();
    router = cluster.createRouter(LONG_HOLD);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void replaysOneRequestThroughElectionPauseAndCutover() throws IOException {
    cluster.source.setReplies(
        failWith(RpcException.Status.NOT_LEADER),
        failWith(RpcException.Status.INTERNAL),
        replyWith(Status.RETRY, 7),
        replyWith(Status.MOVED, SEALED));

    sendWrite();

    WriteRequest last = cluster.destination.writes.getFirst();
    assertThat(last.getCredential().getCopy().getEpoch()).isEqualTo(2);
    assertThat(new WriteCredentials(cluster.secret).isAuthentic(last.getCredential())).isTrue();
    assertThat(last.getKnownVersion()).isZero();
    assertThat(cluster.source.writes)
        .hasSize(4)
        .extracting(WriteRequest::getRequestId)
        .containsOnly(last.getRequestId());
    assertThat(cluster.destination.bodies).containsExactly(BODY);
    assertThat(cluster.findRoute(RESOURCE_ID)).contains(DESTINATION);
  }

  @Test
  void connectsToTheDestinationOfAPinnedCopyBeforeItsCutover() throws Exception {
    cluster.source.setReplies(
        replyWith(Status.OK, CopyRecord.newBuilder().setPinNamespace("ns-2").build()));

    sendWrite();

    assertThat(cluster.destination.recordQueries.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    assertThat(cluster.destination.writes).isEmpty();
  }

  @Test
  void writeAfterARecoveryNamesNoVersionOfTheLostCopy() throws IOException {
    cluster.source.setReplies(replyWith(Status.OK, 100));
    sendWrite();
    cluster.advanceRoute(RESOURCE_ID, DESTINATION);
    cluster.destination.versionReply = replyWith(Status.RECEIPT_EVICTED, 10);
    cluster.destination.setReplies(replyWith(Status.OK, 11));

    sendWrite();
    sendWrite();

    assertThat(cluster.destination.writes)
        .extracting(WriteRequest::getKnownVersion)
        .containsExactly(10L, 11L);
  }

  @Test
  void writeHeldAcrossARecoveryContinuesWithTheLowerVersion() throws IOException {
    cluster.source.versionReply = replyWith(Status.RECEIPT_EVICTED, 100);
    cluster.source.setReplies(
        () -> {
          cluster.advanceRoute(RESOURCE_ID, DESTINATION);
          return failWith(RpcException.Status.INTERNAL).produceResponse();
        });
    cluster.destination.setReplies(replyWith(Status.RECEIPT_EVICTED, 10), replyWith(Status.OK, 11));

    sendWrite();

    assertThat(cluster.destination.writes)
        .extracting(WriteRequest::getKnownVersion)
        .containsExactly(100L, 10L);
  }

  @Test
  void followsAMoveBackToTheFirstNamespace() throws IOException {
    Route returned = Route.newBuilder().setNamespace("ns-1").setEpoch(3).build();
    cluster.source.setReplies(replyWith(Status.MOVED, SEALED), replyWith(Status.OK, 8));
    cluster.destination.setReplies(
        replyWith(Status.MOVED, SEALED.toBuilder().setSuccessor(returned).build()));

    sendWrite();

    assertThat(cluster.source.writes)
        .extracting(write -> write.getCredential().getCopy().getEpoch())
        .containsExactly(1L, 3L);
  }

  @Test
  void activatesTheDestinationWithTheSealedVersionAndDigest() throws IOException {
    cluster.source.setReplies(replyWith(Status.MOVED, SEALED));
    cluster.destination.setReplies(replyWith(Status.NOT_ACTIVE, STAGING), replyWith(Status.OK, 8));

    sendWrite();

    NamespaceCommand command = cluster.destination.commands.getFirst();
    assertThat(command.getCopy().getEpoch()).isEqualTo(2);
    assertThat(command.getActivate().getVersion()).isEqualTo(SEALED.getVersion());
    assertThat(command.getActivate().getDigest()).isEqualTo(SEALED.getDigest());
  }

  @Test
  void returnsToASourceThatHasLostItsSealAndDiscardedTheDestination() throws IOException {
    cluster.source.setReplies(replyWith(Status.MOVED, SEALED), replyWith(Status.OK, 8));
    cluster.destination.setReplies(
        replyWith(Status.NOT_ACTIVE, STAGING.toBuilder().setState(CopyState.DELETED).build()));

    sendWrite();

    assertThat(cluster.source.bodies).containsExactly(BODY, BODY);
    assertThat(cluster.findRoute(RESOURCE_ID).orElseThrow().getEpoch()).isEqualTo(1);
  }

  @Test
  void doesNotActivateWithoutASealedSource() throws IOException {
    cluster.source.setReplies(replyWith(Status.NOT_ACTIVE, STAGING), replyWith(Status.OK, 8));

    sendWrite();

    assertThat(cluster.source.commands).isEmpty();
  }

  @Test
  void doesNotCacheADestinationThatHasNotAnswered() {
    router = cluster.createRouter(SHORT_HOLD);
    cluster.source.setReplies(replyWith(Status.MOVED, SEALED));
    cluster.destination.close();

    assertThatThrownBy(this::sendWrite).isInstanceOf(AccessException.class);
    assertThat(cluster.findRoute(RESOURCE_ID).orElseThrow().getEpoch()).isEqualTo(1);
  }

  @Test
  void switchesToANewerRouteWhileTheSourceIsUnavailable() throws IOException {
    cluster.source.setReplies(
        () -> {
          cluster.advanceRoute(RESOURCE_ID, DESTINATION);
          throw RpcException.notLeader(null);
        });

    sendWrite();

    assertThat(cluster.destination.bodies).containsExactly(BODY);
  }

  @Test
  void sendsTheVersionOfEarlierResponsesWithANewRequestId() throws IOException {
    cluster.source.setReplies(replyWith(Status.OK, 40), replyWith(Status.OK, 41));

    router.read(RESOURCE_ID, 0, output -> {}).close();
    sendWrite();
    sendWrite();

    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getKnownVersion)
        .containsExactly(40L, 41L);
    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getRequestId)
        .doesNotHaveDuplicates();
  }

  @Test
  void asksForTheVersionBeforeAnAttemptThatMayBeApplied() throws IOException {
    cluster.source.versionReply =
        () -> {
          cluster.source.versionReply = replyWith(Status.RECEIPT_EVICTED, 90);
          return failWith(RpcException.Status.INTERNAL).produceResponse();
        };
    cluster.source.setReplies(failWith(RpcException.Status.INTERNAL), replyWith(Status.OK, 91));

    sendWrite();

    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getKnownVersion)
        .containsExactly(90L, 90L);
  }

  @Test
  void raisesTheKnownVersionIfNoAttemptMayHaveApplied() throws IOException {
    cluster.source.setReplies(
        failWith(RpcException.Status.NOT_LEADER),
        replyWith(Status.RECEIPT_EVICTED, 90),
        replyWith(Status.OK, 91));

    sendWrite();

    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getKnownVersion)
        .containsExactly(0L, 0L, 90L);
  }

  @Test
  void raisesTheKnownVersionAfterAnAttemptWhoseBodyWasCutOff() throws IOException {
    cluster.source.setReplies(replyWith(Status.RECEIPT_EVICTED, 90), replyWith(Status.OK, 91));
    AtomicBoolean hasFailed = new AtomicBoolean();

    var _ =
        router.writeWithAllowance(
            RESOURCE_ID,
            output -> {
              if (!hasFailed.getAndSet(true)) {
                throw new RpcException(RpcException.Status.DISCONNECTED, "scripted failure");
              }
              BODY.writeTo(output);
            },
            Duration.ZERO);

    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getKnownVersion)
        .containsExactly(0L, 90L);
  }

  @Test
  void replaysWithTheKnownVersionOfAReportOfProgress() throws IOException {
    cluster.source.setReplies(
        () -> AccessResponse.newBuilder().setWorkMillis(1).setKnownVersion(90).build(),
        failWith(RpcException.Status.INTERNAL),
        replyWith(Status.OK, 91));

    sendWrite();

    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getKnownVersion)
        .containsExactly(0L, 90L);
  }

  @ParameterizedTest
  @CsvSource({"CLOSED,NOT_FOUND", "FENCED,FENCED", "INVALID,INVALID"})
  void reportsADefiniteRefusal(Status status, FailureReason expected) {
    cluster.source.setReplies(replyWith(status, 1));

    assertWriteFails(expected);
    assertThat(cluster.source.writes).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "CLOSED,UNKNOWN_OUTCOME",
    "INVALID,UNKNOWN_OUTCOME",
    "RECEIPT_EVICTED,UNKNOWN_OUTCOME",
    "FENCED,FENCED"
  })
  void keepsAnUnknownOutcomeAcrossCutoverUnlessFenced(Status status, FailureReason expected) {
    cluster.source.setReplies(
        failWith(RpcException.Status.INTERNAL), replyWith(Status.MOVED, SEALED));
    cluster.destination.setReplies(replyWith(status, 90), replyWith(Status.OK, 91));

    assertWriteFails(expected);
    assertThat(cluster.destination.writes).hasSize(1);
  }

  @Test
  void timesOutAsUnavailableIfNothingWasSent() {
    router = cluster.createRouter(SHORT_HOLD);
    cluster.source.close();

    assertWriteFails(FailureReason.UNAVAILABLE);
  }

  @Test
  void timesOutAsUnknownIfAnAttemptIsUnanswered() {
    router = cluster.createRouter(SHORT_HOLD);
    CompletableFuture<AccessResponse> response = new CompletableFuture<>();
    cluster.source.setReplies(response::join);

    assertWriteFails(FailureReason.UNKNOWN_OUTCOME);
    response.complete(AccessResponse.getDefaultInstance());
  }

  @Test
  void doesNotCountTheTransferOfALargeBodyAsHoldTime() throws IOException {
    cluster.source.setReplies(
        () -> {
          Uninterruptibles.sleepUninterruptibly(SHORT_HOLD.multipliedBy(2));
          return replyWith(Status.MOVED, SEALED).produceResponse();
        });

    cluster.createRouter(SHORT_HOLD).writeWithAllowance(RESOURCE_ID, BODY::writeTo, LONG_HOLD);

    assertThat(cluster.destination.bodies).containsExactly(BODY);
  }

  @Test
  void reissuesAnExpiredCredentialByTheStorageClock() throws IOException {
    long storageTimeMillis = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
    cluster.source.setReplies(
        () ->
            AccessResponse.newBuilder()
                .setStatus(Status.RETRY)
                .setTimeMillis(storageTimeMillis)
                .build(),
        replyWith(Status.OK, 1));

    sendWrite();

    assertThat(cluster.source.writes.getLast().getCredential().getExpiresAtMillis())
        .isGreaterThan(storageTimeMillis);
  }

  @Test
  void readsFromTheDestinationAfterCutover() throws IOException {
    cluster.source.setReplies(
        failWith(RpcException.Status.INTERNAL), replyWith(Status.MOVED, SEALED));
    cluster.destination.readResponse = BODY::writeTo;

    try (InputStream response = router.read(RESOURCE_ID, 0, output -> {})) {
      assertThat(ByteString.readFrom(response)).isEqualTo(BODY);
    }
  }

  @ParameterizedTest
  @CsvSource({"OVERLOADED", "NOT_LEADER"})
  void aRefusingNamespaceReceivesFewerAttemptsThanRequestsAreHeld(RpcException.Status status) {
    router = cluster.createRouter(SHORT_HOLD);
    cluster.source.setReplies(failWith(status));
    AtomicInteger refusedVersionRequestCount = new AtomicInteger();
    if (status == RpcException.Status.NOT_LEADER) {
      // Only a leader answers a version request, and each answer shows that one is available.
      cluster.source.versionReply =
          () -> {
            refusedVersionRequestCount.incrementAndGet();
            return failWith(status).produceResponse();
          };
    }

    List<CompletableFuture<ByteString>> writes = startWrites(2000);

    assertThat(writes)
        .allSatisfy(
            write -> assertThatThrownBy(write::join).hasCauseInstanceOf(AccessException.class));
    assertThat(cluster.source.writes.size() + refusedVersionRequestCount.get())
        .isPositive()
        .isLessThan(writes.size() / 2);
  }

  @Test
  void queuedRequestsFollowANewerRouteWhileTheSourceIsStalled() {
    CompletableFuture<AccessResponse> stalledResponse = new CompletableFuture<>();
    cluster.source.setReplies(stalledResponse::join);
    List<CompletableFuture<ByteString>> writes = startWrites(100);
    Conditions.waitUntil(() -> !cluster.source.writes.isEmpty(), LONG_HOLD);

    cluster.advanceRoute(RESOURCE_ID, DESTINATION);

    // At most 64 writes of one repository are in flight.
    Conditions.waitUntil(() -> cluster.destination.writes.size() >= 36, LONG_HOLD);
    assertThat(cluster.destination.writes).hasSizeGreaterThanOrEqualTo(36);
    stalledResponse.complete(
        AccessResponse.newBuilder().setStatus(Status.MOVED).setRecord(SEALED).build());
    writes.forEach(CompletableFuture::join);
    assertThat(cluster.destination.writes).hasSameSizeAs(writes);
  }

  @Test
  void waitsBeyondTheHoldTimeoutWhileStorageReportsProgress() throws IOException {
    router = cluster.createRouter(Duration.ofSeconds(2));
    ScriptedNamespace.Reply[] script = new ScriptedNamespace.Reply[27];
    Arrays.setAll(
        script,
        index ->
            () -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
              return AccessResponse.newBuilder().setWorkMillis(200L * (index + 1)).build();
            });
    script[25] = replyWith(Status.MOVED, SEALED);
    script[26] = replyWith(Status.INVALID, 0);
    cluster.source.setReplies(script);

    sendWrite();

    assertThat(cluster.source.writes).hasSize(1);
    assertThat(cluster.source.writes.getFirst().getTimeoutMillis()).isBetween(1L, 2000L);
    assertThat(cluster.destination.bodies).containsExactly(BODY);
  }

  @Test
  void repeatsASlowMultiplexedWriteAsAStream() {
    cluster.source.setReplies(
        () -> AccessResponse.newBuilder().setStatus(Status.RETRY).setNeedsStream(true).build(),
        () -> AccessResponse.newBuilder().setWorkMillis(1000).build(),
        replyWith(Status.OK, 1));

    startWrites(1).getFirst().join();

    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getAcceptsProgress)
        .containsExactly(false, true);
    assertThat(cluster.source.writes)
        .extracting(WriteRequest::getRequestId)
        .containsOnly(cluster.source.writes.getFirst().getRequestId());
    assertThat(cluster.source.bodies).containsExactly(BODY, BODY);
  }

  @Test
  void writeReportsItsWaitForOverlappingWrites() throws IOException {
    router.write(
        RESOURCE_ID,
        WriterFence.getDefaultInstance(),
        BODY::writeTo,
        Deadline.NONE,
        Duration.ofMillis(1500));

    assertThat(cluster.source.writes.getFirst().getOverlapWaitMillis()).isEqualTo(1500);
  }

  private List<CompletableFuture<ByteString>> startWrites(int count) {
    ResourceRoute resource = cluster.findById(RESOURCE_ID).orElseThrow();
    return Stream.generate(() -> router.writeAsync(resource, BODY)).limit(count).toList();
  }

  private void sendWrite() throws IOException {
    router.write(RESOURCE_ID, WriterFence.getDefaultInstance(), BODY::writeTo);
  }

  private void assertWriteFails(FailureReason expected) {
    assertThatThrownBy(this::sendWrite)
        .isInstanceOfSatisfying(
            AccessException.class, failure -> assertThat(failure.getReason()).isEqualTo(expected));
  }
}
