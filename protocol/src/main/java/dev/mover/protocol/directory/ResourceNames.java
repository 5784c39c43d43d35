package dev.mover.protocol.directory;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;

/** The syntax of resource names, which repositories and volumes share. */
public final class ResourceNames {
  public static final int MAX_LENGTH = 255;
  private static final Pattern SEGMENT = Pattern.compile("[A-Za-z0-9._+-]+");

  private ResourceNames() {}

  /** Returns the form under which names are compared: ASCII letters in lower case. */
  public static String normalize(String name) {
    char[] characters = name.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  public static boolean isSameName(String first, String second) {
    return normalize(first).equals(normalize(second));
  }

  /** Returns the name of a rebuilt resource whose own is unknown, or belongs to another. */
  public static String createSubstitute(String resourceId) {
    return "recovered/" + resourceId;
  }

  /** Returns the name of a resource whose create a recovery of the directory has lost. */
  public static String createRecoveredName(String resourceId, String formerName) {
    String name = "recovered/" + formerName;
    return findViolation(name).isEmpty() ? name : createSubstitute(resourceId);
  }

  /** Returns an error message if {@code name} is invalid. */
  public static Optional<String> findViolation(String name) {
    if (name.isEmpty() || name.length() > MAX_LENGTH) {
      return Optional.of(
          "name must have 1 to " + MAX_LENGTH + " characters, but has " + name.length());
    }
    return Arrays.stream(name.split("/", -1))
        .flatMap(segment -> findSegmentViolation(segment).stream())
        .findFirst()
        .map(violation -> "name '" + name + "' is invalid: a path segment " + violation);
  }

  private static Optional<String> findSegmentViolation(String segment) {
    if (segment.isEmpty() || segment.equals(".") || segment.equals("..")) {
      return Optional.of("must not be empty, '.' or '..'");
    }
    if (!SEGMENT.matcher(segment).matches()) {
      return Optional.of("may contain only ASCII letters, digits, '.', '_', '+' and '-'");
    }
    if (segment.startsWith("-") || normalize(segment).endsWith(".git")) {
      return Optional.of("must not start with '-' or end with '.git'");
    }
    return Optional.empty();
  }
}
