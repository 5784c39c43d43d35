package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore finds and accepts the export of every live repository. */
final class BackupRestoreTest extends ImportTestBase {
  private String prefix = "";
  private Path backup = Path.of("");

  @BeforeEach
  void selectPaths() {
    prefix = directory.getFileName() + "/";
    backup = directory.resolve("backup");
  }

  @Test
  void keepsARenamedExportThatCannotBeMoved() throws Exception {
    Path blocked = importRepository("blocked");
    Path moved = importRepository("moved");
    exportAll("");
    renameRepository("blocked", "file/blocked");
    renameRepository("moved", "new/moved");
    Files.createFile(backup.resolve(prefix + "file"));

    assertThat(runner.runCommand("repo export --to " + backup).exitStatus()).isOne();

    assertExportMatches("blocked", blocked);
    assertExportMatches("new/moved", moved);
  }

  @Test
  void exchangesTheNamesOfTwoExports() throws Exception {
    Path left = importRepository("left");
    Path right = importRepository("right");
    exportAll("");
    renameRepository("left", "spare");
    renameRepository("right", "left");
    renameRepository("spare", "right");

    runner.runJson("repo export %sleft --to %s".formatted(prefix, backup));

    assertExportMatches("right", left);
    assertExportMatches("left", right);
    assertThat(backup.resolve("@mover-export/archive")).isEmptyDirectory();
  }

  @Test
  void completesARenameThatWasInterruptedBeforeItsMarker() throws Exception {
    Path source = importRepository("before");
    exportAll("");
    renameRepository("before", "after");
    runScript(
        backup.resolve(prefix),
        "mv before.git after.git; cd after.git; sed s/before/after/ mover-export.json >mover-export.next.json");

    exportAll("");

    assertExportMatches("after", source);
  }

  @Test
  void keepsEveryBundleAcrossTwoRenames() throws Exception {
    Path source = importRepository("first");
    exportAll("--format bundle");
    renameRepository("first", "second");
    exportAll(prefix + "second --format bundle");
    exportAll("--format bundle");
    pushCommit(source, "second");
    exportAll("--format bundle");
    renameRepository("second", "third");

    exportAll("--format bundle");

    assertThat(runScript(backup.resolve(prefix + "third@bundles"), "ls *.bundle"))
        .isEqualTo("000001.bundle\n000002.bundle\n");
    assertThat(backup.resolve("@mover-export/archive")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archivesTheExportOfAFormerOwnerInAnotherCase(boolean selectsByName) throws Exception {
    importRepository("Web");
    exportAll("");
    renameRepository("Web", "deleted");
    runner.runJson("repo delete " + prefix + "deleted");
    Path source = importRepository("web");

    exportAll(selectsByName ? prefix + "web" : "");

    assertThat(restoreBackup(backup.resolve(prefix))).containsExactly("web");
    assertExportMatches("web", source);
  }

  @Test
  void keepsTheExportsThatANewClusterHasNotYetRestored() throws Exception {
    Path started = importRepository("started");
    Path unstarted = importRepository("unstarted");
    exportAll("--prefix " + prefix);
    // The exports get ids and names that this cluster has never had.
    runScript(
        backup.resolve(prefix),
        """
        digit=1
        for name in started unstarted; do
          mv $name.git old-$name.git
          sed -i -E "s|/$name|/old-$name|; s|(.id.:.)[0-9a-f]{32}|\\1$(printf %032d $digit)|" old-$name.git/mover-export.json
          digit=2
        done
        """);
    runner.runJson("repo create " + prefix + "old-started");

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertThat(runner.runCommand("repo export --prune --to " + backup).exitStatus()).isOne();
      assertExportMatches("old-started", started);
      assertExportMatches("old-unstarted", unstarted);
    }

    runner.runJson(
        "repo import %s --name %sold-started"
            .formatted(backup.resolve(prefix + "old-started.git"), prefix));
    pushCommit(started, "old-started");
    exportAll("--prune");
    assertExportMatches("old-started", started);
    assertExportMatches("old-unstarted", unstarted);
  }

  @Test
  void keepsARestoredExportUntilItsSuccessorIsComplete() throws Exception {
    Path selected = importRepository("selected");
    Path other = importRepository("other");
    exportAll("--prefix " + prefix);
    // The exports get ids that this cluster has never had, as after a restore.
    runScript(
        backup.resolve(prefix),
        """
        digit=1
        for name in selected other; do
          sed -i -E "s|(.id.:.)[0-9a-f]{32}|\\1$(printf %032d $digit)|" $name.git/mover-export.json
          digit=2
        done
        """);
    pushCommit(selected, "selected");

    exportAll(prefix + "selected");

    assertExportMatches("selected", selected);
    assertExportMatches("other", other);
    try (ImportProxy proxy = new ImportProxy(getGatewayUrl())) {
      proxy.replaceInResponses("/" + prefix + "other.git/git-upload-pack", "PACK", "XXXX");
      String command =
          "repo export %sother --to %s --url %s".formatted(prefix, backup, proxy.getUrl());
      assertThat(runner.runCommand(command).exitStatus()).isOne();
    }
    assertExportMatches("other", other);
    pushCommit(other, "other");
    assertThat(runner.runJson("repo export --to " + backup).findValuesAsText("status"))
        .containsOnlyOnce("ARCHIVED")
        .doesNotContain("OBSOLETE");
    assertExportMatches("other", other);
    assertThat(restoreBackup(backup.resolve(prefix))).containsExactly("other", "selected");
  }

  @Test
  void prunesADirectoryWhoseRepositoriesAreAllDeleted() throws Exception {
    importRepository("web");
    exportAll(prefix + "web");
    runner.runJson("repo delete " + prefix + "web");

    exportAll("--prune");

    assertThat(backup.resolve(prefix + "web.git")).doesNotExist();
  }

  @Test
  void updatesAnEmptySuccessorBeforeItReplacesARestoredExport() throws Exception {
    Path source = createExportOfAnotherCluster("web");
    runner.runJson("repo create " + prefix + "restoring");
    exportAll(prefix + "restoring");
    runner.runJson("repo import %1$s/%2$sweb.git --name %2$srestoring".formatted(backup, prefix));
    renameRepository("restoring", "web");
    importRepository("other");

    exportAll(prefix + "other");

    assertExportMatches("web", source);
  }

  @Test
  void repeatsARestoreAfterAnExportHasReplacedItsSource() throws Exception {
    Path source = createExportOfAnotherCluster("web");
    String command = "repo import %1$s/%2$sweb.git --name %2$sweb".formatted(backup, prefix);
    runner.runJson(command);
    exportAll(prefix + "web");
    pushCommit(source, "web");

    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("UNCHANGED");

    assertReplicaMatches(prefix + "web", source);
  }

  @Test
  void repeatedRestoreKeepsRefsThatChangedBeforeAndAfterTheExport() throws Exception {
    Path source = createExportOfAnotherCluster("web");
    String command = "repo import %1$s/%2$sweb.git --name %2$sweb".formatted(backup, prefix);
    String url = formatAuthorizedUrl(prefix + "web");
    runner.runJson(command);
    pushCommit(source, "web");
    runScript(source, "git tag -m deleted deleted; git push " + url + " deleted");
    exportAll(prefix + "web");
    commitRandomFile(source, "later", 10);
    runScript(source, "git tag -d deleted; git push " + url + " trunk :refs/tags/deleted");

    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("UNCHANGED");
    assertThat(runner.runJson(command).at("/0/status").asText()).isEqualTo("UNCHANGED");
    assertReplicaMatches(prefix + "web", source);

    // The export gets a commit that mover lacks, as after a recovery.
    runScript(
        backup.resolve(prefix + "web.git"),
        "git branch -f trunk $(git commit-tree -p trunk -m lost 'trunk^{tree}')");
    runner.assertFailure(command, 1, "refs/heads/trunk changed in both");
  }

  @Test
  void exportsARepositoryThatOnlyTheListingCallsDeleted() throws Exception {
    Path source = importRepository("restored");
    exportAll("");
    pushCommit(source, "restored");

    try (ImportProxy proxy = new ImportProxy(getGatewayUrl())) {
      proxy.replaceInResponses("/api/v1/repositories", "\"closed\":false", "\"closed\":true");
      exportAll("--prune --url " + proxy.getUrl());
    }

    assertExportMatches("restored", source);
  }

  @Test
  void indexesAPackThatAKilledExportHasLeft() throws Exception {
    Path source = importRepository("killed");
    exportAll("");
    pushCommit(source, "killed");
    runScript(directory, "cp -a backup completed");
    runner.runJson("repo export %skilled --to %s/completed".formatted(prefix, directory));
    String packDirectory = prefix + "killed.git/objects/pack";
    runScript(
        directory, "cp -f completed/%s/*.pack backup/%s".formatted(packDirectory, packDirectory));

    exportAll("");

    assertExportMatches("killed", source);
  }

  @Test
  void restoresExportsBelowASymbolicLink() throws Exception {
    importRepository("direct");
    importRepository("linked/web");
    Files.createSymbolicLink(
        Files.createDirectories(backup.resolve(prefix)).resolve("linked"),
        Files.createDirectory(directory.resolve("elsewhere")));
    exportAll("--prefix " + prefix);
    exportAll("--format bundle --prefix " + prefix);
    String unbundle = "repo unbundle %s --to %s/unbundled".formatted(backup, directory);

    assertThat(runner.runJson(unbundle)).hasSize(2);
    assertThat(restoreBackup(backup.resolve(prefix))).containsExactly("direct", "linked/web");

    Files.delete(backup.resolve(prefix + "direct@bundles/mover-export.json"));
    CommandRunner.Result result = runner.runCommand(unbundle);
    assertThat(result.exitStatus()).isOne();
    assertThat(result.standardError()).contains("direct@bundles lacks");
  }

  @Test
  void restoresAHeadThatIsNotUtf8AndAnUnknownTreeMode() throws Exception {
    runner.runJson("repo create " + prefix + "unusual");
    runScript(
        createRepository("work"),
        """
        blob=$(git rev-parse HEAD:work | sed 's/../\\\\x&/g')
        tree=$(printf "644 a\\0${blob}0000100664 b\\0$blob" | git hash-object -w --literally -t tree --stdin)
        git push URL $(git commit-tree -m unusual $tree):refs/heads/$(printf 'caf\\351')
        """
            .replace("URL", formatAuthorizedUrl(prefix + "unusual")));
    exportAll("");

    assertThat(restoreBackup(backup.resolve(prefix))).containsExactly("unusual");

    String listRefs = "git ls-remote --symref %s | od -c";
    assertThat(
            runScript(
                directory, listRefs.formatted(formatAuthorizedUrl("copy-" + prefix + "unusual"))))
        .isEqualTo(
            runScript(directory, listRefs.formatted(formatAuthorizedUrl(prefix + "unusual"))));
  }

  @Test
  void restoresNamesThatResembleAGitDirectory() throws Exception {
    importRepository("HEAD/x");
    importRepository("objects/y");
    exportAll("");

    assertThat(restoreBackup(backup.resolve(prefix))).containsExactly("HEAD/x", "objects/y");
  }

  @Test
  void restoresANameThatResemblesTheMirrorOfAHooksDirectory() throws Exception {
    importRepository(".mover-parent/x");
    importRepository("y");
    exportAll("");

    assertThat(restoreBackup(backup.resolve(prefix))).containsExactly(".mover-parent/x", "y");
  }

  @Test
  void restoresANameOfTheMaximumLength() throws Exception {
    String name = "n".repeat(255);
    Path source = createRepository("work");
    runner.runJson("repo import " + source + " --name " + name);
    exportAll(name + " --format bundle");
    runner.runJson("repo rename %s %slong".formatted(name, prefix));
    runner.runJson("repo unbundle %s --to %s/unbundled".formatted(backup, directory));

    runner.runJson("repo import " + directory.resolve("unbundled"));

    assertReplicaMatches(name, source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"echo project web", "echo author a; echo; yes | head -c 60M"})
  void restoresACommitThatJGitCannotParse(String remainderScript) throws Exception {
    runner.runJson("repo create " + prefix + "unusual");
    String commitId =
        runScript(
                createRepository("work"),
                "{ git log --format='tree %%T%%nparent %%H'; %s; } | git hash-object -w --literally -t commit --stdin"
                    .formatted(remainderScript))
            .strip();
    runGit(
        directory.resolve("work"),
        "push %s %s:refs/heads/trunk".formatted(formatAuthorizedUrl(prefix + "unusual"), commitId));
    exportAll("");

    restoreBackup(backup.resolve(prefix));

    assertThat(runGit(directory, "ls-remote " + formatAuthorizedUrl("copy-" + prefix + "unusual")))
        .contains(commitId);
  }

  @Test
  void olderExportRewindsNoRepository() throws Exception {
    Path source = importRepository("live");
    exportAll("");
    runScript(directory, "cp -a backup older");
    pushCommit(source, "live");
    exportAll("");
    String command = "repo import %s/%slive.git --name %s".formatted(backup, prefix, prefix);
    runner.runJson(command + "live");
    runner.runJson(command + "restored");
    runScript(directory, "rm -rf backup; mv older backup");

    runner.assertFailure(command + "live", 1, "already exists with different refs");
    runner.assertFailure(command + "restored", 1, "the export is older");

    assertReplicaMatches(prefix + "live", source);
    assertReplicaMatches(prefix + "restored", source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bare", "bundle"})
  void olderExportWithEveryObjectDeletesNoRef(String format) throws Exception {
    Path source = importRepository("live");
    String options = prefix + "live --format " + format;
    exportAll(options);
    runScript(directory, "cp -a backup older");
    runScript(source, "git tag v1; git push " + formatAuthorizedUrl(prefix + "live") + " v1");
    exportAll(options);
    String command =
        "repo import %s/%slive.git --name %srestored".formatted(backup, prefix, prefix);
    Callable<CommandRunner.Result> restore =
        () -> {
          if (format.equals("bundle")) {
            runner.runJson("repo unbundle %s --to %s".formatted(backup, backup));
          }
          return runner.runCommand(command);
        };
    assertThat(restore.call().exitStatus()).isZero();
    runScript(directory, "rm -rf backup; mv older backup");

    assertThat(restore.call().standardError()).contains("the export is older");

    assertReplicaMatches(prefix + "restored", source);
  }

  @Test
  void newBundleChainIsNewerThanALongerOne() throws Exception {
    Path source = importRepository("live");
    String options = prefix + "live --format bundle";
    String push = "git tag %s; git push --tags " + formatAuthorizedUrl(prefix + "live");
    exportAll(options);
    runScript(source, push.formatted("v1"));
    exportAll(options);
    runScript(directory, "mv backup older");
    runScript(source, push.formatted("v2"));
    exportAll(options);
    Path restore = directory.resolve("restore");
    String unbundle = "repo unbundle %s --to " + restore;
    String command =
        "repo import %s/%slive.git --name %srestored".formatted(restore, prefix, prefix);

    for (Path chain : List.of(directory.resolve("older"), backup)) {
      runner.runJson(unbundle.formatted(chain));
      runner.runJson(command);
      runScript(directory, "rm -rf restore");
    }
    runner.runJson(unbundle.formatted(directory.resolve("older")));
    runner.assertFailure(command, 1, "the export is older");

    assertReplicaMatches(prefix + "restored", source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "mover-export.switch/current"})
  void restoresTheHeadOfAnExportThatWasInterruptedBeforeWritingIt(String blockedLink)
      throws Exception {
    Path source = importRepository("head");
    exportAll("");
    runScript(source, "git branch -m next");
    runner.runJson("repo import %s --name %shead".formatted(source, prefix));
    Path export = backup.resolve(prefix + "head.git");
    // The replacement of HEAD fails as in a kill before it, with and without symbolic links.
    try (ImportProxy proxy = new ImportProxy(getGatewayUrl())) {
      proxy.runBeforeResponses(
          "/" + prefix + "head.git/git-upload-pack",
          () ->
              runScript(
                  export,
                  "[ -d HEAD ] || { mv HEAD ../HEAD; mkdir -p HEAD " + blockedLink + "; }"));
      assertThat(
              runner
                  .runCommand("repo export --to " + backup + " --url " + proxy.getUrl())
                  .exitStatus())
          .isOne();
    }
    runScript(export, "rmdir HEAD; mv ../HEAD HEAD");

    restoreBackup(backup.resolve(prefix));

    // With symbolic links, the failure precedes the switch of both the refs and HEAD.
    runGit(source, blockedLink.isEmpty() ? "branch -M trunk" : "branch -M next");
    assertReplicaMatches("copy-" + prefix + "head", source);
    exportAll("");
    assertThat(runGit(export, "symbolic-ref HEAD")).contains("next");
  }

  @Test
  void mirrorsAnExportThatWasRewrittenAndPruned() throws Exception {
    Path source = importRepository("rewritten");
    exportAll("");
    restoreBackup(backup.resolve(prefix));
    runGit(source, "commit --amend -m amended");
    runGit(source, "push --force " + formatAuthorizedUrl(prefix + "rewritten") + " trunk");
    exportAll("");
    runGit(backup.resolve(prefix + "rewritten.git"), "gc --prune=now");

    restoreBackup(backup.resolve(prefix));

    assertReplicaMatches("copy-" + prefix + "rewritten", source);
  }

  @Test
  void unbundleIgnoresALinkToAnOlderBackup() throws Exception {
    Path source = importRepository("web");
    exportAll("--format bundle --prefix " + prefix);
    runScript(directory, "cp -a backup older; ln -s ../older backup/a-previous");
    pushCommit(source, "web");
    exportAll("--format bundle --prefix " + prefix);

    runner.runJson("repo unbundle %s --to %s".formatted(backup, backup));

    assertExportMatches("web", source);
  }

  @Test
  void keepsBothExportsOfARepositoryThatIsNotSelected() throws Exception {
    Path source = importRepository("web");
    exportAll(prefix + "web");
    runScript(directory, "cp -a backup/%sweb.git .".formatted(prefix));
    renameRepository("web", "site");
    pushCommit(source, "site");
    exportAll(prefix + "site");
    // Version 0.2.0 left the export of the former name, and a git gc makes it look newer.
    runScript(directory, "touch -d tomorrow web.git; mv web.git backup/" + prefix);
    importRepository("other");

    exportAll(prefix + "other");

    assertExportMatches("site", source);
    exportAll("");
    assertThat(restoreBackup(backup.resolve(prefix))).containsExactly("other", "site");
  }

  @Test
  void duplicateExportDoesNotBlockTheNewOwnerOfItsName() throws Exception {
    Path source = importRepository("web");
    exportAll(prefix + "web");
    runScript(directory, "cp -a backup/%sweb.git .".formatted(prefix));
    renameRepository("web", "site");
    pushCommit(source, "site");
    exportAll(prefix + "site");
    runScript(directory, "touch -d tomorrow web.git; mv web.git backup/" + prefix);
    Path newOwner = createRepository("sources/new-web");
    runner.runJson("repo import %s --name %sweb".formatted(newOwner, prefix));

    exportAll(prefix + "web");

    assertExportMatches("web", newOwner);
    assertExportMatches("site", source);
  }

  @ParameterizedTest
  @ValueSource(strings = {"third", "web"})
  void duplicateExportsOfATwiceRenamedRepositoryFreeTheFormerName(String currentName)
      throws Exception {
    Path source = importRepository("web");
    exportAll(prefix + "web");
    runScript(directory, "cp -a backup/%sweb.git .".formatted(prefix));
    renameRepository("web", "site");
    pushCommit(source, "site");
    exportAll(prefix + "site");
    runScript(directory, "touch -d tomorrow web.git; mv web.git backup/" + prefix);
    renameRepository("site", currentName);
    Path newOwner = createRepository("sources/new-site");
    runner.runJson("repo import %s --name %ssite".formatted(newOwner, prefix));

    exportAll(prefix + "site");

    assertExportMatches("site", newOwner);
    assertExportMatches(currentName, source);
  }

  private Path importRepository(String name) throws Exception {
    Path source = createRepository("sources/" + name);
    runner.runJson("repo import %s --name %s%s".formatted(source, prefix, name));
    return source;
  }

  /** Leaves an export whose name is free, and whose id this cluster has never had. */
  private Path createExportOfAnotherCluster(String name) throws Exception {
    Path source = importRepository(name);
    exportAll(prefix + name);
    renameRepository(name, name + "-original");
    runScript(
        backup.resolve(prefix + name + ".git"),
        "sed -i -E \"s|(.id.:.)[0-9a-f]{32}|\\1$(printf %032d 1)|\" mover-export.json");
    return source;
  }

  private void pushCommit(Path source, String name) throws Exception {
    commitRandomFile(source, "pushed", 10);
    runGit(source, "push " + formatAuthorizedUrl(prefix + name) + " trunk");
  }

  private void renameRepository(String name, String newName) throws IOException {
    runner.runJson("repo rename %s%s %s%s".formatted(prefix, name, prefix, newName));
  }

  private void exportAll(String options) throws IOException {
    runner.runJson("repo export --to " + backup + " " + options);
  }

  /** Returns the names of the restored repositories, without their prefix. */
  private List<String> restoreBackup(Path path) throws IOException {
    String copyPrefix = "copy-" + directory.getFileName();
    return runner
        .runJson("repo import " + path + " --name " + copyPrefix)
        .findValuesAsText("name")
        .stream()
        .map(name -> name.substring(copyPrefix.length() + 1))
        .toList();
  }

  private void assertExportMatches(String name, Path source) throws Exception {
    Path export = backup.resolve(prefix + name + ".git");
    assertThat(export).isDirectory();
    assertThat(runGit(export, "for-each-ref")).isEqualTo(runGit(source, "for-each-ref"));
    runGit(export, "fsck --full");
  }
}
