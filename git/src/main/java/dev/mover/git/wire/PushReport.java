package dev.mover.git.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableRangeMap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.PushOutcome;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.eclipse.jgit.transport.SideBandOutputStream;

/** Renders the response to a receive-pack request, in the format that the client asked for. */
public final class PushReport {
  /** Starts the last line of an import's report, if it has a warning. Git never receives one. */
  public static final String WARNING_PREFIX = "warning ";

  private static final int MAX_REASON_LENGTH = 1000;
  private static final String UNPACK_OK = "ok";

  private record Status(String unpack, RangeMap<Integer, String> reasons, String warning) {}

  private PushReport() {}

  /** Writes the complete response for the {@code outcome} of a committed push. */
  public static void writeOutcome(PushRequest request, ByteString outcome, OutputStream output)
      throws IOException {
    RangeMap<Integer, String> reasons = TreeRangeMap.create();
    PushOutcome parsed = PushOutcome.parseFrom(outcome);
    for (PushOutcome.Rejection rejection : parsed.getRejectionsList()) {
      for (int index = 0; index < rejection.getCommandRangesCount(); index += 2) {
        int start = rejection.getCommandRanges(index);
        int end = start + rejection.getCommandRanges(index + 1);
        reasons.put(Range.closedOpen(start, end), encodeReason(rejection.getReason()));
      }
    }
    writeReport(request, new Status(UNPACK_OK, reasons, encodeReason(parsed.getWarning())), output);
  }

  /** Writes a complete response that rejects every command; git displays {@code message}. */
  public static void writeRefusal(PushRequest request, String message, OutputStream output)
      throws IOException {
    writeReport(request, new Status(UNPACK_OK, repeatReason(message), ""), output);
  }

  /** Like {@link #writeRefusal}, for a push whose pack was not accepted. */
  public static void writeUnpackError(PushRequest request, String message, OutputStream output)
      throws IOException {
    writeReport(request, new Status(encodeReason(message), repeatReason(message), ""), output);
  }

  /** Writes and flushes a packet that git ignores, if the request allows one before the report. */
  public static void writeKeepalive(PushRequest request, OutputStream output) throws IOException {
    if (request.usesSideband()) {
      output.write("0005\1".getBytes(ISO_8859_1));
      output.flush();
    }
  }

  private static void writeReport(PushRequest request, Status status, OutputStream output)
      throws IOException {
    if (!request.usesSideband()) {
      writeStatusLines(request, status, output);
      return;
    }
    // A flush of `output` would split a small HTTP response into chunks.
    OutputStream unflushed =
        new FilterOutputStream(output) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            output.write(bytes, offset, length);
          }

          @Override
          public void flush() {}
        };
    OutputStream band =
        new SideBandOutputStream(
            SideBandOutputStream.CH_DATA, SideBandOutputStream.SMALL_BUF, unflushed);
    writeStatusLines(request, status, band);
    band.flush();
    PacketLines.writeFlush(output);
  }

  private static void writeStatusLines(PushRequest request, Status status, OutputStream output)
      throws IOException {
    if (!request.expectsReport()) {
      return;
    }
    PacketLines.writeLine(output, "unpack " + status.unpack);
    PushRequest.parse(
        request.source(),
        (index, command) -> {
          String reason = status.reasons.get(index);
          String line =
              reason == null ? "ok " + command.refName() : "ng " + command.refName() + " " + reason;
          PacketLines.writeLine(output, Ascii.truncate(line, PacketLines.MAX_PACKET_BYTES - 5, ""));
        });
    if (!status.warning.isEmpty()) {
      PacketLines.writeLine(output, WARNING_PREFIX + status.warning);
    }
    PacketLines.writeFlush(output);
  }

  private static RangeMap<Integer, String> repeatReason(String message) {
    return ImmutableRangeMap.of(Range.all(), encodeReason(message));
  }

  private static String encodeReason(String message) {
    String line = CharMatcher.javaIsoControl().replaceFrom(message, ' ');
    return PacketLines.encodeText(Ascii.truncate(line, MAX_REASON_LENGTH, "..."));
  }
}
