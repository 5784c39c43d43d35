package dev.mover.storage.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.namespace.Copies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RetentionTimersTest {
  private static final Duration RETENTION = Duration.ofDays(7);
  private static final CopyRecord CLOSED = createClosedCopy(1000);
  private static final CopyRecord RETIRED = CLOSED.toBuilder().setState(CopyState.RETIRED).build();

  @TempDir Path directory;
  private long nowNanos;

  @Test
  void retentionEndsOnTimeAlthoughItsTimerStartsAtTheNextUpdate() throws IOException {
    for (CopyRecord copy : List.of(CLOSED, RETIRED)) {
      RetentionTimers timers = createTimers();
      assertThat(getRemainingMillis(timers, copy)).isPositive();
      nowNanos += RetentionTimers.UPDATE_INTERVAL.toNanos();

      runTimers(timers, copy, RETENTION.minusMinutes(2));
      assertThat(getRemainingMillis(timers, copy)).isPositive();

      nowNanos += Duration.ofMinutes(2).minus(RetentionTimers.UPDATE_INTERVAL).toNanos();
      assertThat(getRemainingMillis(timers, copy)).isZero();
    }
  }

  @Test
  void restartKeepsTheRunningTimeAndIgnoresTheDowntime() throws IOException {
    RetentionTimers timers = createTimers();
    runTimers(timers, CLOSED, Duration.ofDays(6));
    long remainingMillis = getRemainingMillis(timers, CLOSED);

    nowNanos += Duration.ofDays(30).toNanos();
    timers = createTimers();
    assertThat(getRemainingMillis(timers, CLOSED)).isPositive().isEqualTo(remainingMillis);

    runTimers(timers, CLOSED, Duration.ofDays(1));
    assertThat(getRemainingMillis(timers, CLOSED)).isZero();
  }

  @Test
  void secondCloseAndRetirementHaveTheirOwnRetentions() throws IOException {
    RetentionTimers timers = createTimers();
    runTimers(timers, CLOSED, RETENTION);

    assertThat(getRemainingMillis(timers, createClosedCopy(2000))).isPositive();
    assertThat(getRemainingMillis(timers, RETIRED)).isPositive();
  }

  @Test
  void damagedFileRestartsTheRetention() throws IOException {
    runTimers(createTimers(), CLOSED, RETENTION);
    Path file = directory.resolve("retention");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - Integer.BYTES - 1] ^= 2;
    Files.write(file, bytes);

    assertThat(getRemainingMillis(createTimers(), CLOSED)).isPositive();
  }

  @Test
  void retentionOfZeroNeedsNoTimer() {
    assertThat(createTimers().getRemainingMillis(CLOSED, 0)).isZero();
  }

  private RetentionTimers createTimers() {
    return new RetentionTimers(
        directory,
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        });
  }

  private void runTimers(RetentionTimers timers, CopyRecord copy, Duration duration)
      throws IOException {
    timers.updateTimers(List.of(copy));
    nowNanos += duration.toNanos();
    timers.updateTimers(List.of(copy));
  }

  private static long getRemainingMillis(RetentionTimers timers, CopyRecord copy) {
    return timers.getRemainingMillis(copy, RETENTION.toMillis());
  }

  private static CopyRecord createClosedCopy(long closedAtMillis) {
    return CopyRecord.newBuilder()
        .setId(Copies.createId("a".repeat(32), 1))
        .setState(CopyState.ACTIVE)
        .setAttributes(Attributes.newBuilder().setClosed(true).setClosedAtMillis(closedAtMillis))
        .build();
  }
}
