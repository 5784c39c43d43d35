package dev.mover.bench.drain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceFilesTest {
  @TempDir Path directory;
  private Path copy;
  private Path pack;
  private SourceFiles files;

  @BeforeEach
  void createSource() throws IOException {
    copy = Files.createDirectories(directory.resolve("source/copies/7-1"));
    pack = Files.writeString(copy.resolve("pack"), "content");
    files = new SourceFiles(List.of(directory.resolve("source")), List.of(copy));
  }

  @Test
  void quarantinedCopyRemainsUntilUnlinked() throws IOException {
    Path quarantined =
        Files.move(
            copy, Files.createDirectory(directory.resolve("source/quarantine")).resolve("7-1"));
    assertThat(files.findRemainingCopy()).contains(quarantined);
    DurableFiles.deleteRecursively(quarantined);
    assertThat(files.findRemainingCopy()).isEmpty();
  }

  @Test
  void hardLinkIsDetectedAfterTheSourceIsDeleted() throws IOException {
    Path destination = Files.createDirectory(directory.resolve("destination"));
    Files.copy(pack, destination.resolve("copied"));
    assertThat(files.findSharedInode(List.of(destination))).isEmpty();
    Path link = Files.createLink(destination.resolve("linked"), pack);
    DurableFiles.deleteRecursively(copy);
    assertThat(files.findSharedInode(List.of(destination))).contains(link);
  }
}
