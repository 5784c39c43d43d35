package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DivergedRecoveryTest extends RecoveryTestBase {
  @Test
  @ExpectedToFail("diverged-copy-not-recovered")
  void lostRepositoryIsRecoveredFromACopyWithAForeignRefOnEveryMember() throws IOException {
    TestResource repository = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    awaitCompleteReplicas(repository, source);
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : source.getMemberIds()) {
      replicas.add(locateReplica(repository, nodeId));
    }
    String movePath = moveResource(repository);
    for (Path replica : replicas) {
      repository.addForeignWrite(replica);
    }
    sweepOldCopy(movePath, "DIVERGED");
    destination.forEachMember(cluster::killNode);

    JsonNode report = runMover("namespace declare-lost ns-2 --accept-data-loss");

    assertThat(report.at("/resources/0/outcome").asText()).isEqualTo("RECOVERED");
    repository.assertContent();
    for (Path replica : replicas) {
      assertThat(repository.hasForeignWrite(replica)).isTrue();
    }
  }
}
