package dev.mover.protocol.plan;

import dev.mover.protocol.ImportRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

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

  /**
   * What earlier runs wrote. The destination admits a write only if it names the previous one, so
   * at most one write is unresolved, and the destination's {@link ImportRecord} resolves it.
   *
   * @param common the last value of each ref that both sides had
   * @param lastWriteId the latest write whose result {@code common} includes
   * @param pendingWriteId a later write that may have been sent, or empty
   */
  public record Baseline(
      Map<String, String> common,
      String lastWriteId,
      String pendingWriteId,
      List<Update> pendingUpdates) {
    public static Baseline create(Map<String, String> common, String lastWriteId) {
      return new Baseline(common, lastWriteId, "", List.of());
    }

    public boolean hasPendingWrite() {
      return !pendingWriteId.isEmpty();
    }

    /** Returns the id of the empty write that prevents the pending one from applying later. */
    public String deriveCancellationId() {
      return pendingWriteId + "-cancelled";
    }

    /** Returns the id that the stages of the pending write share. They change no imported ref. */
    public String deriveStageId() {
      return pendingWriteId + "-staged";
    }

    /** The result must be durable before the write is sent. */
    public Baseline beginWrite(String writeId, List<Update> updates) {
      return new Baseline(common, lastWriteId, writeId, updates);
    }

    public Baseline confirmWrite() {
      Map<String, String> values = new HashMap<>(common);
      pendingUpdates.forEach(update -> putValue(values, update.name(), update.newValue()));
      return create(values, pendingWriteId);
    }

    /**
     * Returns this baseline if its pending write can still apply. Returns empty if it does not
     * describe the destination, because another importer has written or writes were lost.
     */
    public Optional<Baseline> resolveWrite(ImportRecord destination) {
      String writeId = destination.getWriteId();
      if (writeId.equals(lastWriteId) || (hasPendingWrite() && writeId.equals(deriveStageId()))) {
        return Optional.of(this);
      }
      if (!hasPendingWrite() || !Set.of(pendingWriteId, deriveCancellationId()).contains(writeId)) {
        return Optional.empty();
      }
      boolean wasApplied = writeId.equals(pendingWriteId) && !destination.getIsRejected();
      return Optional.of(wasApplied ? confirmWrite() : create(common, writeId));
    }
  }

  /**
   * The result of a comparison.
   *
   * @param keptNames refs that changed only in the destination
   * @param conflictingNames refs that changed on both sides, to different values
   * @param baseline also has the values on which both sides now agree
   */
  public record Decision(
      List<Update> updates,
      List<String> keptNames,
      List<String> conflictingNames,
      Baseline baseline) {}

  private ImportPlanner() {}

  /**
   * Treats a pending write of {@code baseline} as cancelled.
   *
   * @param isChangedByClient selects refs that have changed in the destination, whatever their
   *     value
   */
  public static Decision compareRefs(
      Map<String, String> source,
      Map<String, String> destination,
      Baseline baseline,
      Predicate<String> isChangedByClient) {
    Set<String> names = new TreeSet<>(source.keySet());
    names.addAll(destination.keySet());
    names.addAll(baseline.common().keySet());
    List<Update> updates = new ArrayList<>();
    List<String> keptNames = new ArrayList<>();
    List<String> conflictingNames = new ArrayList<>();
    Map<String, String> common = new HashMap<>();
    for (String name : names) {
      String sourceValue = source.getOrDefault(name, ABSENT);
      String destinationValue = destination.getOrDefault(name, ABSENT);
      boolean isEqual = sourceValue.equals(destinationValue);
      String commonValue =
          isEqual ? destinationValue : baseline.common().getOrDefault(name, ABSENT);
      putValue(common, name, commonValue);
      if (isEqual) {
        continue;
      }
      if (destinationValue.equals(commonValue) && !isChangedByClient.test(name)) {
        updates.add(new Update(name, destinationValue, sourceValue));
      } else if (sourceValue.equals(commonValue)) {
        keptNames.add(name);
      } else {
        conflictingNames.add(name);
      }
    }
    return new Decision(
        updates, keptNames, conflictingNames, Baseline.create(common, baseline.lastWriteId()));
  }

  private static void putValue(Map<String, String> values, String name, String value) {
    if (value.equals(ABSENT)) {
      values.remove(name);
    } else {
      values.put(name, value);
    }
  }
}
