package dev.mover.runtime.config;

import java.util.function.Function;

/**
 * The definition of one key in {@link Settings}.
 *
 * @param parser converts text to a value, or throws {@link IllegalArgumentException}
 */
public record Setting<T>(
    String key, String defaultText, String description, Function<String, T> parser) {
  T parse(String text) {
    try {
      return parser.apply(text.strip());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("setting " + key + ": " + e.getMessage(), e);
    }
  }
}
