package dev.mover.cli.importer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.cli.api.ApiClient;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PacketLines;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RemoteRepositoryTest {
  @Test
  void eachRequestToASilentGatewayTimesOut() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      URI url = URI.create("http://localhost:" + silent.getLocalPort());
      RemoteRepository remote =
          new RemoteRepository(new ApiClient(List.of(url), "token"), "web", Duration.ofMillis(10));
      PushTarget target =
          remote.createImportTarget(ImportRequest.parse("id,,write,,", null), false);
      String message = "no response from gateway";

      assertThatThrownBy(remote::listRefs).hasMessageContaining(message);
      assertThatThrownBy(remote::readImportRecord).hasMessageContaining(message);
      assertThatThrownBy(() -> target.sendPush(PacketLines::writeFlush))
          .hasMessageContaining(message);
      assertThatThrownBy(
              () ->
                  target.sendPush(
                      output -> {
                        while (true) {
                          output.write(new byte[1 << 20]);
                        }
                      }))
          .hasMessageContaining(message);
    }
  }
}
