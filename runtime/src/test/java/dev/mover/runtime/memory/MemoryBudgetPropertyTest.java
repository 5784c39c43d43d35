package dev.mover.runtime.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded random histories of requests, resizes, cancellations and releases. */
class MemoryBudgetPropertyTest {
  private static final List<MemoryPool> POOLS =
      List.of(MemoryPool.WORK, MemoryPool.NBD_PAYLOADS, MemoryPool.RESPONSES);

  private final MemoryBudget budget = new MemoryBudget(1L << 30);
  private final List<Request> requests = new ArrayList<>();

  private static final class Request {
    final MemoryPool pool;
    final CompletableFuture<MemoryReservation> grant;
    long sizeBytes;

    Request(MemoryAccount account, long sizeBytes) throws IOException {
      this.pool = account.pool();
      this.grant = account.reserveAsync(sizeBytes);
      this.sizeBytes = sizeBytes;
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neverExceedsLimitsAndGrantsEveryRequest(int seed) throws IOException {
    Random random = new Random(seed);
    for (int step = 0; step < 1000; step++) {
      runRandomStep(random);
      checkAccounting();
    }
    while (!requests.isEmpty()) {
      assertThat(releaseOldestGranted()).as("a request is granted").isTrue();
      checkAccounting();
    }
    assertThat(budget.hasOwners()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void continuousArrivalsStarveNoRequest(int seed) throws IOException {
    Random random = new Random(seed);
    for (int count = 0; count < 30; count++) {
      addRequest(random, MemoryPool.WORK);
    }
    MemoryAccount account = drawAccount(random, MemoryPool.WORK);
    Request largest = new Request(account, account.getMaxReservationBytes() / 8 * 7);
    for (int step = 0; step < 2000 && !largest.grant.isDone(); step++) {
      addRequest(random, MemoryPool.WORK);
      releaseOldestGranted();
    }
    assertThat(largest.grant).isCompleted();
  }

  @Test
  void concurrentThreadsLoseNoWakeup() throws IOException {
    AtomicLong heldBytes = new AtomicLong();
    ParallelTasks.runAll(
        IntStream.range(0, 8).boxed().toList(),
        8,
        seed -> {
          Random random = new Random(seed);
          for (int count = 0; count < 2000; count++) {
            MemoryAccount account = drawAccount(random, POOLS.get(random.nextInt(POOLS.size())));
            long sizeBytes = drawSizeBytes(random, account);
            try (MemoryReservation _ =
                account.reserve(sizeBytes, Deadline.after(Duration.ofMinutes(1)))) {
              budget.addUsage(MemoryPool.UNFLUSHED_CHANGES, sizeBytes);
              assertThat(heldBytes.addAndGet(sizeBytes)).isLessThan(budget.getCapacityBytes());
              heldBytes.addAndGet(-sizeBytes);
              budget.addUsage(MemoryPool.UNFLUSHED_CHANGES, -sizeBytes);
            }
          }
        });
    assertThat(budget.hasOwners()).isFalse();
  }

  private void runRandomStep(Random random) throws IOException {
    int choice = random.nextInt(10);
    if (choice < 4 || requests.isEmpty()) {
      addRequest(random, POOLS.get(random.nextInt(POOLS.size())));
      return;
    }
    Request request = requests.get(random.nextInt(requests.size()));
    if (choice < 7 && request.grant.isDone()) {
      long newBytes = random.nextLong(2 * request.sizeBytes + 2);
      boolean isResized = request.grant.join().tryResize(newBytes);
      assertThat(isResized || newBytes > request.sizeBytes).isTrue();
      request.sizeBytes = isResized ? newBytes : request.sizeBytes;
    } else if (choice >= 7) {
      requests.remove(request);
      if (!request.grant.cancel(false)) {
        request.grant.join().close();
      }
    }
  }

  private void addRequest(Random random, MemoryPool pool) throws IOException {
    MemoryAccount account = drawAccount(random, pool);
    requests.add(new Request(account, drawSizeBytes(random, account)));
  }

  private boolean releaseOldestGranted() {
    for (Request request : requests) {
      if (request.grant.isDone()) {
        requests.remove(request);
        request.grant.join().close();
        return true;
      }
    }
    return false;
  }

  private MemoryAccount drawAccount(Random random, MemoryPool pool) {
    return budget.getAccount(
        pool, "ns-" + random.nextInt(3), "id-" + random.nextInt(3), "peer-" + random.nextInt(2));
  }

  private static long drawSizeBytes(Random random, MemoryAccount account) {
    return 1 + random.nextLong(account.getMaxReservationBytes() >> random.nextInt(12));
  }

  private void checkAccounting() {
    for (MemoryPool pool : POOLS) {
      List<Request> inPool = requests.stream().filter(request -> request.pool == pool).toList();
      assertThat(budget.getUsedBytes(pool))
          .isEqualTo(
              inPool.stream()
                  .filter(request -> request.grant.isDone())
                  .mapToLong(request -> request.sizeBytes)
                  .sum())
          .isLessThanOrEqualTo(budget.getMaxBytes(pool));
      assertThat((long) budget.getWaiterCount(pool))
          .isEqualTo(inPool.stream().filter(request -> !request.grant.isDone()).count());
    }
    long committedBytes =
        Arrays.stream(MemoryPool.values())
            .mapToLong(
                pool ->
                    Math.max(
                        budget.getUsedBytes(pool),
                        budget.getHeapBytes() / 100 * pool.guaranteedPercent))
            .sum();
    assertThat(committedBytes).isLessThanOrEqualTo(budget.getCapacityBytes());
  }
}
