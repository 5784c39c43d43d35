package dev.mover.faults.injection;

import dev.mover.cli.cluster.LocalNode;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.text.Addresses;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loopback TCP proxy for every ordered pair of nodes. Conditions apply to the direction in which
 * bytes flow, whichever node opened the connection. Clients' connections to gateways and the test's
 * own RPCs do not pass through it. Thread-safe.
 */
public final class ProxyNetwork implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyNetwork.class);
  private static final int BACKLOG = 1024;

  private record Link(String senderId, String receiverId) {}

  private record ByteLimit(List<String> senderIds, List<String> receiverIds, long maxByteCount) {}

  private final Map<Link, ServerSocket> listeners = new ConcurrentHashMap<>();
  private final Map<Link, LinkCondition> conditions = new ConcurrentHashMap<>();
  private final Map<Link, AtomicLong> byteCounts = new ConcurrentHashMap<>();
  private final Map<ProxyConnection, Link> connections = new ConcurrentHashMap<>();
  private volatile @Nullable ByteLimit byteLimit;

  /** Routes the connections between {@code nodes} through proxies, from each node's next start. */
  public synchronized void connectNodes(List<LocalNode> nodes) throws IOException {
    for (LocalNode source : nodes) {
      Map<String, String> overrides = new HashMap<>();
      for (LocalNode target : nodes) {
        if (!source.equals(target)) {
          ServerSocket listener = openListener(source.getId(), target.getConfig());
          overrides.put(
              target.getConfig().advertisedAddress(), "127.0.0.1:" + listener.getLocalPort());
        }
      }
      source.updateConfig(config -> config.setAddressOverrides(overrides));
    }
  }

  /**
   * Sets the condition of the bytes from each of {@code senderIds} to each of {@code receiverIds}.
   */
  public void setCondition(
      Collection<String> senderIds, Collection<String> receiverIds, LinkCondition condition) {
    for (String senderId : senderIds) {
      receiverIds.forEach(receiverId -> conditions.put(new Link(senderId, receiverId), condition));
    }
  }

  /** Creates a one-way partition. The held bytes arrive when the link is healed. */
  public void holdTraffic(Collection<String> senderIds, Collection<String> receiverIds) {
    setCondition(senderIds, receiverIds, LinkCondition.HELD);
  }

  /** Holds the traffic while {@link #countBytes} of these links exceeds {@code maxByteCount}. */
  public void setByteLimit(List<String> senderIds, List<String> receiverIds, long maxByteCount) {
    byteLimit = new ByteLimit(senderIds, receiverIds, maxByteCount);
  }

  public void clearByteLimit() {
    byteLimit = null;
  }

  /** Creates a two-way partition. */
  public void partitionNodes(Collection<String> firstIds, Collection<String> secondIds) {
    holdTraffic(firstIds, secondIds);
    holdTraffic(secondIds, firstIds);
  }

  /** Partitions {@code nodeIds} from every other node. */
  public void isolateNodes(Collection<String> nodeIds) {
    partitionNodes(
        nodeIds,
        listeners.keySet().stream()
            .map(Link::senderId)
            .distinct()
            .filter(id -> !nodeIds.contains(id))
            .toList());
  }

  /** Closes the connections from and to {@code nodeIds}, which discards their held bytes. */
  public void resetConnections(Collection<String> nodeIds) throws IOException {
    for (Map.Entry<ProxyConnection, Link> entry : connections.entrySet()) {
      Link link = entry.getValue();
      if (nodeIds.contains(link.senderId()) || nodeIds.contains(link.receiverId())) {
        entry.getKey().close();
      }
    }
  }

  /** Removes the conditions of both directions between the two sets. */
  public void healLinks(Collection<String> firstIds, Collection<String> secondIds) {
    setCondition(firstIds, secondIds, LinkCondition.HEALTHY);
    setCondition(secondIds, firstIds, LinkCondition.HEALTHY);
  }

  /** Returns the number of bytes delivered so far from {@code senderIds} to {@code receiverIds}. */
  public long countBytes(Collection<String> senderIds, Collection<String> receiverIds) {
    return byteCounts.entrySet().stream()
        .filter(entry -> senderIds.contains(entry.getKey().senderId()))
        .filter(entry -> receiverIds.contains(entry.getKey().receiverId()))
        .mapToLong(entry -> entry.getValue().get())
        .sum();
  }

  public void healAllLinks() {
    conditions.clear();
    clearByteLimit();
  }

  @Override
  public synchronized void close() throws IOException {
    for (ServerSocket listener : listeners.values()) {
      listener.close();
    }
    for (ProxyConnection connection : connections.keySet()) {
      connection.close();
    }
  }

  private ServerSocket openListener(String sourceId, NodeConfig target) throws IOException {
    Link link = new Link(sourceId, target.id());
    ServerSocket existing = listeners.get(link);
    if (existing != null) {
      return existing;
    }
    ServerSocket listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    listeners.put(link, listener);
    Thread.startVirtualThread(() -> acceptConnections(listener, link, target.listenAddress()));
    return listener;
  }

  private void acceptConnections(ServerSocket listener, Link link, String targetAddress) {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(client, link, targetAddress));
      } catch (IOException e) {
        LOG.debug("accept failed on {}", link, e);
      }
    }
  }

  private void serveConnection(Socket client, Link link, String targetAddress) {
    Socket server = new Socket();
    ProxyConnection connection = new ProxyConnection(client, server);
    Link reverseLink =
        new Link(/* senderId= */ link.receiverId(), /* receiverId= */ link.senderId());
    connections.put(connection, link);
    try (connection) {
      server.connect(Addresses.resolve(targetAddress));
      server.setTcpNoDelay(true);
      client.setTcpNoDelay(true);
      connection.relayStreams(createDirection(link), createDirection(reverseLink));
    } catch (IOException e) {
      LOG.debug("connection failed on {}", link, e);
    } finally {
      connections.remove(connection);
    }
  }

  private ProxyConnection.Direction createDirection(Link link) {
    return new ProxyConnection.Direction(
        () -> getCondition(link), byteCounts.computeIfAbsent(link, _ -> new AtomicLong()));
  }

  private LinkCondition getCondition(Link link) {
    ByteLimit limit = byteLimit;
    boolean isOverLimit =
        limit != null
            && limit.senderIds().contains(link.senderId())
            && limit.receiverIds().contains(link.receiverId())
            && countBytes(limit.senderIds(), limit.receiverIds()) > limit.maxByteCount();
    return isOverLimit ? LinkCondition.HELD : conditions.getOrDefault(link, LinkCondition.HEALTHY);
  }
}
