package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.ALLOCATION_CONTEXT_ID;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLAG_REQ_ONE;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_FLAG_DONE;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_ERROR;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_NONE;
import static dev.mover.volume.nbd.NbdProtocol.REPLY_TYPE_OFFSET_DATA;
import static dev.mover.volume.nbd.NbdProtocol.SIMPLE_REPLY_MAGIC;
import static dev.mover.volume.nbd.NbdProtocol.STATE_HOLE;
import static dev.mover.volume.nbd.NbdProtocol.STATE_ZERO;
import static dev.mover.volume.nbd.NbdProtocol.STRUCTURED_REPLY_MAGIC;

import com.google.protobuf.ByteString;
import dev.mover.volume.ByteStrings;
import dev.mover.volume.Extent;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;

/** An encoded reply in the transmission phase. A structured reply always has a single chunk. */
record NbdReply(ByteString header, ByteString payload) {
  static final int PART_BYTES = 128 << 10;

  static NbdReply ofSuccess(NbdRequest request) {
    return new NbdReply(encodeSimpleHeader(request, 0), ByteString.EMPTY);
  }

  static NbdReply ofError(NbdRequest request, int error, boolean structured) {
    if (!structured) {
      return new NbdReply(encodeSimpleHeader(request, error), ByteString.EMPTY);
    }
    ByteBuffer fields = ByteBuffer.allocate(6).putInt(error).putShort((short) 0);
    return encodeChunk(request, REPLY_TYPE_ERROR, fields, ByteString.EMPTY);
  }

  static NbdReply ofData(NbdRequest request, ByteString data, boolean structured) {
    if (!structured) {
      return new NbdReply(encodeSimpleHeader(request, 0), data);
    }
    return data.isEmpty()
        ? encodeChunk(request, REPLY_TYPE_NONE, ByteBuffer.allocate(0), data)
        : encodeChunk(
            request,
            REPLY_TYPE_OFFSET_DATA,
            ByteBuffer.allocate(8).putLong(request.offset()),
            data);
  }

  static NbdReply ofExtents(NbdRequest request, List<Extent> extents) {
    int count = (request.flags() & CMD_FLAG_REQ_ONE) != 0 ? 1 : extents.size();
    ByteBuffer fields = ByteBuffer.allocate(4 + 8 * count).putInt(ALLOCATION_CONTEXT_ID);
    for (Extent extent : extents.subList(0, count)) {
      fields
          .putInt((int) extent.lengthBytes())
          .putInt(extent.allocated() ? 0 : STATE_HOLE | STATE_ZERO);
    }
    return encodeChunk(request, REPLY_TYPE_BLOCK_STATUS, fields, ByteString.EMPTY);
  }

  /**
   * Calls {@code shouldContinue} after each part of the payload, and returns the number of the
   * payload's bytes that were written.
   */
  int writeTo(OutputStream output, BooleanSupplier shouldContinue) throws IOException {
    ByteStrings.writeWithoutCopy(header, output);
    int end = 0;
    while (end < payload.size()) {
      int start = end;
      end = Math.min(start + PART_BYTES, payload.size());
      ByteStrings.writeWithoutCopy(payload.substring(start, end), output);
      if (!shouldContinue.getAsBoolean()) {
        break;
      }
    }
    return end;
  }

  private static ByteString encodeSimpleHeader(NbdRequest request, int error) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(16)
            .putInt(SIMPLE_REPLY_MAGIC)
            .putInt(error)
            .putLong(request.cookie())
            .flip());
  }

  private static NbdReply encodeChunk(
      NbdRequest request, short type, ByteBuffer fields, ByteString data) {
    ByteBuffer header = ByteBuffer.allocate(20 + fields.position());
    header.putInt(STRUCTURED_REPLY_MAGIC).putShort(REPLY_FLAG_DONE).putShort(type);
    header.putLong(request.cookie()).putInt(fields.position() + data.size()).put(fields.flip());
    return new NbdReply(ByteString.copyFrom(header.flip()), data);
  }
}
