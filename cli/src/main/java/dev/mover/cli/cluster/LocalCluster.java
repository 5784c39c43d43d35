package dev.mover.cli.cluster;

import dev.mover.cli.api.ApiClient;
import dev.mover.gateway.auth.Tokens;
import dev.mover.protocol.GroupStatus;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import dev.mover.runtime.tls.CertificateAuthority;
import dev.mover.runtime.tls.TlsTrust;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A cluster whose nodes are detached processes on this host, listening on loopback. All its state
 * is in its directory, so the processes outlive this object and any later process can control them.
 * Thread-safe.
 */
public final class LocalCluster {
  private static final int MAX_GROUP_SIZE = 3;

  private final ClusterFiles files;
  private final Map<String, LocalNode> nodesById = new ConcurrentHashMap<>();
  private volatile ClusterFiles.Manifest manifest;
  private volatile Function<NodeConfig, LaunchOptions> launchOptions = _ -> LaunchOptions.NONE;

  private LocalCluster(ClusterFiles files, ClusterFiles.Manifest manifest) {
    this.files = files;
    this.manifest = manifest;
  }

  public static boolean exists(Path directory) {
    return Files.exists(new ClusterFiles(directory).getManifestFile());
  }

  /** Writes the secrets and node configurations of a new cluster without starting it. */
  public static LocalCluster create(Path directory, ClusterSpec spec) throws IOException {
    DurableFiles.createDirectories(directory);
    ClusterFiles files = new ClusterFiles(directory.toRealPath());
    return FileMutex.runLocked(
        files.getLockFile(),
        () -> {
          for (Path path :
              List.of(
                  files.getManifestFile(),
                  files.getNodesDirectory(),
                  files.getSecretFile(),
                  files.getAdminTokenFile())) {
            if (Files.exists(path)) {
              throw new IOException(
                  "cannot create a cluster in " + directory + ": " + path + " already exists");
            }
          }
          Files.createDirectory(
              files.getNodesDirectory(),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
          if (spec.tls()) {
            CertificateAuthority.openOrCreate(files.getTlsDirectory().path())
                .issueCertificate(
                    files.getTlsDirectory(),
                    List.of("127.0.0.1", "localhost"),
                    CertificateAuthority.CA_VALIDITY);
          }
          ClusterSecret secret = ClusterSecret.generate();
          secret.save(files.getSecretFile());
          DurableFiles.replace(
              files.getAdminTokenFile(),
              (new Tokens(secret).issueAdmin() + "\n").getBytes(StandardCharsets.UTF_8));
          return new LocalCluster(
              files,
              files.writeManifest(
                  spec.replicaCount(),
                  new NodeFactory(files, spec.settings(), spec.tls()).createCluster(spec)));
        });
  }

  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IOException(
          directory + " is not a cluster directory; create one with 'mover cluster up'");
    }
    ClusterFiles files = new ClusterFiles(directory.toRealPath());
    return new LocalCluster(files, files.readManifest());
  }

  /** Does the one-time work of reading a cluster's files, without any I/O. */
  public static void preloadJsonReaders() {
    JsonFiles.preloadReader(ClusterFiles.Manifest.class);
    JsonFiles.preloadReader(ProcessIdentity.class);
    NodeConfig.preloadReader();
  }

  /** Initializes the cryptography, logging and protobuf classes that {@link #getStatus} uses. */
  public static void preloadProbeClasses() {
    var _ = LoggerFactory.getILoggerFactory();
    var _ =
        ClusterSecret.generate().sign("preload", GroupStatus.getDefaultInstance().toByteArray());
  }

  /** Reads the changes that other processes have made to the set of nodes. */
  public void reloadNodes() throws IOException {
    manifest = files.readManifest();
  }

  public Path getDirectory() {
    return files.directory();
  }

  public List<URI> getSshUrls() {
    return getNodes().stream()
        .map(node -> node.getConfig().sshAddress())
        .filter(Objects::nonNull)
        .map(address -> URI.create("ssh://git@" + address))
        .toList();
  }

  /**
   * Gives a port to each gateway that an earlier release configured. That release refuses the
   * field, so this does nothing during a rolling upgrade.
   */
  public void enableSsh() throws IOException {
    if (getNodes().stream().anyMatch(node -> node.findProcess().isPresent())) {
      return;
    }
    for (LocalNode node : getNodes()) {
      if (node.getConfig().role() == NodeRole.GATEWAY && node.getConfig().sshAddress() == null) {
        String address = PortAllocator.allocateAddress(files.getNodeDirectory(node.getId()));
        node.updateConfig(config -> config.setSshAddress(address));
      }
    }
  }

  public List<URI> getGatewayUrls() {
    return manifest.gatewayUrls();
  }

  public int getReplicaCount() {
    return manifest.replicaCount();
  }

  public String getAdminToken() throws IOException {
    return Files.readString(files.getAdminTokenFile()).strip();
  }

  public ClusterSecret loadSecret() throws IOException {
    return ClusterSecret.load(files.getSecretFile());
  }

  public boolean usesTls() {
    return getGatewayUrls().stream().anyMatch(url -> url.getScheme().equals("https"));
  }

  /** Returns the trust that a client of the gateways needs. */
  public TlsTrust getTrust() {
    return usesTls() ? TlsTrust.fromCaFile(files.getTlsDirectory().getCaFile()) : TlsTrust.SYSTEM;
  }

  /** Returns an API client with the admin token. */
  public ApiClient connect() throws IOException {
    return new ApiClient(getGatewayUrls(), getAdminToken(), getTrust());
  }

  public List<LocalNode> getNodes() {
    return manifest.nodeIds().stream()
        .map(id -> nodesById.computeIfAbsent(id, this::openNode))
        .toList();
  }

  public List<LocalNode> getNodes(NodeRole role) {
    return getNodes().stream().filter(node -> node.getConfig().role() == role).toList();
  }

  public List<LocalNode> getNamespaceNodes(String namespace) {
    return getNodes(NodeRole.STORAGE).stream()
        .filter(node -> node.getConfig().namespace().equals(namespace))
        .toList();
  }

  public List<String> getNamespaces() {
    return getNodes(NodeRole.STORAGE).stream()
        .map(node -> node.getConfig().namespace())
        .filter(namespace -> !namespace.isEmpty())
        .distinct()
        .toList();
  }

  public Optional<LocalNode> findNode(String id) {
    return getNodes().stream().filter(node -> node.getId().equals(id)).findFirst();
  }

  public LocalNode getNode(String id) throws IOException {
    return findNode(id)
        .orElseThrow(
            () ->
                new IOException(
                    "the cluster has no node '" + id + "'; 'mover cluster status' lists the ids"));
  }

  public Settings getSettings() {
    return getNodes().getFirst().getConfig().settings();
  }

  /** Returns the current state of every node, stopped ones included. */
  public List<NodeStatus> getStatus() throws IOException {
    try (NodeProbe probe = createProbe()) {
      return probe.probeNodes(getNodes());
    }
  }

  /** Sets the environment and JVM options of the nodes that this object launches from now on. */
  public void setLaunchOptions(Function<NodeConfig, LaunchOptions> launchOptions) {
    this.launchOptions = launchOptions;
  }

  /** Starts every stopped node and returns when the whole cluster is ready. */
  public void start() throws IOException {
    startUntilReady(getNodes());
    removeReplacedNodes();
  }

  /**
   * Creates, without starting them, the spares that are missing for {@code count} unassigned ones.
   */
  public void addSpares(int count) throws IOException {
    var _ =
        addNodes(
            () -> {
              List<LocalNode> spares = new ArrayList<>();
              long existingCount =
                  getNodes().stream().filter(node -> node.getConfig().isUnassignedSpare()).count();
              while (existingCount + spares.size() < count) {
                spares.add(
                    new NodeFactory(files, getSettings(), usesTls())
                        .createSpare(getDirectoryAddresses()));
              }
              return spares;
            });
  }

  /** A node that a spare has replaced never becomes ready again. */
  private void removeReplacedNodes() throws IOException {
    if (hasSpares()) {
      Set<String> replacedIds = ClusterReadiness.listFormerMemberIds(connect());
      removeNodes(
          getNodes().stream()
              .filter(
                  node ->
                      replacedIds.contains(node.getId()) && !node.getConfig().isUnassignedSpare())
              .toList());
    }
  }

  private boolean hasSpares() {
    return getNodes().stream().anyMatch(node -> node.getConfig().spare());
  }

  /** Starts one node if it is stopped and returns when it listens. */
  public void startNode(String id) throws IOException {
    startNodes(
        List.of(getNode(id)),
        statuses ->
            statuses.getFirst().state().isListening()
                ? Optional.empty()
                : Optional.of("node " + id + " does not listen"));
  }

  /**
   * Stops every node and keeps the data. Gateways stop first, so that their requests can finish.
   */
  public void stop() throws IOException {
    NodeSupervisor.stopNodes(
        Stream.concat(getNodes(NodeRole.GATEWAY).stream(), getNodes(NodeRole.COORDINATOR).stream())
            .toList());
    NodeSupervisor.stopNodes(getNodes());
  }

  /** Sends SIGKILL to every node and waits for their exit. */
  public void kill() throws IOException {
    NodeSupervisor.killNodes(getNodes());
  }

  /** Sends SIGTERM to one node and waits for its exit. */
  public void stopNode(String id) throws IOException {
    NodeSupervisor.stopNodes(List.of(getNode(id)));
  }

  /** Sends SIGKILL to one node and waits for its exit. */
  public void killNode(String id) throws IOException {
    NodeSupervisor.killNodes(List.of(getNode(id)));
  }

  /** Creates and starts the storage nodes of a new namespace, and returns when it is available. */
  public void addNamespace(String namespace) throws IOException {
    NodeConfig.validateIdentifier("namespace", namespace);
    startUntilReady(
        addNodes(
            () -> {
              if (getNamespaces().stream().anyMatch(namespace::equalsIgnoreCase)) {
                throw new IOException("namespace " + namespace + " already exists");
              }
              NodeFactory factory = new NodeFactory(files, getSettings(), usesTls());
              return factory.createNamespace(namespace, getReplicaCount(), getDirectoryAddresses());
            }));
  }

  /** Creates, without starting it, an empty node that can replace node {@code id}. */
  public LocalNode createReplacement(String id) throws IOException {
    NodeConfig replaced = getNode(id).getConfig();
    return createJoiningNode(replaced.role(), replaced.namespace(), MAX_GROUP_SIZE + 1);
  }

  /** Creates, without starting it, a further member of a namespace or, for "", the directory. */
  public LocalNode createMember(String namespace) throws IOException {
    return createJoiningNode(
        namespace.isEmpty() ? NodeRole.DIRECTORY : NodeRole.STORAGE, namespace, MAX_GROUP_SIZE);
  }

  private LocalNode createJoiningNode(NodeRole role, String namespace, int maxNodeCount)
      throws IOException {
    removeReplacedNodes();
    return addNodes(
            () -> {
              List<NodeConfig> members =
                  getNodes(role).stream()
                      .map(LocalNode::getConfig)
                      .filter(config -> config.namespace().equals(namespace))
                      .toList();
              checkGroupSize(namespace, members, maxNodeCount);
              List<NodeConfig.Peer> peers =
                  members.stream()
                      .map(config -> new NodeConfig.Peer(config.id(), config.advertisedAddress()))
                      .toList();
              return List.of(
                  new NodeFactory(files, members.getFirst().settings(), usesTls())
                      .createSingleNode(role, namespace, peers, getDirectoryAddresses()));
            })
        .getFirst();
  }

  private static void checkGroupSize(String namespace, List<NodeConfig> members, int maxNodeCount)
      throws IOException {
    if (members.isEmpty()) {
      throw new IOException("namespace '" + namespace + "' does not exist");
    }
    NodeConfig newest = members.getLast();
    if (members.size() > MAX_GROUP_SIZE) {
      throw new IOException(
          "an earlier replacement in this group is unfinished; resume it with 'mover node replace ID --new-id %s --new-address %s', or abandon it with 'mover node remove %s'"
              .formatted(newest.id(), newest.advertisedAddress(), newest.id()));
    }
    if (members.size() >= maxNodeCount) {
      throw new IOException(
          "the group already has %d nodes, %s; use 'mover node replace', or remove one first"
              .formatted(members.size(), members.stream().map(NodeConfig::id).toList()));
    }
  }

  /** Stops nodes and excludes them from later starts. Their directories are kept. */
  public void removeNodes(List<LocalNode> removedNodes) throws IOException {
    NodeSupervisor.stopNodes(removedNodes);
    FileMutex.runLocked(
        files.getLockFile(),
        () -> {
          reloadNodes();
          saveNodes(getNodes().stream().filter(node -> !removedNodes.contains(node)).toList());
          return removedNodes;
        });
  }

  private List<LocalNode> addNodes(FileMutex.CriticalSection<List<LocalNode>> factory)
      throws IOException {
    return FileMutex.runLocked(
        files.getLockFile(),
        () -> {
          reloadNodes();
          List<LocalNode> addedNodes = factory.run();
          addedNodes.forEach(node -> nodesById.put(node.getId(), node));
          saveNodes(Stream.concat(getNodes().stream(), addedNodes.stream()).toList());
          return addedNodes;
        });
  }

  private void saveNodes(List<LocalNode> nodes) throws IOException {
    manifest = files.writeManifest(getReplicaCount(), nodes);
    List<String> directoryAddresses = getDirectoryAddresses();
    for (LocalNode node : nodes) {
      if (!node.getConfig().directoryAddresses().equals(directoryAddresses)) {
        node.updateConfig(config -> config.setDirectoryAddresses(directoryAddresses));
      }
    }
  }

  private void startUntilReady(List<LocalNode> nodes) throws IOException {
    startNodes(
        nodes, new ClusterReadiness(getGatewayUrls(), getAdminToken(), getTrust(), hasSpares()));
  }

  private void startNodes(List<LocalNode> nodes, NodeSupervisor.StartCondition condition)
      throws IOException {
    HeapSizing heapSizing = HeapSizing.forThisHost(getNodes(NodeRole.STORAGE).size());
    NodeSupervisor.startNodes(nodes, createProbe(), heapSizing, launchOptions, condition);
  }

  private NodeProbe createProbe() throws IOException {
    return new NodeProbe(
        RpcClient.createWithCredentials(getNodes().getFirst().getConfig()), getTrust());
  }

  private List<String> getDirectoryAddresses() {
    return getNodes(NodeRole.DIRECTORY).stream()
        .map(node -> node.getConfig().advertisedAddress())
        .toList();
  }

  private LocalNode openNode(String id) {
    try {
      return LocalNode.open(files.getNodeDirectory(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
