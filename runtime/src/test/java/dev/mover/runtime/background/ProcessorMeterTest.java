package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProcessorMeterTest {
  private static final long SLICE_NANOS = 1000;

  private final List<ThreadTimes> slices = new ArrayList<>();
  private long nowNanos;
  private ThreadTimes threadTimes = new ThreadTimes(7 * SLICE_NANOS, 3 * SLICE_NANOS);
  private int readCount;
  private final ProcessorMeter meter =
      new ProcessorMeter(
          SLICE_NANOS, SLICE_NANOS, () -> nowNanos, this::readThreadTimes, slices::add);

  @Test
  void shortComputationReadsNoStatistics() {
    advanceClocks(SLICE_NANOS - 1, 0, 0);
    meter.awaitSliceIfDue();

    assertThat(readCount).isZero();
  }

  @Test
  void eachSliceAfterTheFirstIsChargedWithItsOwnTimes() {
    for (long runQueueNanos = 0; runQueueNanos < 3; runQueueNanos++) {
      advanceClocks(SLICE_NANOS, runQueueNanos, 0);
      meter.awaitSliceIfDue();
      meter.awaitSliceIfDue();
    }

    assertThat(slices)
        .containsExactly(new ThreadTimes(SLICE_NANOS, 1), new ThreadTimes(SLICE_NANOS, 2));
  }

  @Test
  void writerToASlowClientIsChargedOnlyForItsCpuTime() throws IOException {
    ByteArrayOutputStream client = new ByteArrayOutputStream();
    OutputStream output = meter.meterOutput(client);
    for (int count = 0; count < 6; count++) {
      advanceClocks(SLICE_NANOS / 10, 0, 100 * SLICE_NANOS);
      output.write(new byte[] {(byte) count});
    }

    assertThat(client.toByteArray()).containsExactly(0, 1, 2, 3, 4, 5);
    assertThat(slices).containsExactly(new ThreadTimes(SLICE_NANOS / 2, 0));
  }

  @Test
  void longSlicesBeginAfterTheFirstGrant() {
    ProcessorMeter urgentMeter =
        new ProcessorMeter(
            SLICE_NANOS, 5 * SLICE_NANOS, () -> nowNanos, this::readThreadTimes, slices::add);
    for (int count = 0; count < 7; count++) {
      advanceClocks(SLICE_NANOS, 0, 0);
      urgentMeter.awaitSliceIfDue();
    }

    assertThat(slices)
        .containsExactly(new ThreadTimes(SLICE_NANOS, 0), new ThreadTimes(5 * SLICE_NANOS, 0));
  }

  @Test
  void virtualThreadIsChargedAtMostOneSliceOfOneCarrier() {
    for (String carrierId : List.of("first", "second")) {
      threadTimes = new ThreadTimes(threadTimes.cpuNanos(), 0, 0, carrierId);
      advanceClocks(SLICE_NANOS, 0, 0);
      meter.awaitSliceIfDue();
    }
    assertThat(slices).isEmpty();

    advanceClocks(100 * SLICE_NANOS, 50 * SLICE_NANOS, 0);
    meter.awaitSliceIfDue();

    assertThat(slices).containsExactly(new ThreadTimes(SLICE_NANOS, SLICE_NANOS / 2));
  }

  @Test
  void onlyAVirtualThreadHasACarrier() {
    ThreadTimes times =
        CompletableFuture.supplyAsync(ThreadTimes::readCurrentThread, Thread::startVirtualThread)
            .join();

    assertThat(times.carrierId()).isNotEmpty();
    assertThat(ThreadTimes.readCurrentThread().carrierId()).isEmpty();
  }

  private ThreadTimes readThreadTimes() {
    readCount++;
    return threadTimes;
  }

  private void advanceClocks(long cpuNanos, long runQueueNanos, long blockedNanos) {
    nowNanos += cpuNanos + runQueueNanos + blockedNanos;
    threadTimes =
        new ThreadTimes(
            threadTimes.cpuNanos() + cpuNanos,
            threadTimes.runQueueNanos() + runQueueNanos,
            0,
            threadTimes.carrierId());
  }
}
