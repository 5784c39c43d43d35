package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only a change that git has made to the imported repository is mirrored. */
final class SourceIdentityTest extends ImportTestBase {
  /** The default temporary directory may be on a file system without birth times. */
  static final class TmpfsFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "mover-test");
    }
  }

  private String name = "";
  private String command = "";
  private Path source = Path.of("");
  private String importedRefs = "";

  /** The source has the packed refs trunk, release and v1, and the loose ref topic. */
  @BeforeEach
  void importSource() throws Exception {
    name = "identity/" + directory.getFileName();
    runScript(
        createRepository("work"),
        """
        git branch release; git tag v1; git clone --bare . ../source.git
        git -C ../source.git branch topic trunk
        """);
    source = directory.resolve("source.git");
    command = "repo import %s --name %s --state-dir %s/state".formatted(source, name, directory);
    runner.runJson(command);
    importedRefs = listImportedRefs();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "packed-refs",
        "refs",
        "refs/heads",
        "config refs/heads/topic",
        "mover-source-id refs/heads/topic"
      })
  void refusesAPartlyDeletedSource(String deletedPaths) throws Exception {
    runScript(source, "rm -rf " + deletedPaths);

    assertRefusal("partly deleted");
    assertThat(runner.runCommand(command + " --adopt").exitStatus()).isOne();
    assertThat(listImportedRefs()).isEqualTo(importedRefs);
  }

  @Test
  void mirrorsASourceWhoseEmptyRefDirectoriesWereRemoved() throws Exception {
    String housekeeping = "git pack-refs --all; find refs -mindepth 1 -type d -empty -delete";
    runScript(source, "git branch new trunk; " + housekeeping);
    runner.runJson(command);
    assertReplicaMatches(name, source);
    runScript(source, "git tag v2 trunk; git branch -D topic");
    runner.runJson(command);

    runScript(source, "git tag -d v1; " + housekeeping);

    runner.assertFailure(command, 1, "create it again");
    runScript(source, "mkdir refs/tags");
    runner.runJson(command + " --finalize");
    assertReplicaMatches(name, source);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "git branch new trunk",
        "git branch -f trunk $(git commit-tree -p trunk -m merge 'trunk^{tree}')"
      })
  void mirrorsADeletionThatHousekeepingHasPacked(String change) throws Exception {
    runScript(source, change + "; git branch -D topic; git pack-refs --all; rmdir refs/heads");

    runner.runJson(command + " --finalize");

    assertReplicaMatches(name, source);
  }

  @Test
  @ExpectedToFail(
      withExceptions = AssertionError.class,
      value = "gitlab-housekeeping-blocks-import")
  void mirrorsADeletionThatOnlyHousekeepingFollows() throws Exception {
    runScript(source, "git branch -D topic; git pack-refs --all; rmdir refs/heads");

    runner.runJson(command);

    assertReplicaMatches(name, source);
  }

  @Test
  void refusesARemovalOfLooseRefsAfterGitHasRewrittenPackedRefs() throws Exception {
    runScript(source, "git branch -D release; rm -r refs/heads");

    assertRefusal("partly deleted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "git tag -d v1"})
  void refusesARemovalThatExposesAPackedDescendant(String packedRefsChange) throws Exception {
    runScript(
        source,
        """
        git branch -f release $(git commit-tree -p trunk -m second 'trunk^{tree}')
        git pack-refs --all; git branch -f release trunk; git branch loose trunk
        """);
    runner.runJson(command);
    importedRefs = listImportedRefs();
    runScript(source, packedRefsChange + "; rm -r refs/heads");

    assertRefusal("partly deleted");
  }

  @Test
  void housekeepingAfterADeletionLeavesTheSameFilesAsARemoval() throws Exception {
    runScript(
        directory,
        """
        git -C source.git pack-refs --all; git -C source.git branch loose trunk
        cp -a source.git removed.git; rm -r removed.git/refs/heads
        git -C source.git branch -D loose; git -C source.git pack-refs --all; rmdir source.git/refs/heads
        """);

    assertThat(runScript(directory, "diff -r source.git removed.git")).isEmpty();
  }

  @Test
  void leavesAnImportedReplicaUnmodified() throws Exception {
    Path replica = getReplicaPath(name);
    String replicaCommand =
        command.replace(source.toString(), replica.toString()).replace(name, name + "-copy");

    runner.runJson(replicaCommand);
    runner.runJson(replicaCommand);

    assertThat(replica.resolve("mover-source-id")).doesNotExist();
    assertReplicaMatches(name + "-copy", source);
  }

  @Test
  void refusesAPartlyDeletedSourceWithABaselineOfThePreviousRelease() throws Exception {
    removeIdentityFromBaseline();
    runScript(source, "rm -r refs");

    assertRefusal("incomplete or being deleted");
    runScript(source, "rm packed-refs; mkdir refs");
    assertRefusal("it has no refs");
  }

  @Test
  void refusesAFinalizedSourceWhoseRefFilesAreBeingDeleted() throws Exception {
    runner.runJson(command + " --finalize");
    runScript(source, "chmod -R u+w refs; rm refs/heads/topic");

    runner.assertFailure(command + " --finalize", 1, "as during its deletion");
    assertRefusal("as during its deletion");

    runScript(source, "chmod -R a-w refs");
    runner.assertFailure(command, 1, "the changes are now imported");
    assertReplicaMatches(name, source);
  }

  @Test
  void refusesAnUnreadablePackedRefsFile() throws Exception {
    removeIdentityFromBaseline();
    runScript(source, "ln -sf packed-refs ../loop; mv ../loop packed-refs");

    assertRefusal("packed-refs");
  }

  @Test
  void refusesAForkAtThePathOfAFinalizedSource() throws Exception {
    runner.runJson(command + " --finalize");
    runScript(
        directory,
        "chmod -R u+w source.git; rm -rf source.git; git clone --bare --single-branch work source.git");

    assertRefusal("mover-source-id is missing or different");
    runner.assertFailure(command + " --dry-run", 1, "mover-source-id is missing or different");
  }

  @Test
  void adoptsAReplacementThatContainsEveryRef() throws Exception {
    runScript(
        directory, "git clone --mirror source.git copy; rm -rf source.git; mv copy source.git");
    runGit(source, "tag v2 trunk");

    assertRefusal("--adopt");
    runner.runJson(command + " --adopt");
    runGit(source, "tag -d v1");
    runner.runJson(command);

    assertReplicaMatches(name, source);
  }

  @Test
  void refusesAnUnrelatedHistoryWithABaselineOfThePreviousRelease() throws Exception {
    removeIdentityFromBaseline();
    createRepository("unrelated");
    runScript(directory, "rm -rf source.git; git clone --bare unrelated source.git");

    assertRefusal("none of the imported commits");
  }

  @Test
  void refusesAForkWithABaselineOfThePreviousRelease(
      @TempDir(factory = TmpfsFactory.class) Path tmpfs) throws Exception {
    importSourceWithBirthTimes(tmpfs);
    removeIdentityFromBaseline();
    runScript(directory, "rm -rf source.git; git clone --bare --single-branch work source.git");

    assertRefusal("created anew");
  }

  @Test
  void refusesAnEarlierForkThatReplacesASourceWithoutAnId(
      @TempDir(factory = TmpfsFactory.class) Path tmpfs) throws Exception {
    importSourceWithBirthTimes(tmpfs);
    // The importer cannot store an id in place of a dangling link, as in a read-only source.
    runScript(
        directory,
        """
        git clone --bare --single-branch work fork.git; ln -s absent fork.git/mover-source-id
        ln -sf absent source.git/mover-source-id; rm -r state
        """);
    runner.runJson(command + " --adopt");
    runner.runJson(command);
    runScript(directory, "rm -rf source.git; mv fork.git source.git");

    assertRefusal("created anew");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "git leaves the same files")
  void refusesARemovalThatStallsAfterTheFirstRefFile() throws Exception {
    runScript(source, "rm refs/heads/topic");

    assertRefusal("");
  }

  @Test
  void gitLeavesTheSameFilesAsARemovalThatStalls() throws Exception {
    runScript(
        directory,
        "cp -a source.git stalled.git; rm stalled.git/refs/heads/topic; git -C source.git branch -D topic");

    assertThat(runScript(directory, "diff -r source.git stalled.git")).isEmpty();
  }

  @Test
  void mirrorsDeletionsWithABaselineOfThePreviousRelease() throws Exception {
    removeIdentityFromBaseline();
    runScript(source, "rm mover-source-id; git branch -D release topic");

    runner.runJson(command);

    assertReplicaMatches(name, source);
  }

  @Test
  void mirrorsAnUnrelatedHistoryThatIsPushedToTheSameSource() throws Exception {
    runGit(createRepository("unrelated"), "push --mirror ../source.git");
    runGit(source, "gc --prune=now");

    runner.runJson(command);

    assertReplicaMatches(name, source);
  }

  @Test
  void importsALateWriteIntoTheRenamedDestination() throws Exception {
    runner.runJson(command + " --finalize");
    runner.runJson("repo rename %s %s-renamed".formatted(name, name));
    assertThat(runner.runJson(command + " --finalize").at("/0/status").asText())
        .isEqualTo("FINALIZED");
    runGit(source, "-c core.hooksPath=/dev/null symbolic-ref HEAD refs/heads/release");

    runner.assertFailure(command, 1, "the changes are now imported");

    assertReplicaMatches(name + "-renamed", source);
    assertThat(runner.runJson("repo list --prefix " + name)).hasSize(1);
  }

  @Test
  void finalizedSourceOfADeletedRepositoryFailsOnlyIfItHasChanged() throws Exception {
    runner.runJson(command + " --finalize");
    runner.runJson("repo delete " + name);

    assertThat(runner.runJson(command + " --finalize").at("/0/status").asText())
        .isEqualTo("FINALIZED");
    runner.runJson(command + " --dry-run");

    runGit(source, "-c core.hooksPath=/dev/null symbolic-ref HEAD refs/heads/release");
    runner.assertFailure(command + " --finalize", 1, "is deleted in mover");
  }

  @Test
  void createsNoSecondDestinationForAFinalizedSource() throws Exception {
    runner.runJson(command + " --finalize");

    runner.assertFailure(command.replace(name, name + "-second"), 1, "has already moved");
    runner.assertFailure(
        command.replace(name, directory.getFileName().toString()), 1, "has already moved");

    assertThat(runner.runJson("repo list --prefix " + name)).hasSize(1);
  }

  @Test
  void mirrorsPrunedForcePushesWithABaselineOfThePreviousRelease() throws Exception {
    Path work = directory.resolve("work");
    runScript(
        work,
        "git commit --allow-empty -m second; git tag -d v1; git branch -D release; git push --mirror ../source.git");
    runner.runJson(command);
    removeIdentityFromBaseline();
    runScript(work, "git commit --allow-empty --amend -m amended; git push --mirror ../source.git");
    runGit(source, "gc --prune=now");

    runner.runJson(command);

    assertReplicaMatches(name, source);
  }

  @Test
  void mirrorsAForcePushWhoseOldTipHasLostItsParent() throws Exception {
    runScript(
        source,
        """
        git branch -f topic $(git commit-tree -m packed -p trunk trunk^{tree}); git repack -ad
        git branch -f topic $(git commit-tree -m loose -p topic trunk^{tree})
        """);
    runner.runJson(command);
    runScript(source, "git branch -f topic trunk; git repack -ad");

    runner.runJson(command);

    assertReplicaMatches(name, source);
  }

  private void importSourceWithBirthTimes(Path tmpfs) throws Exception {
    assumeFalse(runScript(tmpfs, "stat -c %W .").strip().equals("0"), "the test needs birth times");
    directory = tmpfs;
    importSource();
  }

  private void assertRefusal(String expectedMessage) throws Exception {
    CommandRunner.Result result = runner.runCommand(command);
    assertThat(listImportedRefs()).isEqualTo(importedRefs);
    assertThat(result.exitStatus()).isOne();
    assertThat(result.standardError()).contains(expectedMessage);
  }

  private String listImportedRefs() throws Exception {
    return runGit(directory, "ls-remote " + formatAuthorizedUrl(name));
  }

  /** Gives the baseline the format of version 0.2.0. */
  private void removeIdentityFromBaseline() throws IOException {
    String id = runner.runJson("repo show " + name).get("id").asText();
    File file = directory.resolve("state/" + id + ".json").toFile();
    ObjectMapper mapper = new ObjectMapper();
    mapper.writeValue(file, ((ObjectNode) mapper.readTree(file)).retain("sourcePath", "baseline"));
  }
}
