package dev.mover.runtime.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class QuantitiesTest {
  @ParameterizedTest
  @CsvSource({"4096,4096", "8GiB,8589934592", "8g,8589934592", "1.5 MB,1500000", "0,0"})
  void parsesSizes(String text, long expectedBytes) {
    assertThat(Sizes.parse(text)).isEqualTo(expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "250ms,250", "90S,90000", "1h30m,5400000", "7d,604800000", "0.5s,500"})
  void parsesDurations(String text, long expectedMillis) {
    assertThat(Durations.parse(text)).hasMillis(expectedMillis);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "1e3", "GiB", "1,5GiB", "9000PiB", "5 parsecs", "9999999d"})
  void rejectsMalformedAndOverflowingValues(String text) {
    assertThatThrownBy(() -> Sizes.parse(text))
        .hasMessageContaining("'" + text + "' is not a size");
    assertThatThrownBy(() -> Durations.parse(text)).hasMessageContaining("is not a duration");
  }

  @ParameterizedTest
  @CsvSource({
    "1M,months",
    "6 M,months",
    "1M15d,months",
    "1m7d,must decrease",
    "1h1h,must decrease"
  })
  void rejectsAmbiguousDurations(String text, String expectedReason) {
    assertThatThrownBy(() -> Durations.parse(text)).hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @CsvSource({"100Mb,bits", "1 Gib,bits", "1.500,integer", "0.5B,integer"})
  void rejectsAmbiguousSizes(String text, String expectedReason) {
    assertThatThrownBy(() -> Sizes.parse(text)).hasMessageContaining(expectedReason);
  }

  @Property(seed = "1", tries = 300)
  void formattedSizeParsesWithinFivePercent(@ForAll @LongRange(max = 1L << 60) long sizeBytes) {
    assertThat(Math.abs(Sizes.parse(Sizes.format(sizeBytes)) - sizeBytes))
        .isLessThanOrEqualTo(sizeBytes / 20);
  }
}
