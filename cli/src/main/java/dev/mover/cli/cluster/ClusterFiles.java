package dev.mover.cli.cluster;

import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.NodeRole;
import dev.mover.runtime.file.JsonFiles;
import dev.mover.runtime.tls.TlsDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/**
 * The layout of a local cluster's directory. The manifest is written last and makes it a cluster.
 */
record ClusterFiles(Path directory) {
  private static final int FORMAT_VERSION = 1;

  /** The content of {@code cluster.json}. */
  record Manifest(
      int formatVersion, int replicaCount, List<URI> gatewayUrls, List<String> nodeIds) {}

  Path getManifestFile() {
    return directory.resolve("cluster.json");
  }

  Path getLockFile() {
    return directory.resolve("cluster.lock");
  }

  Path getSecretFile() {
    return directory.resolve("cluster.secret");
  }

  Path getAdminTokenFile() {
    return directory.resolve("admin.token");
  }

  /** The CA and the nodes' shared certificate; absent in a plaintext cluster. */
  TlsDirectory getTlsDirectory() {
    return new TlsDirectory(directory.resolve("tls"));
  }

  Path getNodesDirectory() {
    return directory.resolve("nodes");
  }

  Path getNodeDirectory(String nodeId) {
    NodeConfig.validateIdentifier("node id", nodeId);
    return getNodesDirectory().resolve(nodeId);
  }

  static Path getDataDirectory(Path nodeDirectory) {
    return nodeDirectory.resolve("data");
  }

  Manifest readManifest() throws IOException {
    Manifest manifest = JsonFiles.read(getManifestFile(), Manifest.class);
    if (manifest.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          getManifestFile()
              + " has format version "
              + manifest.formatVersion()
              + "; this release supports version "
              + FORMAT_VERSION);
    }
    return manifest;
  }

  Manifest writeManifest(int replicaCount, List<LocalNode> nodes) throws IOException {
    List<URI> gatewayUrls =
        nodes.stream()
            .map(LocalNode::getConfig)
            .filter(config -> config.role() == NodeRole.GATEWAY)
            .map(NodeProbe::getHttpUrl)
            .toList();
    Manifest manifest =
        new Manifest(
            FORMAT_VERSION,
            replicaCount,
            gatewayUrls,
            nodes.stream().map(LocalNode::getId).toList());
    JsonFiles.write(getManifestFile(), manifest);
    return manifest;
  }
}
