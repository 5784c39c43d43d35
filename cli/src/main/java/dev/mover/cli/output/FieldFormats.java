package dev.mover.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CaseFormat;
import com.google.common.base.CharMatcher;
import dev.mover.runtime.text.Durations;
import dev.mover.runtime.text.Sizes;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.stream.Collectors;

/** Formats API fields for a terminal. The suffix of a field's name determines its unit. */
final class FieldFormats {
  private FieldFormats() {}

  /** Returns the words of {@code field} without its unit: "free" for {@code freeBytes}. */
  static String formatLabel(String field) {
    String stem =
        field
            .replaceFirst("BytesPerSecond$", "Bandwidth")
            .replaceFirst("(AtMillis|Millis)$", "")
            .replaceFirst("(?<=[sS]ize|free|capacity)Bytes$", "");
    return CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_HYPHEN, stem).replace('-', ' ');
  }

  static String formatValue(String field, JsonNode value) {
    String text =
        switch (value.getNodeType()) {
          case NULL, MISSING -> "";
          case BOOLEAN -> value.asBoolean() ? "yes" : "no";
          case NUMBER -> formatNumber(field, value);
          case ARRAY ->
              value
                  .valueStream()
                  .map(item -> formatValue(field, item))
                  .collect(Collectors.joining(", "));
          case OBJECT ->
              value
                  .propertyStream()
                  .map(
                      entry -> entry.getKey() + "=" + formatValue(entry.getKey(), entry.getValue()))
                  .collect(Collectors.joining(" "));
          case STRING, BINARY, POJO -> value.asText();
        };
    return text.isEmpty() ? "-" : replaceControlCharacters(text);
  }

  /** Keeps text from users, such as ref names and paths, from acting as terminal commands. */
  static String replaceControlCharacters(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }

  private static String formatNumber(String field, JsonNode value) {
    long number = value.asLong();
    if (field.endsWith("AtMillis") || field.equals("timeMillis")) {
      return number == 0
          ? ""
          : Instant.ofEpochMilli(number).truncatedTo(ChronoUnit.SECONDS).toString();
    }
    if (field.endsWith("Millis")) {
      return Durations.format(Duration.ofMillis(number));
    }
    if (field.endsWith("BytesPerSecond") || field.equals("bytesPerSecond")) {
      return number == 0 ? "" : Sizes.format(number) + "/s";
    }
    if (field.endsWith("Bytes") || field.equals("bytes")) {
      return Sizes.format(number);
    }
    return value.isIntegralNumber()
        ? value.asText()
        : String.format(Locale.ROOT, "%.1f", value.asDouble());
  }
}
