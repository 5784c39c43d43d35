package dev.mover.runtime.memory;

import com.google.common.collect.ImmutableList;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.concurrent.ProgressMonitor;
import dev.mover.runtime.text.Sizes;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The right to reserve memory in a pool. It is a value: it holds no memory and is not closed.
 *
 * <p>An operation reserves all that it needs at once. If it then needs more, it uses {@link
 * MemoryReservation#tryResize}, and on failure releases everything before it waits again.
 *
 * @param ownerPath the owners whose shares apply, outermost first, such as namespace, resource and
 *     connection
 */
public record MemoryAccount(MemoryBudget budget, MemoryPool pool, ImmutableList<String> ownerPath) {
  private static final Duration LISTENER_INTERVAL = Duration.ofMillis(100);

  /** Runs on the waiting thread when a wait begins and periodically after that. */
  @FunctionalInterface
  public interface WaitListener {
    /** An exception ends the wait. */
    void handleWait() throws IOException;
  }

  /** Returns null unless the memory is available without a wait. */
  public @Nullable MemoryReservation tryReserve(long sizeBytes) {
    MemoryReservation reservation = new MemoryReservation(this);
    return reservation.tryResize(sizeBytes) ? reservation : null;
  }

  /** Waits for this account's turn, uninterruptibly. */
  public MemoryReservation reserve(long sizeBytes, Deadline deadline) throws IOException {
    return reserve(sizeBytes, deadline, () -> {});
  }

  /**
   * Waits for this account's turn, uninterruptibly.
   *
   * @throws MemoryUnavailableException at once if {@code sizeBytes} can never fit, or at {@code
   *     deadline}
   */
  public MemoryReservation reserve(long sizeBytes, Deadline deadline, WaitListener listener)
      throws IOException {
    CompletableFuture<MemoryReservation> grant = reserveAsync(sizeBytes);
    try {
      while (!grant.isDone()) {
        if (deadline.isExpired()) {
          throw budget.refuseAtDeadline(pool, sizeBytes);
        }
        listener.handleWait();
        awaitGrant(grant, Math.min(deadline.getRemainingNanos(), LISTENER_INTERVAL.toNanos()));
      }
      return grant.join();
    } catch (IOException | RuntimeException e) {
      if (!grant.cancel(false)) {
        grant.join().close();
      }
      throw e;
    }
  }

  /**
   * Queues for memory. Cancelling the result withdraws the request. Actions that depend on the
   * result run on the thread that frees the memory, and must not block.
   *
   * @throws MemoryUnavailableException if {@code sizeBytes} can never fit
   */
  public CompletableFuture<MemoryReservation> reserveAsync(long sizeBytes)
      throws MemoryUnavailableException {
    checkFits(sizeBytes);
    return budget.enqueue(new MemoryReservation(this), sizeBytes);
  }

  /** Throws if {@code sizeBytes} exceeds {@link #getMaxReservationBytes}. */
  public void checkFits(long sizeBytes) throws MemoryUnavailableException {
    if (sizeBytes > getMaxReservationBytes()) {
      budget.countRefusal(pool);
      throw new MemoryUnavailableException(
          "the request needs %s of memory or more, and a node with a heap of %s grants at most %s"
              .formatted(
                  Sizes.format(sizeBytes),
                  Sizes.format(budget.getHeapBytes()),
                  Sizes.format(getMaxReservationBytes())),
          /* permanent= */ true);
    }
  }

  /**
   * Returns whether optional data of {@code sizeBytes} would keep the pool within {@code percent}.
   */
  public boolean hasSpareMemory(long sizeBytes, int percent) {
    return budget.getWaiterCount(pool) == 0
        && budget.getUsedBytes(pool) + sizeBytes <= budget.getMaxBytes(pool) / 100 * percent;
  }

  /** Returns the same owners' account in {@code otherPool}. */
  public MemoryAccount withPool(MemoryPool otherPool) {
    return new MemoryAccount(budget, otherPool, ownerPath);
  }

  public long getMaxReservationBytes() {
    return budget.getMaxReservationBytes(pool);
  }

  private static void awaitGrant(CompletableFuture<MemoryReservation> grant, long timeoutNanos) {
    try (var _ = ProgressMonitor.beginWait()) {
      Uninterruptibles.getUninterruptibly(grant, timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      // The caller examines the grant.
    } catch (ExecutionException e) {
      throw new IllegalStateException("a grant never fails", e);
    }
  }
}
