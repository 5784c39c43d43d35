package dev.mover.replication.member;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.FeatureLevel;
import dev.mover.replication.context.MemberContext;
import dev.mover.replication.microraft.Endpoint;
import dev.mover.replication.proto.Member;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.runtime.config.Settings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects a frozen or partitioned leader long before Raft's heartbeats time out. Those pass through
 * the Raft executors, which wait for the disks. This thread instead pings a leader whose stream is
 * quiet, on a connection whose reader answers by itself. A leader with a stalled disk still
 * answers, and keeps the full {@code log.leaderTimeout}.
 */
final class LeaderMonitor {
  /** Keeps the connection open, and measures its delay, while the stream is busy. */
  private static final int MAX_TICKS_BETWEEN_PINGS = 20;

  private final MemberContext context;
  private final PeerTransport transport;
  private final Supplier<RaftView> view;
  private final Consumer<Member> silenceListener;
  private final Duration leaderTimeout;
  private final SilenceDetector detector;

  // Confined to the monitor's thread.
  private @Nullable Endpoint leader;
  private AtomicBoolean hasPingReply = new AtomicBoolean();
  private CompletableFuture<?> ping = CompletableFuture.completedFuture(null);
  private int ticksSincePing;
  private long streamOffset;

  /** {@code silenceListener} must not block. */
  LeaderMonitor(
      MemberContext context,
      PeerTransport transport,
      Supplier<RaftView> view,
      Consumer<Member> silenceListener) {
    this.context = context;
    this.transport = transport;
    this.view = view;
    this.silenceListener = silenceListener;
    leaderTimeout = context.getSetting(Settings.LOG_LEADER_TIMEOUT);
    detector = new SilenceDetector(leaderTimeout);
  }

  /** The thread ends after the member has stopped. */
  void start() {
    context.lifecycle().startThread("raft-monitor", this::runTicks);
  }

  SilenceDetector getDetector() {
    return detector;
  }

  private void runTicks() {
    while (!context.lifecycle().isStopped()) {
      long dueNanos = System.nanoTime() + detector.getTick().toNanos();
      Uninterruptibles.sleepUninterruptibly(detector.getTick());
      detector.recordDelay(System.nanoTime() - dueNanos);
      checkLeader();
    }
  }

  private void checkLeader() {
    RaftView current = view.get();
    Endpoint currentLeader = current.leading() ? null : current.leader();
    if (currentLeader == null || context.getFeatureLevel() < FeatureLevel.RELEASE_0_4) {
      leader = null;
      detector.recordTick(/* hasInput= */ true);
      return;
    }
    boolean isNewLeader = !currentLeader.equals(leader);
    if (isNewLeader) {
      leader = currentLeader;
      hasPingReply = new AtomicBoolean();
    }
    long offset = transport.getReceivedOffset(currentLeader.member());
    boolean hasInput = hasPingReply.getAndSet(false) || offset != streamOffset || isNewLeader;
    streamOffset = offset;
    boolean wasSilent = detector.isLeaderSilent();
    detector.recordTick(hasInput);
    ticksSincePing++;
    if (isNewLeader
        || (ping.isDone() && (!hasInput || ticksSincePing >= MAX_TICKS_BETWEEN_PINGS))) {
      sendPing(currentLeader.member(), hasPingReply);
    }
    if (!wasSilent && detector.isLeaderSilent()) {
      silenceListener.accept(currentLeader.member());
    }
  }

  private void sendPing(Member target, AtomicBoolean hasReply) {
    ticksSincePing = 0;
    long startNanos = System.nanoTime();
    ping =
        context
            .client()
            .sendPing(target.getAddress(), leaderTimeout)
            .thenRun(
                () -> {
                  detector.recordDelay(System.nanoTime() - startNanos);
                  hasReply.set(true);
                });
  }
}
