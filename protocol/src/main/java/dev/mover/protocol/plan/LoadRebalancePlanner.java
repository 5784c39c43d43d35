package dev.mover.protocol.plan;

import dev.mover.protocol.BusyCopies;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/** Chooses the busy resources whose moves lower the highest request rate among namespaces. */
public final class LoadRebalancePlanner {
  public record Selection(List<BusyCopies.BusyCopy> copies, SortedSet<String> destinations) {}

  /**
   * A move must leave its destination this far below the source's earlier rate, so that noise in
   * the rates does not move a resource back and forth.
   */
  private static final double MIN_GAIN_FRACTION = 0.2;

  private LoadRebalancePlanner() {}

  public static double sumRates(List<BusyCopies.BusyCopy> copies) {
    return copies.stream().mapToDouble(BusyCopies.BusyCopy::getRequestsPerSecond).sum();
  }

  /**
   * Assigns the busiest of {@code copies} first, each to the least busy destination.
   *
   * @param destinationRates requests per second, by namespace
   * @param isPermitted takes the names of a destination and of a resource
   * @param maxBytes limits the total size of the selection
   */
  public static Selection selectCopies(
      List<BusyCopies.BusyCopy> copies,
      Map<String, Double> destinationRates,
      BiPredicate<String, String> isPermitted,
      long maxBytes) {
    Selection selection = new Selection(new ArrayList<>(), new TreeSet<>());
    Map<String, Double> rates = new TreeMap<>(destinationRates);
    double sourceRate = sumRates(copies);
    long remainingBytes = maxBytes;
    for (BusyCopies.BusyCopy copy :
        copies.stream()
            .sorted(
                Comparator.comparingDouble(BusyCopies.BusyCopy::getRequestsPerSecond).reversed())
            .toList()) {
      Map.Entry<String, Double> destination =
          rates.entrySet().stream()
              .filter(entry -> isPermitted.test(entry.getKey(), copy.getName()))
              .min(Map.Entry.comparingByValue())
              .orElse(Map.entry("", Double.POSITIVE_INFINITY));
      double destinationRate = destination.getValue() + copy.getRequestsPerSecond();
      if (destinationRate <= (1 - MIN_GAIN_FRACTION) * sourceRate
          && copy.getSizeBytes() <= remainingBytes) {
        destination.setValue(destinationRate);
        sourceRate -= copy.getRequestsPerSecond();
        remainingBytes -= copy.getSizeBytes();
        selection.copies().add(copy);
        selection.destinations().add(destination.getKey());
      }
    }
    return selection;
  }
}
