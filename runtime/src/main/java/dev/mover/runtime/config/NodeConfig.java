package dev.mover.runtime.config;

import static com.google.common.base.Preconditions.checkArgument;

import dev.mover.runtime.file.JsonFiles;
import dev.mover.runtime.text.Addresses;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node process. Every address has the form {@code host:port}.
 *
 * @param namespace the storage node's namespace; empty for other roles
 * @param listenAddress bind address of the internal listener
 * @param advertisedAddress address under which other nodes know the internal listener
 * @param httpAddress gateway only: bind address for git and the API
 * @param nbdAddress gateway only: bind address for NBD
 * @param sshAddress gateway only: bind address for git over SSH; null for none
 * @param peers storage and directory only: the initial members of the group, this node included;
 *     for a node that joins an existing group, the current members without this node
 * @param directoryAddresses advertised addresses of the directory's members
 * @param clusterNamespaces directory only: the namespaces that must be new before an empty
 *     directory serves
 * @param tlsDirectory the certificates for all listeners and connections; null for plaintext
 * @param addressOverrides advertised address to the address to dial instead, for NAT and proxies
 * @param labels the members of a group need different values of {@code zone}
 * @param spare storage only: the node gets its namespace and peers from a {@link SpareAssignment}
 */
public record NodeConfig(
    String id,
    NodeRole role,
    String namespace,
    Path dataDirectory,
    String listenAddress,
    String advertisedAddress,
    @Nullable String httpAddress,
    @Nullable String nbdAddress,
    @Nullable String sshAddress,
    List<Peer> peers,
    List<String> directoryAddresses,
    List<String> clusterNamespaces,
    Path clusterSecretFile,
    @Nullable TlsDirectory tlsDirectory,
    Map<String, String> addressOverrides,
    Map<String, String> labels,
    boolean spare,
    Settings settings) {

  /** An initial member of a replication group and its advertised address. */
  public record Peer(String id, String address) {
    public Peer {
      validateIdentifier("peer id", id);
      Addresses.parse(address);
    }
  }

  public NodeConfig {
    validateIdentifier("id", id);
    checkArgument(!spare || role == NodeRole.STORAGE, "spare is not valid for role %s", role);
    if (role == NodeRole.STORAGE && !(spare && namespace.isEmpty())) {
      validateIdentifier("namespace", namespace);
    } else {
      checkArgument(namespace.isEmpty(), "namespace is not valid for role %s", role);
    }
    checkArgument(
        role != NodeRole.GATEWAY || (httpAddress != null && nbdAddress != null),
        "role gateway requires httpAddress and nbdAddress");
    peers = List.copyOf(peers);
    directoryAddresses = List.copyOf(directoryAddresses);
    clusterNamespaces = List.copyOf(clusterNamespaces);
    clusterNamespaces.forEach(name -> validateIdentifier("clusterNamespaces", name));
    addressOverrides = Map.copyOf(addressOverrides);
    validateLabels("labels", labels);
    labels = Map.copyOf(labels);
    Stream.of(listenAddress, advertisedAddress, httpAddress, nbdAddress, sshAddress)
        .filter(Objects::nonNull)
        .forEach(Addresses::parse);
    directoryAddresses.forEach(Addresses::parse);
    addressOverrides.values().forEach(Addresses::parse);
    checkArgument(
        peers.stream().map(Peer::id).distinct().count() == peers.size(),
        "peers contains a duplicate id: %s",
        peers);
  }

  public boolean isUnassignedSpare() {
    return spare && namespace.isEmpty();
  }

  /** Rejects node ids and namespace names that are unsafe in paths and URLs. */
  public static void validateIdentifier(String field, String value) {
    checkArgument(
        value.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}"),
        "%s must be 1 to 63 letters, digits, '.', '_' or '-' and start with a letter or digit, but is '%s'",
        field,
        value);
  }

  public static void validateLabels(String field, Map<String, String> labels) {
    labels.forEach(
        (key, value) -> {
          validateIdentifier(field + ": a key", key);
          validateIdentifier(field + ": '" + key + "'", Objects.requireNonNullElse(value, ""));
        });
  }

  /** Reads a JSON configuration. Relative paths are resolved against the directory of the file. */
  public static NodeConfig load(Path file) throws IOException {
    return SpareAssignment.applyStored(NodeConfigFile.read(file));
  }

  /** Validates no other field, so it also reads a file whose settings this version refuses. */
  public static List<Peer> loadPeers(Path file) throws IOException {
    List<Peer> peers = JsonFiles.read(file, NodeConfigFile.class).peers();
    return peers == null ? List.of() : peers;
  }

  /** Does the one-time work of {@link #load}. */
  public static void preloadReader() {
    JsonFiles.preloadReader(NodeConfigFile.class);
  }

  /** Writes this configuration in the format that {@link #load} reads. */
  public void save(Path file) throws IOException {
    NodeConfigFile.write(this, file);
  }

  /** Loads the context for mutual TLS between nodes, or returns null for plaintext. */
  public @Nullable SSLContext loadTlsContext() throws IOException {
    return tlsDirectory == null ? null : tlsDirectory.loadNodeContext();
  }

  public static Builder builder(String id, NodeRole role, Path dataDirectory) {
    return new Builder(id, role, dataDirectory);
  }

  public Builder toBuilder() {
    return builder(id, role, dataDirectory)
        .setNamespace(namespace)
        .setListenAddress(listenAddress)
        .setAdvertisedAddress(advertisedAddress)
        .setHttpAddress(httpAddress)
        .setNbdAddress(nbdAddress)
        .setSshAddress(sshAddress)
        .setPeers(peers)
        .setDirectoryAddresses(directoryAddresses)
        .setClusterNamespaces(clusterNamespaces)
        .setClusterSecretFile(clusterSecretFile)
        .setTlsDirectory(tlsDirectory)
        .setAddressOverrides(addressOverrides)
        .setLabels(labels)
        .setSpare(spare)
        .setSettings(settings);
  }

  /** Builds a configuration. The advertised address defaults to the listen address. */
  public static final class Builder {
    private final String id;
    private final NodeRole role;
    private final Path dataDirectory;
    private String namespace = "";
    private String listenAddress = "127.0.0.1:0";
    private @Nullable String advertisedAddress;
    private @Nullable String httpAddress;
    private @Nullable String nbdAddress;
    private @Nullable String sshAddress;
    private List<Peer> peers = List.of();
    private List<String> directoryAddresses = List.of();
    private List<String> clusterNamespaces = List.of();
    private Path clusterSecretFile = Path.of("cluster.secret");
    private @Nullable TlsDirectory tlsDirectory;
    private Map<String, String> addressOverrides = Map.of();
    private Map<String, String> labels = Map.of();
    private boolean spare;
    private Settings settings = Settings.DEFAULTS;

    private Builder(String id, NodeRole role, Path dataDirectory) {
      this.id = id;
      this.role = role;
      this.dataDirectory = dataDirectory;
    }

    public Builder setNamespace(String namespace) {
      this.namespace = namespace;
      return this;
    }

    public Builder setListenAddress(String listenAddress) {
      this.listenAddress = listenAddress;
      return this;
    }

    public Builder setAdvertisedAddress(@Nullable String advertisedAddress) {
      this.advertisedAddress = advertisedAddress;
      return this;
    }

    public Builder setHttpAddress(@Nullable String httpAddress) {
      this.httpAddress = httpAddress;
      return this;
    }

    public Builder setNbdAddress(@Nullable String nbdAddress) {
      this.nbdAddress = nbdAddress;
      return this;
    }

    public Builder setSshAddress(@Nullable String sshAddress) {
      this.sshAddress = sshAddress;
      return this;
    }

    public Builder setPeers(List<Peer> peers) {
      this.peers = peers;
      return this;
    }

    public Builder setDirectoryAddresses(List<String> directoryAddresses) {
      this.directoryAddresses = directoryAddresses;
      return this;
    }

    public Builder setClusterNamespaces(List<String> clusterNamespaces) {
      this.clusterNamespaces = clusterNamespaces;
      return this;
    }

    public Builder setClusterSecretFile(Path clusterSecretFile) {
      this.clusterSecretFile = clusterSecretFile;
      return this;
    }

    public Builder setTlsDirectory(@Nullable TlsDirectory tlsDirectory) {
      this.tlsDirectory = tlsDirectory;
      return this;
    }

    public Builder setAddressOverrides(Map<String, String> addressOverrides) {
      this.addressOverrides = addressOverrides;
      return this;
    }

    public Builder setLabels(Map<String, String> labels) {
      this.labels = labels;
      return this;
    }

    public Builder setSpare(boolean spare) {
      this.spare = spare;
      return this;
    }

    public Builder setSettings(Settings settings) {
      this.settings = settings;
      return this;
    }

    public NodeConfig build() {
      return new NodeConfig(
          id,
          role,
          namespace,
          dataDirectory,
          listenAddress,
          Objects.requireNonNullElse(advertisedAddress, listenAddress),
          httpAddress,
          nbdAddress,
          sshAddress,
          peers,
          directoryAddresses,
          clusterNamespaces,
          clusterSecretFile,
          tlsDirectory,
          addressOverrides,
          labels,
          spare,
          settings);
    }
  }
}
