package dev.mover.protocol.plan;

import dev.mover.protocol.NamespaceStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Chooses the resources and destinations of a partial drain that frees space in one namespace. */
public final class RebalancePlanner {
  /** The most that one partial drain can list. */
  private static final int MAX_RESOURCE_COUNT = 100_000;

  /** An excess below this fraction of the source's capacity counts as balanced. */
  private static final double TOLERANCE = 0.01;

  /** How much fuller than the source a default destination may end. */
  private static final double MAX_OVERSHOOT = 0.05;

  private RebalancePlanner() {}

  /**
   * Returns the permitted, available destinations. By default these are the least full ones, so
   * that none ends much fuller than the source.
   */
  public static List<NamespaceStatus> selectDestinations(
      NamespaceStatus source, List<NamespaceStatus> namespaces, List<String> requested) {
    List<NamespaceStatus> destinations =
        new ArrayList<>(listAvailable(source, namespaces, requested));
    if (requested.isEmpty()) {
      destinations.removeIf(
          status ->
              computeUtilization(List.of(status))
                  > computeUtilization(List.of(source)) + TOLERANCE);
      destinations.sort(Comparator.comparingDouble(status -> computeUtilization(List.of(status))));
      while (destinations.size() > 1 && overfillsLast(source, destinations)) {
        destinations.removeLast();
      }
    }
    return destinations;
  }

  public static List<NamespaceStatus> listAvailable(
      NamespaceStatus source, List<NamespaceStatus> namespaces, List<String> requested) {
    return DrainScheduler.listPermitted(namespaces, source.getRecord().getName(), requested)
        .stream()
        .filter(NamespaceStatus::getAvailable)
        .toList();
  }

  /** A drain divides its bytes in proportion to the destinations' free space. */
  private static boolean overfillsLast(NamespaceStatus source, List<NamespaceStatus> destinations) {
    double excessBytes = (double) computeExcessBytes(source, destinations);
    double freeBytes = destinations.stream().mapToDouble(NamespaceStatus::getFreeBytes).sum();
    double freeFraction = 1 - computeUtilization(List.of(destinations.getLast()));
    double lastUtilization = 1 - freeFraction * (1 - excessBytes / Math.max(1, freeBytes));
    double sourceUtilization =
        computeUtilization(List.of(source)) - excessBytes / Math.max(1, source.getCapacityBytes());
    return lastUtilization > sourceUtilization + MAX_OVERSHOOT;
  }

  /** Returns the bytes that bring {@code source} down to the combined utilization of all. */
  public static long computeExcessBytes(
      NamespaceStatus source, List<NamespaceStatus> destinations) {
    double excess =
        computeUtilization(List.of(source))
            - computeUtilization(Stream.concat(Stream.of(source), destinations.stream()).toList());
    return excess < TOLERANCE ? 0 : Math.round(excess * source.getCapacityBytes());
  }

  /**
   * Takes the largest resources that fit in {@code maxBytes} together, which keeps the move count
   * low.
   */
  public static Map<String, Long> selectResources(Map<String, Long> sizesBytes, long maxBytes) {
    Map<String, Long> selected = new LinkedHashMap<>();
    long remainingBytes = maxBytes;
    for (Map.Entry<String, Long> resource :
        sizesBytes.entrySet().stream()
            .sorted(
                Map.Entry.<String, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .toList()) {
      long sizeBytes = resource.getValue();
      if (sizeBytes > 0 && sizeBytes <= remainingBytes && selected.size() < MAX_RESOURCE_COUNT) {
        selected.put(resource.getKey(), sizeBytes);
        remainingBytes -= sizeBytes;
      }
    }
    return selected;
  }

  public static double computeUtilization(List<NamespaceStatus> namespaces) {
    double capacityBytes = namespaces.stream().mapToDouble(NamespaceStatus::getCapacityBytes).sum();
    double freeBytes = namespaces.stream().mapToDouble(NamespaceStatus::getFreeBytes).sum();
    return capacityBytes == 0 ? 0 : 1 - freeBytes / capacityBytes;
  }
}
