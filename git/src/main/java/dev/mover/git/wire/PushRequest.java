package dev.mover.git.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The part of a receive-pack request that precedes the pack. The probe request that git sends
 * before a large push has no commands; its response is empty. The commands are not kept in memory,
 * but parsed from {@code source} again.
 */
public record PushRequest(int commandCount, Set<String> capabilities, Source source) {
  /** No other is retained, since a client may send thousands. */
  private static final Set<String> USED_CAPABILITIES =
      Set.of("atomic", "push-options", "report-status", "report-status-v2", "side-band-64k");

  public static final int MAX_COMMAND_COUNT = 1_000_000;

  private static final int MAX_SECTION_BYTES = 160 << 20;

  /** More than a multiplexed push can have, which is parsed on a thread that must not wait. */
  private static final int MIN_METERED_BYTES = 1 << 20;

  private static final int NEW_ID_OFFSET = 41;
  private static final int NAME_OFFSET = 82;

  /** One ref update. {@code refName} is a binary string; the zero id means an absent ref. */
  public record Command(ObjectId oldId, ObjectId newId, String refName) {}

  /** Opens a buffered stream of the decompressed request body. */
  @FunctionalInterface
  public interface Source {
    InputStream openBody() throws IOException;
  }

  /** Receives the commands in order. */
  @FunctionalInterface
  public interface Visitor {
    void visitCommand(int index, Command command) throws IOException;
  }

  /** Receives the push options in order, as binary strings. */
  @FunctionalInterface
  public interface OptionVisitor {
    void visitOption(String option) throws IOException;
  }

  public static PushRequest parse(Source source) throws IOException {
    return parse(source, (_, _) -> {});
  }

  /**
   * Reads the commands and push options, and leaves the stream at the start of the pack.
   *
   * @throws InvalidRequestException if the request is malformed or past a limit
   */
  @CanIgnoreReturnValue
  public static PushRequest parse(Source source, Visitor visitor) throws IOException {
    return parse(source, visitor, _ -> {});
  }

  public void visitOptions(OptionVisitor options) throws IOException {
    if (capabilities.contains("push-options")) {
      var _ = parse(source, (_, _) -> {}, options);
    }
  }

  private static PushRequest parse(Source source, Visitor visitor, OptionVisitor options)
      throws IOException {
    InputStream input = source.openBody();
    int commandCount = 0;
    Set<String> capabilities = Set.of();
    long sectionBytes = 0;
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    for (String line; (line = PacketLines.readLine(input)) != null; ) {
      sectionBytes = addLineLength(sectionBytes, line);
      if (sectionBytes > MIN_METERED_BYTES) {
        meter.awaitSliceIfDue();
      }
      if (line.startsWith("shallow ")) {
        continue;
      }
      int separator = line.indexOf('\0');
      if (separator >= 0) {
        capabilities =
            Splitter.on(' ')
                .splitToStream(line.substring(separator + 1))
                .filter(USED_CAPABILITIES::contains)
                .collect(Collectors.toUnmodifiableSet());
      }
      if (commandCount == MAX_COMMAND_COUNT) {
        throw new InvalidRequestException("push updates more than " + MAX_COMMAND_COUNT + " refs");
      }
      visitor.visitCommand(
          commandCount++, parseCommand(separator < 0 ? line : line.substring(0, separator)));
    }
    if (capabilities.contains("push-options")) {
      for (String option; (option = PacketLines.readLine(input)) != null; ) {
        sectionBytes = addLineLength(sectionBytes, option);
        options.visitOption(option);
      }
    }
    return new PushRequest(commandCount, capabilities, source);
  }

  /** Writes the commands of an atomic push with a status report, and their flush packet. */
  public static void writeAtomicCommands(Iterable<Command> commands, OutputStream output)
      throws IOException {
    String suffix = "\0report-status atomic";
    for (Command command : commands) {
      PacketLines.writeLine(
          output,
          String.join(" ", command.oldId.name(), command.newId.name(), command.refName + suffix));
      suffix = "";
    }
    PacketLines.writeFlush(output);
  }

  public boolean isAtomic() {
    return capabilities.contains("atomic");
  }

  public boolean usesSideband() {
    return capabilities.contains("side-band-64k");
  }

  public boolean expectsReport() {
    return capabilities.contains("report-status") || capabilities.contains("report-status-v2");
  }

  private static long addLineLength(long sectionBytes, String line) throws IOException {
    if (sectionBytes > MAX_SECTION_BYTES) {
      throw new InvalidRequestException("push commands exceed " + MAX_SECTION_BYTES + " bytes");
    }
    return sectionBytes + line.length() + 4;
  }

  private static Command parseCommand(String line) throws InvalidRequestException {
    if (line.indexOf(' ') == 64) {
      throw new InvalidRequestException("SHA-256 repositories are not supported");
    }
    if (line.length() <= NAME_OFFSET
        || line.charAt(NEW_ID_OFFSET - 1) != ' '
        || line.charAt(NAME_OFFSET - 1) != ' ') {
      throw new InvalidRequestException("malformed push command: expected OLD_ID NEW_ID REF");
    }
    return new Command(parseId(line, 0), parseId(line, NEW_ID_OFFSET), line.substring(NAME_OFFSET));
  }

  private static ObjectId parseId(String line, int offset) throws InvalidRequestException {
    String digits = line.substring(offset, offset + 40);
    if (!ObjectId.isId(digits)) {
      throw new InvalidRequestException("malformed push command: object id is not hexadecimal");
    }
    ObjectId id = ObjectId.fromString(digits.getBytes(US_ASCII), 0);
    return id.equals(ObjectId.zeroId()) ? ObjectId.zeroId() : id;
  }
}
