package dev.mover.runtime.memory;

import static dev.mover.runtime.memory.MemoryPool.CACHE;
import static dev.mover.runtime.memory.MemoryPool.NBD_PAYLOADS;
import static dev.mover.runtime.memory.MemoryPool.UNFLUSHED_CHANGES;
import static dev.mover.runtime.memory.MemoryPool.WORK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long MIB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(1000 * MIB);

  private static final class TestEntry extends MemoryCache.Entry {
    boolean isEvicted;

    void read() {
      markReferenced();
    }

    @Override
    protected void evict() {
      isEvicted = true;
    }
  }

  @Test
  void largestReservationOfEachPoolFitsBesideAllGuarantees() throws IOException {
    assertThat(Arrays.stream(MemoryPool.values()).mapToInt(pool -> pool.guaranteedPercent).sum())
        .isLessThan(MemoryPool.CAPACITY_PERCENT);
    for (MemoryPool pool : MemoryPool.values()) {
      MemoryAccount account = budget.getAccount(pool, "namespace", "resource", "connection");
      CompletableFuture<MemoryReservation> grant =
          account.reserveAsync(account.getMaxReservationBytes());
      assertThat(grant).as(pool.name()).isCompleted();
      grant.join().close();
    }
  }

  @Test
  void ownerLeavesAQuarterOfWhatOtherPoolsLeave() {
    budget.addUsage(MemoryPool.NBD_CONNECTIONS, 100 * MIB);
    budget.addUsage(MemoryPool.HTTP_BODIES, 200 * MIB);
    MemoryAccount unavailable = budget.getAccount(MemoryPool.NBD_PAYLOADS, "ns-1");
    List<MemoryReservation> reservations = new ArrayList<>();
    for (MemoryReservation next; (next = unavailable.tryReserve(MIB)) != null; ) {
      reservations.add(next);
    }

    assertThat(reservations).hasSizeGreaterThan(100);
    assertThat(budget.getAccount(MemoryPool.NBD_PAYLOADS, "ns-2").tryReserve(32 * MIB)).isNotNull();
  }

  @Test
  void refusesAtOnceWhatCanNeverFit() {
    assertThatThrownBy(() -> budget.getAccount(WORK, "a").reserve(600 * MIB, Deadline.NONE))
        .isInstanceOfSatisfying(
            MemoryUnavailableException.class, e -> assertThat(e.isPermanent()).isTrue())
        .hasMessageContaining("needs 600 MiB")
        .hasMessageContaining("heap of 1000 MiB");
  }

  @Test
  void expiredDeadlineOrFailingListenerWithdrawsTheRequest() throws IOException {
    MemoryAccount account = budget.getAccount(WORK, "a");
    try (MemoryReservation _ = account.reserve(400 * MIB, Deadline.NONE)) {
      assertThatThrownBy(() -> account.reserve(400 * MIB, Deadline.after(Duration.ofMillis(1))))
          .isInstanceOfSatisfying(
              MemoryUnavailableException.class, e -> assertThat(e.isPermanent()).isFalse());
      MemoryAccount.WaitListener listener =
          () -> {
            throw new IOException("disconnected");
          };
      assertThatThrownBy(() -> account.reserve(400 * MIB, Deadline.NONE, listener))
          .hasMessage("disconnected");
      assertThat(budget.getWaiterCount(WORK)).isZero();
    }
    assertThat(budget.hasOwners()).isFalse();
  }

  @Test
  void ownerAtItsShareDelaysOnlyItself() throws IOException {
    List<CompletableFuture<MemoryReservation>> storm = requestMany(200, 40 * MIB, WORK, "hot");
    assertThat(storm.stream().filter(CompletableFuture::isDone)).hasSize(8);
    assertThat(budget.getAccount(WORK, "other").reserveAsync(100 * MIB)).isCompleted();
  }

  @Test
  void largeRequestGetsItsTurnBeforeTheBacklogOfAnotherOwner() throws IOException {
    List<CompletableFuture<MemoryReservation>> storm = requestMany(200, 40 * MIB, WORK, "hot");
    CompletableFuture<MemoryReservation> large =
        budget.getAccount(WORK, "other").reserveAsync(450 * MIB);
    for (int index = 0; index < 9; index++) {
      assertThat(large).isNotDone();
      storm.get(index).join().close();
    }
    assertThat(large).isCompleted();
  }

  @Test
  void smallRequestPassesStalledConnections() throws IOException {
    for (int index = 0; index < 50; index++) {
      requestMany(4, 32 * MIB, NBD_PAYLOADS, "ns-" + index % 2, "volume-" + index, "connection");
      requestMany(64, MIB, NBD_PAYLOADS, "ns-" + index % 2, "other-" + index, "connection");
    }
    assertThat(budget.getAccount(NBD_PAYLOADS, "ns-0", "neighbour", "connection").tryReserve(4096))
        .isNotNull();
  }

  @Test
  void unavailableNamespaceLeavesMemoryForOthers() throws IOException {
    for (int index = 0; index < 5000; index++) {
      requestMany(2, 64 << 10, NBD_PAYLOADS, "unavailable", "volume-" + index, "connection");
    }
    assertThat(budget.getAccount(NBD_PAYLOADS, "other", "volume", "connection").tryReserve(8 * MIB))
        .isNotNull();
  }

  @Test
  void waitingRequestLowersTheLimitOfReportedUsage() throws IOException {
    budget.addUsage(UNFLUSHED_CHANGES, 300 * MIB);
    assertThat(budget.isOverLimit(UNFLUSHED_CHANGES)).isFalse();
    CompletableFuture<MemoryReservation> grant =
        budget.getAccount(WORK, "a").reserveAsync(400 * MIB);
    assertThat(grant).isNotDone();
    assertThat(budget.isOverLimit(UNFLUSHED_CHANGES)).isTrue();
    assertThat(budget.tryAddUsage(UNFLUSHED_CHANGES, 1)).isFalse();

    budget.addUsage(UNFLUSHED_CHANGES, -250 * MIB);
    assertThat(grant).isCompleted();
    assertThat(budget.isOverLimit(UNFLUSHED_CHANGES)).isFalse();
  }

  @Test
  void requestThatWaitsForAnotherPoolHoldsUpNoOther() throws IOException {
    budget.addUsage(UNFLUSHED_CHANGES, 300 * MIB);
    assertThat(budget.getAccount(WORK, "a").reserveAsync(400 * MIB)).isNotDone();
    assertThat(budget.getAccount(WORK, "b").reserveAsync(100 * MIB)).isCompleted();
  }

  @Test
  void reservationEvictsUnreferencedCacheEntries() {
    List<TestEntry> entries = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      entries.add(new TestEntry());
      budget.getCache().addEntry(entries.getLast(), MIB);
    }
    assertThat(entries).noneMatch(entry -> entry.isEvicted);
    entries.getFirst().read();

    assertThat(budget.getAccount(WORK, "a").tryReserve(450 * MIB)).isNotNull();
    assertThat(budget.getUsedBytes(CACHE)).isBetween(30 * MIB, 100 * MIB);
    assertThat(entries.stream().filter(entry -> !entry.isEvicted))
        .hasSize((int) (budget.getUsedBytes(CACHE) / MIB))
        .contains(entries.getFirst());
  }

  private List<CompletableFuture<MemoryReservation>> requestMany(
      int count, long sizeBytes, MemoryPool pool, String... ownerPath) throws IOException {
    List<CompletableFuture<MemoryReservation>> grants = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      grants.add(budget.getAccount(pool, ownerPath).reserveAsync(sizeBytes));
    }
    return grants;
  }
}
