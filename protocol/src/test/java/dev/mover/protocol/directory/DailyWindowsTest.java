package dev.mover.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.DailyWindow;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DailyWindowsTest {
  private static final long MINUTE_MILLIS = 60_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "22-06",
        "24:00-01:00",
        "01:00-24:01",
        "01:60-02:00",
        "03:00-03:00",
        "1:00 - 2:00"
      })
  void refusesAMalformedWindow(String text) {
    assertThatThrownBy(() -> DailyWindows.parseWindow(text)).hasMessageContaining("22:00-06:00");
  }

  @Test
  void wholeDayIsAlwaysOpen() {
    assertThat(DailyWindows.parseWindow("00:00-24:00")).isEqualTo(DailyWindow.getDefaultInstance());
    assertThat(DailyWindows.computeElapsedMillis(DailyWindow.getDefaultInstance(), 123, 1L << 30))
        .isEqualTo(1L << 30);
  }

  @Test
  void randomWindowsMatchAModelThatCountsMinutes() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      int start = random.nextInt(1440);
      int end = (start + 1 + random.nextInt(1439)) % 1440;
      String text = "%02d:%02d-%02d:%02d".formatted(start / 60, start % 60, end / 60, end % 60);
      DailyWindow window = DailyWindows.parseWindow(text);
      assertThat(DailyWindows.formatWindow(window)).isEqualTo(text);

      int now = random.nextInt(100_000);
      int workMinutes = 1 + random.nextInt(100);
      int minute = now;
      for (int openCount = 0; openCount < workMinutes; minute++) {
        int time = minute % 1440;
        boolean isOpen = start < end ? time >= start && time < end : time >= start || time < end;
        assertThat(DailyWindows.isOpen(window, minute * MINUTE_MILLIS)).isEqualTo(isOpen);
        openCount += isOpen ? 1 : 0;
      }
      assertThat(
              DailyWindows.computeElapsedMillis(
                  window, now * MINUTE_MILLIS, workMinutes * MINUTE_MILLIS))
          .isEqualTo((minute - now) * MINUTE_MILLIS);
    }
  }
}
