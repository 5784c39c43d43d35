package dev.mover.volume.nbd;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.mover.volume.BlockWrite;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Orders the overlapping writes of one attachment's connections by the age of the connections.
 *
 * <p>A request on an earlier connection may have been in the network for any time, and its client
 * may have reconnected since. It is therefore refused if a later connection has written any of its
 * bytes, and a later connection's write waits for it if it was admitted first. Thread-safe.
 */
final class ConnectionOrder {
  /** Past this count, the smaller half of the gaps between superseded ranges is superseded too. */
  static final int MAX_RANGE_COUNT = 512;

  /** Earliest first. */
  private final List<Member> members = new ArrayList<>();

  /** Registers a connection as the latest one. */
  synchronized Member addMember() {
    Member member = new Member();
    members.add(member);
    return member;
  }

  /** One connection. */
  final class Member {
    /** A superset of the bytes that later connections have written. */
    private final RangeSet<Long> supersededBytes = TreeRangeSet.create();

    private final IdentityHashMap<CompletableFuture<Void>, Range<Long>> pendingWrites =
        new IdentityHashMap<>();

    /**
     * Returns once no earlier connection can overwrite {@code write}. The caller runs the result
     * when {@code write} is durable or can no longer apply.
     *
     * @throws ProtocolException if a later connection has written to the range of {@code write}
     */
    Runnable admitWrite(BlockWrite write) throws ProtocolException {
      Range<Long> range = Range.closedOpen(write.offset(), write.getEndOffset());
      CompletableFuture<Void> completion = new CompletableFuture<>();
      List<CompletableFuture<Void>> conflicts = new ArrayList<>();
      synchronized (ConnectionOrder.this) {
        if (supersededBytes.intersects(range)) {
          throw new ProtocolException(
              "write of %d bytes at offset %d overlaps a write of a later connection"
                  .formatted(write.length(), write.offset()));
        }
        for (Member earlier : members.subList(0, members.indexOf(this))) {
          earlier.supersedeRange(range, conflicts);
        }
        pendingWrites.put(completion, range);
      }
      conflicts.forEach(CompletableFuture::join);
      return () -> {
        synchronized (ConnectionOrder.this) {
          pendingWrites.remove(completion);
        }
        completion.complete(null);
      };
    }

    /** Unregisters a connection that has no write in flight. */
    void removeMember() {
      synchronized (ConnectionOrder.this) {
        members.remove(this);
      }
    }

    private void supersedeRange(Range<Long> range, List<CompletableFuture<Void>> conflicts) {
      pendingWrites.forEach(
          (completion, pending) -> {
            if (pending.isConnected(range) && !pending.intersection(range).isEmpty()) {
              conflicts.add(completion);
            }
          });
      supersededBytes.add(range);
      if (supersededBytes.asRanges().size() > MAX_RANGE_COUNT) {
        supersededBytes.addAll(
            supersededBytes.complement().subRangeSet(supersededBytes.span()).asRanges().stream()
                .sorted(Comparator.comparingLong(gap -> gap.upperEndpoint() - gap.lowerEndpoint()))
                .limit(MAX_RANGE_COUNT / 2)
                .toList());
      }
    }
  }
}
