package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.api.ReflogClient;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.plan.ImportPlanner;
import dev.mover.protocol.plan.ImportPlanner.Update;
import java.io.IOException;
import java.util.Base64;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/** Answers the questions of an import that the destination's current refs cannot. */
record DestinationHistory(ReflogClient reflog) {
  @FunctionalInterface
  private interface UpdateVisitor {
    /** Returns whether earlier updates of this ref are of interest. */
    boolean visitUpdate(Update update) throws IOException;
  }

  /** Returns those of {@code names} that were ever deleted or rewound in the destination. */
  Set<String> selectRewoundRefs(Set<String> names, SourceRepository source) throws IOException {
    Set<String> rewoundNames = new HashSet<>();
    visitUpdates(
        names,
        update -> {
          boolean isRewind =
              !update.oldValue().equals(ImportPlanner.ABSENT)
                  && (update.newValue().equals(ImportPlanner.ABSENT)
                      || !source.isAncestor(
                          ObjectId.fromString(update.oldValue()),
                          ObjectId.fromString(update.newValue())));
          return !(isRewind && rewoundNames.add(update.name()));
        });
    return rewoundNames;
  }

  /**
   * Returns those of {@code names} that had their value in {@code values} after they last had the
   * one in {@code baseline}. A write that a recovery has lost is not in the reflog.
   */
  Set<String> selectSupersededRefs(
      Set<String> names, Map<String, String> values, Map<String, String> baseline)
      throws IOException {
    Set<String> supersededNames = new HashSet<>();
    visitUpdates(
        names,
        update ->
            !update.newValue().equals(baseline.getOrDefault(update.name(), ImportPlanner.ABSENT))
                && !(update
                        .oldValue()
                        .equals(values.getOrDefault(update.name(), ImportPlanner.ABSENT))
                    && supersededNames.add(update.name())));
    return supersededNames;
  }

  /** Visits the updates of {@code names}, newest first, without those restored from elsewhere. */
  private void visitUpdates(Set<String> names, UpdateVisitor visitor) throws IOException {
    Set<String> remainingNames = new HashSet<>(names);
    reflog.visitOwnEntries(
        entry -> {
          Update update = parseUpdate(entry);
          if (remainingNames.contains(update.name()) && !visitor.visitUpdate(update)) {
            remainingNames.remove(update.name());
          }
          return !remainingNames.isEmpty();
        });
  }

  private static Update parseUpdate(JsonNode entry) {
    String name =
        entry.hasNonNull("refBase64")
            ? new String(Base64.getDecoder().decode(entry.path("refBase64").asText()), ISO_8859_1)
            : PacketLines.encodeText(entry.path("ref").asText());
    return new Update(name, parseValue(entry.path("oldId")), parseValue(entry.path("newId")));
  }

  private static String parseValue(JsonNode id) {
    return id.asText().equals(ObjectId.zeroId().name()) ? ImportPlanner.ABSENT : id.asText();
  }
}
