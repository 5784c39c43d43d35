package dev.mover.protocol.directory;

import java.util.Optional;

/**
 * The keys of the latest {@code capacity} history records of one class, in the order of arrival.
 */
final class RetentionQueue {
  private static final String COUNT_KEY = "count";

  private final Table<String> slots;
  private final long capacity;

  /** {@code capacity} is part of the stored format: all members must use the same value. */
  RetentionQueue(KeyValueStore store, String name, long capacity) {
    this.slots = Table.ofStrings(store, name);
    this.capacity = capacity;
  }

  /** Returns the key that {@code key} displaces, whose record the caller must delete. */
  Optional<String> appendKey(String key) {
    long count = slots.find(COUNT_KEY).map(Long::parseLong).orElse(0L);
    String slot = Table.formatKey(count % capacity);
    Optional<String> displaced = count < capacity ? Optional.empty() : slots.find(slot);
    slots.put(slot, key);
    slots.put(COUNT_KEY, Long.toString(count + 1));
    return displaced;
  }
}
