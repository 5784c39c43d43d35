package dev.mover.replication.group;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Int64Value;
import dev.mover.protocol.MissingData;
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
  /** Bounds how long one change holds commands back while its successor fetches nothing. */
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(5);

  /** Bounds how long one change holds commands back. */
  private static final Duration MAX_BARRIER_DURATION = Duration.ofSeconds(20);

  /** Bounds how long commands are refused until a change that gave up is repeated. */
  private static final Duration REPEAT_TIMEOUT = Duration.ofSeconds(20);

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

  /** The disk ids of the members that were still fetching when their last change gave up. */
  private final Set<String> progressingDiskIds = ConcurrentHashMap.newKeySet();

  /** The {@link System#nanoTime} until which commands are refused. Guarded by {@link #barrier}. */
  private long refusalDeadlineNanos = System.nanoTime();

  DataHandover(MemberContext context) {
    this.context = context;
  }

  <R> R proposeStoredOn(Collection<String> storingNodeIds, Commit<R> proposal) throws IOException {
    barrier.readLock().lock();
    try {
      List<String> voterIds =
          context.store().getLatestMembership().getVotersList().stream()
              .map(Member::getNodeId)
              .toList();
      if (!voterIds.containsAll(storingNodeIds)) {
        throw new RpcException(
            Status.UNAVAILABLE,
            "the data is on %s, but the voters are now %s".formatted(storingNodeIds, voterIds));
      }
      if (System.nanoTime() - refusalDeadlineNanos < 0) {
        throw new RpcException(
            Status.UNAVAILABLE, "a membership change waits for a member to fetch earlier data");
      }
      return proposal.runCommit();
    } finally {
      barrier.readLock().unlock();
    }
  }

  /**
   * Returns whether {@code successor} has fetched all that it lacked at an earlier call, so that
   * only recent items remain and {@link #commitChange} is likely to succeed. A change that gave up
   * on a progressing successor is repeated at once, and commands are refused meanwhile, so that
   * they cannot outrun its fetches.
   */
  boolean isNearlyComplete(Member successor, Set<String> lostItems) throws IOException {
    if (progressingDiskIds.remove(successor.getDiskId())) {
      return true;
    }
    Set<String> missing = new HashSet<>(selectAwaitedItems(fetchMissingData(successor), lostItems));
    Set<String> awaited = awaitedItems.computeIfAbsent(successor.getDiskId(), _ -> missing);
    awaited.retainAll(missing);
    return awaitedItems.remove(successor.getDiskId(), Set.of());
  }

  /**
   * Runs {@code change} once each of {@code successors} holds all data but {@code lostItems}, or
   * throws.
   */
  void commitChange(List<Member> successors, Set<String> lostItems, Commit<?> change)
      throws IOException {
    barrier.writeLock().lock();
    try {
      refusalDeadlineNanos = System.nanoTime();
      Stopwatch sinceStart = Stopwatch.createStarted();
      for (Member successor : successors) {
        Stopwatch sinceProgress = Stopwatch.createStarted();
        List<String> previous = List.of();
        while (true) {
          MissingData reply = fetchMissingData(successor);
          List<String> missing = selectAwaitedItems(reply, lostItems);
          if (missing.isEmpty()) {
            break;
          }
          if (reply.getFetching() || !Set.copyOf(missing).containsAll(previous)) {
            sinceProgress.reset().start();
          }
          previous = missing;
          boolean isProgressing = sinceProgress.elapsed().compareTo(BARRIER_TIMEOUT) <= 0;
          if (!isProgressing || sinceStart.elapsed().compareTo(MAX_BARRIER_DURATION) > 0) {
            if (isProgressing) {
              progressingDiskIds.add(successor.getDiskId());
              refusalDeadlineNanos = System.nanoTime() + REPEAT_TIMEOUT.toNanos();
            }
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

  /**
   * Returns the items that every one of {@code voters} lacks, so that no learner can fetch them.
   */
  Set<String> findLostItems(List<Member> voters) {
    try {
      Set<String> lostItems = new HashSet<>(fetchMissingData(voters.getFirst()).getItemsList());
      for (Member voter : Iterables.skip(voters, 1)) {
        if (!lostItems.isEmpty()) {
          lostItems.retainAll(new HashSet<>(fetchMissingData(voter).getItemsList()));
        }
      }
      return lostItems;
    } catch (IOException _) {
      return Set.of(); // A voter that does not answer may have everything.
    }
  }

  private static List<String> selectAwaitedItems(MissingData reply, Set<String> lostItems) {
    List<String> missing = reply.getItemsList();
    // A full list may omit items that can be fetched.
    return missing.size() >= GroupMethods.MAX_MISSING_ITEM_COUNT
        ? missing
        : missing.stream().filter(item -> !lostItems.contains(item)).toList();
  }

  private MissingData fetchMissingData(Member target) throws IOException {
    return context
        .client()
        .call(
            target.getAddress(),
            GroupMethods.LIST_MISSING_DATA,
            Int64Value.of(context.store().getLastIndex()),
            CHECK_TIMEOUT);
  }
}
