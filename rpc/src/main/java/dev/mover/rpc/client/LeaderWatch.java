package dev.mover.rpc.client;

import com.google.protobuf.Empty;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.GroupStatus;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.connection.Cancellation;
import dev.mover.rpc.connection.ConnectionPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Ends the attempts that wait for a member which no longer leads its group and cannot say so.
 *
 * <p>A member is stalled if an attempt has waited for {@link #STALL_TIME} while it answered no
 * other. Only then are the members asked for their status. The attempts are cancelled once two
 * members agree on another leader, and the stalled one is silent or still claims an earlier term. A
 * cancelled attempt fails like one that has timed out, so a wrong decision only costs a retry.
 * Thread-safe.
 */
public final class LeaderWatch {
  private static final Duration STALL_TIME = Duration.ofMillis(100);

  /** For a long poll or a bulk call, whose duration says nothing about the member. */
  private static final Duration LONG_CALL_STALL_TIME = Duration.ofMillis(500);

  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);

  /** One call to one member. */
  public final class Attempt {
    private final MemberState member;
    private final boolean isLongCall;
    private final long startNanos = System.nanoTime();
    private final Cancellation cancellation = new Cancellation();

    private Attempt(MemberState member, boolean isLongCall) {
      this.member = member;
      this.isLongCall = isLongCall;
    }

    /** Returns the argument for the call's {@link RpcClient} method. */
    public Cancellation getCancellation() {
      return cancellation;
    }

    /** Must be called once the response has begun, or the call has failed. */
    public void finish(boolean hasSucceeded) {
      synchronized (LeaderWatch.this) {
        member.attempts.remove(this);
        if (hasSucceeded) {
          member.answerNanos = System.nanoTime();
        }
      }
    }

    private boolean isOverdue(long nowNanos) {
      return Math.min(nowNanos - startNanos, nowNanos - member.answerNanos)
          >= (isLongCall ? LONG_CALL_STALL_TIME : STALL_TIME).toNanos();
    }
  }

  private static final class MemberState {
    final String address;
    final Set<Attempt> attempts = new HashSet<>();

    /** The end of the last successful attempt. */
    long answerNanos = System.nanoTime();

    boolean isPolling;
    long pollNanos = System.nanoTime() - MAX_POLL_INTERVAL.toNanos();

    /** The response to the last poll that has ended during the current stall. */
    @Nullable GroupStatus status;

    /** The term of the agreed leader that was known when that poll began. */
    long successorTermAtPoll;

    MemberState(String address) {
      this.address = address;
    }

    boolean claimsLeadership() {
      return status != null && status.getLeaderNodeId().equals(status.getNode().getNodeId());
    }

    long getTerm() {
      return status == null ? 0 : status.getTerm();
    }

    boolean isSilentFor(Duration duration, long nowNanos) {
      return isPolling && nowNanos - pollNanos >= duration.toNanos();
    }
  }

  private final RpcClient client;
  private final Supplier<List<String>> addresses;
  private final BiConsumer<String, String> replacementListener;

  // The monitor guards these fields and every MemberState. No attempt is cancelled under it.
  private final Map<String, MemberState> membersByAddress = new HashMap<>();
  private boolean isScheduled;

  /**
   * {@code replacementListener} gets a stalled member's address and the leader's, in this order.
   */
  LeaderWatch(
      RpcClient client,
      Supplier<List<String>> addresses,
      BiConsumer<String, String> replacementListener) {
    this.client = client;
    this.addresses = addresses;
    this.replacementListener = replacementListener;
  }

  synchronized Attempt startAttempt(String address, boolean isLongCall) {
    MemberState member = membersByAddress.computeIfAbsent(address, MemberState::new);
    Attempt attempt = new Attempt(member, isLongCall);
    member.attempts.add(attempt);
    if (!isScheduled) {
      isScheduled = true;
      forgetStatuses();
      client.getTimer().addTask(this::runTick);
    }
    return attempt;
  }

  private synchronized boolean runTick(long nowNanos) {
    List<Attempt> overdue = listOverdueAttempts(nowNanos);
    if (overdue.isEmpty()) {
      forgetStatuses();
      isScheduled =
          membersByAddress.values().stream().anyMatch(member -> !member.attempts.isEmpty());
      return isScheduled;
    }
    boolean isFailingOver =
        overdue.stream()
                .anyMatch(
                    attempt -> attempt.member.isSilentFor(CallTimer.TICK.dividedBy(2), nowNanos))
            || membersByAddress.values().stream()
                .anyMatch(
                    member -> member.status != null && member.status.getLeaderNodeId().isEmpty());
    long minAgeNanos =
        overdue.stream().mapToLong(attempt -> nowNanos - attempt.startNanos).min().orElseThrow();
    long intervalNanos =
        isFailingOver
            ? 0
            : Math.clamp(minAgeNanos / 2, STALL_TIME.toNanos(), MAX_POLL_INTERVAL.toNanos());
    MemberState stalled = overdue.getFirst().member;
    if (nowNanos - stalled.pollNanos >= intervalNanos) {
      Set<MemberState> stalledMembers =
          overdue.stream().map(attempt -> attempt.member).collect(Collectors.toSet());
      stalledMembers.forEach(this::startPoll);
      if (isFailingOver || overdue.stream().anyMatch(attempt -> !attempt.isLongCall)) {
        // The supplier may block on a lookup.
        Thread.startVirtualThread(
            () -> pollOtherMembers(addresses.get(), stalledMembers, isFailingOver));
      }
    }
    return true;
  }

  private void forgetStatuses() {
    membersByAddress.values().forEach(member -> member.status = null);
  }

  private List<Attempt> listOverdueAttempts(long nowNanos) {
    List<Attempt> overdue = new ArrayList<>(0);
    for (MemberState member : membersByAddress.values()) {
      if (nowNanos - member.answerNanos >= STALL_TIME.toNanos()) {
        member.attempts.stream()
            .filter(attempt -> attempt.isOverdue(nowNanos))
            .forEach(overdue::add);
      }
    }
    return overdue;
  }

  private synchronized void pollOtherMembers(
      List<String> memberAddresses, Set<MemberState> stalledMembers, boolean isFailingOver) {
    for (String address : memberAddresses) {
      MemberState member = membersByAddress.computeIfAbsent(address, MemberState::new);
      if (!stalledMembers.contains(member)) {
        startPoll(member);
        if (isFailingOver) {
          // Opens the multiplexed connection during the election instead of after it.
          Thread.startVirtualThread(
              () -> {
                var _ = client.sendPing(address, STALL_TIME);
              });
        }
      }
    }
  }

  private void startPoll(MemberState member) {
    if (!member.isPolling) {
      member.isPolling = true;
      member.pollNanos = System.nanoTime();
      long successorTerm = findAgreedLeader().map(MemberState::getTerm).orElse(0L);
      Thread.startVirtualThread(() -> pollMember(member, successorTerm));
    }
  }

  private void pollMember(MemberState member, long successorTerm) {
    GroupStatus status = fetchStatus(member.address);
    List<Attempt> obsolete;
    Optional<MemberState> leader;
    synchronized (this) {
      member.isPolling = false;
      member.status = status;
      member.successorTermAtPoll = successorTerm;
      leader = findAgreedLeader();
      obsolete = leader.map(this::listObsoleteAttempts).orElse(List.of());
      obsolete.forEach(attempt -> attempt.member.attempts.remove(attempt));
    }
    for (Attempt attempt : obsolete) {
      replacementListener.accept(attempt.member.address, leader.orElseThrow().address);
      attempt.cancellation.cancel();
    }
  }

  private @Nullable GroupStatus fetchStatus(String address) {
    try {
      return client.call(
          address,
          GroupClient.GET_STATUS,
          Empty.getDefaultInstance(),
          ConnectionPool.SILENCE_TIMEOUT);
    } catch (RpcException _) {
      return null; // The attempts learn by themselves that a member refuses calls or has stopped.
    }
  }

  private Optional<MemberState> findAgreedLeader() {
    return membersByAddress.values().stream()
        .filter(MemberState::claimsLeadership)
        .filter(
            leader ->
                membersByAddress.values().stream()
                        .filter(member -> follows(member.status, leader.status))
                        .count()
                    >= 2)
        .findFirst();
  }

  private static boolean follows(@Nullable GroupStatus member, @Nullable GroupStatus leader) {
    return member != null
        && leader != null
        && leader.getFeatureLevel() >= FeatureLevel.RELEASE_0_4
        && member.getGroupId().equals(leader.getGroupId())
        && member.getTerm() == leader.getTerm()
        && member.getLeaderNodeId().equals(leader.getLeaderNodeId());
  }

  /** After a handover, the former leader knows its successor and ends its calls by itself. */
  private List<Attempt> listObsoleteAttempts(MemberState leader) {
    long nowNanos = System.nanoTime();
    return membersByAddress.values().stream()
        .filter(member -> !member.equals(leader))
        .filter(
            member ->
                member.claimsLeadership()
                    ? member.getTerm() < member.successorTermAtPoll
                        || member.isSilentFor(STALL_TIME, nowNanos)
                    : member.status == null && member.isSilentFor(STALL_TIME, nowNanos))
        .flatMap(member -> member.attempts.stream())
        .toList();
  }
}
