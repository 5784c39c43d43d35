package dev.mover.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FileSystemSyncTest {
  @Test
  void callersUseFsyncWhileARoundIsSlow() {
    CompletableFuture<Boolean> syncfs = new CompletableFuture<>();
    FileSystemSync groupSync =
        new FileSystemSync(Path.of("/"), syncfs::join, Duration.ofMillis(10));
    try {
      assertThat(groupSync.awaitSync()).isFalse();
    } finally {
      syncfs.complete(true);
    }
    assertThat(groupSync.startExclusiveRound().join()).isTrue();
  }

  @Test
  void replacesFsyncOnlyWhereSyncfsFlushesAndReportsErrors() {
    assertThat(FileSystemSync.isSupported("5.17.0", "ext4")).isTrue();
    assertThat(FileSystemSync.isSupported("6.1.0-18-amd64", "xfs")).isTrue();
    assertThat(FileSystemSync.isSupported("5.15.0-91-generic", "ext4")).isFalse();
    assertThat(FileSystemSync.isSupported("6.1.0", "fuse.glusterfs")).isFalse();
  }
}
