package dev.mover.directory;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.NamespaceProber;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cache of the namespaces and coordinators, refreshed every two seconds. It never forgets a
 * namespace's members, so calls continue while the directory is down or empty. Thread-safe.
 */
public final class Topology implements NamespaceLocator, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Topology.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(1);

  private final RpcClient rpcClient;
  private final DirectoryClient directory;
  private final Map<String, NamespaceRecord> records = new ConcurrentHashMap<>();
  private final Map<String, GroupClient> clients = new ConcurrentHashMap<>();
  private final ReentrantLock missLock = new ReentrantLock();
  private final PeriodicTask refreshTask;
  private volatile ClusterView view = ClusterView.getDefaultInstance();
  private volatile List<NamespaceStatus> namespaces = List.of();
  private final OlderNodes olderNodes = new OlderNodes(Ticker.systemTicker());

  private long membershipFingerprint;

  private Topology(RpcClient rpcClient, DirectoryClient directory, boolean membersOnly) {
    this.rpcClient = rpcClient;
    this.directory = directory.withTimeout(REFRESH_TIMEOUT);
    this.refreshTask =
        PeriodicTask.start(
            "topology-refresh",
            REFRESH_INTERVAL,
            membersOnly ? this::refreshMembers : this::refresh);
  }

  /** Returns without waiting for the directory. */
  public static Topology start(RpcClient rpcClient, DirectoryClient directory) {
    return new Topology(rpcClient, directory, /* membersOnly= */ false);
  }

  /** Starts a cache for use as a {@link NamespaceLocator}: it keeps only the members current. */
  public static Topology startLocator(RpcClient rpcClient, DirectoryClient directory) {
    return new Topology(rpcClient, directory, /* membersOnly= */ true);
  }

  /** Reads the directory's current view, and returns it. */
  @CanIgnoreReturnValue
  public ClusterView refresh() throws RpcException {
    return storeView(directory.getClusterView());
  }

  /** Like {@link #refresh}, but throws if the directory is erased. */
  public ClusterView refreshCompleteView() throws RpcException {
    return storeView(directory.getCompleteClusterView());
  }

  private ClusterView storeView(ClusterView latest) {
    mergeRecords(latest);
    view = latest;
    olderNodes.recordBuilds(latest.getBuildsMap());
    if (latest.getNamespacesCount() > 0 && latest.getDirectoryLoss().isEmpty()) {
      namespaces = latest.getNamespacesList();
    }
    return latest;
  }

  private void refreshMembers() throws RpcException {
    directory
        .findChangedMemberships(membershipFingerprint)
        .ifPresent(
            latest -> {
              mergeRecords(latest);
              membershipFingerprint = MembershipView.computeFingerprint(latest);
            });
  }

  private synchronized void mergeRecords(ClusterView latest) {
    for (NamespaceStatus status : latest.getNamespacesList()) {
      NamespaceRecord received = status.getRecord();
      NamespaceRecord known = records.get(received.getName());
      if (known == null) {
        records.put(received.getName(), received);
      } else if (received.getIncarnationId().equals(known.getIncarnationId())) {
        // Concurrent refreshes end in any order, and a declaration of loss is final.
        if (received.getMembershipIndex() >= known.getMembershipIndex()
            && (isDeclaredLost(received) || !isDeclaredLost(known))) {
          records.put(received.getName(), received);
        }
      } else if (!known.getFencedIncarnationIdsList().contains(received.getIncarnationId())) {
        // The presumed leader belongs to the previous incarnation, which may still run.
        clients.remove(received.getName());
        records.put(received.getName(), received);
      }
    }
  }

  private static boolean isDeclaredLost(NamespaceRecord namespace) {
    return namespace.getCondition() == NamespaceRecord.Condition.DECLARED_LOST;
  }

  @Override
  public boolean isDeclaredLost(String namespace) {
    return isDeclaredLost(records.getOrDefault(namespace, NamespaceRecord.getDefaultInstance()));
  }

  public List<String> listDeclaredLostNamespaces() {
    return records.keySet().stream().filter(this::isDeclaredLost).toList();
  }

  /** Returns the namespaces of {@code cluster}, after asking the members of the selected ones. */
  public List<NamespaceStatus> probeNamespaces(ClusterView cluster, Predicate<String> isSelected)
      throws IOException {
    return NamespaceProber.probeNamespaces(rpcClient, cluster.getNamespacesList(), isSelected);
  }

  /** Returns the view as of the last refresh. */
  public ClusterView getClusterView() {
    return view;
  }

  /** Returns the nodes of an earlier release, as of the last refresh. */
  public OlderNodes getOlderNodes() {
    return olderNodes;
  }

  /** Returns the namespaces by name, as of the last refresh at which the directory had any. */
  public List<NamespaceStatus> getNamespaces() {
    return namespaces;
  }

  /** Returns the live coordinators by node id. Asks the directory if none is known. */
  public List<NodeAddress> getCoordinators() {
    refreshUnless(() -> view.getCoordinatorsCount() > 0);
    return view.getCoordinatorsList().stream().map(NodeHeartbeat::getNode).toList();
  }

  /** Asks the directory if {@code namespace} is unknown. */
  @Override
  public List<NodeAddress> getMembers(String namespace) {
    refreshUnless(() -> records.containsKey(namespace));
    return records.getOrDefault(namespace, NamespaceRecord.getDefaultInstance()).getMembersList();
  }

  /** Accepts an empty directory, which serves only after the first namespace has formed. */
  @Override
  public Optional<NamespaceRecord> fetchRecord(String namespace) throws RpcException {
    ClusterView latest = directory.withTimeout(RECORD_TIMEOUT).getClusterView();
    if (!latest.getDirectoryLoss().isEmpty()) {
      throw new RpcException(RpcException.Status.LOST, latest.getDirectoryLoss());
    }
    return latest.getNamespacesList().stream()
        .map(NamespaceStatus::getRecord)
        .filter(record -> record.getName().equals(namespace))
        .findFirst();
  }

  @Override
  public GroupClient getClient(String namespace) {
    return clients.computeIfAbsent(
        namespace,
        name ->
            new GroupClient(
                rpcClient, () -> getMembers(name).stream().map(NodeAddress::getAddress).toList()));
  }

  @Override
  public void close() {
    refreshTask.close();
  }

  private void refreshUnless(BooleanSupplier cached) {
    if (cached.getAsBoolean()
        || !Uninterruptibles.tryLockUninterruptibly(missLock, REFRESH_TIMEOUT)) {
      return;
    }
    try {
      if (!cached.getAsBoolean()) {
        refresh();
      }
    } catch (RpcException e) {
      LOG.debug("Topology refresh after a cache miss failed: {}", e.getMessage());
    } finally {
      missLock.unlock();
    }
  }
}
