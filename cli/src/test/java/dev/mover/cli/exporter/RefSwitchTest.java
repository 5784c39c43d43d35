package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.git.refs.ForeignRefFiles;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The default branch of a bare export is renamed from "old" to "new". */
final class RefSwitchTest {
  private static final RepositoryIdentity IDENTITY =
      new RepositoryIdentity(RandomIds.generateId(), "web");

  @TempDir Path directory;
  @TempDir Path temporaryDirectory;
  private RefSnapshot previous = RefSnapshot.ABSENT;
  private RefSnapshot next = RefSnapshot.ABSENT;

  @BeforeEach
  void createExport() throws IOException {
    ObjectId id =
        ObjectId.fromString(
            runScript(
                "git init -q --bare; git -c user.name=a -c user.email=a@example.invalid commit-tree -m a $(git mktree </dev/null)"));
    previous = new RefSnapshot(new TreeMap<>(Map.of("refs/heads/old", id)), "refs/heads/old");
    next = new RefSnapshot(new TreeMap<>(Map.of("refs/heads/new", id)), "refs/heads/new");
    ExportMarker.create(IDENTITY).writeTo(directory, new TemporaryFiles(temporaryDirectory));
    openExport().writeRefs(RefSnapshot.ABSENT, previous);
  }

  @ParameterizedTest
  @CsvSource({"1,old", "2,old", "3,new"})
  void gitSeesOneVersionAfterEachStep(int stepCount, String expectedBranch) throws IOException {
    TemporaryFiles temporaryFiles = new TemporaryFiles(temporaryDirectory);
    ExportMarker.create(IDENTITY, previous.hashRefs(), next.hashRefs())
        .writeTo(directory, temporaryFiles);
    AtomicInteger remainingCount = new AtomicInteger(stepCount);
    assertThatThrownBy(
            () ->
                new RefSwitch(directory, temporaryFiles)
                    .switchVersion(
                        previous,
                        next,
                        () -> {
                          if (remainingCount.decrementAndGet() == 0) {
                            throw new IOException("killed");
                          }
                        }))
        .hasMessage("killed");

    assertVersion(expectedBranch);
    assertThat(ForeignRefFiles.read(directory).loose())
        .containsEntry("HEAD", "ref: refs/heads/" + expectedBranch);
    assertThat(openExport().readSnapshot()).isEqualTo(stepCount < 3 ? previous : next);
    assertThat(runScript("find . -type l")).isEmpty();
    assertVersion(expectedBranch);
  }

  @Test
  void failureAtHeadLeavesThePreviousVersion() throws IOException {
    failReplacementOfHead();

    assertVersion("old");
  }

  @Test
  void failureAtHeadWithoutSymbolicLinksLeavesThePreviousHeadUntilTheNextRun() throws IOException {
    Files.createDirectories(directory.resolve("mover-export.switch/current"));

    failReplacementOfHead();

    assertThat(runScript("git symbolic-ref HEAD; git for-each-ref --format='%(refname)'"))
        .isEqualTo("refs/heads/old\nrefs/heads/new");
    openExport().writeRefs(openExport().readSnapshot(), next);
    assertVersion("new");
  }

  private void failReplacementOfHead() throws IOException {
    runScript("mv HEAD saved; mkdir -p HEAD/entry");
    assertThatThrownBy(() -> openExport().writeRefs(previous, next))
        .isInstanceOf(IOException.class);
    runScript("rm -r HEAD; mv saved HEAD");
  }

  private void assertVersion(String branch) throws IOException {
    assertThat(
            runScript(
                "git symbolic-ref --short HEAD; git for-each-ref --format='%(refname:short)'"))
        .isEqualTo(branch + "\n" + branch);
    assertThat(runScript("git ls-remote --symref . HEAD")).contains("refs/heads/" + branch);
  }

  private BareRepository openExport() {
    return new BareRepository(directory, new TemporaryFiles(temporaryDirectory));
  }

  @CanIgnoreReturnValue
  private String runScript(String script) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("bash", "-ec", script);
    builder.environment().put("GIT_CONFIG_GLOBAL", "/dev/null");
    Process process = builder.directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }
}
