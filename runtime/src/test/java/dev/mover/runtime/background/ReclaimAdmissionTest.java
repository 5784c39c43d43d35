package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReclaimAdmissionTest {
  private static final BackgroundScheduler SCHEDULER = BackgroundScheduler.PROCESS;

  @ParameterizedTest
  @CsvSource({"4096, 4, 0", "262144, 4, 2", "1048576, 2, 2"})
  void admissionOfACheckCoversOnlyItsFirstSmallReads(
      long readBytes, int readCount, int expectedAdmissionCount) throws IOException {
    long initialBytes = SCHEDULER.getDiskReads().getAdmittedAmount();

    var _ =
        SCHEDULER.runReclaimRead(
            () -> {
              for (int index = 0; index < readCount; index++) {
                var _ = SCHEDULER.runDiskRead(readBytes, () -> readBytes);
              }
              return readCount;
            });

    assertThat(SCHEDULER.getDiskReads().getAdmittedAmount() - initialBytes)
        .isEqualTo(expectedAdmissionCount * readBytes);
  }

  @Test
  void smallReplicaCostsTheClientsLimitAQuarterOfARestore() throws IOException {
    WorkRateQueue limit = SCHEDULER.getWorkRate();
    long initialAmount = limit.getAdmittedAmount();
    SCHEDULER.awaitMetadataWrite();
    long restoreAmount = limit.getAdmittedAmount() - initialAmount;

    var _ = SCHEDULER.runReplicaRead(() -> SCHEDULER.runMetadataRead(() -> true));
    var _ = SCHEDULER.runOldCopyRead(() -> true);
    var _ = SCHEDULER.runReclaimRead(() -> true);
    var _ = SCHEDULER.runReclaimWrite(() -> true);

    assertThat(limit.getAdmittedAmount() - initialAmount).isEqualTo(2 * restoreAmount);
  }

  @Test
  void oldCopyYieldsToMovesInTheClientsLimit() throws InterruptedException {
    WorkRateQueue limit = SCHEDULER.getWorkRate();
    limit.setLimit(ClientLatencyController.MIN_RATE);
    limit.awaitAdmission(Work.createCharge(64 << 20), 0);
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      threads.add(startWaiter(() -> SCHEDULER.runReplicaRead(() -> order.add("move"))));
    }
    threads.add(startWaiter(() -> SCHEDULER.runOldCopyRead(() -> order.add("old copy"))));

    for (Thread thread : threads) {
      do {
        limit.setLimit(64 << 20);
      } while (!thread.join(Duration.ofMillis(10)));
    }

    assertThat(order).hasSize(threads.size());
    assertThat(order.getFirst()).isEqualTo("move");
  }

  @Test
  void criticalPiecePassesOtherPiecesInTheClientsLimit() throws InterruptedException {
    WorkRateQueue limit = SCHEDULER.getWorkRate();
    limit.setLimit(ClientLatencyController.MIN_RATE);
    limit.awaitAdmission(Work.createCharge(64 << 20), 0);
    List<Boolean> order = new CopyOnWriteArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index <= 10; index++) {
      PieceWork piece = new PieceWork(/* isSent= */ false, /* isCritical= */ index == 10);
      threads.add(
          startWaiter(
              () ->
                  piece.runOperation(
                      () -> SCHEDULER.runDiskWrite(1 << 20, () -> order.add(piece.isCritical())))));
    }

    for (Thread thread : threads) {
      do {
        limit.setLimit(64 << 20);
      } while (!thread.join(Duration.ofMillis(10)));
    }

    assertThat(order).hasSize(threads.size());
    assertThat(order.getLast()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, 160", "false, 1056"})
  void sentPieceTakesLessOfTheClientsLimit(boolean isSent, long expectedKibibytes)
      throws IOException {
    long initialLimitBytes = SCHEDULER.getWorkRate().getAdmittedAmount();
    long initialDiskBytes = SCHEDULER.getDiskReads().getAdmittedAmount();

    var _ =
        new PieceWork(isSent, /* isCritical= */ false)
            .runOperation(() -> SCHEDULER.runDiskRead(1 << 20, () -> true));

    assertThat(SCHEDULER.getWorkRate().getAdmittedAmount() - initialLimitBytes)
        .isEqualTo(expectedKibibytes << 10);
    assertThat(SCHEDULER.getDiskReads().getAdmittedAmount() - initialDiskBytes).isEqualTo(1 << 20);
  }

  /** Returns once {@code work} waits for the limit, which this renews meanwhile. */
  private static Thread startWaiter(Callable<Boolean> work) throws InterruptedException {
    Thread thread = Thread.ofPlatform().start(new FutureTask<>(work));
    do {
      SCHEDULER.getWorkRate().setLimit(ClientLatencyController.MIN_RATE);
    } while (!thread.join(Duration.ofMillis(1)) && LockSupport.getBlocker(thread) == null);
    return thread;
  }
}
