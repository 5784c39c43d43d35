package dev.mover.rpc.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimedReadsTest {
  /** Times out {@code timeoutCount} times, and then delivers a keepalive. */
  private static final class StalledSocket extends Socket {
    private int timeoutCount;
    private long waitedMillis;

    StalledSocket(int timeoutCount) {
      this.timeoutCount = timeoutCount;
    }

    @Override
    public InputStream getInputStream() {
      byte[] frame = new byte[FrameFormat.HEADER_BYTES];
      FrameFormat.writeHeader(frame, 0, FrameType.KEEPALIVE, 0);
      return new FilterInputStream(new ByteArrayInputStream(frame)) {
        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
          if (timeoutCount-- > 0) {
            waitedMillis += getSoTimeout();
            throw new SocketTimeoutException();
          }
          return in.read(target, offset, length);
        }
      };
    }

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }
  }

  /** However long the host is paused, the read that is in progress times out only once. */
  @Test
  void pauseOfTheHostIsNotAttributedToThePeer() throws IOException {
    assertThat(readFrame(new StalledSocket(1))).isEqualTo(FrameType.KEEPALIVE);
  }

  @Test
  void silentPeerFailsTheReadAfterTheSilenceTimeout() {
    StalledSocket socket = new StalledSocket(Integer.MAX_VALUE);

    assertThatThrownBy(() -> readFrame(socket)).isInstanceOf(SocketTimeoutException.class);
    assertThat(socket.waitedMillis).isEqualTo(ConnectionPool.SILENCE_TIMEOUT.toMillis());
  }

  private static FrameType readFrame(Socket socket) throws IOException {
    try (Connection connection = new Connection(socket, socket, ConnectionPool.SILENCE_TIMEOUT)) {
      connection.setDeadlineNanos(System.nanoTime() + Duration.ofHours(1).toNanos());
      return connection.reader.readFrame();
    }
  }
}
