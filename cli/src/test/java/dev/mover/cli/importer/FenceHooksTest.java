package dev.mover.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"rwxr-xr-x,false", "rwxrwxr-x,true"})
  void copiesOnlyAGroupThatCanWrite(String permissions, boolean isCopied, @TempDir Path template)
      throws IOException {
    assumeTrue(Files.getAttribute(template, "unix:uid").equals(0), "the test needs root");
    Files.setAttribute(template, "unix:gid", 4242);
    Files.setPosixFilePermissions(template, PosixFilePermissions.fromString(permissions));
    Path directory = Files.createDirectory(template.resolve("child"));

    FenceHooks.copyAccess(template, directory);

    assertThat(Files.getAttribute(directory, "unix:gid").equals(4242)).isEqualTo(isCopied);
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
