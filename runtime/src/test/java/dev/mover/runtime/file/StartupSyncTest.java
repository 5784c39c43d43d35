package dev.mover.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StartupSyncTest {
  private final List<Path> syncedPaths = new ArrayList<>();

  @Test
  void syncsEveryPathButTheLockWhileSyncfsIsBlocked(@TempDir Path root) throws IOException {
    Path directory = root.toRealPath();
    Path replica = Files.createDirectory(directory.resolve("replica"));
    Path file = Files.createFile(replica.resolve("data"));
    Files.createFile(directory.resolve(DataDirectory.LOCK_FILE_NAME));

    new StartupSync(syncedPaths::add, CompletableFuture::new, Duration.ZERO).syncTree(directory);

    assertThat(syncedPaths).containsExactlyInAnyOrder(directory, replica, file);
  }

  @Test
  void endsWhenSyncfsHasSucceeded(@TempDir Path directory) throws IOException {
    new StartupSync(syncedPaths::add, () -> CompletableFuture.completedFuture(true), Duration.ZERO)
        .syncTree(directory);
    assertThat(syncedPaths).isEmpty();

    new StartupSync(syncedPaths::add, () -> CompletableFuture.completedFuture(false), Duration.ZERO)
        .syncTree(directory);
    assertThat(syncedPaths).containsExactly(directory.toRealPath());
  }
}
