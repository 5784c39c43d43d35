package dev.mover.replication;

import static dev.mover.replication.TestGroup.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.GroupStatus;
import dev.mover.replication.proto.TermRequest;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadIndexTest {
  /** Keeps a leader without a majority from stepping down during a test. */
  private static final Map<String, String> LONG_LEADER_TIMEOUT = Map.of("log.leaderTimeout", "2m");

  @TempDir Path directory;

  @Test
  void readCompletesWhileRaftExecutorsOfFollowersAreBlockedAndOneIsPartitioned() throws Exception {
    try (TestGroup group = TestGroup.start(directory, 3, LONG_LEADER_TIMEOUT);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      TestNode leader = group.waitForLeader();
      long expectedIndex = leader.getLog().awaitReadIndex();
      List<TestNode> followers = group.getOtherMembers(leader);
      List<ReentrantLock> locks =
          followers.stream().map(follower -> follower.getState().payloadLock).toList();
      locks.forEach(ReentrantLock::lock);
      Future<Integer> write =
          executor.submit(() -> leader.getLog().propose(encodeCommand("payload", 0)));
      try {
        group.waitUntil(
            "both Raft executors block",
            () -> locks.stream().allMatch(ReentrantLock::hasQueuedThreads));
        for (TestNode follower : followers) {
          follower.partitioned = true;
          assertThat(leader.getLog().awaitReadIndex()).isEqualTo(expectedIndex);
          follower.partitioned = false;
        }
      } finally {
        locks.forEach(ReentrantLock::unlock);
      }
      assertThat(write.get()).isZero();
      assertThat(leader.getLog().awaitReadIndex()).isEqualTo(expectedIndex + 1);
    }
  }

  @Test
  void everyReadNeedsANewConfirmationFromAMajority() throws Exception {
    try (TestGroup group = TestGroup.start(directory, 3, LONG_LEADER_TIMEOUT);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      TestNode leader = group.waitForLeader();
      long expectedIndex = leader.getLog().awaitReadIndex();
      leader.partitioned = true;
      Future<Long> read = executor.submit(leader.getLog()::awaitReadIndex);
      assertThatThrownBy(() -> read.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      leader.partitioned = false;
      assertThat(read.get()).isEqualTo(expectedIndex);
    }
  }

  @Test
  void readIndexCoversWhatAnyMemberHasApplied() throws Exception {
    try (TestGroup group = TestGroup.start(directory, 3, LONG_LEADER_TIMEOUT);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      TestNode leader = group.waitForLeader();
      Future<List<String>> writes = executor.submit(() -> group.proposeNames("a", 100));
      do {
        for (TestNode node : group.members) {
          long appliedIndex = node.getLog().getStatus().appliedIndex();
          assertThat(leader.getLog().awaitReadIndex()).isGreaterThanOrEqualTo(appliedIndex);
        }
      } while (!writes.isDone());
      group.waitForNames(writes.get());
    }
  }

  /** The leader neither applies nor receives Raft messages, as when its log waits for space. */
  @Test
  void readThatWaitsForApplyFailsOnceAnotherMemberLeads() throws Exception {
    try (TestGroup group = TestGroup.start(directory, 3, LONG_LEADER_TIMEOUT);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      TestNode leader = group.waitForLeader();
      group.waitForNames(List.of());
      TestNode successor = group.getOtherMembers(leader).getFirst();
      TestNode follower = group.getOtherMembers(leader).getLast();
      long previousIndex = leader.getLog().awaitReadIndex();
      AtomicInteger termQueryCount = new AtomicInteger();
      successor.setCallGuard(
          method -> {
            if (method.equals(PeerTransport.GET_TERM)) {
              termQueryCount.incrementAndGet();
            }
          });
      synchronized (leader.getState()) {
        // The commit then proves that the leader has the successor's acknowledgement.
        follower.partitioned = true;
        var _ = executor.submit(() -> leader.getLog().propose(encodeCommand("a", 0)));
        group.waitUntil(
            "the entry is committed",
            () -> group.getStatus(leader).getCommitIndex() > previousIndex);
        termQueryCount.set(0);
        Future<Long> read = executor.submit(leader.getLog()::awaitReadIndex);
        group.waitUntil("the read has queried a term", () -> termQueryCount.get() > 0);
        follower.partitioned = false;
        assertThat(group.getStatus(leader).getLeaderNodeId()).isEqualTo(leader.id);

        refuseRaftMessages(leader);
        var _ =
            executor.submit(
                () -> {
                  leader.getLog().transferLeadership(successor.id);
                  return true;
                });

        assertThatThrownBy(read::get)
            .cause()
            .isInstanceOfSatisfying(
                RpcException.class,
                failure ->
                    assertThat(failure.getStatus()).isEqualTo(RpcException.Status.NOT_LEADER));
        assertThat(group.getStatus(leader).getLeaderNodeId()).isEmpty();
      }
      leader.setCallGuard(_ -> {});
    }
  }

  @Test
  void memberReportsItsTermOnlyForItsIdentityAndAfterRecovery() throws IOException {
    try (TestGroup group = TestGroup.start(directory, 3, LONG_LEADER_TIMEOUT)) {
      List<TestNode> followers = group.getOtherMembers(group.waitForLeader());
      TestNode node = followers.getFirst();
      GroupStatus status = group.getStatus(node);
      TermRequest request =
          TermRequest.newBuilder()
              .setGroupId(status.getGroupId())
              .setTargetDiskId(status.getDiskId())
              .build();
      assertThat(fetchTerm(group, node, request)).isEqualTo(status.getTerm());
      assertRefused(group, node, request.toBuilder().setGroupId("other").build());
      assertRefused(group, node, request.toBuilder().setTargetDiskId("other").build());

      followers.getLast().crash();
      node.crash();
      node.start();
      assertThat(group.getStatus(node).getPhase()).isEqualTo(GroupStatus.Phase.RECOVERING);
      assertRefused(group, node, request);
    }
  }

  private static void refuseRaftMessages(TestNode node) {
    node.setCallGuard(
        method -> {
          if (method.equals(PeerTransport.STREAM)) {
            throw new RpcException(RpcException.Status.UNAVAILABLE, "injected stream failure");
          }
        });
    node.getInstance().server().closeConnections();
  }

  private static void assertRefused(TestGroup group, TestNode node, TermRequest request) {
    assertThatThrownBy(() -> fetchTerm(group, node, request))
        .isInstanceOfSatisfying(
            RpcException.class,
            failure -> assertThat(failure.getStatus()).isEqualTo(RpcException.Status.UNAVAILABLE));
  }

  private static long fetchTerm(TestGroup group, TestNode node, TermRequest request)
      throws RpcException {
    String address = group.getAddress(node).getAddress();
    return group.client.call(address, PeerTransport.GET_TERM, request, TestGroup.TIMEOUT).getTerm();
  }
}
