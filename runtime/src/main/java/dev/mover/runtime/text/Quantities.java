package dev.mover.runtime.text;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Shared parsing and formatting of a non-negative decimal number followed by a unit. */
final class Quantities {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,20}(?:\\.\\d{1,20})?)\\s*([a-z]*)");

  private Quantities() {}

  /** Returns the value in base units, or empty if {@code text} is malformed or overflows. */
  static OptionalLong parse(String text, Map<String, Long> multiplierByUnit) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long multiplier = matcher.matches() ? multiplierByUnit.get(matcher.group(2)) : null;
    if (multiplier == null) {
      return OptionalLong.empty();
    }
    BigInteger value =
        new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(multiplier)).toBigInteger();
    return value.bitLength() < Long.SIZE
        ? OptionalLong.of(value.longValue())
        : OptionalLong.empty();
  }

  /** Returns the unit, as it is written, of {@code text} that {@link #parse} accepts. */
  static String getUnit(String text) {
    return text.replaceAll("[^A-Za-z]", "");
  }

  /** Formats {@code value} with at most one decimal digit. */
  static String format(double value) {
    String text = String.format(Locale.ROOT, "%.1f", value);
    return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
  }
}
