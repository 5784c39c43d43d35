package dev.mover.runtime.memory;

import dev.mover.runtime.memory.OwnerNode.ChildTurn;
import dev.mover.runtime.memory.OwnerNode.Turn;
import dev.mover.runtime.memory.OwnerNode.Waiter;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The usage and the queue of one pool, and the rules that admit a reservation to it.
 *
 * <ul>
 *   <li>An owner holds at most three quarters of what its siblings leave of their parent's limit,
 *       unless it holds a single reservation. The pool's own limit falls as other pools take
 *       memory.
 *   <li>Owners take turns. A request that exceeds a limit holds up the later requests under that
 *       limit and no others, so a large request is not starved and a greedy owner delays itself.
 *   <li>An eighth of the pool is headroom. Only an owner that holds little may use it, and such an
 *       owner does not queue.
 * </ul>
 *
 * The monitor of the budget guards everything but the atomic and volatile fields.
 */
final class PoolState {
  private static final int HEADROOM_DIVISOR = 8;

  /** An owner "holds little" up to this fraction of the free headroom. */
  private static final int SMALL_OWNER_DIVISOR = 16;

  final long guaranteedBytes;
  final long maxBytes;
  private final long maxReservationBytes;
  final OwnerNode root = new OwnerNode(null, "");

  /** Reservations and reported usage. */
  final AtomicLong usedBytes = new AtomicLong();

  final AtomicLong refusalCount = new AtomicLong();
  volatile int waiterCount;

  /** The size of the request whose turn it is, if only other pools' usage holds it up. */
  volatile long demandBytes;

  /** The nodes at whose limit a request waited in the last search of the queue. */
  private final Set<OwnerNode> blockedNodes = Collections.newSetFromMap(new IdentityHashMap<>());

  PoolState(MemoryPool pool, long heapBytes) {
    guaranteedBytes = heapBytes / 100 * pool.guaranteedPercent;
    maxBytes = heapBytes / 100 * pool.maxPercent;
    maxReservationBytes =
        Math.min(
            maxBytes - maxBytes / HEADROOM_DIVISOR, heapBytes / 100 * pool.getObtainablePercent());
  }

  long getCommittedBytes() {
    return Math.max(usedBytes.get(), guaranteedBytes);
  }

  long getMaxReservationBytes() {
    return maxReservationBytes;
  }

  /** Returns whether a request may pass the queue and use the headroom. */
  boolean admitsAsSmall(OwnerNode owner, long heldBytes, long addedBytes, long availableBytes) {
    long headroomBytes = maxBytes / HEADROOM_DIVISOR;
    long freeBytes = Math.min(maxBytes - usedBytes.get(), headroomBytes);
    long ownerBytes = (owner.parent == null ? heldBytes : owner.usedBytes) + addedBytes;
    long allowedBytes = freeBytes;
    for (OwnerNode node = owner; node.parent != null; node = node.parent) {
      // The share of the headroom follows the same three-quarters rule as the rest of the pool.
      long shareBytes = Math.min(freeBytes + node.headroomBytes, headroomBytes) / 4 * 3;
      allowedBytes = Math.min(allowedBytes, shareBytes - node.headroomBytes);
    }
    return ownerBytes <= allowedBytes / SMALL_OWNER_DIVISOR
        && usedBytes.get() + addedBytes <= availableBytes;
  }

  /**
   * Returns whether a reservation of {@code heldBytes} may grow by {@code addedBytes}.
   *
   * @param availableBytes the most that this pool can use beside the other pools
   */
  boolean admitsInTurn(OwnerNode owner, long heldBytes, long addedBytes, long availableBytes) {
    return usedBytes.get() + addedBytes <= availableBytes
        && findExceededNode(owner, heldBytes, addedBytes, availableBytes) == null;
  }

  /** Returns whether an earlier request waits at a limit that applies to {@code owner}. */
  boolean isBehindWaiter(OwnerNode owner) {
    for (OwnerNode node = owner; waiterCount > 0 && node != null; node = node.parent) {
      if (blockedNodes.contains(node)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the next waiter that can be granted, or null. */
  @Nullable Waiter findAdmissibleWaiter(long availableBytes) {
    blockedNodes.clear();
    demandBytes = 0;
    return searchTurns(root, availableBytes);
  }

  private @Nullable Waiter searchTurns(OwnerNode node, long availableBytes) {
    for (Turn turn : node.turns) {
      switch (turn) {
        case ChildTurn(OwnerNode child) -> {
          Waiter waiter = searchTurns(child, availableBytes);
          if (waiter != null) {
            return waiter;
          }
        }
        case Waiter waiter -> {
          if (admitsAsSmall(node, 0, waiter.sizeBytes(), availableBytes)
              || (!isBehindWaiter(node) && admitOrBlock(node, waiter, availableBytes))) {
            return waiter;
          }
          // The requests of one owner are granted in order.
          blockedNodes.add(node);
          return null;
        }
      }
    }
    return null;
  }

  private boolean admitOrBlock(OwnerNode owner, Waiter waiter, long availableBytes) {
    if (waiter.sizeBytes() > availableBytes) {
      // Emptying this pool would not help, so later requests need not wait for the other pools too.
      demandBytes = Math.max(demandBytes, waiter.sizeBytes());
      return false;
    }
    OwnerNode exceeded = findExceededNode(owner, 0, waiter.sizeBytes(), availableBytes);
    if (exceeded == null && usedBytes.get() + waiter.sizeBytes() > availableBytes) {
      demandBytes = Math.max(demandBytes, waiter.sizeBytes());
      exceeded = root;
    }
    if (exceeded != null) {
      blockedNodes.add(exceeded);
    }
    return exceeded == null;
  }

  /** Returns the innermost node from {@code owner} to the root whose limit would be exceeded. */
  private @Nullable OwnerNode findExceededNode(
      OwnerNode owner, long heldBytes, long addedBytes, long availableBytes) {
    for (OwnerNode node = owner; node.parent != null; node = node.parent) {
      if (node.usedBytes > heldBytes
          && node.usedBytes + addedBytes > computeLimitBytes(node, availableBytes)) {
        return node;
      }
    }
    return usedBytes.get() + addedBytes > getMaxReservationBytes() ? root : null;
  }

  private long computeLimitBytes(OwnerNode node, long availableBytes) {
    if (node.parent == null) {
      return Math.min(getMaxReservationBytes(), availableBytes);
    }
    long siblingBytes = node.parent.usedBytes - node.usedBytes;
    return (computeLimitBytes(node.parent, availableBytes) - siblingBytes) / 4 * 3;
  }
}
