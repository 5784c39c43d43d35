package dev.mover.gateway.routing;

import com.google.common.cache.CacheBuilder;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the leader of a move's destination and connects to it while the source still serves, so
 * that no held request waits for a handshake or a redirect. Thread-safe.
 */
final class DestinationConnector {
  private static final Logger LOG = LoggerFactory.getLogger(DestinationConnector.class);

  /** Below the age at which an idle connection is closed. */
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

  private final NamespaceLocator namespaces;
  private final Set<String> recentNamespaces =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .expireAfterWrite(REFRESH_INTERVAL)
              .<String, Boolean>build()
              .asMap());

  DestinationConnector(NamespaceLocator namespaces) {
    this.namespaces = namespaces;
  }

  /** Takes the record in an answer of storage. Does not block. */
  void acceptRecord(CopyRecord record) {
    String namespace = record.getPinNamespace();
    // Adding a present element would postpone its expiry.
    if (!namespace.isEmpty()
        && !recentNamespaces.contains(namespace)
        && recentNamespaces.add(namespace)) {
      Thread.startVirtualThread(() -> connectToLeader(namespace));
    }
  }

  /** Opens both a connection for streams and the multiplexed one. */
  private void connectToLeader(String namespace) {
    GroupClient group = namespaces.getClient(namespace);
    try {
      group.call(
          StorageMethods.GET_COPIES, CopyIds.getDefaultInstance(), GroupClient.FAILOVER_TIMEOUT);
      var _ = group.getRpcClient().sendPing(group.getLeaderAddress(), GroupClient.FAILOVER_TIMEOUT);
    } catch (RpcException e) {
      LOG.debug("Cannot connect to namespace {} before a cutover", namespace, e);
    }
  }
}
