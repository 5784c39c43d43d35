package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.FileTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileStampTest {
  @TempDir Path root;
  private Path directory;
  private Path file;

  @BeforeEach
  void createTree() throws IOException {
    directory = root.resolve("replica");
    file = Files.createDirectories(directory.resolve("refs")).resolve("main");
    Files.writeString(file, "first");
  }

  @Test
  void stampSurvivesARenameOfTheDirectory() throws IOException {
    FileStamp stamp = FileStamp.take(FileTree.read(directory));

    assertThat(stamp.isSettled()).isTrue();
    assertThat(stamp.matches(FileTree.read(Files.move(directory, root.resolve("renamed")))))
        .isTrue();
  }

  /** Each write follows the previous one by less than a tick of the file system's clock. */
  @Test
  void writeThatKeepsSizeAndModificationTimeChangesTheStamp() throws IOException {
    FileTime modificationTime = Files.getLastModifiedTime(file);
    for (int writeIndex = 0; writeIndex < 20; writeIndex++) {
      FileStamp stamp = FileStamp.take(FileTree.read(directory));

      Files.writeString(file, "%05d".formatted(writeIndex), StandardOpenOption.WRITE);
      Files.setLastModifiedTime(file, modificationTime);

      assertThat(stamp.matches(FileTree.read(directory))).isFalse();
    }
  }

  @Test
  void addedOrRemovedEntryChangesTheStamp() throws IOException {
    FileStamp stamp = FileStamp.take(FileTree.read(directory));
    Files.createDirectory(directory.resolve("added"));
    assertThat(stamp.matches(FileTree.read(directory))).isFalse();

    stamp = FileStamp.take(FileTree.read(directory));
    Files.delete(file);
    assertThat(stamp.matches(FileTree.read(directory))).isFalse();
  }

  @Test
  void stampOfAnAbsentDirectoryMatchesNoFiles() throws IOException {
    Replica absent =
        TestReplicas.createReplicaSet(root, new FakeResourceStore())
            .getOrAddReplica(
                CopyRecord.newBuilder().setId(Copies.createId("0".repeat(32), 1)).build());
    assertThat(ReplicaScan.take(absent).stamp().matches(FileTree.read(directory))).isFalse();
  }
}
