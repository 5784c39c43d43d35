package dev.mover.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.FeatureLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLevelTest {
  @TempDir Path directory;

  @Test
  void memberThatReportsNoLevelKeepsTheGroupAtTheBaseline() {
    assertThat(FeatureLevel.findCommonLevel(List.of(FeatureLevel.CURRENT, 0)))
        .isEqualTo(FeatureLevel.BASELINE);
    assertThat(FeatureLevel.findCommonLevel(List.of(FeatureLevel.CURRENT + 1)))
        .isEqualTo(FeatureLevel.CURRENT);
  }

  @Test
  void newGroupUsesTheCurrentLevelEvenAfterItLosesAMember() throws IOException {
    try (TestGroup group = TestGroup.start(directory)) {
      group.waitForLeader().crash();
      assertThat(group.waitForLeader().getLog().getStatus().featureLevel())
          .isEqualTo(FeatureLevel.CURRENT);
    }
  }
}
