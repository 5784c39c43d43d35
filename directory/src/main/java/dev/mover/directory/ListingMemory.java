package dev.mover.directory;

import dev.mover.protocol.DirectoryQuery;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.memory.MemoryUnavailableException;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Bounds the heap of the pages that concurrent listings build. */
final class ListingMemory {
  /** An estimate for a parsed record, its index entry and its encoding. */
  private static final long BYTES_PER_RECORD = 2 << 10;

  /** A lower or unset limit counts as this one. */
  private static final int MIN_RECORD_COUNT = 1_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private ListingMemory() {}

  /** Returns null for a lookup, which clients' requests need and which therefore never waits. */
  static @Nullable MemoryReservation reservePage(DirectoryQuery query) throws IOException {
    if (query.hasResourceName()
        || query.hasResourceIds()
        || query.hasMoveIds()
        || query.hasDrain()) {
      return null;
    }
    // Each kind of listing has its own turn, so that users' listings do not stop the coordinators'.
    MemoryAccount account =
        MemoryBudget.PROCESS.getAccount(MemoryPool.RESPONSES, query.getSelectorCase().name());
    long sizeBytes = Math.max(query.getLimit(), MIN_RECORD_COUNT) * BYTES_PER_RECORD;
    try {
      return account.reserve(
          Math.min(sizeBytes, account.getMaxReservationBytes()), Deadline.after(TIMEOUT));
    } catch (MemoryUnavailableException e) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the directory serves too many listings at once", e);
    }
  }
}
