package dev.mover.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The JSON representation of a {@link NodeConfig}. */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
record NodeConfigFile(
    @Nullable String id,
    @Nullable String role,
    @Nullable String namespace,
    @Nullable String dataDirectory,
    @Nullable String listenAddress,
    @Nullable String advertisedAddress,
    @Nullable String httpAddress,
    @Nullable String nbdAddress,
    @Nullable String sshAddress,
    @Nullable List<NodeConfig.Peer> peers,
    @Nullable List<String> directoryAddresses,
    @Nullable List<String> clusterNamespaces,
    @Nullable String clusterSecretFile,
    @Nullable String tlsDirectory,
    @Nullable Map<String, String> addressOverrides,
    @Nullable Map<String, String> labels,
    @Nullable Boolean spare,
    @Nullable Map<String, String> settings) {

  static NodeConfig read(Path file) throws IOException {
    NodeConfigFile content = JsonFiles.read(file, NodeConfigFile.class);
    try {
      return content.toConfig(DurableFiles.getParent(file));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  static void write(NodeConfig config, Path file) throws IOException {
    Path baseDirectory = DurableFiles.getParent(file);
    Path dataPath = config.dataDirectory().toAbsolutePath();
    JsonFiles.write(
        file,
        new NodeConfigFile(
            config.id(),
            config.role().toString(),
            config.namespace(),
            (dataPath.startsWith(baseDirectory) ? baseDirectory.relativize(dataPath) : dataPath)
                .toString(),
            config.listenAddress(),
            config.advertisedAddress(),
            config.httpAddress(),
            config.nbdAddress(),
            config.sshAddress(),
            config.peers(),
            config.directoryAddresses(),
            config.clusterNamespaces(),
            baseDirectory.relativize(config.clusterSecretFile().toAbsolutePath()).toString(),
            config.tlsDirectory() == null
                ? null
                : baseDirectory
                    .relativize(config.tlsDirectory().path().toAbsolutePath())
                    .toString(),
            new TreeMap<>(config.addressOverrides()),
            new TreeMap<>(config.labels()),
            config.spare() ? true : null,
            config.settings().getOverrides()));
  }

  private NodeConfig toConfig(Path baseDirectory) {
    return NodeConfig.builder(
            requireField("id", id),
            NodeRole.parse(requireField("role", role)),
            baseDirectory.resolve(requireField("dataDirectory", dataDirectory)).normalize())
        .setNamespace(namespace == null ? "" : namespace)
        .setListenAddress(requireField("listenAddress", listenAddress))
        .setAdvertisedAddress(advertisedAddress)
        .setHttpAddress(httpAddress)
        .setNbdAddress(nbdAddress)
        .setSshAddress(sshAddress)
        .setPeers(peers == null ? List.of() : peers)
        .setDirectoryAddresses(requireField("directoryAddresses", directoryAddresses))
        .setClusterNamespaces(clusterNamespaces == null ? List.of() : clusterNamespaces)
        .setClusterSecretFile(
            baseDirectory.resolve(requireField("clusterSecretFile", clusterSecretFile)).normalize())
        .setTlsDirectory(
            tlsDirectory == null
                ? null
                : new TlsDirectory(baseDirectory.resolve(tlsDirectory).normalize()))
        .setAddressOverrides(addressOverrides == null ? Map.of() : addressOverrides)
        .setLabels(labels == null ? Map.of() : labels)
        .setSpare(spare != null && spare)
        .setSettings(settings == null ? Settings.DEFAULTS : Settings.parse(settings))
        .build();
  }

  private static <T> T requireField(String field, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("required field '" + field + "' is missing");
    }
    return value;
  }
}
