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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void repeatCompletesTheDirectoryOfAnInterruptedInstallation(@TempDir Path root)
      throws IOException {
    Path hook = createHook(root, "#!/bin/sh\n");
    Path originals = Files.createDirectory(root.resolve("hooks.mover-original"));
    Files.setPosixFilePermissions(originals, PosixFilePermissions.fromString("rwx------"));

    FenceHooks.installHooks(root);

    assertThat(Files.getPosixFilePermissions(originals))
        .isEqualTo(Files.getPosixFilePermissions(hook.resolveSibling(".")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/bin/sh\n'''exec' python3 \"$0\" \"$@\"\n' '''\nprint('checked')\n",
        "#!/usr/bin/python3\nexit('cannot find any ref update')\n",
        "#!/usr/bin/python3\nrun(['find', '-L', directory]); name.find ('/')\n",
        "#!/bin/sh\necho \"could not find $ref\" # or find $0.d\n",
        "#!/bin/sh\nfind -L \"$0.d\" -type f\n",
        "#!/bin/sh\nfor check in $(find -H \"$0.d\"); do $check; done\n",
        "#!/bin/sh\nfind -H \"$(dirname \"$0\")/lib\" -type f | sort\n",
        "#!/bin/sh\nFIND=/usr/bin/find\n\"$FIND\" -L \"$0.d\"\n",
        "#!/bin/sh\necho \"You can find the policy in the wiki\"\n",
        "#!/bin/sh\necho \"Run git log and find origin/main\" >&2\n",
        "#!/usr/bin/perl\nuse File::Find;\nfind({wanted => $run, follow => 1}, \"$0.d\");\n",
        "#!/bin/sh\ngit diff $old $new -- ':(glob)**/*.py'\n",
        "#!/usr/bin/python3\nglob.glob(directory + '/**/*.check', recursive=True)\n",
        "#!/usr/bin/python3\nrun(directory.glob('lib/*.check'), **options); repo.walk(tip)\n",
        "#!/usr/bin/python3\nrun(directory.glob('lib/*'))\nprint('*** rejected ***')\n",
        "#!/usr/bin/python3\nrun(directory.glob('lib/*'))\nprint('**rejected**')\n",
        "#!/usr/bin/python3\nlist(os.walk(directory, followlinks=True))\n"
      })
  void movesTheOriginalFileUnmodified(String script, @TempDir Path root) throws IOException {
    Path hook = createHook(root, script);
    Files.createDirectory(hook.resolveSibling("lib"));
    Object inode = Files.getAttribute(hook, "unix:ino");

    FenceHooks.installHooks(root);

    Path original = hook.resolveSibling("mover-original/pre-receive");
    assertThat(original).hasContent(script);
    assertThat(Files.getAttribute(original, "unix:ino")).isEqualTo(inode);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/bin/sh\nname=${0##*/}; LC_ALL=C /usr/bin/find \"$0.d\" -type f\n",
        "#!/usr/bin/python3\nrun(['find', sys.argv[0] + '.d'])\n",
        "#!/bin/sh\n. \"${0%/*}/lib/chain.sh\"\n",
        "#!/bin/sh\nlibrary=${0%/*}/lib; . \"$library/chain.sh\"\n",
        "#!/bin/sh\n. \"${0%/*}/lib/common.sh\"\n",
        "#!/bin/sh\ncd \"${0%/*}\"; find pre-receive.d\n",
        "#!/bin/sh\ncd \"${0%/*}\"; find lib -type f\n",
        "#!/bin/sh\ncd \"${0%/*}\"; for check in $(find lib); do $check; done\n",
        "#!/bin/sh\ncd \"${0%/*}\"; find * -type f\n",
        "#!/bin/sh\ncd \"${0%/*}\"\nfind | sort\n",
        "#!/bin/sh\nFIND=/usr/bin/find\n$FIND \"$0.d\" -type f\n",
        "#!/bin/sh\necho \"check #1\"; find \"$0.d\" -type f\n",
        "#!/bin/sh\nfind -H \"$(dirname \"$0\")\" -type f -name '*.sh'\n"
      })
  void refusesAHookThatCallsFindBeforeChangingAny(String script, @TempDir Path root)
      throws IOException {
    Path hook = createHook(root, script);
    Path library = Files.createDirectory(hook.resolveSibling("lib"));
    Files.writeString(library.resolve("chain.sh"), "find $0.d -type f\n");
    Files.writeString(library.resolve("common.sh"), "cd \"${0%/*}/lib\"; source chain.sh\n");

    assertThatIOException()
        .isThrownBy(() -> FenceHooks.installHooks(root))
        .withMessageContaining("'find -L'");

    assertThat(hook).hasContent(script);
    assertThat(hook.resolveSibling("reference-transaction")).doesNotExist();
  }

  @Test
  void refusesAChainedHookThatSearchesItsOwnDirectory(@TempDir Path root) throws IOException {
    Path hook = createHook(root, "#!/bin/sh\nfor check in \"$0\".d/*; do $check; done\n");
    Path chain = Files.createDirectory(hook.resolveSibling("pre-receive.d"));
    Files.writeString(chain.resolve("policy"), "find \"$(dirname \"$0\")\" -name '*.rule'\n");

    assertThatIOException()
        .isThrownBy(() -> FenceHooks.installHooks(root))
        .withMessageContaining("pre-receive.d/policy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"$0\"", "\"$(readlink -f \"$0\")\""})
  void refusesAHookThatSearchesItsOwnDirectory(String hookPath, @TempDir Path root)
      throws IOException {
    createHook(root, "#!/bin/sh\nfind \"$(dirname " + hookPath + ")\" -type f -name 'policy-*'\n");

    assertThatIOException()
        .isThrownBy(() -> FenceHooks.installHooks(root))
        .withMessageContaining("line 2 of");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#!/usr/bin/perl\nuse File::Find;\nfind($run, \"$0.d\");\n",
        "#!/usr/bin/perl\nrequire File::Find;\nFile::Find::find($run, \"$0.d\");\n",
        "#!/usr/bin/python3\nlist(Path(__file__).parent.glob('**/*.check'))\n",
        "#!/usr/bin/python3\npattern = '**/*.check'\nPath(__file__).parent.glob(pattern)\n",
        "#!/usr/bin/python3\nlist(Path(__file__).parent.walk())\n",
        "#!/usr/bin/python3\nfrom os import path, walk\nwalk(path.dirname(__file__))\n",
        "#!/usr/bin/ruby\nDir[File.join(__dir__, '**', '*.check')]\n",
        "#!/bin/bash\nshopt -s globstar; run \"${0%/*}\"/**/*.check\n",
        "#!/bin/bash\nshopt -s globstar; cd \"${0%/*}\"; run **/*.check\n",
        "#!/usr/bin/python3\nlist(os.walk(os.path.dirname(__file__)))\n",
        "#!/bin/sh\nfor check in $(find \"$0\".* -type f); do $check; done\n"
      })
  void refusesAnotherSearchThatSkipsLinks(String script, @TempDir Path root) throws IOException {
    createHook(root, script);

    assertThatIOException()
        .isThrownBy(() -> FenceHooks.installHooks(root))
        .withMessageContaining("line 2 of");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "the check reads only text")
  void refusesAHookThatComputesTheNameOfFind(@TempDir Path root) throws IOException {
    Path hook = createHook(root, "#!/bin/sh\nsuffix=nd; \"fi$suffix\" \"$0.d\" -type f\n");
    Files.createDirectory(hook.resolveSibling("pre-receive.d"));

    assertThatIOException().isThrownBy(() -> FenceHooks.installHooks(root));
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
    FenceHooks.mirrorParent(Files.createDirectory(root.resolve("hooks")));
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
      FenceHooks.mirrorParent(Files.createDirectory(root.resolve(parent).resolve("shared-hooks")));
    }

    assertThat(RepositoryFinder.findRepositories(root, null, _ -> {}))
        .extracting(ImportSource::name)
        .containsExactly("bare", "work");
  }
}
