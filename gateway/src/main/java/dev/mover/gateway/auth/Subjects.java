package dev.mover.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.util.Optional;

/** The syntax of subjects, which name users and services in the reflog. */
public final class Subjects {
  public static final int MAX_BYTES = 255;

  private Subjects() {}

  /** Returns an error message if {@code subject} is invalid. The empty one means none. */
  public static Optional<String> findViolation(String subject) {
    return subject.getBytes(UTF_8).length > MAX_BYTES
            || CharMatcher.javaIsoControl().matchesAnyOf(subject)
            || !UTF_8.newEncoder().canEncode(subject)
        ? Optional.of(
            "subject must have at most %d bytes of UTF-8, and no control character"
                .formatted(MAX_BYTES))
        : Optional.empty();
  }
}
