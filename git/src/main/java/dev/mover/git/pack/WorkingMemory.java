package dev.mover.git.pack;

import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.memory.MemoryUnavailableException;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.RetryableException;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The reservation of one operation, whose need becomes known only as it runs. Growth never waits:
 * it throws {@link ShortageException}, and the operation drops its data, waits for the whole amount
 * and starts again. An operation below {@link #getGranuleBytes} does not use the budget. For one
 * thread.
 */
public final class WorkingMemory implements AutoCloseable {
  private static final long WORK_GRANULE_BYTES = 1 << 20;
  private static final long CLIENT_GRANULE_BYTES = 16 << 10;
  private static final long MAX_PREPAID_BYTES = 32 << 20;
  private static final int OPTIONAL_POOL_PERCENT = 50;

  /** A wrong estimate must not make an operation wait for the whole pool. */
  private static final int MAX_ESTIMATE_DIVISOR = 4;

  /** The reservation cannot grow now. */
  public static final class ShortageException extends RetryableException {
    private static final long serialVersionUID = 1;

    private final long retryBytes;

    private ShortageException(long retryBytes) {
      super("the storage node's memory is in use by other requests");
      this.retryBytes = retryBytes;
    }

    /** Returns the amount to wait for before the next attempt. */
    long getRetryBytes() {
      return retryBytes;
    }
  }

  private MemoryAccount account;
  private @Nullable MemoryReservation reservation;
  private LongConsumer waitListener = _ -> {};
  private long requiredBytes;

  /** The part of the reservation for {@link #requiredBytes}, which may exceed it by a granule. */
  private long grantedBytes;

  private long optionalBytes;

  /** The unused part of {@link #optionalBytes}. */
  private long prepaidBytes;

  public WorkingMemory(MemoryAccount account) {
    this.account = account;
  }

  public MemoryAccount getAccount() {
    return account;
  }

  /** {@code listener} receives the size of each reservation before this waits for it. */
  public void setWaitListener(LongConsumer listener) {
    waitListener = listener;
  }

  /**
   * Returns the unit of reservations, and so the most that an operation holds outside the budget.
   * Outside the work pool, thousands of clients can each keep that for as long as they like.
   */
  public long getGranuleBytes() {
    return account.pool() == MemoryPool.WORK ? WORK_GRANULE_BYTES : CLIENT_GRANULE_BYTES;
  }

  /**
   * Adds to the operation's need.
   *
   * @throws InvalidRequestException if the total can never fit
   */
  public void reserveBytes(long byteCount) throws IOException {
    requiredBytes += byteCount;
    if (requiredBytes >= grantedBytes + getGranuleBytes()) {
      long newBytes = requiredBytes - requiredBytes % getGranuleBytes();
      checkFits(newBytes);
      long obtainableBytes =
          Math.min(
              account.budget().getLimitBytes(account.pool()), account.getMaxReservationBytes());
      grow(newBytes, Math.max(newBytes, Math.min(2 * requiredBytes, obtainableBytes)));
    }
  }

  /** Reserves ahead for an estimated further need, so that a wait comes before the work. */
  public void expectBytes(long byteCount) throws IOException {
    long newBytes =
        Math.min(
            requiredBytes + byteCount, account.getMaxReservationBytes() / MAX_ESTIMATE_DIVISOR);
    if (newBytes >= grantedBytes + getGranuleBytes()) {
      grow(newBytes, newBytes);
    }
  }

  /** Throws if an operation that needs {@code sizeBytes} can never run. */
  public void checkFits(long sizeBytes) throws InvalidRequestException {
    try {
      account.checkFits(sizeBytes);
    } catch (MemoryUnavailableException e) {
      throw new InvalidRequestException(
          e.getMessage() + "; transfer the history or the refs in smaller steps", e);
    }
  }

  /** Reserves {@code byteCount} for a cache or a pipeline, if the pool has memory to spare. */
  public boolean tryReserveBytes(long byteCount) {
    if (byteCount <= prepaidBytes) {
      prepaidBytes -= byteCount;
      return true;
    }
    if (!(account.hasSpareMemory(byteCount, OPTIONAL_POOL_PERCENT)
        && tryResize(grantedBytes + optionalBytes + byteCount))) {
      return false;
    }
    optionalBytes += byteCount;
    return true;
  }

  /**
   * Releases everything, and then waits until the next attempt has {@code sizeBytes}. That attempt
   * will find no memory to spare, so the wait includes some for its caches.
   */
  void awaitBytes(long sizeBytes, ProgressListener listener) throws IOException {
    close();
    long cacheBytes =
        Math.min(
            Math.min(sizeBytes / 4, MAX_PREPAID_BYTES),
            account.getMaxReservationBytes() - sizeBytes);
    waitListener.accept(sizeBytes + cacheBytes);
    reservation = account.reserve(sizeBytes + cacheBytes, Deadline.NONE, listener::reportProgress);
    optionalBytes = cacheBytes;
    prepaidBytes = cacheBytes;
    grantedBytes = sizeBytes;
  }

  /** Releases everything, and takes later reservations from {@code newAccount}. */
  void switchAccount(MemoryAccount newAccount) {
    close();
    account = newAccount;
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
    }
    reservation = null;
    requiredBytes = 0;
    grantedBytes = 0;
    optionalBytes = 0;
    prepaidBytes = 0;
  }

  private void grow(long newBytes, long retryBytes) throws ShortageException {
    if (!tryResize(newBytes + optionalBytes)) {
      throw new ShortageException(retryBytes);
    }
    grantedBytes = newBytes;
  }

  private boolean tryResize(long sizeBytes) {
    if (reservation != null) {
      return reservation.tryResize(sizeBytes);
    }
    reservation = account.tryReserve(sizeBytes);
    return reservation != null;
  }
}
