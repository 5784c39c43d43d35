package dev.mover.storage.health;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.replication.context.Lifecycle;
import dev.mover.replication.transport.PeerTransport;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.file.PendingReads;
import dev.mover.storage.peer.NamespaceGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a member whose disk hangs look like one that is down. Its process still sends heartbeats
 * and keepalives, so callers would otherwise wait for it instead of using another member.
 *
 * <p>It isolates the member only while the others have a majority with working disks, so a stall of
 * storage that they share interrupts no call. An isolated follower whose syncs return still follows
 * the log, because a state transfer cannot restore a replica that a hung read holds. Thread-safe.
 */
public final class DiskWatchdog {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
  private static final int ISOLATION_TIMEOUT_COUNT = 4;
  private static final Duration BACKOFF_RESET_INTERVAL = Duration.ofHours(1);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);
  private static final Set<RpcMethod<?, ?>> RAFT_METHODS =
      Set.of(PeerTransport.STREAM, PeerTransport.GET_TERM);

  private final NamespaceGroup group;
  private final Lifecycle.IoAction syncProbe;
  private final Lifecycle.IoAction readProbe;
  private final Duration probeTimeout;
  private volatile boolean isStalled;
  private volatile boolean isIsolated;
  private volatile boolean isRefusingRaft;
  private volatile boolean isStopped;

  /**
   * Replaces {@link #ISOLATION_TIMEOUT_COUNT} while syncs return, and doubles after each isolation.
   * A read that is slow on every member would otherwise be interrupted on each in turn, for ever.
   */
  private long readTimeoutCount = ISOLATION_TIMEOUT_COUNT;

  private long lastStallNanos = System.nanoTime();

  /** {@code syncProbe} writes and syncs a file, and {@code readProbe} reads it. */
  public DiskWatchdog(
      NamespaceGroup group,
      Lifecycle.IoAction syncProbe,
      Lifecycle.IoAction readProbe,
      Duration probeTimeout) {
    this.group = group;
    this.syncProbe = syncProbe;
    this.readProbe = readProbe;
    this.probeTimeout = probeTimeout;
  }

  /** Returns whether the current probe has exceeded its timeout. */
  boolean isStalled() {
    return isStalled;
  }

  boolean isIsolated() {
    return isIsolated;
  }

  public void checkCall(RpcMethod<?, ?> method) throws RpcException {
    if (isIsolated && (isRefusingRaft || !RAFT_METHODS.contains(method))) {
      throw new RpcException(
          RpcException.Status.UNAVAILABLE, "the disk of node " + group.getNodeId() + " hangs");
    }
  }

  /** Makes {@link #checkDisk} return at its next timeout. */
  public void stopWaiting() {
    isStopped = true;
  }

  /**
   * Runs one probe, and waits for the {@link PendingReads}. It counts timeouts, not elapsed time,
   * so a pause of the process is no stall. One caller at a time.
   */
  public void checkDisk(RpcServer server) {
    CountDownLatch finished =
        startProbe(
            () -> {
              PendingReads.awaitReads();
              syncProbe.run();
              readProbe.run();
            });
    if (System.nanoTime() - lastStallNanos > BACKOFF_RESET_INTERVAL.toNanos()) {
      readTimeoutCount = ISOLATION_TIMEOUT_COUNT;
    }
    CountDownLatch synced = new CountDownLatch(0);
    boolean wasIsolatedByRead = false;
    for (int timeoutCount = 1;
        !Uninterruptibles.awaitUninterruptibly(finished, probeTimeout) && !isStopped;
        timeoutCount++) {
      isStalled = true;
      lastStallNanos = System.nanoTime();
      boolean hasSynced = synced.getCount() == 0;
      if (hasSynced) {
        synced = startProbe(syncProbe);
      }
      if (isIsolated || timeoutCount >= (hasSynced ? readTimeoutCount : ISOLATION_TIMEOUT_COUNT)) {
        updateIsolation(server, hasSynced, timeoutCount);
        wasIsolatedByRead |= isIsolated && hasSynced && timeoutCount >= readTimeoutCount;
      }
    }
    if (wasIsolatedByRead) {
      readTimeoutCount *= 2;
    }
    if (isIsolated && !isStopped) {
      LOG.info("The disk responds again, and so does this node");
    }
    isStalled = false;
    isIsolated = false;
  }

  private static CountDownLatch startProbe(Lifecycle.IoAction probe) {
    CountDownLatch finished = new CountDownLatch(1);
    WorkerThreads.startTask(
        () -> {
          try {
            probe.run();
          } catch (IOException e) {
            LOG.debug("The disk answered the probe with an error", e);
          } finally {
            finished.countDown();
          }
        });
    return finished;
  }

  /** A member whose syncs return can still vote, so it rejoins a group that needs it. */
  private void updateIsolation(RpcServer server, boolean hasSynced, int timeoutCount) {
    List<String> healthyIds = listHealthyVoterIds();
    if (healthyIds.size() <= group.getStatus().voterCount() / 2) {
      if (isIsolated) {
        LOG.warn("The other voters are no healthy majority. This node accepts calls again");
      }
      isIsolated = false;
      return;
    }
    if (!isIsolated) {
      LOG.error(
          "A sync or read has not returned for {} ms. This node refuses every call until it does",
          probeTimeout.multipliedBy(timeoutCount).toMillis());
    }
    boolean wasRefusingRaft = isIsolated && isRefusingRaft;
    if (group.getStatus().leader() && !wasRefusingRaft) {
      try {
        group.getLog().transferLeadership(healthyIds.getFirst());
      } catch (IOException e) {
        LOG.debug("The handover is unconfirmed; the isolation causes an election", e);
      }
    }
    isRefusingRaft = !hasSynced || group.getStatus().leader();
    if (!isIsolated || (isRefusingRaft && !wasRefusingRaft)) {
      isIsolated = true;
      server.closeConnections();
    }
  }

  private List<String> listHealthyVoterIds() {
    List<String> nodeIds = new ArrayList<>();
    for (NodeAddress peer : group.getPeers()) {
      try {
        StorageReport report = group.fetchReport(peer, REPORT_TIMEOUT);
        if (report.getReady() && !report.getLearner() && !report.getLeadership().getStopping()) {
          nodeIds.add(peer.getNodeId());
        }
      } catch (IOException e) {
        LOG.debug("Node {} did not report its status", peer.getNodeId(), e);
      }
    }
    return nodeIds;
  }
}
