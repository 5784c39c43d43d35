package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.GatewayClient;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.faults.injection.Polling;
import dev.mover.runtime.failure.Failpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The client of a volume export is killed while it has a temporary snapshot. */
final class KilledExportTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String READ_FAILPOINT = "storage.read";
  private static final String COMMIT_FAILPOINT = "directory.beforePropose.COMMIT_CREATE";
  private static final String RENEWAL_FAILPOINT = "directory.afterCommit.RENEW_LEASE";

  @Test
  void clusterPurgesOnlyTheTemporarySnapshot(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    NodeFailpoints failpoints =
        new NodeFailpoints(Files.createDirectory(directory.resolve("failpoints")));
    try (TestCluster cluster =
        TestCluster.startWithEnvironment(
            directory.resolve("cluster"),
            Map.of(Failpoints.DIRECTORY_VARIABLE, failpoints.directory().toString()),
            "--namespaces=1",
            "--gateways=1",
            "--replicas=1",
            "--set=sweep.temporaryLease=10s")) {
      GatewayClient gateway = cluster.getGateway(0);
      TestResource volume = new TestVolume(gateway, "data", "ns-1");
      volume.writeData(4096);
      cluster.runMover("volume", "copy", "data", "data.kept", "--read-only", "--wait");
      failpoints.setAction(READ_FAILPOINT, NodeFailpoints.Action.BLOCK);
      failpoints.setAction(COMMIT_FAILPOINT, NodeFailpoints.Action.THROW);
      failpoints.setAction(RENEWAL_FAILPOINT, NodeFailpoints.Action.PASS);
      Process export =
          cluster.startMover("volume", "export", "data", directory.resolve("image.raw").toString());
      try {
        Polling.waitUntil("the export reads", TIMEOUT, () -> failpoints.isReached(READ_FAILPOINT));
        volume.writeData(4096);
        failpoints.clearAction(READ_FAILPOINT);
        Polling.waitUntil(
            "the client renews its lease", TIMEOUT, () -> failpoints.isReached(RENEWAL_FAILPOINT));
      } finally {
        export.destroyForcibly().onExit().join();
      }

      failpoints.clearAction(COMMIT_FAILPOINT);

      Polling.waitUntil(
          "the snapshot is purged",
          TIMEOUT,
          () ->
              gateway
                  .getJson("/events")
                  .get("items")
                  .valueStream()
                  .anyMatch(
                      event ->
                          event.get("action").asText().equals("resource.purge")
                              && event.get("subject").asText().startsWith("data.export-")));
      assertThat(gateway.getJson("/volumes").get("items").findValuesAsText("name"))
          .containsExactly("data", "data.kept");
      volume.assertContent();
    }
  }
}
