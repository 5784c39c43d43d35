package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The replicas that faults have damaged. Only these may make a move DIVERGED. Thread-safe. */
public final class CorruptedReplicas {
  private final Map<String, Set<String>> copyIdsByNode = new ConcurrentHashMap<>();
  private final Set<String> wipedNodeIds = ConcurrentHashMap.newKeySet();

  public void addReplica(String nodeId, String copyId) {
    copyIdsByNode.computeIfAbsent(nodeId, _ -> ConcurrentHashMap.newKeySet()).add(copyId);
  }

  public void addWipedNode(String nodeId) {
    wipedNodeIds.add(nodeId);
  }

  public Set<String> getCopyIds(String nodeId) {
    return Set.copyOf(copyIdsByNode.getOrDefault(nodeId, Set.of()));
  }

  /**
   * Returns whether a move's {@code diff} has differences, all of them in corrupted replicas. A
   * replica that a wipe removed is ignored, because no member restores an old copy.
   */
  boolean explainsDiff(JsonNode diff) {
    List<JsonNode> replicas =
        Streams.stream(diff.path("replicas"))
            .filter(replica -> replica.path("differenceCount").asLong() > 0)
            .filter(replica -> !isWiped(replica))
            .toList();
    return !replicas.isEmpty() && replicas.stream().allMatch(this::isCorrupted);
  }

  private boolean isWiped(JsonNode replica) {
    return replica.path("condition").asText().equals("MISSING")
        && wipedNodeIds.contains(replica.path("node").asText());
  }

  private boolean isCorrupted(JsonNode replica) {
    return getCopyIds(replica.path("node").asText()).stream()
        .anyMatch(replica.path("path").asText()::endsWith);
  }
}
