package dev.mover.replication;

import com.google.common.base.Preconditions;
import dev.mover.protocol.NodeAddress;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.failure.Fatal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The configuration of one member.
 *
 * @param groupName distinguishes groups, so that a wrong peer address cannot merge two of them
 * @param directory holds the log and nothing else
 * @param peers the initial members; a node that is not among them waits to be added
 * @param currentAddresses the addresses of the current members, if the configuration lists them
 * @param registry names the current members, if the directory records them
 * @param settings supplies the {@code log.*} keys
 * @param deferralInterval for how long the leader collects what no follower waits for
 * @param haltHandler stops the process after a failure that the member must not survive
 */
public record RaftOptions(
    String groupName,
    NodeAddress localNode,
    Path directory,
    List<NodeAddress> peers,
    List<String> currentAddresses,
    MemberRegistry registry,
    Settings settings,
    Duration deferralInterval,
    BiConsumer<String, Throwable> haltHandler) {
  public static final int MAX_VOTER_COUNT = 3;
  public static final Duration DEFERRAL_INTERVAL = Duration.ofMillis(40);

  public RaftOptions {
    Preconditions.checkArgument(
        peers.size() <= MAX_VOTER_COUNT,
        "peers has %s entries; a group has at most %s members",
        peers.size(),
        MAX_VOTER_COUNT);
    peers = peers.isEmpty() ? List.of(localNode) : List.copyOf(peers);
    currentAddresses = List.copyOf(currentAddresses);
  }

  public static RaftOptions fromConfig(NodeConfig config) {
    return fromConfig(config, MemberRegistry.NONE);
  }

  public static RaftOptions fromConfig(NodeConfig config, MemberRegistry registry) {
    return new RaftOptions(
        config.namespace().isEmpty() ? "directory" : "namespace " + config.namespace(),
        toNodeAddress(config.id(), config.advertisedAddress()),
        config.dataDirectory().resolve("log"),
        config.peers().stream().map(peer -> toNodeAddress(peer.id(), peer.address())).toList(),
        config.namespace().isEmpty() ? config.directoryAddresses() : List.of(),
        registry,
        config.settings(),
        DEFERRAL_INTERVAL,
        (message, cause) -> {
          throw Fatal.halt(message, cause);
        });
  }

  private static NodeAddress toNodeAddress(String nodeId, String address) {
    return NodeAddress.newBuilder().setNodeId(nodeId).setAddress(address).build();
  }
}
