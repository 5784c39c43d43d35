package dev.mover.faults.recovery;

import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A recovered group serves no client until it has marked its closed copies. */
final class RecoveryMarkTest extends RecoveryTestBase {
  @Test
  void markDoesNotWaitForTheCommitOfAnother() throws IOException {
    TestResource served = createResource(TestResource.Kind.REPOSITORY, source, 4096);
    List<String> failpoints = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      String name = createResource(TestResource.Kind.REPOSITORY, source, 4096).getName();
      String id = gateway.getJson("/repositories/show?name=" + name).get("id").asText();
      gateway.postJson("/repositories/delete", Map.of("name", name));
      failpoints.add("storage.beforePropose.MARK_CLOSED_BEFORE_RECOVERY@" + id);
    }
    String survivorId = stopCurrentFollower(source);
    for (String failpoint : failpoints) {
      source.setFailpoint(failpoint, Action.BLOCK);
    }

    rebuildGroup(source, survivorId);

    for (String failpoint : failpoints) {
      awaitFailpoint(survivorId, failpoint);
    }
    for (String failpoint : failpoints) {
      source.clearFailpoint(failpoint);
    }
    served.completeWrite();
    served.assertContent();
  }
}
