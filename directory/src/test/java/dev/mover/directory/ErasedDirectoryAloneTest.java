package dev.mover.directory;

import static dev.mover.directory.DirectoryCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.StorageReport;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasedDirectoryAloneTest {
  @Test
  void erasedDirectoryAmongNewNodesServesAsNewUntilAFormerNamespaceReturns(@TempDir Path root)
      throws IOException {
    try (DirectoryCluster cluster = new DirectoryCluster(root, Settings.DEFAULTS)) {
      reportNamespace(cluster, "ns-1", IncarnationVerdict.CONFIRMED::equals);
      cluster.stopAll();
      for (int index = 0; index < DirectoryCluster.MEMBER_COUNT; index++) {
        DurableFiles.deleteRecursively(cluster.getDataDirectory(index));
      }
      cluster.startAll();

      reportNamespace(cluster, "ns-2", verdict -> verdict != IncarnationVerdict.UNDECIDED);

      assertThat(cluster.client.getClusterView().getNamespacesList())
          .extracting(namespace -> namespace.getRecord().getName())
          .containsExactly("ns-2");
      StorageReport report =
          createReport("ns-1")
              .setIncarnationId("former")
              .setEstablished(true)
              .setDirectoryId("former")
              .build();
      try (PeriodicTask _ = startReports(cluster, report)) {
        waitUntil(
            () ->
                String.valueOf(catchThrowable(() -> cluster.client.findMove("unknown")))
                    .contains("the directory has lost its state"));
      }
    }
  }

  @Test
  void emptyDirectoryWaitsForEveryConfiguredNamespace(@TempDir Path root) throws IOException {
    try (DirectoryCluster cluster =
        new DirectoryCluster(root, Settings.DEFAULTS, List.of("ns-1", "ns-2"))) {
      // A member that has not caught up cannot tell whether ns-1 is new.
      try (PeriodicTask _ = startReports(cluster, createReport("ns-1").setReady(false).build())) {
        // The answers span more than the delay of the first registration.
        AtomicInteger answerCount = new AtomicInteger();
        reportNamespace(cluster, "ns-2", _ -> answerCount.incrementAndGet() >= 30);

        assertThat(cluster.client.getClusterView().getNamespacesList()).isEmpty();
      }

      try (PeriodicTask _ = startReports(cluster, createReport("ns-1").build())) {
        reportNamespace(cluster, "ns-2", IncarnationVerdict.CONFIRMED::equals);
      }
    }
  }

  private static PeriodicTask startReports(DirectoryCluster cluster, StorageReport report) {
    return PeriodicTask.start(
        "report", Duration.ofMillis(100), () -> cluster.client.reportStorage(report, _ -> {}));
  }

  private static StorageReport.Builder createReport(String name) {
    return StorageReport.newBuilder()
        .setNamespace(name)
        .setNodeId(name + "-1")
        .addMembers(NodeAddress.newBuilder().setNodeId(name + "-1"))
        .setReady(true);
  }

  private static void reportNamespace(
      DirectoryCluster cluster, String name, Predicate<IncarnationVerdict> isAwaited) {
    StorageReport report = createReport(name).build();
    AtomicBoolean isAnswered = new AtomicBoolean();
    try (PeriodicTask _ =
        PeriodicTask.start(
            "report",
            Duration.ofMillis(100),
            () ->
                cluster.client.reportStorage(
                    report, verdict -> isAnswered.compareAndSet(false, isAwaited.test(verdict))))) {
      waitUntil(isAnswered::get);
    } catch (AssertionError e) {
      throw new IllegalStateException("the directory did not answer " + name, e);
    }
  }
}
