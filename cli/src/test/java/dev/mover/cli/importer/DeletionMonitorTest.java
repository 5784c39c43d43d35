package dev.mover.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeletionMonitorTest {
  @Test
  void waitsUntilTheDirectoryStopsShrinking(@TempDir Path directory) throws IOException {
    for (String name : List.of("first", "second", "third")) {
      Files.createFile(directory.resolve(name));
    }

    DeletionMonitor.waitWhileShrinking(directory, () -> deleteFirstFile(directory));

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void returnsWhileAWriterReplacesFiles(@TempDir Path directory) throws IOException {
    Path first = Files.createFile(directory.resolve("first"));

    DeletionMonitor.waitWhileShrinking(
        directory,
        () -> assertThat(first.toFile().renameTo(directory.resolve("second").toFile())).isTrue());

    assertThat(first).doesNotExist();
  }

  private static void deleteFirstFile(Path directory) {
    Arrays.stream(Objects.requireNonNull(directory.toFile().listFiles()))
        .findFirst()
        .ifPresent(file -> assertThat(file.delete()).isTrue());
  }
}
