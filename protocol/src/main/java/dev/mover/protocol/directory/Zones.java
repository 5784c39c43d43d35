package dev.mover.protocol.directory;

import dev.mover.protocol.StorageReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The rule that the members of a group are in different zones. A node without a zone meets it. */
public final class Zones {
  public static final String LABEL_KEY = "zone";

  private Zones() {}

  /** Returns a description of each zone that several of {@code members} are in. */
  public static List<String> listConflicts(List<StorageReport> members) {
    Map<String, List<String>> nodeIdsByZone = new TreeMap<>();
    for (StorageReport member : members) {
      if (member.containsLabels(LABEL_KEY)) {
        nodeIdsByZone
            .computeIfAbsent(member.getLabelsOrThrow(LABEL_KEY), _ -> new ArrayList<>())
            .add(member.getNodeId());
      }
    }
    return nodeIdsByZone.entrySet().stream()
        .filter(zone -> zone.getValue().size() > 1)
        .map(
            zone ->
                "nodes %s are in zone %s"
                    .formatted(String.join(" and ", zone.getValue()), zone.getKey()))
        .toList();
  }

  /** Returns why {@code newNode} cannot join {@code members} in place of {@code oldNodeId}. */
  public static Optional<String> findConflict(
      List<StorageReport> members, String oldNodeId, StorageReport newNode) {
    return members.stream()
        .filter(
            member ->
                !member.getNodeId().equals(oldNodeId)
                    && !member.getNodeId().equals(newNode.getNodeId()))
        .flatMap(member -> listConflicts(List.of(member, newNode)).stream())
        .findFirst();
  }
}
