package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.mover.protocol.NodeBuild;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OlderNodesTest {
  private long nowNanos;
  private final OlderNodes nodes =
      new OlderNodes(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void remembersAnOlderNodeUntilItReportsTheNewLevel() {
    nodes.recordBuilds(Map.of("a", createBuild(3), "b", createBuild(4)));
    nodes.recordBuilds(Map.of());
    assertThat(nodes.isEmpty()).isFalse();
    assertThat(nodes.findNodeId()).contains("a");

    nodes.recordBuilds(Map.of("a", createBuild(4)));
    assertThat(nodes.isEmpty()).isTrue();
  }

  @Test
  void forgetsAnOlderNodeThatStaysAbsent() {
    nodes.recordBuilds(Map.of("a", createBuild(3)));
    nowNanos += OlderNodes.RETENTION.toNanos();
    nodes.recordBuilds(Map.of());

    assertThat(nodes.isEmpty()).isTrue();
  }

  private static NodeBuild createBuild(int featureLevel) {
    return NodeBuild.newBuilder().setFeatureLevel(featureLevel).build();
  }
}
