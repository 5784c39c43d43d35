package dev.mover.gateway.smarthttp;

import static dev.mover.gateway.smarthttp.ResponseProgress.LENGTH_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * The end of a response after a checkpoint: the remaining entries in the side band, the pack's
 * trailer, and a flush packet. Equal entries give equal bytes.
 */
final class PackRemainder extends PacketStream {
  static final byte DATA_BAND = 1;

  private static final int PAYLOAD_BYTES = PacketLines.MAX_PACKET_BYTES - LENGTH_BYTES - 1;

  private final InputStream entries;
  private final MessageDigest checksum;
  private boolean hasEnded;

  /** {@code checksum} has the pack up to the checkpoint. */
  PackRemainder(InputStream entries, MessageDigest checksum) {
    this.entries = entries;
    this.checksum = checksum;
  }

  @Override
  byte @Nullable [] readPacket() throws IOException {
    if (hasEnded) {
      return null;
    }
    byte[] payload = entries.readNBytes(PAYLOAD_BYTES);
    checksum.update(payload);
    hasEnded = payload.length == 0;
    return hasEnded
        ? Bytes.concat(encodePacket(checksum.digest()), "0000".getBytes(US_ASCII))
        : encodePacket(payload);
  }

  @Override
  public void close() throws IOException {
    entries.close();
  }

  private static byte[] encodePacket(byte[] payload) {
    byte[] packet = Bytes.concat(new byte[LENGTH_BYTES], new byte[] {DATA_BAND}, payload);
    PacketLines.encodeLength(packet.length, packet, 0);
    return packet;
  }
}
