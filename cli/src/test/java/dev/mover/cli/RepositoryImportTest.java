package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jgit.internal.storage.file.FileRepository;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports repositories made by stock git and compares the stored replica using stock git. */
final class RepositoryImportTest {
  @TempDir static Path clusterDirectory;
  private static CommandRunner runner;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    JGitEnvironment.isolateConfiguration();
    runner = new CommandRunner(clusterDirectory);
    runner.runJson(
        "cluster up --namespaces 1 --gateways 1 --replicas 1 --set gateway.maxPushSize=1MiB");
  }

  @AfterAll
  static void killCluster() throws IOException {
    LocalCluster.open(clusterDirectory).kill();
  }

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
  void repeatSendsOnlyUpdatesRewindsDeletionsAndHead() throws Exception {
    Path work = createRepository("work");
    commitRandomFile(work, "large", 300_000);
    runScript(work, "git branch rewound; git branch swapped; git tag deleted");
    String command = "repo import " + work + " --name live/incremental";
    runner.runJson(command);
    runScript(
        work,
        """
        git branch -f rewound HEAD~; git branch -m swapped swapped/below; git tag -d deleted
        git checkout -b next; git commit --allow-empty -m next; git branch -D trunk
        """);

    assertThat(runner.runJson(command).at("/0/sentBytes").asLong()).isBetween(1L, 2_000L);
    assertReplicaMatches("live/incremental", work);

    runGit(work, "update-ref -d refs/heads/next");
    runner.runJson(command);
    assertReplicaMatches("live/incremental", work);
    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("UNCHANGED");

    Files.writeString(work.resolve(".git/refs/heads/rewound"), "");
    assertThat(runner.runCommand(command).standardError()).contains("is corrupt in the source");
    assertThat(runGit(getReplicaPath("live/incremental"), "branch")).contains("rewound");
  }

  @Test
  void repeatKeepsAPushToMoverAndRefusesAConflict() throws Exception {
    Path work = createRepository("work");
    runScript(work, "git branch deleted; git clone . ../client");
    String command = "repo import " + work + " --name live/conflict";
    runner.runJson(command);
    Path client = directory.resolve("client");
    commitRandomFile(client, "accepted", 10);
    runGit(client, "push " + formatAuthorizedUrl("live/conflict") + " trunk :deleted");
    runGit(work, "tag later");

    assertThat(runner.runJson(command).at("/0/warnings/0").asText())
        .isEqualTo("changed in mover and kept: refs/heads/deleted, refs/heads/trunk");
    commitRandomFile(work, "conflicting", 10);
    runner.assertFailure(command + " --finalize", 1, "refs/heads/trunk changed in both");

    Path replica = getReplicaPath("live/conflict");
    assertThat(runGit(replica, "rev-parse trunk")).isEqualTo(runGit(client, "rev-parse trunk"));
    assertThat(runGit(replica, "for-each-ref")).contains("later").doesNotContain("deleted");
    commitRandomFile(work, "still-writable", 10);
  }

  @Test
  void adoptsADestinationWithoutABaselineOnlyByFastForward() throws Exception {
    Path work = createRepository("work");
    String command = "repo import " + work + " --name live/adopted --state-dir " + directory;
    runner.runJson(command + "/first");
    commitRandomFile(work, "second", 10);

    runner.assertFailure(command + "/second", 1, "--adopt");
    runner.runJson(command + "/second --adopt");
    assertReplicaMatches("live/adopted", work);
    runGit(work, "commit --amend -m rewritten");
    runner.assertFailure(command + "/third --adopt", 1, "does not contain its value");
  }

  @Test
  void finalStepImportsATransactionThatHasPassedTheFence() throws Exception {
    Path source = createServedRepository("reference-transaction");
    CompletableFuture<String> push = startSuspendedPush();
    String command = "repo import " + source + " --name live/in-flight --finalize";
    var finalStep =
        CompletableFuture.supplyAsync(
            () -> runner.runCommand(command + " --public-url https://git.example.invalid"),
            Thread::startVirtualThread);
    waitForFile("source.git/mover-import/block.*");
    assertThat(runPush("HEAD:refs/heads/other")).contains("briefly read-only", "status=1");

    Files.createFile(directory.resolve("resume"));

    assertThat(push.get()).contains("status=0");
    assertThat(finalStep.get().standardOutput()).contains("FINALIZED");
    assertThat(runGit(source, "log trunk")).contains("pushed");
    assertReplicaMatches("live/in-flight", source);
    assertThat(runPush("HEAD:refs/heads/other"))
        .contains("moved to https://git.example.invalid/live/in-flight.git", "status=1");
    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("FINALIZED");
    assertThat(runner.runCommand(command.replace("in-flight", "again")).standardError())
        .contains("has already moved");

    runGit(source, "-c core.hooksPath=/dev/null tag bypass trunk");
    assertThat(runner.runCommand(command).standardError()).contains("a writer bypasses its hooks");
    assertReplicaMatches("live/in-flight", source);
  }

  @Test
  void finalStepRefusesAPushThatHasPassedPreReceive() throws Exception {
    Path source = createServedRepository("pre-receive");
    CompletableFuture<String> push = startSuspendedPush();

    runner.runJson("repo import " + source + " --name live/late --finalize");
    Files.createFile(directory.resolve("resume"));

    assertThat(push.get()).contains("has moved to").doesNotContain("status=0");
    assertReplicaMatches("live/late", source);
  }

  @Test
  void expiredBlockAdmitsPushesAndCannotBeCommitted() throws Exception {
    Path source = createServedRepository("unused");
    Path lockFile = Files.createFile(source.resolve("refs/heads/stale.lock"));
    String command = "repo import " + source + " --name live/expired --finalize";
    assertThat(runner.runCommand(command + " --block-timeout 10ms").standardError())
        .contains("stale.lock was held");
    Path expiredBlock = Files.createFile(source.resolve("mover-import/block.killed.1"));
    assertThat(runPush("trunk")).contains("status=0");
    assertThat(expiredBlock).doesNotExist();

    var finalStep =
        CompletableFuture.supplyAsync(() -> runner.runCommand(command), Thread::startVirtualThread);
    waitForFile("source.git/mover-import/block.*");
    runScript(source, "rm mover-import/block.*");
    Files.delete(lockFile);

    assertThat(finalStep.get().standardError()).contains("the write block expired");
    assertThat(runPush("HEAD:refs/heads/other")).contains("status=0");
    runner.runJson(command);
    assertReplicaMatches("live/expired", source);
  }

  @Test
  void sharedHooksKeepWorkingForOtherRepositories() throws Exception {
    createRepository("work");
    runScript(
        directory,
        """
        mkdir shared
        printf '#!/bin/sh\\n. "$(dirname "$0")/policy"\\n' >shared/dispatch
        echo 'echo "ran $(basename "$0")"; ! grep forbidden' >shared/policy
        chmod +x shared/dispatch; ln -s dispatch shared/pre-receive
        for name in source other; do git clone --bare -c core.hooksPath=../shared work $name.git; done
        """);

    runner.runJson("repo import " + directory + "/source.git --name live/shared --finalize");

    assertThat(runPush("HEAD:refs/heads/allowed")).contains("has moved to", "status=1");
    String push = "git -C work push ../other.git HEAD:refs/heads/";
    assertThat(runScript(directory, push + "allowed")).contains("ran pre-receive");
    assertThat(runScript(directory, "! " + push + "forbidden")).contains("hook declined");
  }

  @Test
  void followImportsChangesAndNewRepositoriesUntilAllAreFinalized() throws Exception {
    Path first = createRepository("followed/first");
    String command =
        "repo import "
            + directory.resolve("followed")
            + " --name followed --state-dir "
            + directory.resolve("state");
    var follower =
        CompletableFuture.supplyAsync(
            () -> runner.runCommand(command + " --follow --interval 20ms"),
            Thread::startVirtualThread);
    waitForFile("state/*.json");
    commitRandomFile(first, "later", 10);
    Path second = Files.move(createRepository("second"), directory.resolve("followed/second"));

    for (Path source : List.of(first, second)) {
      waitUntil(
          "git ls-remote %s | grep $(git -C %s rev-parse HEAD)"
              .formatted(formatAuthorizedUrl("followed/" + source.getFileName()), source));
    }
    runner.runJson(command + " --finalize");

    assertThat(follower.get().exitStatus()).isZero();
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

  /** Creates source.git, whose hook waits for the file "resume", and a client one commit ahead. */
  private Path createServedRepository(String hookName) throws Exception {
    Path work = createRepository("work");
    runGit(directory, "clone --bare work source.git");
    commitRandomFile(work, "pushed", 10);
    Path source = directory.resolve("source.git");
    Files.writeString(
        Files.createDirectories(source.resolve("hooks")).resolve(hookName),
        """
        #!/bin/sh
        [ "${1:-prepared}" = prepared ] || exit 0
        touch ../suspended
        timeout 120 sh -c 'until [ -e ../resume ]; do sleep 0.02; done'
        """);
    runScript(source, "chmod +x hooks/" + hookName);
    return source;
  }

  private CompletableFuture<String> startSuspendedPush() throws Exception {
    CompletableFuture<String> push = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            push.complete(runPush("trunk"));
          } catch (Exception e) {
            push.completeExceptionally(e);
          }
        });
    waitForFile("suspended");
    return push;
  }

  private String runPush(String refspec) throws Exception {
    return runScript(
        directory, "set +e; git -C work push ../source.git " + refspec + "; echo status=$?");
  }

  private void waitForFile(String pattern) throws Exception {
    waitUntil("ls " + pattern);
  }

  private void waitUntil(String condition) throws Exception {
    runScript(
        directory,
        "until { " + condition + "; } &>/dev/null; do ((SECONDS < 60)); sleep 0.02; done");
  }

  private static String formatAuthorizedUrl(String name) throws IOException {
    JsonNode status = runner.runJson("cluster status");
    String token = runner.runJson("token create --scope write --resource *").get("token").asText();
    return status.at("/gatewayUrls/0").asText().replace("://", "://x:" + token + "@")
        + "/"
        + name
        + ".git";
  }

  private static void assertReplicaMatches(String name, Path source) throws Exception {
    Path replica = getReplicaPath(name);
    assertThat(runGit(replica, "for-each-ref")).isEqualTo(runGit(source, "for-each-ref"));
    assertThat(runGit(replica, "symbolic-ref HEAD")).isEqualTo(runGit(source, "symbolic-ref HEAD"));
    assertThat(replica.resolve("objects/info/alternates")).doesNotExist();
    runGit(replica, "fsck --full");
  }

  private static Path getReplicaPath(String name) throws IOException {
    return Path.of(runner.runJson("repo show " + name).at("/copies/0/replicas/0/path").asText());
  }

  private Path createRepository(String relativePath) throws Exception {
    runGit(directory, "init --initial-branch=trunk " + relativePath);
    Path work = directory.resolve(relativePath);
    commitRandomFile(work, work.getFileName().toString(), 100);
    return work;
  }

  private static void commitRandomFile(Path work, String fileName, int sizeBytes) throws Exception {
    byte[] content = new byte[sizeBytes];
    new Random(fileName.hashCode()).nextBytes(content);
    Files.write(work.resolve(fileName), content);
    runGit(work, "add " + fileName);
    runGit(work, "commit -m " + fileName);
  }

  private static String runGit(Path workingDirectory, String arguments) throws Exception {
    return runScript(workingDirectory, "git " + arguments);
  }

  private static String runScript(Path workingDirectory, String script) throws Exception {
    ProcessBuilder builder = new ProcessBuilder("bash", "-ec", script);
    builder
        .environment()
        .putAll(
            Map.of(
                "GIT_CONFIG_GLOBAL",
                "/dev/null",
                "GIT_CONFIG_NOSYSTEM",
                "1",
                "GIT_CONFIG_PARAMETERS",
                "'user.name=test' 'user.email=test@example.invalid'"));
    Process process =
        builder.directory(workingDirectory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("%s: %s", script, output).isZero();
    return output;
  }
}
