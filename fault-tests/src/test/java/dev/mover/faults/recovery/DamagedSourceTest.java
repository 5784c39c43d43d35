package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A move is the first to read damage that every member of its source has. */
final class DamagedSourceTest extends RecoveryTestBase {
  /** The offsets are then in one piece, which no member can supply. */
  private static final int DAMAGE_DISTANCE_BYTES = 100_000;

  @ParameterizedTest
  @EnumSource
  void moveWaitsForTheRepairOfDifferentDamage(Kind kind) throws IOException {
    TestResource resource = createDamagedResource(kind, DAMAGE_DISTANCE_BYTES);

    sweepOldCopy(moveResource(resource), "COMPLETED");

    resource.assertContent();
  }

  @ParameterizedTest
  @EnumSource
  void moveAbortsIfTheRepairOfEqualDamageFails(Kind kind) throws IOException {
    TestResource resource = createDamagedResource(kind, 0);

    JsonNode move = awaitMove(startMove(resource, destination), "ABORTED");

    assertThat(move.get("detail").asText()).containsPattern("damaged|does not match");
  }

  private TestResource createDamagedResource(Kind kind, int distanceBytes) throws IOException {
    TestResource resource = createResource(kind, source, 8 * MEBIBYTE);
    awaitCompleteReplicas(resource, source);
    source.awaitTruncation();
    List<Path> replicas = new ArrayList<>();
    for (String nodeId : source.getMemberIds()) {
      replicas.add(locateReplica(resource, nodeId));
    }
    for (int index = 0; index < replicas.size(); index++) {
      resource.corruptReplica(replicas.get(index), MEBIBYTE + (long) index * distanceBytes);
    }
    return resource;
  }
}
