package dev.mover.bench.resource;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of reading acknowledged writes back. An imported ref or block counts as one write.
 *
 * @param checkedWriteCount writes that were compared with an answer
 * @param lostWriteCount those of them that the answer did not match
 * @param unreadWriteCount writes of resources that gave no answer despite retries
 * @param errors the first differences and read failures, including content that nobody wrote
 */
public record ReadBack(
    long checkedWriteCount, long lostWriteCount, long unreadWriteCount, List<String> errors) {
  public static final ReadBack EMPTY = new ReadBack(0, 0, List.of());
  private static final int MAX_ERROR_COUNT = 10;

  public ReadBack {
    errors = errors.stream().limit(MAX_ERROR_COUNT).toList();
  }

  public ReadBack(long checkedWriteCount, long lostWriteCount, List<String> errors) {
    this(checkedWriteCount, lostWriteCount, 0, errors);
  }

  static ReadBack createUnread(String name, long writeCount, IOException cause) {
    return new ReadBack(0, 0, writeCount, List.of(name + " is unreadable: " + cause));
  }

  public ReadBack combineWith(ReadBack other) {
    return new ReadBack(
        checkedWriteCount + other.checkedWriteCount,
        lostWriteCount + other.lostWriteCount,
        unreadWriteCount + other.unreadWriteCount,
        Stream.concat(errors.stream(), other.errors.stream()).toList());
  }
}
