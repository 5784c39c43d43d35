package dev.mover.cli.command;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.Converters.CountConverter;
import dev.mover.cli.Converters.DurationConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.cluster.ClusterSpec;
import dev.mover.cli.cluster.LocalCluster;
import dev.mover.cli.cluster.LocalNode;
import dev.mover.cli.cluster.NodeStatus;
import dev.mover.cli.deployment.DeploymentWriter;
import dev.mover.rpc.ClusterSecret;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.text.Addresses;
import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    addMethodSubcommands = false,
    description = "Run a cluster of local processes.")
final class ClusterCommands extends CommandSupport {
  record ClusterStatus(List<URI> gatewayUrls, List<URI> sshUrls, List<NodeStatus> nodes) {}

  @Command(
      name = "up",
      description =
          "Create a cluster, or restart the stopped nodes of an existing one; return when it is ready.")
  void startCluster(
      @Option(
              names = "--namespaces",
              paramLabel = "N",
              converter = CountConverter.class,
              description = "Number of namespaces (default 3).")
          @Nullable Integer namespaceCount,
      @Option(
              names = "--gateways",
              paramLabel = "N",
              converter = CountConverter.class,
              description = "Number of gateways (default 2).")
          @Nullable Integer gatewayCount,
      @Option(
              names = "--replicas",
              paramLabel = "1|3",
              converter = CountConverter.class,
              description =
                  "Members of each namespace and of the directory (default 3). 1 has no redundancy.")
          @Nullable Integer replicaCount,
      @Option(
              names = "--spares",
              paramLabel = "N",
              defaultValue = "0",
              description = "Run this many unassigned spares, which replace dead storage nodes.")
          int spareCount,
      @Option(
              names = "--tls",
              description = "Require TLS on every listener. Clients trust DIR/tls/ca-cert.pem.")
          boolean tls,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description = "A setting for every node; see 'mover cluster settings'.")
          @Nullable Map<String, String> overrides)
      throws IOException {
    if (spareCount < 0 || spareCount > ClusterSpec.MAX_COUNT) {
      throw new UsageException(
          "--spares must be from 0 to " + ClusterSpec.MAX_COUNT + ", but is " + spareCount);
    }
    Path directory = getGlobalOptions().requireClusterDirectory();
    ClusterSpec spec =
        UsageException.parseArgument(
            () ->
                new ClusterSpec(
                    Objects.requireNonNullElse(
                        namespaceCount, ClusterSpec.DEFAULT.namespaceCount()),
                    Objects.requireNonNullElse(gatewayCount, ClusterSpec.DEFAULT.gatewayCount()),
                    ClusterSpec.DEFAULT.coordinatorCount(),
                    Objects.requireNonNullElse(replicaCount, ClusterSpec.DEFAULT.replicaCount()),
                    overrides == null ? Settings.DEFAULTS : Settings.parse(overrides),
                    tls));
    LocalCluster cluster =
        LocalCluster.exists(directory)
            ? LocalCluster.open(directory)
            : LocalCluster.create(directory, spec);
    requireUnchanged("--namespaces", namespaceCount, cluster.getNamespaces().size());
    requireUnchanged("--gateways", gatewayCount, cluster.getGatewayUrls().size());
    requireUnchanged("--replicas", replicaCount, cluster.getReplicaCount());
    if (tls && !cluster.usesTls()) {
      throw new IOException(
          "--tls cannot change an existing plaintext cluster; omit the option to restart it");
    }
    updateSettings(cluster, spec.settings().getOverrides());
    cluster.enableSsh();
    if (spareCount > 0) {
      cluster.addSpares(spareCount);
    }
    cluster.start();
    printSummary(
        cluster,
        "Cluster "
            + cluster.getDirectory()
            + " is ready: "
            + cluster.getNodes().size()
            + " nodes, "
            + cluster.getNamespaces().size()
            + " namespaces.\nGateways: "
            + Stream.concat(cluster.getGatewayUrls().stream(), cluster.getSshUrls().stream())
                .map(URI::toString)
                .collect(Collectors.joining(" ")));
  }

  @Command(name = "down", description = "Stop every node and keep the data.")
  void stopCluster() throws IOException {
    LocalCluster cluster = openCluster();
    cluster.stop();
    printSummary(
        cluster, "Stopped the cluster. Its data is kept in " + cluster.getDirectory() + ".");
  }

  @Command(name = "status", description = "Show every node, stopped ones included.")
  void showStatus() throws IOException {
    getOutput().printDetails(getStatus(openCluster()));
  }

  @Command(name = "start-node", description = "Start one stopped node; return when it listens.")
  void startNode(@Parameters(paramLabel = "ID") String id) throws IOException {
    LocalCluster cluster = openCluster();
    cluster.startNode(id);
    printNodeSummary(cluster, id, "Node " + id + " is running.");
  }

  @Command(name = "stop-node", description = "Stop one node and keep its data.")
  void stopNode(@Parameters(paramLabel = "ID") String id) throws IOException {
    LocalCluster cluster = openCluster();
    cluster.stopNode(id);
    printNodeSummary(cluster, id, "Node " + id + " is stopped.");
  }

  @Command(
      name = "settings",
      description = "List every setting with its value in the local cluster, or its default.")
  void listSettings() throws IOException {
    boolean clusterExists =
        getGlobalOptions().findClusterDirectory().filter(LocalCluster::exists).isPresent();
    Map<String, String> overrides =
        clusterExists ? openCluster().getSettings().getOverrides() : Map.of();
    record SettingValue(String key, String value, String description) {}
    getOutput()
        .printList(
            Settings.getDefinitions().stream()
                .map(
                    setting ->
                        new SettingValue(
                            setting.key(),
                            overrides.getOrDefault(setting.key(), setting.defaultText()),
                            setting.description()))
                .toList(),
            "key",
            "value",
            "description");
  }

  @Command(
      name = "configure",
      description =
          "Write each host's node configurations, secret and certificates from a topology file.")
  void configureHosts(
      @Parameters(paramLabel = "TOPOLOGY_FILE") Path topologyFile,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "DIR",
              description = "Receives hosts/HOST/. An existing secret and CA in it are kept.")
          Path outputDirectory)
      throws IOException {
    getOutput()
        .printList(
            new DeploymentWriter(outputDirectory).writeDeployment(topologyFile),
            "id",
            "role",
            "address",
            "configFile");
  }

  @Command(
      name = "create-secret",
      description = "Write a new owner-only cluster secret for 'node run'.")
  void createSecret(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    ClusterSecret.generate().save(file);
    getOutput()
        .printResult(
            Map.of("file", file.toString()), "Wrote a new cluster secret to " + file + ".");
  }

  @Command(
      name = "create-certificates",
      description =
          "Issue a node certificate for each host from the CA in DIR, which is created if absent.")
  void createCertificates(
      @Parameters(index = "0", paramLabel = "DIR") Path directory,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "HOST[,ALIAS...]",
              description = "DNS names or IP addresses of one host. Its tlsDirectory is DIR/HOST.")
          List<String> hosts,
      @Option(
              names = "--validity",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Lifetime of the node certificates (default 730d).")
          @Nullable Duration validity)
      throws IOException {
    List<List<String>> namesByHost =
        hosts.stream().map(Splitter.on(',').trimResults()::splitToList).toList();
    for (String name : Iterables.concat(namesByHost)) {
      UsageException.parseArgument(() -> Addresses.validateHost(name));
    }
    if (validity != null && !validity.isPositive()) {
      throw new UsageException("--validity must be greater than zero");
    }
    CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
    List<String> tlsDirectories = new ArrayList<>();
    for (List<String> names : namesByHost) {
      Path target = directory.resolve(names.getFirst());
      authority.issueCertificate(
          new TlsDirectory(target),
          names,
          Objects.requireNonNullElse(validity, CertificateAuthority.NODE_VALIDITY));
      tlsDirectories.add(target.toString());
    }
    String caFile = new TlsDirectory(directory).getCaFile().toString();
    getOutput()
        .printResult(
            Map.of("caFile", caFile, "tlsDirectories", tlsDirectories),
            "Wrote " + String.join(", ", tlsDirectories) + ". Clients trust " + caFile + ".");
  }

  private LocalCluster openCluster() throws IOException {
    return LocalCluster.open(getGlobalOptions().requireClusterDirectory());
  }

  private static ClusterStatus getStatus(LocalCluster cluster) throws IOException {
    return new ClusterStatus(cluster.getGatewayUrls(), cluster.getSshUrls(), cluster.getStatus());
  }

  private void printSummary(LocalCluster cluster, String summary) throws IOException {
    getOutput().printResult(getStatus(cluster), summary);
  }

  private void printNodeSummary(LocalCluster cluster, String id, String summary)
      throws IOException {
    record NodeProcess(String id, @Nullable Long pid) {}
    getOutput()
        .printResult(
            new NodeProcess(
                id, cluster.getNode(id).findProcess().map(ProcessHandle::pid).orElse(null)),
            summary);
  }

  private static void requireUnchanged(
      String option, @Nullable Integer requestedCount, int currentCount) throws IOException {
    if (requestedCount != null && requestedCount != currentCount) {
      throw new IOException(
          option
              + " is "
              + requestedCount
              + ", but the existing cluster has "
              + currentCount
              + "; omit the option to restart it ('mover namespace add' adds a namespace)");
    }
  }

  private static void updateSettings(LocalCluster cluster, Map<String, String> overrides)
      throws IOException {
    boolean running = cluster.getNodes().stream().anyMatch(node -> node.findProcess().isPresent());
    for (LocalNode node : cluster.getNodes()) {
      Map<String, String> merged = new HashMap<>(node.getConfig().settings().getOverrides());
      merged.putAll(overrides);
      Settings settings = Settings.parse(merged);
      if (!settings.equals(node.getConfig().settings())) {
        if (running) {
          throw new IOException(
              "--set cannot change a running cluster; run 'mover cluster down' first");
        }
        node.updateConfig(config -> config.setSettings(settings));
      }
    }
  }
}
