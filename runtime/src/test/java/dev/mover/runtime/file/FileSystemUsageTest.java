package dev.mover.runtime.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileSystemUsageTest {
  @TempDir Path directory;

  @Test
  void totalsMatchTheJdkAndStat() throws IOException {
    FileSystemUsage usage = FileSystemUsage.measurePath(directory);
    Process stat = new ProcessBuilder("stat", "-f", "-c", "%c", directory.toString()).start();
    long expectedInodeCount =
        Long.parseLong(new String(stat.getInputStream().readAllBytes(), UTF_8).strip());

    assertThat(usage.totalBytes()).isEqualTo(Files.getFileStore(directory).getTotalSpace());
    assertThat(usage.usableBytes()).isBetween(1L, usage.totalBytes());
    // XFS derives its inode limit from the free space.
    assertThat(usage.totalInodeCount()).isCloseTo(expectedInodeCount, Percentage.withPercentage(1));
    assertThat(usage.usableInodeCount()).isBetween(0L, usage.totalInodeCount());
  }

  @Test
  void missingPathIsAnError() {
    assertThatThrownBy(() -> FileSystemUsage.measurePath(directory.resolve("missing")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("missing");
  }
}
