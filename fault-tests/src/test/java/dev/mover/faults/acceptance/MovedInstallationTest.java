package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedInstallationTest {
  @Test
  void runsAfterItsDirectoryIsRenamed(@TempDir Path directory) throws IOException {
    Path original = directory.resolve("original");
    String launcher = System.getProperty("mover.launcher", "../bin/mover");
    runCommand("off", "../bench/fleet/copy-build.sh", launcher, original.toString());
    String version = runCommand("on", original + "/bin/mover", "--version");
    assertThat(original).isDirectoryContaining("glob:**-client.aot");

    Path renamed = Files.move(original, directory.resolve("renamed"));

    assertThat(runCommand("off", renamed + "/bin/mover", "--version")).isEqualTo(version);
  }

  private static String runCommand(String cacheCreation, String... command) {
    return Processes.runCommand(List.of(command), Map.of("MOVER_STARTUP_CACHE", cacheCreation))
        .assertSuccess();
  }
}
