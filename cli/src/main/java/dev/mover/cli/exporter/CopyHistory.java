package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A copy of a repository, and the history of its namespace's log. No write is lost within one. */
public record CopyHistory(long epoch, String historyId) {
  /** No copy has this epoch. */
  private static final CopyHistory UNKNOWN = new CopyHistory(0, "");

  private static final Pattern FILE_CONTENT = Pattern.compile("([0-9]{1,18}) (\\S+)");

  /** {@code shown} is a response of {@code /repositories/show}. */
  static CopyHistory findCurrent(JsonNode shown) {
    return findCopy(
        shown, copy -> Set.of("ACTIVE", "PAUSED").contains(copy.path("state").asText()));
  }

  static CopyHistory findAtEpoch(JsonNode shown, long epoch) {
    return findCopy(shown, copy -> copy.path("epoch").asLong() == epoch);
  }

  private static CopyHistory findCopy(JsonNode shown, Predicate<JsonNode> filter) {
    return shown
        .path("copies")
        .valueStream()
        .filter(copy -> filter.test(copy) && copy.path("historyId").isTextual())
        .map(copy -> new CopyHistory(copy.path("epoch").asLong(), copy.path("historyId").asText()))
        .findFirst()
        .orElse(UNKNOWN);
  }

  /** The result is unknown if {@code file} is absent or damaged. */
  static CopyHistory readFrom(Path file) throws IOException {
    Matcher matcher =
        FILE_CONTENT.matcher(DurableFiles.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    return matcher.matches()
        ? new CopyHistory(Long.parseLong(matcher.group(1)), matcher.group(2))
        : UNKNOWN;
  }

  void writeTo(Path file, TemporaryFiles temporaryFiles) throws IOException {
    temporaryFiles.replaceFile(file, (epoch + " " + historyId).getBytes(ISO_8859_1));
  }

  boolean isKnown() {
    return !equals(UNKNOWN);
  }
}
