package dev.mover.storage.replica;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.FileTree;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

final class FileStampTest {
  static final class TmpfsFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "mover-test");
    }
  }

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

      Files.writeString(file, "%05d".formatted(writeIndex), WRITE);
      Files.setLastModifiedTime(file, modificationTime);

      assertThat(stamp.matches(FileTree.read(directory))).isFalse();
    }
  }

  @Test
  void writeThroughAMappingOnTmpfsChangesTheStamp(@TempDir(factory = TmpfsFactory.class) Path tmpfs)
      throws IOException {
    long offset = 1L << 36;
    try (FileChannel channel = FileChannel.open(tmpfs.resolve("sparse"), CREATE, READ, WRITE);
        Arena arena = Arena.ofConfined()) {
      channel.write(ByteBuffer.wrap(new byte[] {1}), offset);
      FileStamp stamp = FileStamp.take(FileTree.read(tmpfs));
      assertThat(stamp.matches(FileTree.read(tmpfs))).isTrue();

      MemorySegment page = channel.map(FileChannel.MapMode.READ_WRITE, offset, 1, arena);
      page.set(ValueLayout.JAVA_BYTE, 0, (byte) (page.get(ValueLayout.JAVA_BYTE, 0) + 1));

      assertThat(stamp.matches(FileTree.read(tmpfs))).isFalse();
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
