package dev.mover.replication.group;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Int64Value;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.proto.Member;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.service.GroupMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Orders the removal or promotion of a member with the commands whose data does not travel in the
 * log.
 *
 * <p>Such a command is proposed only while its holders are voters. A change holds those commands
 * back, waits until the members that take over have the data of all earlier ones, and then commits.
 * So no command lands between the check and the change.
 */
final class DataHandover {
  /** Bounds how long one change holds commands back. */
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_NAMED_ITEM_COUNT = 3;

  /** A proposal or a membership change. */
  @FunctionalInterface
  interface Commit<R> {
    R runCommit() throws IOException;
  }

  private final MemberContext context;
  private final ReadWriteLock barrier = new ReentrantReadWriteLock();

  /** By disk id, the items that a member lacked at an earlier check and may still lack. */
  private final Map<String, Set<String>> awaitedItems = new ConcurrentHashMap<>();

  DataHandover(MemberContext context) {
    this.context = context;
  }

  <R> R proposeHeldBy(Collection<String> holderIds, Commit<R> proposal) throws IOException {
    barrier.readLock().lock();
    try {
      List<String> voterIds =
          context.store().getLatestMembership().getVotersList().stream()
              .map(Member::getNodeId)
              .toList();
      if (!voterIds.containsAll(holderIds)) {
        throw new RpcException(
            Status.UNAVAILABLE,
            "the data is on %s, but the voters are now %s".formatted(holderIds, voterIds));
      }
      return proposal.runCommit();
    } finally {
      barrier.readLock().unlock();
    }
  }

  /**
   * Returns whether {@code successor} has fetched all that it lacked at an earlier call, so that
   * only recent items remain and {@link #commitChange} is likely to succeed.
   */
  boolean isNearlyComplete(Member successor) throws IOException {
    Set<String> missing = new HashSet<>(fetchMissingItems(successor));
    Set<String> awaited = awaitedItems.computeIfAbsent(successor.getDiskId(), _ -> missing);
    awaited.retainAll(missing);
    return awaitedItems.remove(successor.getDiskId(), Set.of());
  }

  /** Runs {@code change} once each of {@code successors} holds all data, or throws. */
  void commitChange(List<Member> successors, Commit<?> change) throws IOException {
    barrier.writeLock().lock();
    try {
      Stopwatch sinceStart = Stopwatch.createStarted();
      for (Member successor : successors) {
        for (List<String> missing = fetchMissingItems(successor);
            !missing.isEmpty();
            missing = fetchMissingItems(successor)) {
          if (sinceStart.elapsed().compareTo(BARRIER_TIMEOUT) > 0) {
            throw new RpcException(
                Status.INVALID,
                "node %s still lacks data, such as %s; try again when it is repaired"
                    .formatted(
                        successor.getNodeId(), Iterables.limit(missing, MAX_NAMED_ITEM_COUNT)));
          }
          Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
      }
      var _ = change.runCommit();
    } finally {
      barrier.writeLock().unlock();
    }
  }

  private List<String> fetchMissingItems(Member target) throws IOException {
    return context
        .client()
        .call(
            target.getAddress(),
            GroupMethods.LIST_MISSING_DATA,
            Int64Value.of(context.store().getLastIndex()),
            CHECK_TIMEOUT)
        .getItemsList();
  }
}
