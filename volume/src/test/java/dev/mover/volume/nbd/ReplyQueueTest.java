package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.runtime.time.Conditions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
  private static final int PAYLOAD_BYTES = NbdProtocol.MAX_PAYLOAD_BYTES;

  @Test
  void stallIsMeasuredFromTheLastProgressOfAReply() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket accepted = listener.accept()) {
      // The buffers hold neither the half that is read nor the rest.
      client.setReceiveBufferSize(256 << 10);
      accepted.setSendBufferSize(256 << 10);
      ReplyQueue replies = new ReplyQueue(new NbdTransport(accepted, null));
      NbdReply reply = new NbdReply(ByteString.EMPTY, ByteString.copyFrom(new byte[PAYLOAD_BYTES]));
      replies.sendReply(reply, null, () -> {});
      waitUntil(() -> replies.isSendStalled(Duration.ofMillis(100)));
      long startNanos = System.nanoTime();

      client.getInputStream().skipNBytes(PAYLOAD_BYTES / 2);

      waitUntil(() -> !replies.isSendStalled(Duration.ofNanos(System.nanoTime() - startNanos)));
      assertThat(replies.getSendingBytes()).isEqualTo(PAYLOAD_BYTES);
    }
  }

  private static void waitUntil(BooleanSupplier condition) {
    Conditions.waitUntil(condition, Duration.ofSeconds(30));
    assertThat(condition.getAsBoolean()).isTrue();
  }
}
