package dev.mover.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FenceHooksTest {
  @Test
  void mirrorResolvesPathsInTheParentWithoutWritingThere(@TempDir Path parent) throws IOException {
    Path hooks = Files.createDirectory(parent.resolve("hooks"));
    Path policy = Files.writeString(parent.resolve("policy"), "exit 0");

    Path originals = Files.createDirectory(FenceHooks.mirrorParent(hooks));

    assertThat(originals.resolve("../policy").toRealPath()).isEqualTo(policy.toRealPath());
    assertThat(MoreFiles.listFiles(parent)).containsExactlyInAnyOrder(hooks, policy);
    assertThat(LiveFiles.listFiles(hooks)).isEmpty();
  }

  @Test
  void searchIgnoresTheLinksOfTheMirror(@TempDir Path root) throws IOException {
    for (String name : List.of("kept.git", "deleted.git")) {
      Files.createDirectory(root.resolve(name));
    }
    FenceHooks.mirrorParent(Files.createDirectory(root.resolve("hooks")));
    Files.delete(root.resolve("deleted.git"));

    assertThat(RepositoryFinder.findRepositories(root, null, _ -> {}))
        .extracting(ImportSource::name)
        .containsExactly("kept");
  }
}
