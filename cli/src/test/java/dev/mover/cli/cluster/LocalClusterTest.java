package dev.mover.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void ephemeralPortsAreNotAllocatedUnlessAllPortsAreEphemeral() {
    assertThat(PortAllocator.listCandidatePorts("16384\t32767"))
        .startsWith(12_000)
        .endsWith(16_383);
    assertThat(PortAllocator.listCandidatePorts("1024\t65535")).hasSize(20_000);
  }

  @Test
  void secretsAreOwnerOnly() throws IOException {
    LocalCluster.create(directory, ClusterSpec.DEFAULT);
    for (String fileName : List.of("cluster.secret", "admin.token")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(directory.resolve(fileName))))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void creationKeepsTheSecretOfAClusterWhoseManifestIsLost() throws IOException {
    LocalCluster.create(directory, ClusterSpec.DEFAULT);
    byte[] secret = Files.readAllBytes(directory.resolve("cluster.secret"));
    Files.delete(directory.resolve("cluster.json"));
    assertThatThrownBy(() -> LocalCluster.create(directory, ClusterSpec.DEFAULT))
        .hasMessageContaining("already exists");
    assertThat(directory.resolve("cluster.secret")).hasBinaryContent(secret);
  }

  @Test
  void reusedPidIsNotMistakenForTheNode() throws IOException {
    LocalNode node = LocalCluster.create(directory, ClusterSpec.DEFAULT).getNode("gateway-1");
    Path processFile = node.getConfigFile().resolveSibling("process.json");
    ProcessIdentity self = ProcessIdentity.find(ProcessHandle.current().pid()).orElseThrow();
    JsonFiles.write(processFile, self);
    assertThat(node.findProcess()).contains(ProcessHandle.current());
    JsonFiles.write(
        processFile, new ProcessIdentity(self.pid(), self.bootId(), self.startTicks() - 1));
    assertThat(node.findProcess()).isEmpty();
  }

  @Test
  void reservedPortsAreNotAllocatedAgain() throws IOException {
    Set<String> addresses = ConcurrentHashMap.newKeySet();
    ParallelTasks.runAll(
        Collections.nCopies(500, directory),
        4,
        owner -> addresses.add(PortAllocator.allocateAddress(owner)));
    assertThat(addresses).hasSize(500);
  }

  @Test
  void startReportsWhyANodeExited() throws IOException {
    LocalCluster cluster = LocalCluster.create(directory, ClusterSpec.DEFAULT);
    cluster
        .getNode("coordinator-1")
        .updateConfig(config -> config.setClusterSecretFile(directory.resolve("missing.secret")));
    assertThatThrownBy(() -> cluster.startNode("coordinator-1"))
        .hasMessageContaining("exited during start-up")
        .hasMessageContaining("missing.secret");
  }
}
