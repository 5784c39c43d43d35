package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.RpcServer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class MultiplexedCallTest extends RpcFixture {
  private static final Duration ONE_HOUR = Duration.ofHours(1);

  private final HandlerPool.Limits limits = new HandlerPool.Limits(32, 8, 4000);
  private final HandlerPool pool = new HandlerPool(limits);
  private final CountDownLatch handlersReleased = new CountDownLatch(1);
  private final Semaphore startedHandlers = new Semaphore(0);

  @BeforeEach
  void registerMethods() {
    registerEcho();
    server.registerMultiplexed(
        CUSTOM,
        (request, exchange) ->
            exchange.submitHandler(
                pool,
                request.getValue(),
                request,
                (_, call) -> {
                  startedHandlers.release();
                  handlersReleased.await();
                  call.respond(request);
                }));
  }

  @Test
  void pooledMethodServesBothTransportsAndABlockedCallDelaysNoOther() throws Exception {
    RpcMethod<StringValue, StringValue> method =
        new RpcMethod<>("test.pooled", StringValue.parser(), StringValue.parser());
    HandlerPool singleThread = new HandlerPool(new HandlerPool.Limits(1, 1, 4));
    server.registerPooled(
        method,
        request -> request.getValue().equals("blocked") ? singleThread : pool,
        StringValue::getValue,
        request -> {
          if (request.getValue().equals("blocked")) {
            startedHandlers.release();
            handlersReleased.await();
          } else if (request.getValue().isEmpty()) {
            throw new RpcException(RpcException.Status.INVALID, "the value is empty");
          }
          return request;
        });
    String address = server.getAddress();
    StringValue blocked = StringValue.of("blocked");
    var blockedCall = client.callMultiplexed(address, method, blocked, ByteString.EMPTY, ONE_HOUR);
    startedHandlers.acquire();

    for (RpcMethod<StringValue, StringValue> variant : List.of(method, method.toMultiplexed())) {
      StringValue request = StringValue.of("other");
      assertThat(client.call(address, variant, request, ONE_HOUR)).isEqualTo(request);
      assertThatThrownBy(() -> client.call(address, variant, StringValue.of(""), ONE_HOUR))
          .isInstanceOfSatisfying(
              RpcException.class,
              failure -> assertThat(failure.getStatus()).isEqualTo(RpcException.Status.INVALID));
    }
    assertThat(blockedCall).isNotDone();
    handlersReleased.countDown();
    assertThat(blockedCall.get().message()).isEqualTo(blocked);
  }

  @AfterEach
  void releaseHandlers() {
    handlersReleased.countDown();
  }

  @Test
  void concurrentCallsOfAllSizesShareOneConnection() throws Exception {
    Random random = new Random(1);
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      Map<ByteString, CompletableFuture<MultiplexedResponse<StringValue>>> calls = new HashMap<>();
      for (int index = 0; index < 1000; index++) {
        byte[] content = new byte[RpcClient.MAX_MULTIPLEXED_BODY_BYTES >> random.nextInt(19)];
        random.nextBytes(content);
        calls.put(
            ByteString.copyFrom(content),
            startEcho(proxy.getAddress(), ByteString.copyFrom(content)));
      }
      calls.forEach(
          (body, call) ->
              assertThat(call.join()).isEqualTo(new MultiplexedResponse<>(REQUEST, body)));
      assertThat(proxy.getConnectionCount()).isEqualTo(1);
    }
  }

  @Test
  void oversizedResponseBodyIsReportedAndNeverTruncated() {
    server.registerMultiplexed(
        ECHO,
        (request, exchange) ->
            exchange.submitHandler(
                pool,
                "key",
                request,
                (_, call) -> {
                  call.respond(request);
                  call.getResponseBody().write(new byte[RpcClient.MAX_MULTIPLEXED_BODY_BYTES]);
                  call.getResponseBody().write(1);
                }));
    assertThat(
            client
                .callMultiplexed(server.getAddress(), ECHO, REQUEST, ByteString.EMPTY, TIMEOUT)
                .join())
        .isEqualTo(new MultiplexedResponse<>(REQUEST, null));
  }

  @Test
  void slowlyProducedResponseBodyIsLeftToAStream() {
    server.registerMultiplexed(
        ECHO,
        (request, exchange) ->
            exchange.submitHandler(
                pool,
                "key",
                request,
                (_, call) -> {
                  call.respond(request);
                  while (true) {
                    call.getResponseBody().flush();
                    Thread.sleep(100);
                  }
                }));
    assertThat(
            client
                .callMultiplexed(server.getAddress(), ECHO, REQUEST, ByteString.EMPTY, TIMEOUT)
                .join())
        .isEqualTo(new MultiplexedResponse<>(REQUEST, null));
  }

  @Test
  void failureKeepsItsStatusAndLeaderHint() {
    assertFailure(
        Status.UNAVAILABLE,
        client.callMultiplexed(server.getAddress(), ECHO, REQUEST, ByteString.EMPTY, TIMEOUT));
    server.registerMultiplexed(
        ECHO, (_, exchange) -> exchange.fail(RpcException.notLeader("leader:1")));
    RpcException failure =
        assertFailure(
            Status.NOT_LEADER,
            client.callMultiplexed(server.getAddress(), ECHO, REQUEST, ByteString.EMPTY, TIMEOUT));
    assertThat(failure.getLeaderAddress()).contains("leader:1");
  }

  @Test
  void blockedKeyIsRefusedAtItsShareWhileOtherKeysAreServed() {

    List<CompletableFuture<MultiplexedResponse<StringValue>>> accepted =
        Stream.generate(() -> startBlockedCall(server.getAddress(), TIMEOUT))
            .limit((limits.threadCount() + limits.queuedTaskCount()) / 4)
            .toList();
    assertFailure(Status.OVERLOADED, startBlockedCall(server.getAddress(), TIMEOUT));
    assertThat(startEcho(server.getAddress(), ByteString.EMPTY).join().message())
        .isEqualTo(REQUEST);
    assertThat(startedHandlers.availablePermits()).isLessThanOrEqualTo(limits.threadCount() / 4);
    releaseHandlers();
    assertThat(accepted).allSatisfy(call -> assertThat(call.join().message()).isEqualTo(REQUEST));
  }

  @Test
  void keepalivesSustainSlowHandlerButDoNotExtendDeadline() {
    CompletableFuture<MultiplexedResponse<StringValue>> slowCall =
        startBlockedCall(server.getAddress(), TIMEOUT);
    assertFailure(
        Status.TIMEOUT,
        startBlockedCall(server.getAddress(), ConnectionPool.SILENCE_TIMEOUT.plusSeconds(1)));
    releaseHandlers();
    assertThat(slowCall.join().message()).isEqualTo(REQUEST);
  }

  @Test
  void frozenPeerGivesAnUnknownOutcomeOnlyToSentCalls() throws Exception {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      CompletableFuture<?> sentCall = startBlockedCall(proxy.getAddress(), ONE_HOUR);
      startedHandlers.acquire();
      proxy.freeze();
      // These exceed the socket buffers, so a blocking write would never return.
      ByteString body = ByteString.copyFrom(new byte[RpcClient.MAX_MULTIPLEXED_BODY_BYTES]);
      List<CompletableFuture<MultiplexedResponse<StringValue>>> bulkCalls =
          Stream.generate(() -> startEcho(proxy.getAddress(), body)).limit(200).toList();
      Thread.sleep(ConnectionPool.VALIDATION_AGE.multipliedBy(5));
      assertFailure(Status.UNREACHABLE, startBlockedCall(proxy.getAddress(), ONE_HOUR));
      assertFailure(Status.TIMEOUT, sentCall);
      assertThat(bulkCalls)
          .allSatisfy(
              call -> assertThatThrownBy(call::join).hasCauseInstanceOf(RpcException.class));
    }
  }

  @Test
  void readOnlyCallIsSentOnAnIdleConnectionWithoutAPing() throws Exception {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      client.sendPing(proxy.getAddress(), TIMEOUT).join();
      proxy.freeze();
      Thread.sleep(ConnectionPool.VALIDATION_AGE.multipliedBy(2));
      assertFailure(
          Status.TIMEOUT,
          client.callMultiplexed(
              proxy.getAddress(), CUSTOM.toReadOnly(), REQUEST, ByteString.EMPTY, ONE_HOUR));
    }
  }

  @Test
  void closedConnectionFailsItsCallsAndIsReplaced() throws Exception {
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      String address = proxy.getAddress();
      CompletableFuture<?> call = startBlockedCall(address, ONE_HOUR);
      startedHandlers.acquire();
      server.close();
      assertFailure(Status.DISCONNECTED, call);
      server = startServer("127.0.0.1:0");
      proxy.setTargetPort(server.getPort());
      registerEcho();
      assertThat(startEcho(address, ByteString.EMPTY).join().message()).isEqualTo(REQUEST);
    }
  }

  /** A write applies at most once only if a lost reply is reported instead of retried. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestIsNotResentAfterItsConnectionCloses(boolean isMultiplexed) throws Exception {
    AtomicInteger deliveryCount = new AtomicInteger();
    try (FaultProxy proxy = new FaultProxy(server.getPort())) {
      RpcServer.StreamingHandler<StringValue, StringValue> handler =
          (request, call) -> {
            if (deliveryCount.incrementAndGet() == 2) {
              proxy.closeConnections();
            }
            call.respond(request);
          };
      RpcMethod<StringValue, StringValue> method =
          new RpcMethod<>("counted", StringValue.parser(), StringValue.parser());
      server.registerStreaming(method, handler);
      server.registerMultiplexed(
          method, (request, exchange) -> exchange.submitHandler(pool, "key", request, handler));
      Callable<Object> call =
          () ->
              isMultiplexed
                  ? client
                      .callMultiplexed(
                          proxy.getAddress(), method, REQUEST, ByteString.EMPTY, TIMEOUT)
                      .get()
                  : client.call(proxy.getAddress(), method, REQUEST, TIMEOUT);

      // The second call reuses a connection, which is where other clients retry.
      var _ = call.call();
      Throwable failure = catchThrowable(call::call);
      var _ = call.call();

      assertThat(isMultiplexed ? failure.getCause() : failure)
          .isInstanceOfSatisfying(
              RpcException.class, error -> assertThat(error.isOutcomeUnknown()).isTrue());
      assertThat(deliveryCount).hasValue(3);
    }
  }

  private void registerEcho() {
    server.registerMultiplexed(
        ECHO_BODY,
        (request, exchange) ->
            exchange.submitHandler(
                pool,
                "echo",
                request,
                (_, call) -> {
                  call.respond(request);
                  call.getRequestBody().transferTo(call.getResponseBody());
                }));
  }

  private CompletableFuture<MultiplexedResponse<StringValue>> startEcho(
      String address, ByteString body) {
    return client.callMultiplexed(address, ECHO_BODY, REQUEST, body, TIMEOUT);
  }

  private CompletableFuture<MultiplexedResponse<StringValue>> startBlockedCall(
      String address, Duration timeout) {
    return client.callMultiplexed(address, CUSTOM, REQUEST, ByteString.EMPTY, timeout);
  }

  @CanIgnoreReturnValue
  private static RpcException assertFailure(Status expected, CompletableFuture<?> call) {
    assertThatThrownBy(call::join).hasCauseInstanceOf(RpcException.class);
    RpcException failure = (RpcException) call.exceptionNow();
    assertThat(failure.getStatus()).as(failure.getMessage()).isEqualTo(expected);
    return failure;
  }
}
