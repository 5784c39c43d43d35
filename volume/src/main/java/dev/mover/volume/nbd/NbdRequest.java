package dev.mover.volume.nbd;

import static dev.mover.volume.nbd.NbdProtocol.CMD_BLOCK_STATUS;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLAG_DF;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLAG_FAST_ZERO;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLAG_FUA;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLAG_NO_HOLE;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLAG_REQ_ONE;
import static dev.mover.volume.nbd.NbdProtocol.CMD_FLUSH;
import static dev.mover.volume.nbd.NbdProtocol.CMD_READ;
import static dev.mover.volume.nbd.NbdProtocol.CMD_TRIM;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE_ZEROES;
import static dev.mover.volume.nbd.NbdProtocol.EINVAL;
import static dev.mover.volume.nbd.NbdProtocol.ENOSPC;
import static dev.mover.volume.nbd.NbdProtocol.EPERM;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;
import static dev.mover.volume.nbd.NbdProtocol.REQUEST_MAGIC;

import dev.mover.volume.VolumeGeometry;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The header of a request in the transmission phase. */
record NbdRequest(int flags, int command, long cookie, long offset, long length) {
  static final int HEADER_BYTES = 28;

  static NbdRequest readFrom(DataInputStream input) throws IOException {
    byte[] bytes = new byte[HEADER_BYTES];
    input.readFully(bytes);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    int magic = header.getInt();
    if (magic != REQUEST_MAGIC) {
      throw new ProtocolException("invalid request magic 0x%08x".formatted(magic));
    }
    NbdRequest request =
        new NbdRequest(
            Short.toUnsignedInt(header.getShort()),
            Short.toUnsignedInt(header.getShort()),
            header.getLong(),
            header.getLong(),
            Integer.toUnsignedLong(header.getInt()));
    if (request.command == CMD_WRITE && request.length > MAX_PAYLOAD_BYTES) {
      throw new ProtocolException(
          "write length %d exceeds %d bytes".formatted(request.length, MAX_PAYLOAD_BYTES));
    }
    return request;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeInt(REQUEST_MAGIC);
    output.writeShort(flags);
    output.writeShort(command);
    output.writeLong(cookie);
    output.writeLong(offset);
    output.writeInt((int) length);
  }

  boolean isModification() {
    return command == CMD_WRITE || command == CMD_TRIM || command == CMD_WRITE_ZEROES;
  }

  /** Returns the NBD error with which the server refuses this request, or 0 if it is valid. */
  int findError(Negotiation negotiation) {
    if ((flags & ~getAllowedFlags(negotiation)) != 0) {
      return EINVAL;
    }
    if (isModification() && negotiation.export().readOnly()) {
      return EPERM;
    }
    boolean inRange = new VolumeGeometry(negotiation.sizeBytes()).containsRange(offset, length);
    return switch (command) {
      case CMD_FLUSH -> 0;
      case CMD_READ -> inRange && length <= MAX_PAYLOAD_BYTES ? 0 : EINVAL;
      case CMD_WRITE, CMD_WRITE_ZEROES -> inRange ? 0 : ENOSPC;
      case CMD_TRIM -> inRange ? 0 : EINVAL;
      case CMD_BLOCK_STATUS ->
          inRange && length > 0 && negotiation.allocationContext() ? 0 : EINVAL;
      default -> EINVAL;
    };
  }

  private int getAllowedFlags(Negotiation negotiation) {
    return CMD_FLAG_FUA
        | switch (command) {
          case CMD_READ -> negotiation.structuredReplies() ? CMD_FLAG_DF : 0;
          case CMD_WRITE_ZEROES -> CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO;
          case CMD_BLOCK_STATUS -> CMD_FLAG_REQ_ONE;
          default -> 0;
        };
  }
}
