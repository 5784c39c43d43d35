package dev.mover.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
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
  void listingIgnoresTheLinksOfTheMirror(@TempDir Path parent) throws IOException {
    Path hooks = Files.createDirectory(parent.resolve("hooks"));
    Files.writeString(parent.resolve("policy"), "exit 0");

    mirrorParent(hooks);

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
  void groupThatOnlyReadsKeepsItsAccess(@TempDir Path root) throws IOException {
    assumeTrue(Files.getAttribute(root, "unix:uid").equals(0), "the test needs root");
    Path template = Files.createDirectory(root.resolve("hooks"));
    Files.setAttribute(template, "unix:gid", 4242);
    Files.setPosixFilePermissions(template, PosixFilePermissions.fromString("rwxr-x---"));
    Path sibling = Files.createDirectory(root.resolve("sibling"));
    Path child = Files.createDirectory(template.resolve("child"));

    FenceHooks.copyAccess(template, sibling);
    FenceHooks.copyAccess(template, child);

    assertThat(Files.readAttributes(sibling, "unix:gid,mode"))
        .isEqualTo(Files.readAttributes(template, "unix:gid,mode"));
    assertThat(Files.getPosixFilePermissions(child))
        .isEqualTo(PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  @Test
  void refusesAHookThatComputesTheNameOfFind(@TempDir Path root) throws IOException {
    Path hook = createHook(root, "#!/bin/sh\nsuffix=nd; \"fi$suffix\" \"$0.d\" -type f\n");
    Files.createDirectory(hook.resolveSibling("pre-receive.d"));

    assertThatIOException().isThrownBy(() -> FenceHooks.installHooks(root));
  }

  @Test
  void refusesAnExistingHookBeforeChangingAny(@TempDir Path root) throws IOException {
    Path hook = createHook(root, "#!/bin/sh\nexit 0\n");

    assertThatIOException()
        .isThrownBy(() -> FenceHooks.installHooks(root))
        .withMessageContainingAll(hook.toString(), FenceHooks.FENCE_LINE);

    assertThat(hook).hasContent("#!/bin/sh\nexit 0\n");
    assertThat(hook.resolveSibling("reference-transaction")).doesNotExist();
  }

  @Test
  void refusesAHookThatGitIgnores(@TempDir Path root) throws IOException {
    Path hook = createHook(root, "#!/bin/sh\n" + FenceHooks.FENCE_LINE + "\n");
    Files.setPosixFilePermissions(hook, PosixFilePermissions.fromString("rw-r--r--"));

    assertThatIOException()
        .isThrownBy(() -> FenceHooks.installHooks(root))
        .withMessageContaining("not an executable file");
  }

  @Test
  void refusesAHookThatDoesNotReachTheFence(@TempDir Path root) throws IOException {
    Path hook = createHook(root, "#!/bin/sh\nexit 0\n" + FenceHooks.FENCE_LINE + "\n");
    Files.move(hook, hook.resolveSibling("reference-transaction"));

    assertThatIOException()
        .isThrownBy(() -> FenceHooks.installHooks(root))
        .withMessageContaining("does not refuse a ref transaction");
  }

  @Test
  void documentationHasTheFenceLine() {
    assertThat(Path.of("../docs/migration.md")).content().contains(FenceHooks.FENCE_LINE);
  }

  /** Creates the directory of links that version 0.3.0 left below a read-only parent. */
  private static void mirrorParent(Path hookDirectory) throws IOException {
    Path mirror = Files.createDirectory(hookDirectory.resolve(FenceHooks.PARENT_MIRROR_DIRECTORY));
    for (Path entry : MoreFiles.listFiles(hookDirectory.getParent())) {
      if (!entry.equals(hookDirectory)) {
        Files.createSymbolicLink(mirror.resolve(entry.getFileName()), mirror.relativize(entry));
      }
    }
  }

  private static Path createHook(Path gitDirectory, String script) throws IOException {
    for (String name : List.of("objects", "refs", "hooks", SourceFence.DIRECTORY)) {
      Files.createDirectory(gitDirectory.resolve(name));
    }
    Files.writeString(gitDirectory.resolve("HEAD"), "ref: refs/heads/main\n");
    return Files.setPosixFilePermissions(
        Files.writeString(gitDirectory.resolve("hooks/pre-receive"), script),
        PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  @Test
  void searchIgnoresTheLinksOfTheMirror(@TempDir Path root) throws IOException {
    for (String name : List.of("kept.git", "deleted.git")) {
      Files.createDirectory(root.resolve(name));
    }
    mirrorParent(Files.createDirectory(root.resolve("hooks")));
    Files.delete(root.resolve("deleted.git"));

    assertThat(RepositoryFinder.findRepositories(root, null, _ -> {}))
        .extracting(ImportSource::name)
        .containsExactly("kept");
  }

  @Test
  void mirrorOfARepositoryIsNoRepository(@TempDir Path root) throws IOException {
    for (String gitDirectory : List.of("bare.git", "work/.git")) {
      Files.createDirectories(root.resolve(gitDirectory).resolve("objects"));
      Files.createFile(root.resolve(gitDirectory).resolve("HEAD"));
    }
    for (String parent : List.of("bare.git", "work")) {
      mirrorParent(Files.createDirectory(root.resolve(parent).resolve("shared-hooks")));
    }

    assertThat(RepositoryFinder.findRepositories(root, null, _ -> {}))
        .extracting(ImportSource::name)
        .containsExactly("bare", "work");
  }
}
