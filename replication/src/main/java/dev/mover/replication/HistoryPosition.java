package dev.mover.replication;

/** A log index, and the id of the {@link History} that it belongs to. */
public record HistoryPosition(long historyId, long index) {}
