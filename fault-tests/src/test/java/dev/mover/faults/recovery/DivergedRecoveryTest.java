package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class DivergedRecoveryTest extends RecoveryTestBase {
  @Test
  void lostResourcesAreRecoveredFromCopiesThatWereExtendedOnEveryMember() throws IOException {
    TestResource small = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    TestResource large = createResource(TestResource.Kind.REPOSITORY, source, 12 * MEBIBYTE);
    TestResource volume = createResource(TestResource.Kind.VOLUME, source, 2 * MEBIBYTE);
    Map<TestResource, List<Path>> replicas = new LinkedHashMap<>();
    for (TestResource resource : List.of(small, large, volume)) {
      awaitCompleteReplicas(resource, source);
      replicas.put(resource, new ArrayList<>());
      for (String nodeId : source.getMemberIds()) {
        replicas.get(resource).add(locateReplica(resource, nodeId));
      }
      String movePath = moveResource(resource);
      for (Path replica : replicas.get(resource)) {
        if (resource.equals(volume)) {
          Files.writeString(replica.resolve("notes"), "foreign");
        } else {
          resource.addForeignWrite(replica);
        }
      }
      sweepOldCopy(movePath, "DIVERGED");
    }
    // A restarted member has not recorded the modification.
    cluster.killNode(source.getMemberIds().getFirst());
    source.startMembers();
    destination.forEachMember(cluster::killNode);

    JsonNode report = runMover("namespace declare-lost ns-2 --accept-data-loss");

    assertThat(report.findValuesAsText("outcome")).hasSize(3).containsOnly("RECOVERED");
    ((TestVolume) volume).attachAgain(gateway);
    for (TestResource resource : replicas.keySet()) {
      resource.completeWrite();
      resource.assertContent();
    }
    for (Path replica : replicas.get(volume)) {
      assertThat(replica.resolve("notes")).hasContent("foreign");
    }
    for (TestResource repository : List.of(small, large)) {
      for (Path replica : replicas.get(repository)) {
        assertThat(repository.hasForeignWrite(replica)).isTrue();
      }
    }
  }
}
