package dev.mover.faults.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.LfsHttpClient;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.runtime.failure.Failpoints;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLfsUploadTest {
  /** Git-lfs would otherwise abandon the upload of an object that takes 30 s to replicate. */
  @Test
  void clientReceivesAnInterimResponseWhileItsUploadIsCommitted(@TempDir Path directory)
      throws IOException {
    Path failpoints = Files.createDirectory(directory.resolve("failpoints"));
    try (TestCluster cluster =
        TestCluster.startWithEnvironment(
            directory.resolve("cluster"),
            Map.of(Failpoints.DIRECTORY_VARIABLE, failpoints.toString()),
            "--namespaces=1",
            "--gateways=1",
            "--replicas=1")) {
      GatewayClient gateway = cluster.getGateway(0);
      gateway.postJson("/repositories", Map.of("name", "slow"));
      Path failpoint = Files.writeString(failpoints.resolve("gateway.after-write"), "block");
      byte[] content = new byte[1 << 20];
      URI url = URI.create(gateway.url());
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        socket.setSoTimeout(120_000);
        String header =
            "PUT /slow.git/info/lfs/objects/%s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(LfsHttpClient.computeOid(content), gateway.token(), content.length);
        socket.getOutputStream().write(header.getBytes(US_ASCII));
        socket.getOutputStream().write(content);
        BufferedReader response =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));

        assertThat(response.readLine()).startsWith("HTTP/1.1 102");
        Files.delete(failpoint);
        assertThat(response.lines().filter(line -> line.startsWith("HTTP/")).findFirst())
            .contains("HTTP/1.1 200 OK");
      }
    }
  }
}
