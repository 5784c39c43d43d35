package dev.mover.directory;

import com.google.protobuf.Empty;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.NamespaceClient;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.PeriodicTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads revocations from the namespaces' backups while a gateway's cache gets none from the
 * directory. Each member is asked by itself, so a silent or lagging one hides nothing.
 */
public final class RevocationPoller implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationPoller.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** A late directory makes all gateways poll at once, so each one's calls are bounded. */
  private static final int MAX_CALLS_PER_ROUND = 32;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final RpcClient client;
  private final Topology topology;
  private final DirectoryCache cache;
  private final Set<String> pendingAddresses = ConcurrentHashMap.newKeySet();

  /** By member address, the fingerprint of revocations that the cache has. */
  private final Map<String, Long> fingerprints = new ConcurrentHashMap<>();

  private final PeriodicTask task;

  /** Starts at random, so that the gateways do not ask the same nodes at once. */
  private long round = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  record Target(NamespaceRecord namespace, String address) {}

  private RevocationPoller(RpcClient client, Topology topology, DirectoryCache cache) {
    this.client = client;
    this.topology = topology;
    this.cache = cache;
    task = PeriodicTask.start("revocation-poll", INTERVAL, this::pollMembers);
  }

  public static RevocationPoller start(RpcClient client, Topology topology, DirectoryCache cache) {
    return new RevocationPoller(client, topology, cache);
  }

  @Override
  public void close() {
    task.close();
  }

  private void pollMembers() {
    if (!cache.isStale()) {
      return;
    }
    List<NamespaceRecord> namespaces =
        topology.getNamespaces().stream().map(NamespaceStatus::getRecord).toList();
    for (Target target : selectTargets(namespaces, round++)) {
      if (pendingAddresses.add(target.address())) {
        Thread.startVirtualThread(() -> pollMember(target.namespace(), target.address()));
      }
    }
  }

  /** Successive rounds ask one member of every namespace before the next member of any. */
  static List<Target> selectTargets(List<NamespaceRecord> namespaces, long round) {
    List<Target> targets = new ArrayList<>();
    int maxMemberCount =
        namespaces.stream().mapToInt(NamespaceRecord::getMembersCount).max().orElse(0);
    for (int index = 0; index < maxMemberCount; index++) {
      for (NamespaceRecord namespace : namespaces) {
        if (index < namespace.getMembersCount()) {
          targets.add(new Target(namespace, namespace.getMembers(index).getAddress()));
        }
      }
    }
    return IntStream.range(0, Math.min(targets.size(), MAX_CALLS_PER_ROUND))
        .mapToObj(
            offset ->
                targets.get(Math.floorMod(round * MAX_CALLS_PER_ROUND + offset, targets.size())))
        .toList();
  }

  private void pollMember(NamespaceRecord namespace, String address) {
    try {
      long fingerprint =
          client
              .call(address, StorageMethods.GET_STATUS, Empty.getDefaultInstance(), CALL_TIMEOUT)
              .getBackup()
              .getRevocationFingerprint();
      if (fingerprint != fingerprints.getOrDefault(address, 0L)) {
        // The leader has at least what this member has applied.
        new NamespaceClient(namespace, topology.getClient(namespace.getName()))
            .readBackup()
            .getBackup()
            .getRevokedTokenIdsList()
            .forEach(cache::addRevocation);
        fingerprints.put(address, fingerprint);
      }
    } catch (IOException e) {
      LOG.debug("Cannot read the revocations through {}: {}", address, e.getMessage());
    } finally {
      pendingAddresses.remove(address);
    }
  }
}
