package dev.mover.gateway.api.request;

import dev.mover.protocol.DirectoryPage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One page of a listing. {@code nextCursor} is null on the last. */
public record Page<T>(List<T> items, @Nullable String nextCursor) {
  public static <T> Page<T> of(Stream<T> items, DirectoryPage source) {
    String cursor = source.getNextCursor();
    return new Page<>(items.toList(), cursor.isEmpty() ? null : cursor);
  }

  public static <T> Page<T> ofAll(Stream<T> items) {
    return new Page<>(items.toList(), null);
  }
}
