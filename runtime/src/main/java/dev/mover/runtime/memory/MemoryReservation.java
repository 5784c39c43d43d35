package dev.mover.runtime.memory;

/** Granted memory, held until {@link #close}. Thread-safe; no method waits. */
public final class MemoryReservation implements AutoCloseable {
  final MemoryAccount account;

  // The monitor of the budget guards these fields.
  long sizeBytes;
  long headroomBytes;
  boolean isClosed;

  /** It was granted in turn, so its growth does not queue behind later arrivals. */
  boolean hasPassedQueue;

  MemoryReservation(MemoryAccount account) {
    this.account = account;
  }

  /** Changes the size if that needs no wait. Shrinking always succeeds. */
  public boolean tryResize(long newSizeBytes) {
    return account.budget().tryResize(this, newSizeBytes);
  }

  /** Idempotent. */
  @Override
  public void close() {
    account.budget().release(this);
  }
}
