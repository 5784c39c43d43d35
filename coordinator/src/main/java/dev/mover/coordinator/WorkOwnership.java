package dev.mover.coordinator;

import com.google.common.hash.Hashing;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NodeHeartbeat;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Divides work between the live coordinators by rendezvous hashing, so that a coordinator that
 * starts or stops changes the owner of its own share only. One that reaches fewer namespaces than
 * another has no share. Coordinators may disagree about who is live; two owners of one move are
 * harmless.
 */
record WorkOwnership(String nodeId, List<NodeHeartbeat> liveCoordinators) {
  /** {@code namespaces} are those that the work of {@code key} is known to use. */
  boolean ownsKey(String key, String... namespaces) {
    Comparator<NodeHeartbeat> priority =
        Comparator.comparingLong((NodeHeartbeat node) -> countUnreachable(node, namespaces))
            .thenComparingInt(NodeHeartbeat::getUnreachableNamespacesCount)
            .reversed()
            .thenComparingLong(node -> computeWeight(node, key));
    NodeHeartbeat.Builder unlisted = NodeHeartbeat.newBuilder();
    unlisted.getNodeBuilder().setNodeId(nodeId);
    NodeHeartbeat self =
        liveCoordinators.stream()
            .filter(node -> node.getNode().getNodeId().equals(nodeId))
            .findAny()
            .orElseGet(unlisted::build);
    return priority.compare(self, liveCoordinators.stream().max(priority).orElse(self)) >= 0;
  }

  boolean ownsDrain(DrainRecord drain) {
    return ownsKey(
        drain.getId(),
        Stream.concat(Stream.of(drain.getNamespace()), drain.getDestinationsList().stream())
            .toArray(String[]::new));
  }

  /** A drain's moves have the drain's owner, which divides the drain's bandwidth between them. */
  boolean ownsMove(MoveRecord move, List<DrainRecord> drains) {
    return drains.stream()
        .filter(drain -> drain.getId().equals(move.getDrainId()))
        .findAny()
        .map(this::ownsDrain)
        .orElseGet(
            () ->
                ownsKey(
                    move.getDrainId().isEmpty() ? move.getId() : move.getDrainId(),
                    move.getSource().getNamespace(),
                    move.getDestination().getNamespace()));
  }

  private static long countUnreachable(NodeHeartbeat coordinator, String... namespaces) {
    return coordinator.getUnreachableNamespacesList().stream()
        .filter(List.of(namespaces)::contains)
        .count();
  }

  private static long computeWeight(NodeHeartbeat coordinator, String key) {
    return Hashing.murmur3_128()
        .hashUnencodedChars(coordinator.getNode().getNodeId() + "/" + key)
        .asLong();
  }
}
