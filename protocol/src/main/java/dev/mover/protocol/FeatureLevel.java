package dev.mover.protocol;

import java.util.Collection;

/**
 * The log entries, fields and calls that a build understands. A member halts on an unknown entry,
 * so a group uses those of a level only after all of its members have reported that level.
 */
public final class FeatureLevel {
  /** Version 0.1.0, which reports no level. */
  public static final int BASELINE = 1;

  /** The entries, fields and calls that version 0.3.0 adds. Version 0.2.0 reports level 2. */
  public static final int RELEASE_0_3 = 3;

  /** The entries, fields, guards, calls and transports that version 0.4.0 adds. */
  public static final int RELEASE_0_4 = 4;

  /**
   * The lowest level of a process that this build cooperates with, and of a running group. Stored
   * data and log entries may have any level.
   */
  public static final int MINIMUM = RELEASE_0_3;

  /** The highest level that this build supports. */
  public static final int CURRENT = RELEASE_0_4;

  private FeatureLevel() {}

  /** Returns the level that a stored or received field stands for; 0 means that it is unset. */
  public static int fromField(int value) {
    return Math.max(value, BASELINE);
  }

  /**
   * Returns the error message about {@code peer}, whose {@code level} is below {@link #MINIMUM}.
   */
  public static String describeUnsupportedPeer(String peer, int level) {
    return "%s is at feature level %d, but this version requires %d: upgrade every node to 0.3.0 first, or stop all nodes and then upgrade them"
        .formatted(peer, fromField(level), MINIMUM);
  }

  /** Returns the level that a group can use, given one supported level for each of its members. */
  public static int findCommonLevel(Collection<Integer> supportedLevels) {
    return supportedLevels.stream().map(FeatureLevel::fromField).reduce(CURRENT, Math::min);
  }
}
