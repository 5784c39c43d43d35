package dev.mover.git.fetch;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.hash.Funnels;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.mover.git.wire.PacketLines;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.eclipse.jgit.lib.ObjectId;

/** One round of a fetch, in either protocol version. It does not change after parsing. */
final class FetchRequest {
  private static final ImmutableSet<String> FLAG_ARGUMENTS =
      ImmutableSet.of(
          "done",
          "thin-pack",
          "no-progress",
          "include-tag",
          "ofs-delta",
          "deepen-relative",
          "wait-for-done");

  /** The capabilities that change only how the objects are negotiated, encoded or framed. */
  private static final ImmutableSet<String> FRAMING_OPTIONS =
      ImmutableSet.of(
          "done",
          "no-progress",
          "ofs-delta",
          "wait-for-done",
          "multi_ack",
          "multi_ack_detailed",
          "no-done",
          "side-band",
          "side-band-64k");

  final Set<ObjectId> wants = new LinkedHashSet<>();
  final Set<ObjectId> haves = new LinkedHashSet<>();
  final Set<ObjectId> clientShallows = new LinkedHashSet<>();
  final List<String> excludedRefs = new ArrayList<>();
  ObjectFilter filter = ObjectFilter.NONE;
  long depth;

  /** -1 without deepen-since. Git sends 0 for a date at the epoch or "never". */
  long sinceSeconds = -1;

  /** Version 0: the request continues after its wants with haves or "done". */
  boolean negotiating;

  /** Has no unknown capability, since one line can name thousands. */
  private final Set<String> options = new TreeSet<>();

  /** The lines that limit the depth or filter the objects. */
  private final List<String> limitLines = new ArrayList<>();

  private FetchRequest() {}

  static FetchRequest parseVersion0(RequestLines lines) throws IOException {
    FetchRequest request = new FetchRequest();
    request.parseSection(lines);
    while (!request.hasOption("done") && !lines.isAtEnd()) {
      request.negotiating = true;
      String line = lines.readLine();
      if (line != null) {
        request.parseLine(line, lines);
      }
    }
    return request;
  }

  static FetchRequest parseVersion2(RequestLines lines) throws IOException {
    FetchRequest request = new FetchRequest();
    request.options.add("side-band-64k");
    request.parseSection(lines);
    return request;
  }

  /** Parses the output of {@link #writeArguments}. */
  static FetchRequest parseArguments(RequestLines lines) throws IOException {
    FetchRequest request = new FetchRequest();
    request.parseSection(lines);
    return request;
  }

  /** Writes everything that determines the pack and its framing. */
  void writeArguments(OutputStream output) throws IOException {
    writeLines(output, options);
  }

  /** Returns a hash of everything that determines the objects of the pack. */
  HashCode hashSelectionArguments() throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    writeLines(Funnels.asOutputStream(hasher), Sets.difference(options, FRAMING_OPTIONS));
    return hasher.hash();
  }

  private void writeLines(OutputStream output, Set<String> optionNames) throws IOException {
    String suffix = optionNames.isEmpty() ? "" : " " + String.join(" ", optionNames);
    for (ObjectId id : wants) {
      PacketLines.writeLine(output, "want " + id.name() + suffix);
      suffix = "";
    }
    for (ObjectId id : haves) {
      PacketLines.writeLine(output, "have " + id.name());
    }
    for (ObjectId id : clientShallows) {
      PacketLines.writeLine(output, "shallow " + id.name());
    }
    for (String line : limitLines) {
      PacketLines.writeLine(output, line);
    }
    PacketLines.writeFlush(output);
  }

  /** Returns whether the client sent a capability or an argument without a value. */
  boolean hasOption(String name) {
    return options.contains(name);
  }

  boolean changesDepth() {
    return depth > 0 || sinceSeconds >= 0 || !excludedRefs.isEmpty();
  }

  private void parseSection(RequestLines lines) throws IOException {
    for (String line; (line = lines.readLine()) != null; ) {
      parseLine(line, lines);
    }
  }

  private void parseLine(String line, RequestLines lines) throws IOException {
    int space = line.indexOf(' ');
    if (space < 0 && FLAG_ARGUMENTS.contains(line)) {
      options.add(line);
      return;
    }
    String value = line.substring(space + 1);
    String keyword = line.substring(0, Math.max(space, 0));
    if (keyword.startsWith("deepen") || keyword.equals("filter")) {
      limitLines.add(lines.retainText(line));
    }
    switch (keyword) {
      case "want" -> {
        List<String> words = Splitter.on(' ').splitToList(value);
        wants.add(parseId(words.getFirst(), line));
        words.stream()
            .filter(word -> FLAG_ARGUMENTS.contains(word) || FRAMING_OPTIONS.contains(word))
            .forEach(options::add);
      }
      case "have" -> haves.add(parseId(value, line));
      case "shallow" -> clientShallows.add(parseId(value, line));
      case "deepen" -> depth = parseNumber(value, line);
      case "deepen-since" -> sinceSeconds = parseNumber(value, line);
      case "deepen-not" -> excludedRefs.add(lines.retainText(value));
      case "filter" -> filter = ObjectFilter.parse(value);
      default -> throw RequestLines.createUnexpectedLineError(line);
    }
  }

  private static ObjectId parseId(String digits, String line) throws InvalidRequestException {
    if (!ObjectId.isId(digits)) {
      throw RequestLines.createUnexpectedLineError(line);
    }
    return ObjectId.fromString(digits);
  }

  private static long parseNumber(String digits, String line) throws InvalidRequestException {
    Long number = Longs.tryParse(digits);
    if (number == null || number < 0) {
      throw RequestLines.createUnexpectedLineError(line);
    }
    return number;
  }
}
