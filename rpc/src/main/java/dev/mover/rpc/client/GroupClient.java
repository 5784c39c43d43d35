package dev.mover.rpc.client;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.mover.protocol.GroupStatus;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.connection.Connection;
import dev.mover.runtime.time.Backoff;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to the leader of a replicated group, and remembers which member that is. Thread-safe.
 */
public final class GroupClient {
  /** Returns the local view of any member. */
  public static final RpcMethod<Empty, GroupStatus> GET_STATUS =
      new RpcMethod<>("group.getStatus", Empty.parser(), GroupStatus.parser());

  /** Longer than an election, so that a failover is not reported as a failure. */
  public static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(5);

  /** For calls whose duration grows with the data. Keepalives detect a dead peer much earlier. */
  private static final Duration BULK_TIMEOUT = Duration.ofHours(12);

  private static final Duration BULK_RETRY_DELAY = Duration.ofMillis(50);

  /** Covers the rest of the election that a silent leader causes. */
  private static final Duration EXCLUSION_DURATION = Duration.ofSeconds(1);

  /** A member that timed out. Until {@code endNanos} it is selected only by a hint. */
  private record Exclusion(String address, long endNanos) {}

  private enum CallKind {
    QUERY,
    MUTATION,
    LONG_POLL
  }

  private final RpcClient client;
  private final LeaderWatch watch;
  private final Supplier<List<String>> addresses;
  private final AtomicReference<@Nullable String> leaderAddress = new AtomicReference<>();

  /**
   * The next hint to this member is ignored, so that a stale hint cannot hide the other members.
   */
  private volatile @Nullable String unresponsiveAddress;

  private volatile @Nullable Exclusion exclusion;

  public GroupClient(RpcClient client, Supplier<List<String>> addresses) {
    this.client = client;
    this.addresses = addresses;
    watch = new LeaderWatch(client, addresses, this::replaceLeader);
  }

  public RpcClient getRpcClient() {
    return client;
  }

  /**
   * Sends an idempotent request, and retries every failure except INVALID, CORRUPT and LOST until
   * {@code timeout} elapses. The exception then has an unknown outcome if any attempt had one.
   */
  @CanIgnoreReturnValue
  public <Q extends MessageLite, R extends MessageLite> R call(
      RpcMethod<Q, R> method, Q request, Duration timeout) throws RpcException {
    return callWithRetries(method, request, timeout, CallKind.QUERY);
  }

  /** Like {@link #call}, for a method whose handler waits for an event. */
  public <Q extends MessageLite, R extends MessageLite> R callLongPoll(
      RpcMethod<Q, R> method, Q request, Duration timeout) throws RpcException {
    return callWithRetries(method, request, timeout, CallKind.LONG_POLL);
  }

  /**
   * Like {@link #call}, but INVALID, CORRUPT and LOST also have an unknown outcome if an earlier
   * attempt had one, because that attempt may have taken effect.
   */
  public <Q extends MessageLite, R extends MessageLite> R callMutation(
      RpcMethod<Q, R> method, Q request, Duration timeout) throws RpcException {
    return callWithRetries(method, request, timeout, CallKind.MUTATION);
  }

  private <Q extends MessageLite, R extends MessageLite> R callWithRetries(
      RpcMethod<Q, R> method, Q request, Duration timeout, CallKind kind) throws RpcException {
    long deadlineNanos = System.nanoTime() + Connection.toBoundedNanos(timeout);
    RpcException failure = null;
    Backoff backoff = new Backoff();
    while (true) {
      try {
        return callOnce(
            getLeaderAddress(),
            method,
            request,
            Duration.ofNanos(deadlineNanos - System.nanoTime()),
            kind == CallKind.LONG_POLL);
      } catch (RpcException e) {
        if (e.getStatus() == Status.INVALID
            || e.getStatus() == Status.CORRUPT
            || e.getStatus() == Status.LOST) {
          if (kind == CallKind.MUTATION && failure != null && failure.isOutcomeUnknown()) {
            throw RpcException.createClientError(
                failure.getStatus(),
                "an unanswered attempt may have taken effect, and its retry failed: "
                    + e.getMessage(),
                e,
                null);
          }
          throw e;
        }
        if (failure == null || !failure.isOutcomeUnknown()) {
          failure = e;
        }
        if (client.isClosed() || !waitBeforeRetry(backoff, deadlineNanos)) {
          throw failure;
        }
      }
    }
  }

  /** Waits for as long as the leader is working, but retries failures only during a failover. */
  public <Q extends MessageLite, R extends MessageLite> R callBulkMethod(
      RpcMethod<Q, R> method, Q request) throws RpcException {
    Stopwatch sinceFirstFailure = Stopwatch.createUnstarted();
    while (true) {
      String address = getLeaderAddress();
      try {
        return callOnce(address, method, request, BULK_TIMEOUT, /* isLongCall= */ true);
      } catch (RpcException e) {
        if (!isOutage(e) || sinceFirstFailure.elapsed().compareTo(FAILOVER_TIMEOUT) > 0) {
          throw e;
        }
      }
      if (sinceFirstFailure.isRunning()) {
        Uninterruptibles.sleepUninterruptibly(BULK_RETRY_DELAY);
      } else {
        sinceFirstFailure.start();
      }
    }
  }

  /** Returns whether the failure concerns the whole group rather than one request. */
  private static boolean isOutage(RpcException failure) {
    return switch (failure.getStatus()) {
      case NOT_LEADER, UNAVAILABLE, OVERLOADED, UNREACHABLE, TIMEOUT, DISCONNECTED -> true;
      case INVALID, CORRUPT, INTERNAL, LOST -> false;
    };
  }

  /** Returns whether a leader is presumed, so that {@link #getLeaderAddress} needs no lookup. */
  public boolean hasPresumedLeader() {
    return leaderAddress.get() != null;
  }

  /**
   * Returns the presumed leader.
   *
   * @throws RpcException UNREACHABLE if the group has no known member
   */
  public String getLeaderAddress() throws RpcException {
    String address = leaderAddress.get();
    if (address != null) {
      return address;
    }
    List<String> members = addresses.get();
    if (members.isEmpty()) {
      throw RpcException.createClientError(
          Status.UNREACHABLE, "the group has no known member", null, null);
    }
    leaderAddress.compareAndSet(null, members.getFirst());
    return members.getFirst();
  }

  /**
   * Selects the hinted leader or the next member, if {@code address} is still the presumed leader.
   */
  public void reportFailure(String address, RpcException exception) {
    boolean memberFailed =
        switch (exception.getStatus()) {
          case NOT_LEADER, UNAVAILABLE, UNREACHABLE, TIMEOUT, DISCONNECTED, INTERNAL, LOST -> true;
          case OVERLOADED, INVALID, CORRUPT -> false;
        };
    String current = leaderAddress.get();
    if (!memberFailed || !address.equals(current)) {
      return;
    }
    if (exception.getStatus() == Status.TIMEOUT
        || exception.getCause() instanceof SocketTimeoutException) {
      exclusion = new Exclusion(address, System.nanoTime() + EXCLUSION_DURATION.toNanos());
    }
    String next = findNextMember(address);
    Exclusion excluded = exclusion;
    if (excluded != null
        && excluded.address().equals(next)
        && System.nanoTime() - excluded.endNanos() < 0) {
      next = findNextMember(excluded.address());
    }
    leaderAddress.compareAndSet(
        current,
        exception
            .getLeaderAddress()
            .filter(hint -> !hint.equals(address) && !hint.equals(unresponsiveAddress))
            .orElse(next));
    unresponsiveAddress = exception.getStatus() == Status.NOT_LEADER ? null : address;
  }

  /** Starts an attempt that the caller sends itself, so that it ends if another member leads. */
  public LeaderWatch.Attempt startAttempt(String address) {
    return watch.startAttempt(address, /* isLongCall= */ false);
  }

  private void replaceLeader(String stalledAddress, String newAddress) {
    exclusion = new Exclusion(stalledAddress, System.nanoTime() + EXCLUSION_DURATION.toNanos());
    leaderAddress.updateAndGet(current -> stalledAddress.equals(current) ? newAddress : current);
  }

  private @Nullable String findNextMember(String address) {
    List<String> members = addresses.get();
    return members.isEmpty() ? null : members.get((members.indexOf(address) + 1) % members.size());
  }

  private <Q extends MessageLite, R extends MessageLite> R callOnce(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout, boolean isLongCall)
      throws RpcException {
    LeaderWatch.Attempt attempt = watch.startAttempt(address, isLongCall);
    R response = null;
    try {
      response = client.call(address, method, request, timeout, attempt.getCancellation());
      return response;
    } catch (RpcException e) {
      reportFailure(address, e);
      throw e;
    } finally {
      attempt.finish(response != null);
    }
  }

  /** Returns false if the deadline passes or the thread is interrupted. */
  private static boolean waitBeforeRetry(Backoff backoff, long deadlineNanos) {
    try {
      Thread.sleep(backoff.computeNextDelay(deadlineNanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
    return deadlineNanos - System.nanoTime() > 0;
  }
}
