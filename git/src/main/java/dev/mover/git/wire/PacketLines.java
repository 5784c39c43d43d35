package dev.mover.git.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Git's pkt-line framing. Ref names are arbitrary bytes, so lines are <em>binary strings</em>: one
 * char for each byte. Their natural order is git's byte order.
 */
public final class PacketLines {
  public static final int MAX_PACKET_BYTES = 65520;

  private static final int LENGTH_BYTES = 4;

  private PacketLines() {}

  /**
   * Returns the next line without its line feed, "" for a delimiter packet or null for a flush
   * packet.
   */
  public static @Nullable String readLine(InputStream input) throws IOException {
    byte[] line = readPacket(input);
    if (line == null) {
      return null;
    }
    boolean hasLineFeed = line.length > 0 && line[line.length - 1] == '\n';
    return new String(line, 0, hasLineFeed ? line.length - 1 : line.length, ISO_8859_1);
  }

  /** Returns the next packet's payload, which is empty for a delimiter and null for a flush. */
  public static byte @Nullable [] readPacket(InputStream input) throws IOException {
    String prefix = new String(readExactly(input, LENGTH_BYTES), ISO_8859_1);
    int length = 0;
    for (int index = 0; index < LENGTH_BYTES; index++) {
      if (!HexFormat.isHexDigit(prefix.charAt(index))) {
        throw new InvalidRequestException("pkt-line length is not hexadecimal");
      }
      length = length * 16 + HexFormat.fromHexDigit(prefix.charAt(index));
    }
    if (length <= 1) {
      return length == 0 ? null : new byte[0];
    }
    if (length < LENGTH_BYTES || length > MAX_PACKET_BYTES) {
      throw new InvalidRequestException("invalid pkt-line length " + length);
    }
    return readExactly(input, length - LENGTH_BYTES);
  }

  /** Writes the binary string {@code line} and a line feed as one packet. */
  public static void writeLine(OutputStream output, String line) throws IOException {
    byte[] packet = ("0000" + line + '\n').getBytes(ISO_8859_1);
    encodeLength(packet.length, packet, 0);
    output.write(packet);
  }

  /** Stores the four hexadecimal digits that start a packet of {@code packetBytes}. */
  public static void encodeLength(int packetBytes, byte[] target, int offset) {
    for (int index = 0; index < LENGTH_BYTES; index++) {
      target[offset + index] = (byte) HexFormat.of().toLowHexDigit(packetBytes >> (12 - 4 * index));
    }
  }

  public static void writeFlush(OutputStream output) throws IOException {
    output.write("0000".getBytes(ISO_8859_1));
  }

  /** Returns the UTF-8 encoding of {@code text} as a binary string. */
  public static String encodeText(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  /** Decodes a binary string as UTF-8, for messages. */
  public static String decodeText(String binaryString) {
    return new String(binaryString.getBytes(ISO_8859_1), UTF_8);
  }

  private static byte[] readExactly(InputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (input.readNBytes(bytes, 0, length) < length) {
      throw new InvalidRequestException("request ends before its flush packet");
    }
    return bytes;
  }
}
