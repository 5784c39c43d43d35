package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.server.RpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GroupClientTest extends RpcFixture {
  private final AtomicInteger callCount = new AtomicInteger();

  @Test
  void followsHintAndCachesLeader() throws IOException {
    try (RpcServer leader = startServer("127.0.0.1:0")) {
      leader.register(CUSTOM, request -> request);
      server.register(
          CUSTOM,
          _ -> {
            callCount.incrementAndGet();
            throw RpcException.notLeader(leader.getAddress());
          });
      GroupClient group = createGroup();
      assertThat(group.call(CUSTOM, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
      assertThat(group.call(CUSTOM, REQUEST, TIMEOUT)).isEqualTo(REQUEST);
      assertThat(callCount).hasValue(1);
    }
  }

  @Test
  void staleHintDoesNotHideOtherMembers() throws IOException {
    GroupClient group = new GroupClient(client, () -> List.of("a", "b", "c"));
    group.reportFailure(group.getLeaderAddress(), new RpcException(Status.TIMEOUT, "no keepalive"));
    group.reportFailure(group.getLeaderAddress(), RpcException.notLeader("a"));
    assertThat(group.getLeaderAddress()).isEqualTo("c");
  }

  @Test
  void memberThatTimedOutIsStillSelectedByALaterHint() throws IOException {
    GroupClient group = new GroupClient(client, () -> List.of("a", "b", "c"));
    group.reportFailure(group.getLeaderAddress(), new RpcException(Status.TIMEOUT, "no keepalive"));
    group.reportFailure(group.getLeaderAddress(), RpcException.notLeader(null));
    group.reportFailure(group.getLeaderAddress(), RpcException.notLeader("a"));
    assertThat(group.getLeaderAddress()).isEqualTo("a");
  }

  @Test
  void invalidRequestIsNotRetried() {
    server.register(
        CUSTOM,
        _ -> {
          callCount.incrementAndGet();
          throw new RpcException(Status.INVALID, "invalid name");
        });
    assertStatus(Status.INVALID, () -> createGroup().call(CUSTOM, REQUEST, TIMEOUT));
    assertThat(callCount).hasValue(1);
  }

  @Test
  void laterRefusalDoesNotMaskUnknownOutcome() {
    server.register(
        CUSTOM,
        _ -> {
          throw new RpcException(
              callCount.getAndIncrement() == 0 ? Status.INTERNAL : Status.UNAVAILABLE,
              "injected failure");
        });
    assertStatus(Status.INTERNAL, () -> createGroup().call(CUSTOM, REQUEST, Duration.ofSeconds(2)));
    assertThat(callCount).hasValueGreaterThan(1);
  }

  @Test
  void lostStateRefusesAMutationOnlyIfNoAttemptHadAnUnknownOutcome() {
    server.register(
        CUSTOM,
        _ -> {
          throw new RpcException(
              callCount.getAndIncrement() == 0 ? Status.INTERNAL : Status.LOST, "injected failure");
        });
    assertStatus(Status.INTERNAL, () -> createGroup().callMutation(CUSTOM, REQUEST, TIMEOUT));
    assertThat(callCount).hasValue(2);
    assertStatus(Status.LOST, () -> createGroup().callMutation(CUSTOM, REQUEST, TIMEOUT));
  }

  private GroupClient createGroup() {
    return new GroupClient(client, () -> List.of(server.getAddress()));
  }
}
