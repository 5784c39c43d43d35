package dev.mover.faults.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A token must stop working once it is revoked, and must stay out of the logs. */
final class TokenSafetyTest extends RecoveryTestBase {
  @Override
  int getGatewayCount() {
    return 2;
  }

  @Test
  void cutOffGatewayLearnsOfARevocationFromANamespaceThatStoresItLater() throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, destination, 4096);
    GatewayClient revoked = gateway.createToken("admin", "*");
    TestVolume volume = new TestVolume(revoked, "test/volume", destination.name());
    volume.completeWrite();
    String path = "/" + repository.getName() + ".git/info/refs?service=git-upload-pack";
    assertThat(revoked.sendRequest("GET", path, "").statusCode()).isEqualTo(200);
    List<String> cutOffIds = cluster.getNodeIds(NodeRole.GATEWAY).subList(0, 1);
    List<String> directoryIds = cluster.getMemberIds(FaultCluster.DIRECTORY_GROUP);
    network.partitionNodes(cutOffIds, directoryIds);
    network.partitionNodes(cutOffIds, source.getMemberIds());
    network.partitionNodes(destination.getMemberIds(), directoryIds);

    new GatewayClient(cluster.getCluster().getGatewayUrls().getLast().toString(), gateway.token())
        .postJson("/tokens/revoke", Map.of("token", revoked.token()));
    network.healLinks(destination.getMemberIds(), directoryIds);

    waitUntil(
        "the gateway refuses the token",
        () -> revoked.sendRequest("GET", path, "").statusCode() == 401);
    assertThat(volume.tryWrite()).as("a write with an export of the revoked token").isFalse();
    repository.completeWrite();
  }

  @Test
  void malformedHeadersAreNotLogged() throws IOException {
    String token = Objects.requireNonNull(gateway.token());
    URI url = URI.create(gateway.url());
    for (String headers :
        List.of(
            "Host: git:%s@localhost",
            "Host: %s@localhost",
            "Host: localhost\r\nHost: %s",
            "Host: localhost\r\nContent-Length: %s",
            "Host: localhost\r\nAuthorization Bearer %s")) {
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        String head = "GET /healthz HTTP/1.1\r\n" + headers.formatted(token) + "\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(US_ASCII));
        assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
            .isEqualTo("HTTP/1.1 400");
      }
    }

    assertThat(readLog(cluster.getNodeIds(NodeRole.GATEWAY).getFirst())).doesNotContain(token);
  }
}
