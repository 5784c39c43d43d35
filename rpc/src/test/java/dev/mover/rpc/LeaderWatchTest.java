package dev.mover.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.LeaderWatch;
import dev.mover.rpc.server.RpcServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Member 0 holds each call and keeps sending keepalives, so no timeout of the connection ends it. A
 * member without a status holds that call too.
 */
@Timeout(120)
class LeaderWatchTest extends RpcFixture {
  private final List<RpcServer> members = new ArrayList<>();
  private final Map<Integer, GroupStatus> statuses = new ConcurrentHashMap<>();
  private final CountDownLatch callsReleased = new CountDownLatch(1);
  private final Semaphore heldCalls = new Semaphore(0);
  private final Semaphore pollsOfFirstMember = new Semaphore(0);
  private final Semaphore pollsOfLastMember = new Semaphore(0);
  private final GroupClient group =
      new GroupClient(client, () -> members.stream().map(RpcServer::getAddress).toList());

  @BeforeEach
  void startMembers() throws IOException {
    for (int index = 0; index < 3; index++) {
      members.add(startMember(index));
    }
  }

  @AfterEach
  void stopMembers() {
    callsReleased.countDown();
    members.forEach(RpcServer::close);
  }

  @Test
  void callLeavesASilentMemberOnceTwoOthersAgreeOnALeader() throws Exception {
    reportLeader(1, /* term= */ 2, /* leaderIndex= */ 2);
    reportLeader(2, /* term= */ 2, /* leaderIndex= */ 2);
    assertThat(group.call(CUSTOM, REQUEST, TIMEOUT).getValue()).isEqualTo("2");
    assertThat(group.getLeaderAddress()).isEqualTo(members.get(2).getAddress());
  }

  @Test
  void longPollLeavesASilentMember() throws Exception {
    reportLeader(1, /* term= */ 2, /* leaderIndex= */ 1);
    reportLeader(2, /* term= */ 2, /* leaderIndex= */ 1);
    assertThat(group.callLongPoll(CUSTOM, REQUEST, TIMEOUT).getValue()).isEqualTo("1");
  }

  @Test
  void sentCallToALeaderOfAnEarlierTermEndsWithAnUnknownOutcome() throws Exception {
    reportLeader(0, /* term= */ 1, /* leaderIndex= */ 0);
    String address = group.getLeaderAddress();
    LeaderWatch.Attempt attempt = group.startAttempt(address);
    CompletableFuture<?> call =
        client.callMultiplexed(
            address, CUSTOM, REQUEST, ByteString.EMPTY, TIMEOUT, attempt.getCancellation());
    heldCalls.acquire();
    reportLeader(1, /* term= */ 2, /* leaderIndex= */ 1);
    reportLeader(2, /* term= */ 2, /* leaderIndex= */ 1);

    assertThat(call.handle((_, failure) -> failure).join())
        .hasMessageContaining("cancelled")
        .isInstanceOfSatisfying(
            RpcException.class, failure -> assertThat(failure.isOutcomeUnknown()).isTrue());
    assertThat(group.getLeaderAddress()).isEqualTo(members.get(1).getAddress());
  }

  @Test
  void callOutlivesAHandoverOfItsMember() throws Exception {
    reportLeader(0, /* term= */ 2, /* leaderIndex= */ 1);
    FutureTask<StringValue> call = startCall();
    pollsOfFirstMember.acquire(2);
    reportLeader(1, /* term= */ 2, /* leaderIndex= */ 1);
    reportLeader(2, /* term= */ 2, /* leaderIndex= */ 1);
    assertCallStays(call);
  }

  @Test
  void oneMembersClaimEndsNoCall() throws Exception {
    reportLeader(1, /* term= */ 1, /* leaderIndex= */ 1);
    reportLeader(2, /* term= */ 2, /* leaderIndex= */ 0);
    assertCallStays(startCall());
  }

  @Test
  void groupBelowLevel4KeepsItsTimeouts() throws Exception {
    reportLeader(1, /* term= */ 2, /* leaderIndex= */ 2);
    reportLeader(2, /* term= */ 2, /* leaderIndex= */ 2);
    statuses.replaceAll(
        (_, status) -> status.toBuilder().setFeatureLevel(FeatureLevel.RELEASE_0_3).build());
    assertCallStays(startCall());
  }

  private FutureTask<StringValue> startCall() {
    FutureTask<StringValue> call = new FutureTask<>(() -> group.call(CUSTOM, REQUEST, TIMEOUT));
    Thread.startVirtualThread(call);
    return call;
  }

  private void assertCallStays(FutureTask<StringValue> call) throws Exception {
    pollsOfLastMember.drainPermits();
    pollsOfLastMember.acquire(5);
    callsReleased.countDown();
    assertThat(call.get().getValue()).isEqualTo("0");
  }

  private void reportLeader(int index, int term, int leaderIndex) {
    statuses.put(
        index,
        GroupStatus.newBuilder()
            .setNode(NodeAddress.newBuilder().setNodeId("n" + index))
            .setTerm(term)
            .setLeaderNodeId("n" + leaderIndex)
            .setFeatureLevel(FeatureLevel.RELEASE_0_4)
            .build());
  }

  private RpcServer startMember(int index) throws IOException {
    RpcServer member = startServer("127.0.0.1:0");
    member.register(
        CUSTOM,
        _ -> {
          if (index == 0) {
            callsReleased.await();
          }
          return StringValue.of(Integer.toString(index));
        });
    member.registerMultiplexed(CUSTOM, (_, _) -> heldCalls.release());
    member.register(
        GroupClient.GET_STATUS,
        _ -> {
          if (index == 2) {
            pollsOfLastMember.release();
          } else if (index == 0) {
            pollsOfFirstMember.release();
            if (!statuses.containsKey(index)) {
              callsReleased.await();
            }
          }
          return statuses.getOrDefault(index, GroupStatus.getDefaultInstance());
        });
    return member;
  }
}
