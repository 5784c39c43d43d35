package dev.mover.faults.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class CorruptedReplicasTest {
  @Test
  void explainsOnlyDifferencesInCorruptedReplicas() throws IOException {
    CorruptedReplicas replicas = new CorruptedReplicas();
    replicas.addReplica("a", "00-1");
    replicas.addReplica("b", "00-2");
    assertThat(replicas.explainsDiff(createDiff(1, 0))).isTrue();
    assertThat(replicas.explainsDiff(createDiff(1, 1))).isFalse();
    assertThat(replicas.explainsDiff(createDiff(0, 0))).isFalse();
  }

  @Test
  void ignoresMissingReplicaOnlyOnWipedNode() throws IOException {
    CorruptedReplicas replicas = new CorruptedReplicas();
    replicas.addReplica("a", "00-1");
    assertThat(replicas.explainsDiff(createDiff(1, 1, "MISSING"))).isFalse();
    replicas.addWipedNode("b");
    assertThat(replicas.explainsDiff(createDiff(1, 1, "MISSING"))).isTrue();
    assertThat(replicas.explainsDiff(createDiff(1, 1, "MODIFIED"))).isFalse();
    assertThat(replicas.explainsDiff(createDiff(0, 1, "MISSING"))).isFalse();
  }

  private static JsonNode createDiff(int firstCount, int secondCount) throws IOException {
    return createDiff(firstCount, secondCount, "MODIFIED");
  }

  private static JsonNode createDiff(int firstCount, int secondCount, String secondCondition)
      throws IOException {
    String json =
        """
        {"replicas": [{"node": "a", "path": "/a/00-1", "differenceCount": %d},
                      {"node": "b", "path": "/b/00-1", "differenceCount": %d, "condition": "%s"}]}
        """
            .formatted(firstCount, secondCount, secondCondition);
    return new ObjectMapper().readTree(json);
  }
}
