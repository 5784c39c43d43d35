package dev.mover.runtime.config;

import java.util.Arrays;
import java.util.Locale;

/** The function of a node process. Configuration files and JSON use the lower-case name. */
public enum NodeRole {
  STORAGE,
  DIRECTORY,
  GATEWAY,
  COORDINATOR;

  /** Parses a role name in any letter case. */
  public static NodeRole parse(String text) {
    for (NodeRole role : values()) {
      if (role.name().equalsIgnoreCase(text)) {
        return role;
      }
    }
    throw new IllegalArgumentException(
        "role must be one of " + Arrays.toString(values()) + ", but is '" + text + "'");
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
