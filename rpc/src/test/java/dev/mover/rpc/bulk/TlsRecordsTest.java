package dev.mover.rpc.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TlsRecordsTest {

  @Test
  void eachSideTrustsOnlyTheAnnouncedCertificate() throws Exception {
    String actual = TlsRecords.getFingerprint();
    String other = "0".repeat(actual.length());

    assertThat(countReceivedBytes(actual, actual)).isEqualTo(2);
    assertThat(countReceivedBytes(other, actual)).isZero();
    assertThat(countReceivedBytes(actual, other)).isZero();
    assertThat(countReceivedBytes("", "")).isZero();
  }

  /** Each side sends one byte. */
  private static int countReceivedBytes(String trustedByClient, String trustedByServer)
      throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<Integer> serverCount =
          executor.submit(() -> exchangeByte(server, /* isClient= */ false, trustedByServer));
      return exchangeByte(client, /* isClient= */ true, trustedByClient) + serverCount.get();
    }
  }

  private static int exchangeByte(Socket socket, boolean isClient, String trustedFingerprint) {
    try (socket;
        TlsRecords records =
            TlsRecords.runHandshake(
                new SocketBuffers(socket, isClient, _ -> {}), isClient, trustedFingerprint)) {
      records.write(ByteBuffer.allocate(1));
      records.flush();
      records.readFully(ByteBuffer.allocate(1));
      return 1;
    } catch (IOException e) {
      return 0;
    }
  }
}
