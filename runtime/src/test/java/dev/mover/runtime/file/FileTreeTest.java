package dev.mover.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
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
