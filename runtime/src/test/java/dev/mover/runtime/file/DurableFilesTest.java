package dev.mover.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.WorkRateQueue;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DurableFilesTest {
  @TempDir Path directory;

  @Test
  void existsDistinguishesAbsenceFromFailure(@TempDir Path root) throws IOException {
    Path file = Files.createFile(root.resolve("file"));
    Path loop = Files.createSymbolicLink(root.resolve("loop"), root.resolve("loop"));

    assertThat(DurableFiles.exists(file)).isTrue();
    assertThat(DurableFiles.exists(root.resolve("absent"))).isFalse();
    assertThat(DurableFiles.exists(file.resolve("child"))).isFalse();
    assertThat(DurableFiles.isDirectory(root)).isTrue();
    assertThat(DurableFiles.isDirectory(file)).isFalse();
    assertThatThrownBy(() -> DurableFiles.exists(loop)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> DurableFiles.isDirectory(loop)).isInstanceOf(IOException.class);
  }

  @Test
  void isAbsentAgreesWithTheJdk() throws IOException {
    Files.createFile(directory.resolve("file"));
    Files.createSymbolicLink(directory.resolve("dangling"), Path.of("absent"));
    Files.createSymbolicLink(directory.resolve("loop"), Path.of("loop"));

    for (String name :
        List.of(".", "file", "file/child", "absent", "dangling", "loop", "loop/child")) {
      Path path = directory.resolve(name);
      assertThat(DurableFiles.isAbsent(path))
          .as(name)
          .isEqualTo(Files.notExists(path, LinkOption.NOFOLLOW_LINKS));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%FF%FE", "%C3%A9+%25%20%3F"})
  void nameWithAnyBytesIsFoundAndDeleted(String encodedName) throws IOException {
    Path parent = Files.createDirectory(Path.of(URI.create(directory.toUri() + encodedName)));
    Path file = parent.resolve(parent.getFileName());
    try (OutputStream _ = Files.newOutputStream(file)) {
      assertThat(DurableFiles.isAbsent(file)).isFalse();
      assertThat(OpenFiles.findWriters(file)).isNotEqualTo(OpenFiles.Writers.NONE);
    }

    DurableFiles.deleteGradually(parent);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void replaceLeavesOneOwnerOnlyFile() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "previous content");
    DurableFiles.replace(file, new byte[] {1});
    assertThat(file).hasBinaryContent(new byte[] {1});
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(directory.toFile().list()).containsExactly("file");
  }

  @Test
  void recursiveDeletionDoesNotFollowSymbolicLinks() throws IOException {
    Path outsideFile = Files.writeString(directory.resolve("outside"), "content");
    DurableFiles.createDirectories(directory.resolve("tree/nested"));
    Files.createSymbolicLink(directory.resolve("tree/nested/link"), directory);
    DurableFiles.deleteRecursively(directory.resolve("tree"));
    assertThat(directory.resolve("tree")).doesNotExist();
    assertThat(outsideFile).exists();
  }

  @Test
  void syncReportsTheFailureOfAnyPath() {
    assertThatThrownBy(
            () -> DurableFiles.sync(List.of(directory, directory.resolve("missing"), directory)))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void gradualDeletionOfASparseFileNeedsAdmissionsOnlyForItsBlocks(@TempDir Path parent)
      throws IOException {
    long smallAmount = measureDeletion(parent, /* dataBytes= */ 1, /* sizeBytes= */ 2);

    assertThat(measureDeletion(parent, /* dataBytes= */ 1, /* sizeBytes= */ 1 << 30))
        .isEqualTo(smallAmount);
    int largeBytes = 3 * DurableFiles.TRUNCATION_STEP_BYTES;
    assertThat(measureDeletion(parent, largeBytes, largeBytes)).isGreaterThan(2 * smallAmount);
  }

  @Test
  void gradualDeletionLeavesAnotherLinkToALargeFileIntact(@TempDir Path parent) throws IOException {
    Path tree = Files.createDirectory(parent.resolve("tree"));
    byte[] content = new byte[DurableFiles.TRUNCATION_STEP_BYTES + 1];
    Files.write(tree.resolve("unshared"), content);
    Path link =
        Files.createLink(parent.resolve("link"), Files.write(tree.resolve("shared"), content));

    DurableFiles.deleteGradually(tree);

    assertThat(tree).doesNotExist();
    assertThat(link).hasSize(content.length);
  }

  /** Returns the amount of background work that the deletion of one file was admitted for. */
  private static long measureDeletion(Path parent, int dataBytes, long sizeBytes)
      throws IOException {
    Path tree = Files.createDirectory(parent.resolve("tree"));
    try (RandomAccessFile file = new RandomAccessFile(tree.resolve("data").toFile(), "rw")) {
      file.write(new byte[dataBytes]);
      file.setLength(sizeBytes);
    }
    WorkRateQueue queue = BackgroundScheduler.PROCESS.getWorkRate();
    long startAmount = queue.getAdmittedAmount();
    DurableFiles.deleteGradually(tree);
    assertThat(tree).doesNotExist();
    return queue.getAdmittedAmount() - startAmount;
  }
}
