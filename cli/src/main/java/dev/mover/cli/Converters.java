package dev.mover.cli;

import dev.mover.runtime.config.SettingParsers;
import dev.mover.runtime.text.Durations;
import dev.mover.runtime.text.Sizes;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for option values; an invalid value is a usage error that names the option. */
public final class Converters {
  private Converters() {}

  /** Converts a positive size such as {@code 8GiB} to bytes. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      long sizeBytes = parseValue(text, Sizes::parse);
      if (sizeBytes == 0) {
        throw new TypeConversionException("the size must be greater than 0");
      }
      return sizeBytes;
    }
  }

  /** Converts a bandwidth such as {@code 200MiB} or {@code 200MiB/s} to bytes per second. */
  public static final class BandwidthConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return parseValue(text.replaceFirst("/s$", ""), Sizes::parse);
    }
  }

  /** Converts a duration such as {@code 90s}. */
  public static final class DurationConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return parseValue(text, Durations::parse);
    }
  }

  /** Converts a positive integer. */
  public static final class CountConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return parseValue(text, SettingParsers::parsePositiveInteger);
    }
  }

  private static <T> T parseValue(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
