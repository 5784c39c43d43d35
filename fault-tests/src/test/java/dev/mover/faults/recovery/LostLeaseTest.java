package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The directory fails while a temporary snapshot exists. */
final class LostLeaseTest extends RecoveryTestBase {
  private static final Duration LEASE = Duration.ofSeconds(40);

  private TestGroup directory;
  private String snapshotName;
  private String jobPath;

  @Override
  Settings createSettings() {
    return super.createSettings().with("sweep.temporaryLease", LEASE.toSeconds() + "s");
  }

  @BeforeEach
  void createSnapshot() throws IOException {
    directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    waitUntil(
        "the directory is rebuildable",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());
    String name = createResource(Kind.VOLUME, source, 4096).getName();
    snapshotName = name + ".export";
    Map<String, ?> fields =
        Map.of("name", name, "newName", snapshotName, "readOnly", true, "temporary", true);
    jobPath = "/copy-jobs/" + gateway.postJson("/volumes/copy", fields).get("id").asText();
    waitUntil(
        "the snapshot is complete",
        () -> gateway.getJson(jobPath).get("state").asText().equals("COMPLETED"));
  }

  /** Only a snapshot that has a lease can be renewed, and only such a snapshot expires. */
  @Test
  @ExpectedToFail(value = "rebuild-forgets-snapshot-lease", withExceptions = AssertionError.class)
  void snapshotKeepsItsLeaseInARebuild() throws IOException {
    directory.eraseMembers();
    runMover("directory rebuild");

    HttpResponse<String> renewal = gateway.tryPostJson(jobPath + "/renew", Map.of());

    assertThat(renewal.statusCode()).as(renewal.body()).isEqualTo(200);
  }

  /** A gateway looks for expired snapshots twice in each {@link #LEASE}. */
  @Test
  @ExpectedToFail(value = "outage-expires-snapshot-lease", withExceptions = AssertionError.class)
  void clientHasAWholeLeaseToRenewAfterAnOutage() throws IOException {
    for (String nodeId : directory.getMemberIds()) {
      cluster.killNode(nodeId);
    }
    Uninterruptibles.sleepUninterruptibly(LEASE);
    directory.startMembers();
    Stopwatch sinceOutage = Stopwatch.createStarted();

    waitUntil(
        "the snapshot is purged",
        () ->
            gateway.sendRequest("GET", "/api/v1/volumes/show?name=" + snapshotName, "").statusCode()
                == 404);

    assertThat(sinceOutage.elapsed()).isGreaterThanOrEqualTo(LEASE);
  }
}
