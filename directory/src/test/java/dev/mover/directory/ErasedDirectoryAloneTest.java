package dev.mover.directory;

import static dev.mover.directory.DirectoryCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ErasedDirectoryAloneTest {
  @Test
  @ExpectedToFail("erased-directory-serves-as-new: no running node knows the erased directory")
  void erasedDirectoryAmongNewNodesRegistersNoNamespace(@TempDir Path root) throws IOException {
    try (DirectoryCluster cluster = new DirectoryCluster(root, Settings.DEFAULTS)) {
      registerNamespace(cluster, "ns-1");
      cluster.stopAll();
      for (int index = 0; index < DirectoryCluster.MEMBER_COUNT; index++) {
        DurableFiles.deleteRecursively(cluster.getDataDirectory(index));
      }
      cluster.startAll();

      registerNamespace(cluster, "ns-2");

      assertThat(cluster.client.getClusterView().getNamespacesList()).isEmpty();
    }
  }

  private static void registerNamespace(DirectoryCluster cluster, String name) {
    StorageReport report =
        StorageReport.newBuilder()
            .setNamespace(name)
            .setNodeId(name + "-1")
            .addMembers(NodeAddress.newBuilder().setNodeId(name + "-1"))
            .setReady(true)
            .build();
    AtomicBoolean isConfirmed = new AtomicBoolean();
    try (PeriodicTask _ =
        PeriodicTask.start(
            "report",
            Duration.ofMillis(100),
            () ->
                cluster.client.reportStorage(
                    report,
                    verdict ->
                        isConfirmed.compareAndSet(
                            false, verdict == IncarnationVerdict.CONFIRMED)))) {
      waitUntil(isConfirmed::get);
    }
  }
}
