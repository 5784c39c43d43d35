package dev.mover.gateway.ssh;

import dev.mover.gateway.http.HttpError;
import dev.mover.runtime.BulkOutputStream;
import java.io.IOException;
import java.time.Duration;
import org.apache.sshd.common.io.IoOutputStream;
import org.apache.sshd.common.util.buffer.ByteArrayBuffer;

/**
 * Writes to a channel at the pace of the socket. The library's own stream waits only for the
 * window, so a client with a large one could make the gateway queue a whole pack.
 */
final class ChannelOutput extends BulkOutputStream {
  static final Duration WRITE_TIMEOUT = Duration.ofMinutes(5);

  private static final int MAX_WRITE_BYTES = 64 << 10;

  private final IoOutputStream channel;

  ChannelOutput(IoOutputStream channel) {
    this.channel = channel;
  }

  @Override
  public void write(byte[] source, int offset, int length) throws HttpError {
    try {
      for (int index = offset, end = offset + length; index < end; index += MAX_WRITE_BYTES) {
        channel
            .writeBuffer(new ByteArrayBuffer(source, index, Math.min(end - index, MAX_WRITE_BYTES)))
            .verify(WRITE_TIMEOUT);
      }
    } catch (IOException e) {
      throw HttpError.invalidArgument("cannot write to the SSH client: " + e.getMessage());
    }
  }
}
