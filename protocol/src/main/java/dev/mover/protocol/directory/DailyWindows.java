package dev.mover.protocol.directory;

import dev.mover.protocol.DailyWindow;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Functions on daily windows. One whose start equals its end is always open. */
public final class DailyWindows {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "([01]?[0-9]|2[0-3]):([0-5][0-9])-([01]?[0-9]|2[0-3]|24(?=:00)):([0-5][0-9])");
  private static final int MINUTES_PER_DAY = 24 * 60;
  private static final long MILLIS_PER_MINUTE = 60_000;
  private static final long MILLIS_PER_DAY = MINUTES_PER_DAY * MILLIS_PER_MINUTE;

  private DailyWindows() {}

  /**
   * Parses {@code HH:MM-HH:MM}. The whole day is {@code 00:00-24:00}.
   *
   * @throws IllegalArgumentException if {@code text} is malformed, or both times are equal
   */
  public static DailyWindow parseWindow(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches() || parseMinute(matcher, 1) == parseMinute(matcher, 3)) {
      throw new IllegalArgumentException(
          "window must be two different UTC times, such as 22:00-06:00, but is '" + text + "'");
    }
    return DailyWindow.newBuilder()
        .setStartMinute(parseMinute(matcher, 1))
        .setEndMinute(parseMinute(matcher, 3) % MINUTES_PER_DAY)
        .build();
  }

  public static String formatWindow(DailyWindow window) {
    return formatMinute(window.getStartMinute()) + "-" + formatMinute(window.getEndMinute());
  }

  public static boolean isOpen(DailyWindow window, long timeMillis) {
    return getMillisSinceStart(window, timeMillis) < getLengthMillis(window);
  }

  /**
   * Returns the time from {@code nowMillis} until the window has been open for {@code workMillis}.
   */
  public static long computeElapsedMillis(DailyWindow window, long nowMillis, long workMillis) {
    if (workMillis == 0) {
      return 0;
    }
    long lengthMillis = getLengthMillis(window);
    long sinceStartMillis = getMillisSinceStart(window, nowMillis);
    long openMillis = Math.min(sinceStartMillis, lengthMillis) + workMillis;
    long dayCount = (openMillis - 1) / lengthMillis;
    return dayCount * (MILLIS_PER_DAY - lengthMillis) + openMillis - sinceStartMillis;
  }

  private static long getMillisSinceStart(DailyWindow window, long timeMillis) {
    return Math.floorMod(timeMillis - window.getStartMinute() * MILLIS_PER_MINUTE, MILLIS_PER_DAY);
  }

  private static long getLengthMillis(DailyWindow window) {
    int minuteCount =
        Math.floorMod(window.getEndMinute() - window.getStartMinute(), MINUTES_PER_DAY);
    return minuteCount == 0 ? MILLIS_PER_DAY : minuteCount * MILLIS_PER_MINUTE;
  }

  private static int parseMinute(Matcher matcher, int hourGroup) {
    return 60 * Integer.parseInt(matcher.group(hourGroup))
        + Integer.parseInt(matcher.group(hourGroup + 1));
  }

  private static String formatMinute(int minute) {
    return String.format(Locale.ROOT, "%02d:%02d", minute / 60, minute % 60);
  }
}
