package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The directory loses a move, whose source is then declared lost. */
final class UnlistedCopyLossTest extends RecoveryTestBase {
  @Test
  void resourceWithAnUnlistedCurrentCopyIsNotLost() throws IOException {
    TestGroup directory = new TestGroup(cluster, FaultCluster.DIRECTORY_GROUP);
    TestResource resource = createResource(Kind.REPOSITORY, source, 4096);
    String survivorId = stopCurrentFollower(directory);
    var _ = moveResource(resource);
    source.forEachMember(cluster::killNode);
    rebuildGroup(directory, survivorId);

    JsonNode report = runMover("namespace declare-lost ns-1 --dry-run");

    assertThat(report.findValuesAsText("outcome")).as("%s", report).containsExactly("INTACT");
  }
}
