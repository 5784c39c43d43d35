package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.microraft.MessageCodec;
import dev.mover.replication.microraft.RaftCore;
import dev.mover.replication.microraft.RaftExecutor;
import dev.mover.replication.microraft.RaftModels;
import dev.mover.replication.microraft.StoreAdapter;
import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.ElectionRequest;
import dev.mover.replication.proto.ElectionResponse;
import dev.mover.replication.proto.Member;
import dev.mover.replication.proto.Membership;
import dev.mover.replication.store.LogStore;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one member against scripted responses. */
class ElectionTest {
  private static final List<Member> VOTERS =
      Stream.of("a", "b", "c")
          .map(id -> Member.newBuilder().setNodeId(id).setDiskId(id).build())
          .toList();

  private final BlockingQueue<RaftMessage> sentMessages = new LinkedBlockingQueue<>();
  private final BlockingQueue<Throwable> haltCauses = new LinkedBlockingQueue<>();
  private final Lifecycle lifecycle = new Lifecycle((_, cause) -> haltCauses.add(cause));
  private final RaftExecutor executor = new RaftExecutor(lifecycle, () -> {});
  private LogStore store;
  private RaftCore core;

  @BeforeEach
  void startMember(@TempDir Path directory) throws IOException {
    store = LogStore.open(directory);
    store.updateState(
        state ->
            state
                .setDiskId("a")
                .setGroupId("test")
                .setInitialMembership(Membership.newBuilder().addAllVoters(VOTERS))
                .getBaseBuilder()
                .setMembership(state.getInitialMembership()));
    core =
        new RaftCore(
            RaftModels.restoreState(store, VOTERS.getFirst()),
            new StoreAdapter(store, lifecycle),
            executor,
            lifecycle,
            Duration.ofSeconds(2),
            (_, message) -> sentMessages.add(message));
    executor.submit(core::start);
  }

  @AfterEach
  void stopMember() throws IOException {
    executor.close();
    store.close();
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void timedOutCandidateRaisesItsTermOnlyAfterANewPreVote() throws Exception {
    assertThat(answerPreVote(1, true)).isEqualTo(1);
    assertThat(sentMessages.poll(60, TimeUnit.SECONDS)).isInstanceOf(PreVoteRequest.class);
    assertThat(answerPreVote(1, true)).as("the term after a stale grant").isEqualTo(1);
    assertThat(answerPreVote(2, true)).isEqualTo(2);
  }

  @Test
  void rejectedPreVoteRaisesTheTermOnlyIfItIsAboveTheProposedOne() throws Exception {
    assertThat(answerPreVote(1, false)).isZero();
    assertThat(answerPreVote(5, false)).isEqualTo(5);
  }

  @Test
  void concurrentPreVotesYieldToTheHigherNodeIdForOneRound() throws Exception {
    RaftMessage request =
        MessageCodec.decodeElectionRequest(
            new Endpoint(VOTERS.getLast()),
            1,
            ElectionRequest.newBuilder().setKind(ElectionRequest.Kind.PRE_VOTE).build());

    assertThat(answerPreVote(1, true, request)).as("the term after concurrent pre-votes").isZero();
    assertThat(answerPreVote(1, true)).as("the term after the next pre-vote").isEqualTo(1);
  }

  @Test
  void invariantThatBreaksInAMessageHandlerHaltsTheMember() throws Exception {
    AppendRequest.Builder decreasingTerms = AppendRequest.newBuilder();
    decreasingTerms.addEntriesBuilder().setTerm(2);
    decreasingTerms.addEntriesBuilder().setTerm(1);
    RaftMessage request =
        MessageCodec.decodeAppendRequest(
            new Endpoint(VOTERS.getLast()), 2, decreasingTerms.build());

    CompletableFuture.runAsync(() -> core.handleMessage(request), executor::submit)
        .get(60, TimeUnit.SECONDS);

    assertThat(haltCauses.poll()).rootCause().hasMessageContaining("term");
  }

  /** Returns the member's term after the response, and discards the messages sent until then. */
  private int answerPreVote(int term, boolean granted, RaftMessage... earlierMessages)
      throws Exception {
    ElectionResponse response =
        ElectionResponse.newBuilder().setPreVote(true).setGranted(granted).build();
    return CompletableFuture.supplyAsync(
            () -> {
              core.startPreVote();
              Stream.of(earlierMessages).forEach(core::handleMessage);
              core.handleMessage(
                  MessageCodec.decodeElectionResponse(
                      new Endpoint(VOTERS.getLast()), term, response));
              sentMessages.clear();
              return core.getTerm();
            },
            executor::submit)
        .get(60, TimeUnit.SECONDS);
  }
}
