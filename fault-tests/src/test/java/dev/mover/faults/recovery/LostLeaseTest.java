package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The directory is rebuilt while a temporary snapshot exists. */
final class LostLeaseTest extends RecoveryTestBase {
  /** Only a snapshot that has a lease can be renewed, and only such a snapshot expires. */
  @Test
  @ExpectedToFail(value = "rebuild-forgets-snapshot-lease", withExceptions = AssertionError.class)
  void temporarySnapshotKeepsItsLease() throws IOException {
    String name = createResource(Kind.VOLUME, source, 4096).getName();
    Map<String, ?> fields =
        Map.of("name", name, "newName", name + ".export", "readOnly", true, "temporary", true);
    String jobPath = "/copy-jobs/" + gateway.postJson("/volumes/copy", fields).get("id").asText();
    waitUntil(
        "the snapshot is complete",
        () -> gateway.getJson(jobPath).get("state").asText().equals("COMPLETED"));
    waitUntil(
        "the directory is rebuildable",
        () -> gateway.getJson("/directory").get("rebuildable").asBoolean());

    new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP).eraseMembers();
    runMover("directory rebuild");

    HttpResponse<String> renewal = gateway.tryPostJson(jobPath + "/renew", Map.of());
    assertThat(renewal.statusCode()).as(renewal.body()).isEqualTo(200);
  }
}
