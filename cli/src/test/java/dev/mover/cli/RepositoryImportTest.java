package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.internal.storage.file.FileRepository;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports repositories made by stock git and compares the stored replica using stock git. */
final class RepositoryImportTest extends ImportTestBase {
  @Test
  void importsEveryRepositoryBelowAPathWithAllRefsAndHead() throws Exception {
    Path work = createRepository("tree/work");
    runGit(work, "tag -a v1 -m release");
    runGit(work, "notes add -m note");
    runGit(work, "update-ref refs/pull/1/head HEAD");
    runGit(work, "update-ref refs/tags/tree HEAD^{tree}");
    runGit(directory, "clone --mirror --shared tree/work tree/fork.git");
    runGit(directory, "clone --mirror --no-local tree/work tree/packed.git");
    runGit(directory.resolve("tree/packed.git"), "repack -a -d --write-bitmap-index");
    runGit(directory.resolve("tree/packed.git"), "symbolic-ref HEAD refs/heads/unborn");
    runGit(directory, "init --bare --initial-branch=develop tree/empty.git");
    Files.writeString(work.resolve(".git/refs/heads/trunk.lock"), runGit(work, "rev-parse HEAD"));
    Files.createFile(work.resolve(".git/packed-refs.lock"));

    JsonNode results = runner.runJson("repo import " + directory);

    assertThat(results.findValuesAsText("name"))
        .containsExactly("tree/empty", "tree/fork", "tree/packed", "tree/work");
    for (JsonNode result : results) {
      assertThat(result.get("warnings")).isEmpty();
      assertReplicaMatches(result.get("name").asText(), Path.of(result.get("path").asText()));
    }
    assertThat(runner.runJson("repo import " + directory).findValuesAsText("sentBytes"))
        .containsOnly("0");
  }

  /** U+FF08 precedes U+1F41B in UTF-8, and follows it in UTF-16. */
  @Test
  void importsTheLooseValueOfARefThatJGitSortsDifferently() throws Exception {
    Path work = createRepository("work");
    // The JVM would encode the names as arguments according to the locale.
    Files.writeString(
        work.resolve(".git/config"),
        "[alias]\nset-draft = branch （draft）\nset-fix = branch --force 🐛fix\n",
        StandardOpenOption.APPEND);
    runGit(work, "set-draft");
    runGit(work, "set-fix");
    runGit(work, "pack-refs --all");
    commitRandomFile(work, "second", 10);
    runGit(work, "set-fix");

    runner.runJson("repo import " + work + " --name acme/unicode");

    assertThat(runGit(work, "for-each-ref")).contains("🐛fix");
    assertReplicaMatches("acme/unicode", work);
  }

  @Test
  void importsOverlappingPacksWithAMultiPackIndex() throws Exception {
    Path work = createRepository("work");
    for (int index = 0; index < 3; index++) {
      commitRandomFile(work, "file-" + index, 10);
      runGit(work, "repack -a");
    }
    runGit(work, "multi-pack-index write --bitmap");

    runner.runJson("repo import " + work + " --name acme/default-index");
    runGit(work, "config core.multiPackIndex true");
    runner.runJson("repo import " + work + " --name acme/enabled-index");

    assertReplicaMatches("acme/default-index", work);
    assertReplicaMatches("acme/enabled-index", work);
  }

  @Test
  void neverOverwritesADifferentRepository() throws Exception {
    Path original = createRepository("original");
    runner.runJson("repo import " + original + " --name acme/taken");
    runner.assertFailure(
        "repo import " + createRepository("other") + " --name acme/taken",
        1,
        "already exists with different refs");
    assertReplicaMatches("acme/taken", original);
  }

  @Test
  void namesWhatItOmitsAndSavesADetachedHead() throws Exception {
    Path work = createRepository("work");
    runGit(work, "branch truncated");
    runGit(work, "pack-refs --all");
    runGit(work, "checkout --detach");
    commitRandomFile(work, "detached", 10);
    runGit(work, "symbolic-ref refs/heads/alias refs/heads/trunk");
    String detachedId = runGit(work, "rev-parse HEAD");
    Files.writeString(
        Files.createDirectories(work.resolve(".git/hooks")).resolve("pre-receive"), "exit 0");
    Files.writeString(
        Files.createDirectories(work.resolve(".git/lfs/objects")).resolve("object"), "content");
    Files.writeString(work.resolve(".git/refs/heads/corrupt"), "not an object id");
    Files.createFile(work.resolve(".git/refs/heads/truncated"));
    Files.writeString(work.resolve(".git/refs/heads/trunk (copy)"), detachedId);

    CommandRunner.Result result =
        runner.runCommand("repo import " + work + " --name acme/omissions");

    assertThat(result.standardError())
        .contains(
            "hooks/pre-receive",
            "LFS objects",
            "symbolic ref refs/heads/alias",
            "refs/heads/corrupt is not imported",
            "refs/heads/truncated is imported with its older value",
            "refs/heads/trunk (copy) is not imported",
            "HEAD is detached");
    assertThat(result.exitStatus()).isZero();
    assertThat(runGit(getReplicaPath("acme/omissions"), "rev-parse refs/imported/detached-head"))
        .isEqualTo(detachedId);
  }

  @Test
  void refusesUnsupportedRepositoriesAndImportsTheOthers() throws Exception {
    Path work = createRepository("mixed/complete");
    commitRandomFile(work, "second", 10);
    runGit(directory, "clone --bare --depth=1 " + work.toUri() + " mixed/truncated.git");
    runGit(directory, "init --bare --object-format=sha256 mixed/modern.git");
    Files.createDirectory(directory.resolve("mixed/damaged.git"));
    Files.writeString(
        createRepository("mixed/extended").resolve(".git/config"),
        "[core]\nrepositoryformatversion = 1\n[extensions]\nfuture = true\n");

    CommandRunner.Result result = runner.runCommand("repo import " + directory);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.standardError())
        .contains(
            "history is shallow",
            "extension future is not supported",
            "SHA-256",
            "damaged.git is not a git repository");
    assertThat(runner.runJson("repo list --prefix mixed/").findValuesAsText("name"))
        .containsExactly("mixed/complete");
  }

  @Test
  void importsALinkedWorkTreeWithItsOwnHead() throws Exception {
    runScript(
        createRepository("primary"),
        """
        git worktree add -b feature ../linked
        git update-ref refs/bisect/bad HEAD
        git -C ../linked update-ref refs/worktree/own HEAD
        """);
    runner.runJson("repo import " + directory.resolve("linked") + " --name acme/linked");
    assertReplicaMatches("acme/linked", directory.resolve("linked"));
  }

  /** Git before 2.45 has no reftables, so JGit converts a clone that stands in for each stack. */
  @Test
  void importsALinkedWorkTreeWithReftables() throws Exception {
    Path primary = createRepository("primary");
    runScript(primary, "git worktree add -b feature ../linked; git clone --bare ../linked ../own");
    String expectedRefs = runGit(primary, "for-each-ref");
    for (Path gitDirectory : List.of(primary.resolve(".git"), directory.resolve("own"))) {
      try (FileRepository repository = new FileRepository(gitDirectory.toFile())) {
        repository.convertRefStorage("reftable", false, false);
      }
    }
    runScript(directory, "mv own/reftable own/HEAD primary/.git/worktrees/linked/");

    runner.runJson("repo import " + directory.resolve("linked") + " --name acme/reftable");

    Path replica = getReplicaPath("acme/reftable");
    assertThat(runGit(replica, "for-each-ref")).isEqualTo(expectedRefs);
    assertThat(runGit(replica, "symbolic-ref HEAD")).contains("refs/heads/feature");
  }

  @Test
  void resumesAStagedImportThatExceedsThePushLimit() throws Exception {
    Path work = createRepository("large");
    for (int index = 0; index < 12; index++) {
      commitRandomFile(work, "file-" + index, 200_000);
    }
    String blobId = runGit(work, "rev-parse HEAD:file-11").strip();
    Path blobFile =
        work.resolve(".git/objects/" + blobId.substring(0, 2) + "/" + blobId.substring(2));
    Path hiddenFile = Files.move(blobFile, directory.resolve("hidden"));
    String command = "repo import " + work + " --name acme/large --stage-size 512KiB";
    runner.assertFailure(command, 1, blobId);
    assertThat(runGit(getReplicaPath("acme/large"), "for-each-ref"))
        .contains("refs/import-checkpoints/")
        .doesNotContain("refs/heads/");

    Files.move(hiddenFile, blobFile);

    assertThat(runner.runJson(command).get(0).get("sentBytes").asLong())
        .isBetween(200_000L, 700_000L);
    assertReplicaMatches("acme/large", work);
  }

  @Test
  void splitsAFirstPushThatExceedsALimit() throws Exception {
    Path work = createLargeRepository();

    runner.runJson("repo import " + work + " --name acme/split");

    assertReplicaMatches("acme/split", work);
  }

  @Test
  void plansStagesByTheSizeOfAlternatesToo() throws Exception {
    runGit(createLargeRepository(), "clone --bare --shared . ../fork.git");
    Path fork = directory.resolve("fork.git");

    JsonNode results =
        runner.runJson("repo import " + fork + " --name acme/fork --stage-size 512KiB");

    assertThat(results.at("/0/sentBytes").asLong()).as("no push is repeated").isLessThan(2_000_000);
    assertReplicaMatches("acme/fork", fork);
  }

  /** Git wrote the table. Its index has two top-level blocks, and JGit searches only the first. */
  @Test
  void importsAUtf8NameFromALargeReftable() throws Exception {
    Path source = Files.createDirectory(directory.resolve("source.git"));
    Files.write(
        directory.resolve("source.tar.gz"),
        Resources.toByteArray(Resources.getResource(getClass(), "large-reftable.tar.gz")));
    runScript(source, "tar --no-same-owner -xzf ../source.tar.gz");

    runner.runJson("repo import " + source + " --name acme/large-reftable");

    assertThat(runGit(directory, "ls-remote " + formatAuthorizedUrl("acme/large-reftable")))
        .contains("refs/tags/café\n");
  }

  /** Returns a history of 1.6 MB, which exceeds gateway.maxPushSize. */
  private Path createLargeRepository() throws Exception {
    Path work = createRepository("large");
    for (int index = 0; index < 8; index++) {
      commitRandomFile(work, "file-" + index, 200_000);
    }
    return work;
  }

  @Test
  void importsARepositoryInsideABareOneOrNamesIt() throws Exception {
    createRepository("source");
    runGit(directory, "init --bare hosted/team");
    runGit(directory, "clone --bare source hosted/team/tools.git");
    runGit(directory, "clone source hosted/checkout.git");

    assertThat(
            runner
                .runJson("repo import " + directory.resolve("hosted") + " --name nested")
                .findValuesAsText("name"))
        .containsExactly("nested/checkout", "nested/team", "nested/team/tools");
    assertThat(
            runner
                .runCommand("repo import --dry-run " + directory.resolve("hosted/team"))
                .standardError())
        .contains("tools.git is inside the repository");
  }

  @Test
  void warnsOfAnLfsPointerThatOnlyTheHistoryHas() throws Exception {
    Path work = createRepository("work");
    Files.writeString(
        work.resolve("model.bin"),
        "version https://git-lfs.github.com/spec/v1\noid sha256:" + "a".repeat(64) + "\nsize 8\n");
    runScript(work, "git add -A; git commit -m add; git rm model.bin; git commit -m remove");

    assertThat(runner.runJson("repo import " + work + " --name acme/lfs").toString())
        .contains("LFS pointers, such as model.bin");
    runGit(work, "gc");
    assertThat(runner.runJson("repo import " + work + " --name acme/packed-lfs").toString())
        .contains("LFS pointers, such as model.bin");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          empty-tree => git branch pages $(git commit-tree -m root $(git hash-object -t tree /dev/null))
          gerrit => git update-ref refs/meta/config HEAD; git symbolic-ref HEAD refs/meta/config
          linked-head => git branch other; git pack-refs --all; ln -sf refs/heads/other HEAD
          head-without-space => git branch other; echo ref:refs/heads/other >HEAD
          latin-1 => git branch $(printf 'a\\377'); git pack-refs --all; git branch $(printf 'b\\377')
          unsorted => git branch a; git pack-refs --all; grep -v '#' packed-refs | tac >p; mv p packed-refs
          index-version-1 => git -c pack.indexVersion=1 repack -ad
          quoted-alternate => mv objects ../shared; mkdir -p objects/info; echo '"../../shared"' >objects/info/alternates
          """)
  void importsALayoutThatGitAccepts(String name, String script) throws Exception {
    Path gitDirectory = createRepository("work").resolve(".git");
    runScript(gitDirectory, script);

    runner.runJson("repo import " + gitDirectory + " --name layout/" + name + " --dry-run");
    JsonNode results = runner.runJson("repo import " + gitDirectory + " --name layout/" + name);

    assertThat(results.at("/0/warnings")).isEmpty();
    String listRefs = "git for-each-ref | od -c; git symbolic-ref HEAD";
    assertThat(runScript(getReplicaPath("layout/" + name), listRefs))
        .isEqualTo(runScript(gitDirectory, listRefs));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          branch-at-tag => must point at a commit => git tag -am t v1; git rev-parse v1 >refs/heads/release
          directory-and-file => is a directory of => git tag v1; echo $(git rev-parse HEAD) refs/tags/v1/fix >packed-refs
          missing-blob => Missing => rm -f objects/$(git rev-parse HEAD:work | sed 's,..,&/,')
          wrong-type => malformed tag => printf 'object %s\\ntype commit\\ntag x' $(git rev-parse HEAD) | git hash-object -t tag -w --literally --stdin >refs/tags/x
          """)
  void dryRunRefusesWhatTheImportRefuses(String name, String expectedError, String script)
      throws Exception {
    Path gitDirectory = createRepository("work").resolve(".git");
    runScript(gitDirectory, script);
    String command = "repo import " + gitDirectory + " --name refused/" + name;

    runner.assertFailure(command + " --dry-run", 1, expectedError);
    assertThat(runner.runJson("repo list --prefix refused/" + name)).isEmpty();
    runner.assertFailure(command, 1, expectedError);
  }

  @Test
  void dryRunRefusesANameThatIsInUse() throws Exception {
    runner.runJson("repo import " + createRepository("first") + " --name used/repository");
    runner.runJson("volume create used/volume --size 1MiB");
    String command = "repo import --dry-run " + createRepository("second") + " --name ";

    runner.assertFailure(command + "used/repository", 1, "already exists with different refs");
    runner.assertFailure(command + "USED/repository", 1, "case-insensitively");
    runner.assertFailure(command + "used/volume", 1, "volume");
    runner.assertFailure(command + "unused --namespace absent", 1, "absent");
  }

  @Test
  void setHeadRefusesAMissingBranchUnlessForced() throws Exception {
    runner.runJson("repo import " + createRepository("work") + " --name acme/head");

    runner.assertFailure("repo set-head acme/head turnk", 1, "does not exist");
    runner.runJson("repo set-head acme/head future --force");

    assertThat(runGit(getReplicaPath("acme/head"), "symbolic-ref HEAD")).contains("future");
  }

  @Test
  void nameMapFindsCompanionsBelowASymbolicLink() throws Exception {
    createRepository("work");
    runScript(
        directory,
        """
        for path in root/one shard/two shard/two.wiki shard/two.design; do git clone --bare work $path.git; done
        ln -s ../shard root/linked; echo linked/two linked/web >names
        """);

    JsonNode results =
        runner.runJson("repo import %s/root --name-map %s/names".formatted(directory, directory));

    assertThat(results.findValuesAsText("name"))
        .containsExactly("linked/web", "linked/web.wiki", "linked/web.design");
  }

  @Test
  void skipsASymbolicLinkToAnotherSource() throws Exception {
    createRepository("work");
    runScript(directory, "git clone --bare work root/web.git; ln -s web.git root/old-web.git");

    JsonNode results = runner.runJson("repo import " + directory + "/root --name alias --finalize");

    assertThat(results.findValuesAsText("name")).containsExactly("alias/web");
  }

  @Test
  void reportsAnUnreadableDirectoryAndImportsTheOthers() throws Exception {
    createRepository("root/readable");
    runScript(
        directory,
        "mkdir root/damaged; touch root/damaged/HEAD; ln -s objects root/damaged/objects");

    CommandRunner.Result result =
        runner.runCommand("repo import " + directory + "/root --name partial");

    assertThat(result.exitStatus()).isOne();
    assertThat(result.standardError()).contains("cannot import partial/damaged");
    assertThat(runner.runJson("repo list --prefix partial/").findValuesAsText("name"))
        .containsExactly("partial/readable");
  }

  @Test
  void nameMapSelectsAndNamesRepositories() throws Exception {
    createRepository("work");
    runScript(
        directory,
        "for path in 6b/86/6b86 6b/86/6b86.wiki 'with space' unlisted; do git clone --bare work \"root/@hashed/$path.git\"; done");
    Path file = directory.resolve("names");
    String command = "repo import " + directory.resolve("root") + " --name-map " + file;
    Files.writeString(
        file,
        "\uFEFF@hashed/6b/86/6b86\tmapped/web\r\n\r\n# comment\r\n@hashed/with space.git  mapped/api");

    CommandRunner.Result result = runner.runCommand(command + " --json");

    assertThat(result.exitStatus()).isZero();
    assertThat(result.parseJson().findValuesAsText("name"))
        .containsExactly("mapped/web", "mapped/web.wiki", "mapped/api");
    assertThat(result.standardError()).contains("unlisted.git is not in");
    for (var invalidFile :
        Map.of(
                "\nonly-a-path", ":2: expected a path",
                "a x\na.git y", "listed twice",
                "../work x", "is not below",
                "absent.git x", "is not a git repository",
                "# empty", "has no entries")
            .entrySet()) {
      Files.writeString(file, invalidFile.getKey());
      CommandRunner.Result failure = runner.runCommand(command);
      assertThat(failure.exitStatus()).isEqualTo(1);
      assertThat(failure.standardError()).contains(invalidFile.getValue());
    }
  }
}
