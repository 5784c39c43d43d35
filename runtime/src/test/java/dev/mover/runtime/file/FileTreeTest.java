package dev.mover.runtime.file;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileTreeTest {
  @TempDir Path root;
  private Path directory;
  private Path outside;

  @BeforeEach
  void createTree() throws IOException {
    directory = root.resolve("tree");
    Files.writeString(Files.createDirectories(directory.resolve("b")).resolve("file"), "content");
    outside = Files.createDirectory(root.resolve("outside"));
    Files.createFile(outside.resolve("target"));
    Files.createSymbolicLink(directory.resolve("a"), outside);
  }

  @Test
  void listsADirectoryAfterItsEntriesAndFollowsNoLink() throws IOException {
    assertThat(listPaths(directory)).containsExactly("a", "b/file", "b");
  }

  @Test
  void entriesOfRandomNamesAgreeWithTheJdk() throws IOException {
    Random random = new Random(1);
    Path parent = Files.createDirectory(root.resolve("random"));
    for (int index = 0; index < 300; index++) {
      byte[] name = new byte[random.nextInt(1, 250)];
      int bound = random.nextBoolean() ? 0x80 : 0x100;
      for (int position = 0; position < name.length; position++) {
        int value = random.nextInt(1, bound);
        name[position] = (byte) (value == '/' ? '?' : value);
      }
      String encodedName = index + HexFormat.of().withPrefix("%").formatHex(name);
      Path file = Path.of(URI.create(parent.toUri() + encodedName));
      Files.write(file, new byte[random.nextInt(100)]);
      Files.setLastModifiedTime(file, FileTime.from(random.nextLong(1L << 60), NANOSECONDS));
    }

    FileTree tree = FileTree.read(parent);

    assertThat(tree.entries().stream().map(tree::getPath))
        .containsExactlyElementsOf(MoreFiles.listFiles(parent).stream().sorted().toList());
    for (FileTree.Entry entry : tree.entries()) {
      assertThat(Files.readAttributes(tree.getPath(entry), "unix:*"))
          .containsEntry("mode", entry.mode())
          .containsEntry("ino", entry.inode())
          .containsEntry("size", entry.sizeBytes())
          .containsEntry("lastModifiedTime", entry.modificationTime())
          .containsEntry("ctime", entry.changeTime());
    }
    DurableFiles.deleteGradually(tree);
    assertThat(parent).doesNotExist();
  }

  @Test
  void linkOrFileIsItsOwnOnlyEntry() throws IOException {
    assertThat(listPaths(directory.resolve("a"))).containsExactly("");
    assertThat(listPaths(directory.resolve("b/file"))).containsExactly("");
  }

  @Test
  void deletionUnlinksALinkButNotItsTarget() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("link"), outside);

    DurableFiles.deleteGradually(link);
    DurableFiles.deleteGradually(directory);

    assertThat(listPaths(root)).containsExactly("outside/target", "outside");
  }

  @Test
  void deletionKeepsWhatChangedSinceTheTraversal() throws IOException {
    Path replaced = Files.createDirectory(directory.resolve("c"));
    FileTree tree = FileTree.read(directory);
    Files.setLastModifiedTime(directory.resolve("b/file"), FileTime.fromMillis(0));
    Files.delete(replaced);
    Files.createFile(replaced);
    Files.createFile(directory.resolve("d"));

    DurableFiles.deleteGradually(tree);

    assertThat(listPaths(directory)).containsExactly("b/file", "b", "c", "d");
  }

  private static List<String> listPaths(Path path) throws IOException {
    return FileTree.read(path).entries().stream().map(entry -> entry.path().toString()).toList();
  }
}
