package dev.mover.runtime.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
}
