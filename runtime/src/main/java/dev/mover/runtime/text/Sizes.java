package dev.mover.runtime.text;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Byte counts as text, such as {@code 8GiB}, {@code 1.5 MB} or {@code 4096}. */
public final class Sizes {
  private static final String PREFIXES = "KMGTP";
  private static final Map<String, Long> BYTES_BY_UNIT = createUnits();

  private Sizes() {}

  /**
   * Parses a size. {@code KiB} and {@code K} are powers of 1024; {@code KB} is a power of 1000. A
   * unit of bits such as {@code Mb}, and a fraction of a byte such as {@code 1.500}, are refused.
   */
  public static long parse(String text) {
    long sizeBytes =
        Quantities.parse(text, BYTES_BY_UNIT)
            .orElseThrow(() -> createError(text, "expected a value such as 4096, 100MB or 8GiB"));
    String unit = Quantities.getUnit(text);
    if (unit.endsWith("b") && Character.isUpperCase(unit.charAt(0))) {
      throw createError(text, unit + " is a unit of bits; write bytes, such as 100MB or 8GiB");
    }
    if (text.contains(".") && (unit.isEmpty() || Ascii.equalsIgnoreCase(unit, "B"))) {
      throw createError(text, "a number of bytes must be an integer; add a unit, as in 1.5GiB");
    }
    return sizeBytes;
  }

  /** Formats a size for display, rounded to one decimal digit of a binary unit. */
  public static String format(long sizeBytes) {
    if (sizeBytes < 1024) {
      return sizeBytes + " B";
    }
    int exponent = Math.min((63 - Long.numberOfLeadingZeros(sizeBytes)) / 10, PREFIXES.length());
    return Quantities.format((double) sizeBytes / (1L << (10 * exponent)))
        + " "
        + PREFIXES.charAt(exponent - 1)
        + "iB";
  }

  private static Map<String, Long> createUnits() {
    Map<String, Long> units = new HashMap<>(Map.of("", 1L, "b", 1L));
    long binary = 1;
    long decimal = 1;
    for (int index = 0; index < PREFIXES.length(); index++) {
      String prefix = PREFIXES.substring(index, index + 1).toLowerCase(Locale.ROOT);
      binary *= 1024;
      decimal *= 1000;
      units.put(prefix, binary);
      units.put(prefix + "ib", binary);
      units.put(prefix + "b", decimal);
    }
    return Map.copyOf(units);
  }

  private static IllegalArgumentException createError(String text, String reason) {
    return new IllegalArgumentException("'" + text + "' is not a size; " + reason);
  }
}
