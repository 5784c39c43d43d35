package dev.mover.protocol.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which refs an import updates, by a three-way comparison of the source, the destination
 * and a baseline. A ref is updated only if the destination has a value that the import wrote.
 *
 * <p>Each map holds the object id of every ref, and the target of HEAD.
 */
public final class ImportPlanner {
  /** The value of a ref that does not exist. */
  public static final String ABSENT = "";

  /** A compare-and-swap of one ref in the destination. */
  public record Update(String name, String oldValue, String newValue) {}

  /** One value of one ref. */
  public record RefValue(String name, String value) {}

  /**
   * What earlier runs wrote.
   *
   * @param common the last value of each ref that both sides had
   * @param unconfirmed values that were sent later, and may have been applied or still be applied
   */
  public record Baseline(Map<String, String> common, Set<RefValue> unconfirmed) {}

  /**
   * The result of a comparison.
   *
   * @param keptNames refs that changed only in the destination
   * @param conflictingNames refs that changed on both sides, to different values
   * @param baseline must be durable before {@code updates} are sent
   */
  public record Decision(
      List<Update> updates,
      List<String> keptNames,
      List<String> conflictingNames,
      Baseline baseline) {
    /** Returns the baseline once the destination has acknowledged {@link #updates}. */
    public Baseline confirmUpdates() {
      Map<String, String> common = new HashMap<>(baseline.common());
      Set<String> updatedNames = new HashSet<>();
      for (Update update : updates) {
        putValue(common, update.name(), update.newValue());
        updatedNames.add(update.name());
      }
      Set<RefValue> unconfirmed = new HashSet<>(baseline.unconfirmed());
      unconfirmed.removeIf(value -> updatedNames.contains(value.name()));
      return new Baseline(common, unconfirmed);
    }
  }

  private ImportPlanner() {}

  public static Decision compareRefs(
      Map<String, String> source, Map<String, String> destination, Baseline baseline) {
    Set<String> names = new TreeSet<>(source.keySet());
    names.addAll(destination.keySet());
    names.addAll(baseline.common().keySet());
    List<Update> updates = new ArrayList<>();
    List<String> keptNames = new ArrayList<>();
    List<String> conflictingNames = new ArrayList<>();
    Map<String, String> common = new HashMap<>();
    Set<RefValue> unconfirmed = new HashSet<>(baseline.unconfirmed());
    for (String name : names) {
      String sourceValue = source.getOrDefault(name, ABSENT);
      String destinationValue = destination.getOrDefault(name, ABSENT);
      boolean wasApplied = unconfirmed.remove(new RefValue(name, destinationValue));
      boolean isEqual = sourceValue.equals(destinationValue);
      String commonValue =
          wasApplied || isEqual ? destinationValue : baseline.common().getOrDefault(name, ABSENT);
      putValue(common, name, commonValue);
      if (isEqual) {
        continue;
      }
      if (destinationValue.equals(commonValue)) {
        updates.add(new Update(name, destinationValue, sourceValue));
        unconfirmed.add(new RefValue(name, sourceValue));
      } else if (sourceValue.equals(commonValue)) {
        keptNames.add(name);
      } else {
        conflictingNames.add(name);
      }
    }
    return new Decision(updates, keptNames, conflictingNames, new Baseline(common, unconfirmed));
  }

  private static void putValue(Map<String, String> values, String name, String value) {
    if (value.equals(ABSENT)) {
      values.remove(name);
    } else {
      values.put(name, value);
    }
  }
}
