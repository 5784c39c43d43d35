package dev.mover.gateway.smarthttp;

import static dev.mover.gateway.smarthttp.ResponseProgress.KEEPALIVE;
import static dev.mover.gateway.smarthttp.ResponseProgress.LENGTH_BYTES;

import com.google.common.primitives.Bytes;
import dev.mover.git.proto.PackAnnouncement;
import dev.mover.git.wire.PackCheckpoints;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A response up to the announcement of a pack with {@link PackCheckpoints}, which it replaces with
 * a keepalive. Any other response passes whole. Not thread-safe.
 */
final class PreambleStream extends PacketStream {
  private final InputStream response;
  private boolean isTransparent;
  private @Nullable PackAnnouncement announcement;

  PreambleStream(InputStream response) {
    this.response = response;
  }

  /** After an announcement, the response is still open, and continues with the ids. */
  @Nullable PackAnnouncement getAnnouncement() {
    return announcement;
  }

  @Override
  byte @Nullable [] readPacket() throws IOException {
    if (announcement != null || isTransparent) {
      return null;
    }
    byte[] header = response.readNBytes(LENGTH_BYTES);
    long packetBytes =
        header.length < LENGTH_BYTES
            ? ResponseProgress.UNFRAMED_LENGTH
            : ResponseProgress.parsePacketLength(header);
    isTransparent = packetBytes > PacketLines.MAX_PACKET_BYTES;
    if (isTransparent || packetBytes <= LENGTH_BYTES) {
      return header;
    }
    byte[] band = response.readNBytes(1);
    int remainingBytes = (int) packetBytes - LENGTH_BYTES - 1;
    if (band.length == 1 && band[0] == PackCheckpoints.ANNOUNCEMENT_BAND) {
      announcement = PackAnnouncement.parseFrom(response.readNBytes(remainingBytes));
      return KEEPALIVE.toByteArray();
    }
    isTransparent = band.length == 0 || (band[0] <= ResponseSpool.ERROR_BAND && remainingBytes > 0);
    return Bytes.concat(header, band, response.readNBytes(isTransparent ? 0 : remainingBytes));
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = super.read(target, offset, length);
    return byteCount < 0 && isTransparent ? response.read(target, offset, length) : byteCount;
  }

  @Override
  public long transferTo(OutputStream output) throws IOException {
    return super.transferTo(output) + (isTransparent ? response.transferTo(output) : 0);
  }

  @Override
  public void close() throws IOException {
    if (announcement == null) {
      response.close();
    }
  }
}
