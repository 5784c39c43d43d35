package dev.mover.gateway.auth;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * A limit on something other than memory, with the shares of a memory pool: an owner holds at most
 * three quarters of what its siblings leave of their parent's share, unless it has a single usage.
 * Thread-safe.
 */
public final class SharedLimit {
  private final long limit;
  private final BooleanSupplier evictor;

  /** By each prefix of an owner path. The empty prefix has the total. */
  private final Map<List<String>, Long> amountsByOwner = new HashMap<>();

  public SharedLimit(long limit) {
    this(limit, () -> false);
  }

  /** {@code evictor} closes one dispensable usage, and returns false if there is none. */
  public SharedLimit(long limit, BooleanSupplier evictor) {
    this.limit = limit;
    this.evictor = evictor;
  }

  /** {@code ownerPath} lists the owners whose shares apply, outermost first. */
  public Usage createUsage(List<String> ownerPath) {
    return new Usage(List.copyOf(ownerPath));
  }

  private long getAmount(List<String> owner) {
    return amountsByOwner.getOrDefault(owner, 0L);
  }

  /** One request's part of the limit. */
  public final class Usage implements AutoCloseable {
    private final List<String> ownerPath;
    private long heldAmount;

    private Usage(List<String> ownerPath) {
      this.ownerPath = ownerPath;
    }

    public boolean tryAdd(long amount) {
      while (!tryAddWithoutEviction(amount)) {
        if (!evictor.getAsBoolean()) {
          return false;
        }
      }
      return true;
    }

    private boolean tryAddWithoutEviction(long amount) {
      synchronized (amountsByOwner) {
        long share = limit;
        long parentAmount = getAmount(List.of());
        if (parentAmount + amount > limit) {
          return false;
        }
        for (int depth = 1; depth <= ownerPath.size(); depth++) {
          long ownerAmount = getAmount(ownerPath.subList(0, depth));
          long remainder = share - (parentAmount - ownerAmount);
          share = remainder - Math.ceilDiv(remainder, 4);
          if (ownerAmount > heldAmount && ownerAmount + amount > share) {
            return false;
          }
          parentAmount = ownerAmount;
        }
        addAmount(amount);
        return true;
      }
    }

    /** Releases the whole amount. Idempotent. */
    @Override
    public void close() {
      if (heldAmount > 0) {
        synchronized (amountsByOwner) {
          addAmount(-heldAmount);
        }
      }
    }

    private void addAmount(long amount) {
      heldAmount += amount;
      for (int depth = 0; depth <= ownerPath.size(); depth++) {
        List<String> owner = ownerPath.subList(0, depth);
        if (amountsByOwner.merge(owner, amount, Long::sum) == 0) {
          amountsByOwner.remove(owner);
        }
      }
    }
  }
}
