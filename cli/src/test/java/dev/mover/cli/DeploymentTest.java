package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.file.SecretFiles;
import dev.mover.runtime.tls.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeploymentTest {
  private static final String REPLACEMENT =
      """
      , {"id": "ns-1-d", "role": "storage", "namespace": "ns-1", "host": "host-4", "port": 7101, "replaces": "ns-1-a"}]
      """;

  @TempDir Path directory;

  @Test
  void hostDirectoryWorksAfterItIsMoved() throws IOException {
    assertThat(new CommandRunner(directory).runJson(prepareCommand("", ""))).hasSize(13);
    Path installed =
        Files.move(directory.resolve("output/hosts/host-2.example.com"), directory.resolve("etc"));

    NodeConfig config = NodeConfig.load(installed.resolve("ns-1-b.json"));
    assertThat(config.dataDirectory()).isEqualTo(Path.of("/var/lib/mover/ns-1-b"));
    assertThat(config.advertisedAddress()).isEqualTo("host-2.example.com:7101");
    assertThat(config.directoryAddresses()).hasSize(3);
    assertThat(NodeConfig.load(installed.resolve("directory-2.json")).clusterNamespaces())
        .containsExactly("ns-1", "ns-2");
    assertThat(config.loadTlsContext()).isNotNull();
    SecretFiles.requireOwnerOnly(config.clusterSecretFile());
    assertThat(PemFiles.readCertificates(installed.resolve("tls/node-cert.pem")).toString())
        .contains("DNSName: git.example.com");
  }

  @Test
  void replacementKeepsTheSecretsAndTheInitialMembers() throws IOException {
    CommandRunner runner = new CommandRunner(directory);
    runner.runJson(prepareCommand("", ""));
    String secrets = readSecrets();

    runner.assertFailure(prepareCommand("ns-1-a", "ns-1-d"), 1, "'replaces'");
    assertThat(runner.runJson(prepareCommand("\n  ]", REPLACEMENT)).findValuesAsText("id"))
        .contains("ns-1-d")
        .doesNotContain("ns-1-a");

    assertThat(readSecrets()).isEqualTo(secrets);
    for (String file : List.of("host-4/ns-1-d.json", "host-2.example.com/ns-1-b.json")) {
      assertThat(NodeConfig.load(directory.resolve("output/hosts").resolve(file)).peers())
          .extracting(NodeConfig.Peer::id)
          .containsExactly("ns-1-a", "ns-1-b", "ns-1-c");
    }
  }

  @Test
  void repeatReplacesASettingThatIsNoLongerValid() throws IOException {
    CommandRunner runner = new CommandRunner(directory);
    runner.runJson(prepareCommand("", ""));
    Path file = directory.resolve("output/hosts/host-2.example.com/ns-1-b.json");
    Files.writeString(file, Files.readString(file).replace("\"6h\"", "\"15M\""));

    runner.runJson(prepareCommand("6h", "15m"));

    assertThat(NodeConfig.load(file).settings().getOverrides()).containsValue("15m");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      7102 | 7101 | ns-1-a and ns-2-a both have port 7101
      7102 | 71020 | from 1 to 65535
      ns-2-a | NS-1-A | both have the id ns-1-a
      "ns-2", "host": "host-3 | "ns-3", "host": "host-3 | namespace ns-2 has 2 nodes
      host-3.example.com", "port": 7102 | host-2.example.com", "port": 7103 | a replica of namespace ns-2
      "ns-2", | "ns-2", "labels": {"zone": "a"}, | a replica of namespace ns-2 in zone a
      "ns-2", | "ns-2", "labels": {"zone": ""}, | 'zone' must be
      "ns-2", | "ns-2", "spare": true, | a spare needs role storage
      host-1.example.com | ../host | must be a DNS name
      , "nbdPort": 10809 | '' | is required for role gateway
      oldCopyRetention | retention | unknown setting
      "formatVersion": 1 | "formatVersion": 2 | formatVersion
      "formatVersion": 1 | "formatVersion": 1, "tls": false | security.allowPlaintext
      "role" | "kind" | needs
      "ns-2", | "ns 2", | node ns-2-a: 'namespace' must be
      """)
  void invalidTopologyWritesNothing(String target, String replacement, String expectedMessage)
      throws IOException {
    new CommandRunner(directory)
        .assertFailure(prepareCommand(target, replacement), 1, expectedMessage);
    assertThat(directory.resolve("output")).doesNotExist();
  }

  /** Writes an edited copy of the example topology, and returns the command that reads it. */
  private String prepareCommand(String target, String replacement) throws IOException {
    String example =
        Files.readString(
            Path.of(System.getProperty("mover.projectDirectory"), "deploy/topology.json"));
    Path file =
        Files.writeString(directory.resolve("topology.json"), example.replace(target, replacement));
    return "cluster configure " + file + " --output " + directory.resolve("output");
  }

  private String readSecrets() throws IOException {
    StringBuilder content = new StringBuilder();
    for (String name : List.of("cluster.secret", "admin.token", "ca-key.pem")) {
      content.append(Files.readString(directory.resolve("output").resolve(name)));
    }
    return content.toString();
  }
}
