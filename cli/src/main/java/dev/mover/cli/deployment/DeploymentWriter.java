package dev.mover.cli.deployment;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.mover.gateway.auth.Tokens;
import dev.mover.rpc.ClusterSecret;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.SecurityChecks;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * Turns a topology file into one configuration directory per host. A repeated run keeps the cluster
 * secret, the admin token and the CA, and renews the hosts' certificates.
 */
public final class DeploymentWriter {
  /** A node and the file for its {@code node run --config}. */
  public record ConfiguredNode(String id, String role, String address, String configFile) {}

  private final Path outputDirectory;

  public DeploymentWriter(Path outputDirectory) {
    this.outputDirectory = outputDirectory.toAbsolutePath().normalize();
  }

  /** Writes nothing if {@code topologyFile} is invalid. */
  public List<ConfiguredNode> writeDeployment(Path topologyFile) throws IOException {
    TopologyFile topology = JsonFiles.read(topologyFile, TopologyFile.class);
    ListMultimap<String, NodeConfig> configsByHost = LinkedListMultimap.create();
    try {
      topology.validateNodes();
      for (TopologyNode node : topology.listCurrentNodes()) {
        NodeConfig config =
            topology.createConfig(node, outputDirectory.resolve("hosts").resolve(node.host()));
        SecurityChecks.requireProtectedTransport(config);
        requireSameGroup(config);
        configsByHost.put(node.host(), config);
      }
    } catch (IllegalArgumentException e) {
      throw new IOException(topologyFile + ": " + e.getMessage(), e);
    }
    byte[] secretContent = Files.readAllBytes(createMissingSecrets());
    for (String host : configsByHost.keySet()) {
      writeHost(topology.listHostNames(host), configsByHost.get(host), secretContent);
    }
    return configsByHost.values().stream()
        .map(
            config ->
                new ConfiguredNode(
                    config.id(),
                    config.role().toString(),
                    config.advertisedAddress(),
                    getConfigFile(config).toString()))
        .toList();
  }

  /** Members change through the group's log, so an edit of its initial members is a mistake. */
  private static void requireSameGroup(NodeConfig config) throws IOException {
    Path file = getConfigFile(config);
    checkArgument(
        !Files.exists(file)
            || Set.copyOf(NodeConfig.loadPeers(file)).equals(Set.copyOf(config.peers())),
        "the peers of node %s differ from those in %s; to change a member, keep its entry and append a node with 'replaces', or use a new --output for a new cluster",
        config.id(),
        file);
  }

  /** Returns the file of the cluster secret. */
  private Path createMissingSecrets() throws IOException {
    DurableFiles.createDirectories(outputDirectory);
    Path secretFile = outputDirectory.resolve("cluster.secret");
    if (!Files.exists(secretFile)) {
      ClusterSecret secret = ClusterSecret.generate();
      DurableFiles.replace(
          outputDirectory.resolve("admin.token"),
          (new Tokens(secret).issueAdmin() + "\n").getBytes(UTF_8));
      secret.save(secretFile);
    }
    return secretFile;
  }

  private void writeHost(List<String> hostNames, List<NodeConfig> configs, byte[] secretContent)
      throws IOException {
    Path secretFile = configs.getFirst().clusterSecretFile();
    DurableFiles.createDirectories(DurableFiles.getParent(secretFile));
    DurableFiles.replace(secretFile, secretContent);
    TlsDirectory tlsDirectory = configs.getFirst().tlsDirectory();
    if (tlsDirectory != null) {
      CertificateAuthority.openOrCreate(outputDirectory)
          .issueCertificate(tlsDirectory, hostNames, CertificateAuthority.NODE_VALIDITY);
    }
    for (NodeConfig config : configs) {
      config.save(getConfigFile(config));
    }
  }

  private static Path getConfigFile(NodeConfig config) {
    return config.clusterSecretFile().resolveSibling(config.id() + ".json");
  }
}
