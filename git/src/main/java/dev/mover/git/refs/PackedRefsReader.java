package dev.mover.git.refs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import org.eclipse.jgit.errors.InvalidObjectIdException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Iterates over the lines of packed-refs in one buffer, without a string for each. */
final class PackedRefsReader implements Closeable {
  private static final byte[] HEADER_PREFIX = "# pack-refs with:".getBytes(ISO_8859_1);
  private static final int NAME_OFFSET = Constants.OBJECT_ID_STRING_LENGTH + 1;
  private static final int INITIAL_BUFFER_BYTES = 16 << 10;

  private final InputStream input;
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int limit;
  private int lineStart;

  /** The index of the current line's line feed, or {@link #limit} if the file ends without one. */
  private int lineEnd = -1;

  PackedRefsReader(InputStream input) {
    this.input = input;
  }

  /** Parses "ID NAME" between {@code start} and {@code end}, or returns null if it is malformed. */
  static @Nullable Ref parseLine(byte[] text, int start, int end) {
    int nameStart = start + NAME_OFFSET;
    if (end <= nameStart || text[nameStart - 1] != ' ') {
      return null;
    }
    try {
      ObjectId id = ObjectId.fromString(text, start);
      return id.equals(ObjectId.zeroId())
          ? null
          : new Ref(new String(text, nameStart, end - nameStart, ISO_8859_1), id);
    } catch (InvalidObjectIdException e) {
      return null;
    }
  }

  /** Skips the header and the peeled values that git writes. Returns false at the file's end. */
  boolean readRefLine() throws IOException {
    while (readLine()) {
      if (buffer[lineStart] != '^' && !isHeader()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the ref of the current line, or null if that is malformed. */
  @Nullable Ref parseRef() {
    return parseLine(buffer, lineStart, lineEnd);
  }

  void copyLine(OutputStream output) throws IOException {
    output.write(buffer, lineStart, lineEnd - lineStart);
    output.write('\n');
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private boolean isHeader() {
    int prefixEnd = Math.min(lineEnd, lineStart + HEADER_PREFIX.length);
    return Arrays.equals(buffer, lineStart, prefixEnd, HEADER_PREFIX, 0, HEADER_PREFIX.length);
  }

  private boolean readLine() throws IOException {
    lineStart = Math.min(lineEnd + 1, limit);
    lineEnd = lineStart;
    do {
      lineEnd = findLineFeed(lineEnd);
    } while (lineEnd == limit && fillBuffer());
    return lineStart < limit;
  }

  private int findLineFeed(int startIndex) {
    for (int index = startIndex; index < limit; index++) {
      if (buffer[index] == '\n') {
        return index;
      }
    }
    return limit;
  }

  /** Moves the incomplete line to the buffer's start. Returns false at the file's end. */
  private boolean fillBuffer() throws IOException {
    limit -= lineStart;
    byte[] target = limit == buffer.length ? new byte[2 * limit] : buffer;
    System.arraycopy(buffer, lineStart, target, 0, limit);
    buffer = target;
    lineStart = 0;
    lineEnd = limit;
    limit += input.readNBytes(buffer, limit, buffer.length - limit);
    return limit > lineEnd;
  }
}
