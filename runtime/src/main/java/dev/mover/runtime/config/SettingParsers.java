package dev.mover.runtime.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.mover.runtime.text.Durations;
import java.net.URI;
import java.time.Duration;

/** Value parsers for {@link Setting} definitions. */
public final class SettingParsers {
  private static final Duration PAUSE_LIMIT = Duration.ofSeconds(20);

  private SettingParsers() {}

  static Duration parsePositiveDuration(String text) {
    Duration duration = Durations.parse(text);
    checkArgument(duration.isPositive(), "duration '%s' must be greater than zero", text);
    return duration;
  }

  static Duration parsePauseDuration(String text) {
    Duration duration = parsePositiveDuration(text);
    checkArgument(
        duration.compareTo(PAUSE_LIMIT) <= 0,
        "duration '%s' must not exceed %s",
        text,
        Durations.format(PAUSE_LIMIT));
    return duration;
  }

  public static int parsePositiveInteger(String text) {
    Integer value = Ints.tryParse(text);
    if (value == null || value <= 0) {
      throw new IllegalArgumentException("'" + text + "' is not a positive integer");
    }
    return value;
  }

  static boolean parseBoolean(String text) {
    checkArgument(
        text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"),
        "'%s' is neither true nor false",
        text);
    return Boolean.parseBoolean(text);
  }

  static String parseOptionalUrl(String text) {
    URI url = URI.create(text);
    if (!text.isEmpty()
        && (url.getHost() == null || url.getUserInfo() != null || !text.matches("https?://.*"))) {
      throw new IllegalArgumentException("expected an http:// or https:// URL without credentials");
    }
    return text;
  }
}
