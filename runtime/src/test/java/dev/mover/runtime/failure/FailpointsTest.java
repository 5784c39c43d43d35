package dev.mover.runtime.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class FailpointsTest {
  @TempDir Path directory;

  @Test
  void throwsOnlyWhenConfigured() throws IOException {
    Failpoints.performAction(directory, "point");
    assertThat(directory).isEmptyDirectory();
    Files.writeString(directory.resolve("point"), "throw\n");
    assertThatThrownBy(() -> Failpoints.performAction(directory, "point"))
        .hasMessageContaining("injected failure");
    assertThat(directory.resolve("point.reached")).exists();
  }

  @Test
  void blocksUntilTheFileIsRemoved() throws Exception {
    Path file = Files.writeString(directory.resolve("point"), "block");
    FutureTask<Boolean> fileExistedAfterwards =
        new FutureTask<>(
            () -> {
              Failpoints.performAction(directory, "point");
              return Files.exists(file);
            });
    Thread.startVirtualThread(fileExistedAfterwards);
    while (!Files.exists(directory.resolve("point.reached"))) {
      Thread.sleep(10);
    }
    Files.delete(file);
    assertThat(fileExistedAfterwards.get()).isFalse();
  }
}
