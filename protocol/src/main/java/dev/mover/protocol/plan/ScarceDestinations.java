package dev.mover.protocol.plan;

import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.RestrictedBytes;
import dev.mover.protocol.directory.Drains;
import dev.mover.protocol.directory.Placement;
import dev.mover.protocol.directory.PlacementRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The destinations whose space the drains need for names that a placement rule confines to them.
 * Other resources use them only as a last resort.
 */
public record ScarceDestinations(Map<String, List<String>> prefixesByNamespace) {
  public static final ScarceDestinations NONE = new ScarceDestinations(Map.of());

  /** The margin covers late reports of free space, and the moves in progress. */
  private static final double SCARCE_FRACTION = 0.5;

  /** The sizes are those of each unfinished drain's start, so this errs toward scarcity. */
  public static ScarceDestinations from(ClusterWork work, DrainRecord drain) {
    Map<String, Long> bytesByPrefix =
        work.drains().stream()
            .filter(Drains::isUnfinished)
            .flatMap(other -> other.getRestrictedList().stream())
            .collect(
                Collectors.toMap(RestrictedBytes::getPrefix, RestrictedBytes::getBytes, Long::sum));
    List<NamespaceStatus> destinations = work.listDestinations(drain);
    // Rules with the same labels compete for the same space.
    Map<List<String>, List<String>> prefixesByDestinations =
        bytesByPrefix.keySet().stream()
            .collect(
                Collectors.groupingBy(
                    prefix ->
                        DrainScheduler.listCompliant(destinations, prefix).stream()
                            .map(status -> status.getRecord().getName())
                            .toList()));
    Map<String, List<String>> prefixesByNamespace = new HashMap<>();
    prefixesByDestinations.forEach(
        (names, prefixes) -> {
          long neededBytes = prefixes.stream().mapToLong(bytesByPrefix::get).sum();
          long usableBytes =
              DrainScheduler.listCompliant(destinations, prefixes.getFirst()).stream()
                  .mapToLong(Placement::getUsableBytes)
                  .sum();
          if (neededBytes > SCARCE_FRACTION * usableBytes) {
            names.forEach(
                name ->
                    prefixesByNamespace
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .addAll(prefixes));
          }
        });
    return new ScarceDestinations(prefixesByNamespace);
  }

  boolean isEmpty() {
    return prefixesByNamespace.isEmpty();
  }

  /** Returns whether the space of {@code namespace} is kept for other names than {@code name}. */
  boolean isKeptFrom(String namespace, String name) {
    List<String> prefixes = prefixesByNamespace.get(namespace);
    return prefixes != null
        && prefixes.stream().noneMatch(prefix -> PlacementRules.matchesRule(name, prefix));
  }
}
