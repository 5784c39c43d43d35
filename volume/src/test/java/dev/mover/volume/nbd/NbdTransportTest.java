package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NbdTransportTest {
  private static final int INPUT_BYTES = 28;

  /** Its read takes the bytes, and runs until the available ones have been counted twice. */
  private static final class SlowSocket extends Socket {
    final CompletableFuture<Void> bytesTaken = new CompletableFuture<>();
    final AtomicInteger availableCallCount = new AtomicInteger();

    @Override
    public InputStream getInputStream() {
      ByteArrayInputStream input = new ByteArrayInputStream(new byte[INPUT_BYTES]);
      return new InputStream() {
        @Override
        public int read() {
          return input.read();
        }

        @Override
        public int read(byte[] bytes, int offset, int length) {
          int count = input.read(bytes, offset, length);
          bytesTaken.complete(null);
          while (availableCallCount.get() < 2) {
            Thread.onSpinWait();
          }
          return count;
        }

        @Override
        public int available() {
          availableCallCount.incrementAndGet();
          return input.available();
        }
      };
    }

    @Override
    public OutputStream getOutputStream() {
      return OutputStream.nullOutputStream();
    }
  }

  @Test
  void deliveredPositionIncludesTheBytesOfARunningRead() throws IOException {
    try (SlowSocket socket = new SlowSocket()) {
      NbdTransport transport = new NbdTransport(socket, null);
      Thread.startVirtualThread(new FutureTask<>(() -> transport.getInput().read()));
      socket.bytesTaken.join();

      long position = transport.getDeliveredPosition();

      socket.availableCallCount.set(2);
      assertThat(position).isEqualTo(INPUT_BYTES);
    }
  }
}
