package dev.mover.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.gateway.routing.NamespaceLimiter.Permit;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NamespaceLimiterTest {
  private static final int WINDOW_SIZE = RequestClass.READ.maxWindowSize;

  private final NamespaceLimiter limiter = new NamespaceLimiter();

  @Test
  void spaceProbesOfAllHeldWritesShareOneRate() {
    NamespaceLimiter fullNamespace = new NamespaceLimiter();
    long startNanos = System.nanoTime();

    long probeCount =
        LongStream.range(0, 50_000)
            .filter(index -> fullNamespace.tryStartSpaceProbe(startNanos + index * 20_000))
            .count();

    assertThat(probeCount).isEqualTo(500);
  }

  @Test
  void eachAnswerReleasesOneQueuedRequestAndReplaysComeFirst() {
    List<CompletableFuture<Permit>> reads = requestReads(2 * WINDOW_SIZE, Integer::toString);
    CompletableFuture<Permit> replay =
        limiter.requestPermit(RequestClass.READ, "replayed", true, _ -> false);
    assertThat(replay).isNotDone();

    reads.getFirst().join().release(null);
    assertThat(replay).isCompleted();
    assertThat(countGranted(reads)).isEqualTo(WINDOW_SIZE);

    replay.join().release(null);
    assertThat(countGranted(reads)).isEqualTo(WINDOW_SIZE + 1);
  }

  @Test
  void aPushDoesNotQueueBehindReads() {
    assertThat(requestReads(2 * WINDOW_SIZE, Integer::toString).getLast()).isNotDone();

    assertThat(limiter.requestPermit(RequestClass.PUSH_ADVERTISEMENT, "0", false, _ -> false))
        .isCompleted();
    assertThat(limiter.requestPermit(RequestClass.PUSH, "0", false, _ -> false)).isCompleted();
  }

  @Test
  void oneResourceCannotFillAWindow() {
    assertThat(countGranted(requestReads(2 * WINDOW_SIZE, _ -> "hot")))
        .isEqualTo(RequestClass.READ.maxAttemptsPerResource);
    assertThat(requestReads(1, _ -> "other").getFirst()).isCompleted();
  }

  @Test
  void concurrentRefusalsHalveTheWindowOnceAndAnswersRestoreIt() {
    List<CompletableFuture<Permit>> reads = requestReads(WINDOW_SIZE, Integer::toString);
    RpcException refusal = new RpcException(Status.OVERLOADED, "scripted failure");
    reads.stream().skip(1).forEach(read -> read.join().release(refusal));
    reads.getFirst().join().release(null);

    List<CompletableFuture<Permit>> backlog =
        requestReads(WINDOW_SIZE * WINDOW_SIZE, Integer::toString);
    assertThat(countGranted(backlog)).isEqualTo(WINDOW_SIZE / 2);

    backlog.forEach(read -> read.join().release(null));
    assertThat(countGranted(requestReads(2 * WINDOW_SIZE, Integer::toString)))
        .isEqualTo(WINDOW_SIZE);
  }

  @Test
  void aCancelledRequestHasAKnownOutcomeAndTakesNoPermit() {
    List<CompletableFuture<Permit>> reads = requestReads(WINDOW_SIZE, Integer::toString);

    assertThatThrownBy(limiter.requestPermit(RequestClass.READ, "expired", false, _ -> true)::join)
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class,
            error -> assertThat(error.getStatus()).isEqualTo(Status.OVERLOADED));

    reads.getFirst().join().release(null);
    assertThat(countGranted(requestReads(2, Integer::toString))).isEqualTo(1);
  }

  private List<CompletableFuture<Permit>> requestReads(int count, IntFunction<String> resourceIds) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                limiter.requestPermit(
                    RequestClass.READ, resourceIds.apply(index), false, _ -> false))
        .toList();
  }

  private static long countGranted(List<CompletableFuture<Permit>> requests) {
    return requests.stream().filter(CompletableFuture::isDone).count();
  }
}
