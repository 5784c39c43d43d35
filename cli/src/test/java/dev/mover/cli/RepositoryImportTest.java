package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.mover.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports repositories made by stock git and compares the stored replica using stock git. */
final class RepositoryImportTest {
  @TempDir static Path clusterDirectory;
  private static CommandRunner runner;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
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

    CommandRunner.Result result =
        runner.runCommand("repo import " + work + " --name acme/omissions");

    assertThat(result.standardError())
        .contains(
            "hooks/pre-receive",
            "LFS objects",
            "symbolic ref refs/heads/alias",
            "refs/heads/corrupt is not imported",
            "refs/heads/truncated is imported with its older value",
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
    runGit(createRepository("primary"), "worktree add -b feature ../linked");
    runner.runJson("repo import " + directory.resolve("linked") + " --name acme/linked");
    assertReplicaMatches("acme/linked", directory.resolve("linked"));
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
    ProcessBuilder builder =
        new ProcessBuilder(
            Splitter.on(' ')
                .splitToList(
                    "git -c user.name=test -c user.email=test@example.invalid " + arguments));
    builder
        .environment()
        .putAll(Map.of("GIT_CONFIG_GLOBAL", "/dev/null", "GIT_CONFIG_NOSYSTEM", "1"));
    Process process =
        builder.directory(workingDirectory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as("git %s: %s", arguments, output).isZero();
    return output;
  }
}
