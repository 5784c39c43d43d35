package dev.mover.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeConfigTest {
  private static final String STORAGE_CONFIG =
      """
      {"id": "a", "role": "Storage", "namespace": "ns-1", "dataDirectory": "data",
       "listenAddress": "127.0.0.1:7000", "directoryAddresses": ["127.0.0.1:7001"],
       "clusterSecretFile": "../secret", "settings": {"sweep.oldCopyRetention": 0}}
      """;

  @TempDir Path directory;

  @Test
  void readsByteOrderMarkAndCrlfAndResolvesRelativePaths() throws IOException {
    NodeConfig config = loadConfig("\uFEFF" + STORAGE_CONFIG.replace("\n", "\r\n"));
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.clusterSecretFile()).isEqualTo(directory.resolveSibling("secret"));
    assertThat(config.advertisedAddress()).isEqualTo("127.0.0.1:7000");
    assertThat(config.settings().get(Settings.SWEEP_OLD_COPY_RETENTION)).isZero();
  }

  @Test
  void savedConfigLoadsUnchanged() throws IOException {
    NodeConfig config =
        loadConfig(STORAGE_CONFIG).toBuilder()
            .setPeers(List.of(new NodeConfig.Peer("a", "[::1]:7000")))
            .setAddressOverrides(Map.of("127.0.0.1:1", "127.0.0.1:2"))
            .build();
    config.save(directory.resolve("saved.json"));
    assertThat(NodeConfig.load(directory.resolve("saved.json"))).isEqualTo(config);
  }

  @Test
  void errorsNameTheCause() {
    assertThatThrownBy(() -> loadConfig(STORAGE_CONFIG.replace("listenAddress", "listen")))
        .hasMessageContaining("unknown field 'listen'");
    assertThatThrownBy(() -> loadConfig(STORAGE_CONFIG.replace(":7000", "")))
        .hasMessageContaining("host:port");
    assertThatThrownBy(() -> loadConfig("{}")).hasMessageContaining("required field 'id'");
    assertThatThrownBy(() -> loadConfig("{\n\"id\" 1}")).hasMessageContaining("node.json:2");
  }

  private NodeConfig loadConfig(String text) throws IOException {
    return NodeConfig.load(Files.writeString(directory.resolve("node.json"), text));
  }
}
