package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rebuilt source repeats a Seal without its digest, and then the destination is lost. */
final class RepeatedSealRecoveryTest extends RecoveryTestBase {
  @Test
  void resourcesAreRecoveredFromOldCopiesWithAnUnknownDigest() throws IOException {
    List<TestResource> resources = createResources(source, 4096);
    String survivorId = stopCurrentFollower(source);
    List<String> movePaths =
        List.of(moveResource(resources.getFirst()), moveResource(resources.getLast()));
    rebuildGroup(source, survivorId);
    for (String movePath : movePaths) {
      sweepOldCopy(movePath, "DIVERGED");
    }
    destination.forEachMember(cluster::killNode);

    JsonNode report = runMover("namespace declare-lost ns-2 --accept-data-loss");

    assertThat(report.findValuesAsText("outcome")).containsExactly("RECOVERED", "RECOVERED");
    ((TestVolume) resources.getLast()).attachAgain(gateway);
    for (TestResource resource : resources) {
      resource.completeWrite();
      resource.assertContent();
    }
  }
}
