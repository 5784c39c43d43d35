package dev.mover.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.config.NodeRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TrainedClassesTest {
  private static final List<String> NAMES =
      List.of(
          "java.util.BitSet",
          "sun.reflect.misc.Trampoline",
          "org.rocksdb.Options",
          "jdk.proxy1.$Proxy0",
          "dev.mover.coordinator.MoveBatch",
          "dev.mover.storage.transfer.TransferBatch");

  @Test
  void selectsTheClassesOfOneRoleInTheirOrder() {
    assertThat(TrainedClasses.selectClasses(NAMES, NodeRole.STORAGE))
        .containsExactly(
            "java.util.BitSet", "jdk.proxy1.$Proxy0", "dev.mover.storage.transfer.TransferBatch");
  }

  @Test
  void initializesAClassAfterThoseThatOnlyTheTrainingRunCould(@TempDir Path directory)
      throws Exception {
    List<String> names = new ArrayList<>(NAMES);
    names.add("dev.mover.runtime.TrainedClassFixture");
    Path file = Files.write(directory.resolve("classes"), names);

    TrainedClasses.startInitialization(file, NodeRole.GATEWAY, Duration.ZERO).join();

    assertThat(System.getProperty("mover.test.isFixtureInitialized")).isEqualTo("true");
  }
}
