package dev.mover.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.config.NodeRole;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HeapSizingTest {
  @ParameterizedTest
  @CsvSource({
    "125, 12, -Xms1g, -Xmx3072m",
    "125, 40, -Xms1g, -Xmx1600m",
    "125, 180, -Xms64m, -Xmx1024m",
    "8, 12, -Xms1g, -Xmx1024m",
    "8, 180, -Xms64m, -Xmx1024m"
  })
  void storageHeapShrinksWithNodeCount(
      long hostGibibytes, int nodeCount, String initialHeapOption, String maxHeapOption) {
    assertThat(
            new HeapSizing(hostGibibytes << 10, nodeCount)
                .getJvmOptions(NodeRole.STORAGE, List.of()))
        .endsWith(initialHeapOption, maxHeapOption);
  }

  @Test
  void initialHeapFitsInUserLimit() {
    assertThat(new HeapSizing(125 << 10, 12).getJvmOptions(NodeRole.STORAGE, List.of("-Xmx128m")))
        .containsExactly("-Xms64m", "-Xmx3072m");
  }
}
