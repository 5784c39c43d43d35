package dev.mover.git.fetch;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.wire.PacketLines;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/** The pkt-lines of an upload-pack request, counted against the memory budget. */
final class RequestLines {
  private static final int MAX_LINE_COUNT = 4_000_000;

  /** With the 45 bytes of its line, an object id and its entry in a linked set. */
  private static final int LINE_OVERHEAD_BYTES = 56;

  /** A string without its characters, and its entry in a tree. */
  private static final int TEXT_OVERHEAD_BYTES = 96;

  private static final Pattern CAPABILITY_LINE =
      Pattern.compile("(agent|object-format|server-option)(=|$)");

  private final InputStream input;
  private final WorkingMemory memory;
  private int lineCount;
  private boolean argumentsAbsent;

  /** {@code input} must support marks. */
  RequestLines(InputStream input, WorkingMemory memory) {
    this.input = input;
    this.memory = memory;
  }

  static InvalidRequestException createUnexpectedLineError(String line) {
    String text = PacketLines.decodeText(Ascii.truncate(line, 100, "..."));
    return new InvalidRequestException(
        "unexpected line in upload-pack request: "
            + CharMatcher.javaIsoControl().replaceFrom(text, '?'));
  }

  /** Returns the next line, or null for a flush packet. */
  @Nullable String readLine() throws IOException {
    if (++lineCount > MAX_LINE_COUNT) {
      throw new InvalidRequestException("request has more than " + MAX_LINE_COUNT + " lines");
    }
    String line = argumentsAbsent ? null : PacketLines.readLine(input);
    memory.reserveBytes(line == null ? 0 : line.length() + LINE_OVERHEAD_BYTES);
    return line;
  }

  /** Returns {@code text}, a part of the last line, after reserving the memory to keep it. */
  String retainText(String text) throws IOException {
    memory.reserveBytes(text.length() + TEXT_OVERHEAD_BYTES);
    return text;
  }

  /** Reads the rest of the request as raw object ids. */
  byte[] readRawIds() throws IOException {
    ByteArrayOutputStream ids = new ByteArrayOutputStream();
    byte[] part = new byte[8 << 10];
    for (int length; (length = input.read(part)) > 0; ) {
      memory.reserveBytes(3L * length);
      ids.write(part, 0, length);
    }
    if (ids.size() % Constants.OBJECT_ID_LENGTH != 0) {
      throw new InvalidRequestException("request ends inside an object id");
    }
    return ids.toByteArray();
  }

  boolean isAtEnd() throws IOException {
    input.mark(1);
    boolean atEnd = input.read() < 0;
    input.reset();
    return atEnd;
  }

  /** Reads a version 2 request up to its arguments. Returns "" for an empty request. */
  String readCommand() throws IOException {
    String command = "";
    String line;
    while ((line = readLine()) != null && !line.isEmpty()) {
      if (line.startsWith("command=")) {
        command = line.substring("command=".length());
      } else if (line.startsWith("object-format=") && !line.equals("object-format=sha1")) {
        throw new FetchRefusedException("only the sha1 object format is supported");
      } else if (!CAPABILITY_LINE.matcher(line).lookingAt()) {
        throw createUnexpectedLineError(line);
      }
    }
    argumentsAbsent = line == null;
    return command;
  }
}
