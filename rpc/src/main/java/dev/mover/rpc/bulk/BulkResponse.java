package dev.mover.rpc.bulk;

/** The answer to a bulk call. The caller closes {@code body}. */
public record BulkResponse<R>(R header, BulkBody body) {}
