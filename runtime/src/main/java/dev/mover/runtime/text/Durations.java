package dev.mover.runtime.text;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Durations as text, such as {@code 250ms}, {@code 90s}, {@code 1h30m} or {@code 7d}. */
public final class Durations {
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "ms",
          1_000_000L,
          "s",
          1_000_000_000L,
          "m",
          60_000_000_000L,
          "h",
          3_600_000_000_000L,
          "d",
          86_400_000_000_000L);
  private static final Splitter TERMS = Splitter.onPattern("(?<=[A-Za-z])\\s*(?=\\d)");

  private Durations() {}

  /**
   * Parses a non-negative duration. Only {@code 0} may omit the unit. Text in which {@code m} could
   * mean months is refused: {@code 1M}, and {@code 1m7d}, whose units do not decrease.
   */
  public static Duration parse(String text) {
    Duration total = Duration.ZERO;
    if (text.strip().equals("0")) {
      return total;
    }
    long previousUnitNanos = Long.MAX_VALUE;
    for (String term : TERMS.split(text)) {
      long nanos =
          Quantities.parse(term, NANOS_BY_UNIT)
              .orElseThrow(
                  () -> createError(text, "expected a value such as 250ms, 90s, 15m, 1h or 7d"));
      String unit = Quantities.getUnit(term);
      if (unit.equals("M")) {
        throw createError(
            text, "M could mean minutes or months; write m for minutes, or days such as 30d");
      }
      long unitNanos = Objects.requireNonNull(NANOS_BY_UNIT.get(Ascii.toLowerCase(unit)));
      if (unitNanos >= previousUnitNanos) {
        throw createError(text, "units must decrease, as in 1h30m; m means minutes");
      }
      previousUnitNanos = unitNanos;
      total = total.plusNanos(nanos);
    }
    return total;
  }

  /** Formats a duration for display, rounded to its two most significant units. */
  public static String format(Duration duration) {
    if (duration.toDays() > 0) {
      return formatTerms(duration.toDays() + "d", duration.toHoursPart(), "h");
    }
    if (duration.toHours() > 0) {
      return formatTerms(duration.toHours() + "h", duration.toMinutesPart(), "m");
    }
    if (duration.toMinutes() > 0) {
      return formatTerms(duration.toMinutes() + "m", duration.toSecondsPart(), "s");
    }
    return duration.toSeconds() > 0
        ? Quantities.format(duration.toMillis() / 1e3) + "s"
        : Quantities.format(duration.toNanos() / 1e6) + "ms";
  }

  private static String formatTerms(String majorTerm, int minorCount, String minorUnit) {
    return minorCount == 0 ? majorTerm : majorTerm + minorCount + minorUnit;
  }

  private static IllegalArgumentException createError(String text, String reason) {
    return new IllegalArgumentException("'" + text + "' is not a duration; " + reason);
  }
}
