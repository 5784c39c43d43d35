package dev.mover.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.mover.runtime.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  void skipsClassesThatOnlyTheTrainingRunCouldInitialize(@TempDir Path directory)
      throws IOException {
    Path file = Files.write(directory.resolve("classes"), NAMES);

    assertThatNoException()
        .isThrownBy(() -> TrainedClasses.initializeClasses(file, NodeRole.GATEWAY));
  }
}
