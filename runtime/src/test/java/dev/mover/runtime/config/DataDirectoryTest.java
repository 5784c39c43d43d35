package dev.mover.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void refusesSecondOpenUntilClosed() throws IOException {
    try (DataDirectory _ = openDirectory("a", "ns-1")) {
      assertThatThrownBy(() -> openDirectory("a", "ns-1")).hasMessageContaining("in use");
    }
    openDirectory("a", "ns-1").close();
  }

  @Test
  void refusesAnotherNodeWhileTheOwnerIsStopped() throws IOException {
    openDirectory("a", "ns-1").close();
    assertThatThrownBy(() -> openDirectory("b", "ns-1"))
        .hasMessageContaining("belongs to storage node a");
    assertThatThrownBy(() -> openDirectory("a", "ns-2")).hasMessageContaining("of namespace ns-1");
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    JsonFiles.write(
        directory.resolve(DataDirectory.IDENTITY_FILE_NAME),
        new DataDirectory.Identity(2, "a", "storage", "ns-1"));
    assertThatThrownBy(() -> openDirectory("a", "ns-1")).hasMessageContaining("format version 2");
  }

  @Test
  void firstUseMakesTheDirectoryOwnerOnly() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    openDirectory("a", "ns-1").close();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo("rwx------");
  }

  private DataDirectory openDirectory(String nodeId, String namespace) throws IOException {
    return DataDirectory.open(
        NodeConfig.builder(nodeId, NodeRole.STORAGE, directory).setNamespace(namespace).build());
  }
}
