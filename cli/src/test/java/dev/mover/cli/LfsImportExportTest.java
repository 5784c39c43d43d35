package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LfsImportExportTest extends ImportTestBase {
  private String name;
  private Path work;

  @BeforeEach
  void createSource() throws Exception {
    name = directory.getFileName() + "/assets";
    work = createRepository("work");
    runGit(work, "config core.hooksPath " + directory.resolve("hooks"));
    runScript(work, "git lfs install --local; git lfs track '*.bin'; git add .gitattributes");
    runScript(work, "for index in $(seq 70); do echo $index >small-$index.bin; done; git add .");
    commitRandomFile(work, "large.bin", 900 << 10);
  }

  @Test
  void importCopiesEveryObjectAndLaterOnlyTheNewOnes() throws Exception {
    assertThat(importSource(work, name).at("/0/warnings")).isEmpty();
    assertCloneMatches(name);
    assertThat(importSource(work, name).at("/0/status").asText()).isEqualTo("UNCHANGED");

    commitRandomFile(work, "later.bin", 100 << 10);

    assertThat(importSource(work, name).at("/0/sentBytes").asLong())
        .isBetween(100L << 10, 110L << 10);
    assertCloneMatches(name);
  }

  @Test
  void importNamesAMissingObjectAndAddsItOnceTheSourceHasIt() throws Exception {
    Path object = findObjectFile("large.bin");
    Path saved = Files.move(object, directory.resolve("saved"));

    assertThat(importSource(work, name).at("/0/warnings").toString())
        .contains("LFS object " + object.getFileName() + " of large.bin is missing")
        .doesNotContain("small-");
    Files.move(saved, object);

    assertThat(importSource(work, name).at("/0/status").asText()).isEqualTo("IMPORTED");
    assertCloneMatches(name);
  }

  @Test
  void importOfADamagedOrOversizedObjectFailsBeforeAnyRef() throws Exception {
    Path object = findObjectFile("large.bin");
    Files.delete(object);
    Files.write(object, new byte[900 << 10]);
    runner.assertFailure(formatImport(work, name), 1, object.getFileName() + " has the SHA-256");
    Files.write(object, new byte[2 << 20]);
    runner.assertFailure(formatImport(work, name), 1, "exceeds the size limit of 1");

    assertThat(runGit(work, "ls-remote " + formatAuthorizedUrl(name))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bare", "bundle"})
  void exportAndRestoreKeepTheObjectsOfAReadOnlyRepository(String format) throws Exception {
    String export = "repo export %s --to %s/backup --format %s".formatted(name, directory, format);
    importSource(work, name);
    runner.runJson(export);
    commitRandomFile(work, "later.bin", 100 << 10);
    runGit(work, "lfs push --all " + formatAuthorizedUrl(name));
    JsonNode withoutRefChange = runner.runJson(export);
    assertThat(withoutRefChange.at("/0/receivedBytes").asLong()).isEqualTo(100 << 10);
    runGit(work, "push " + formatAuthorizedUrl(name) + " trunk");
    runner.runJson("repo policy " + name + " --read-only");
    runner.runJson(export);
    assertThat(runner.runJson(export).at("/0/status").asText()).isEqualTo("UNCHANGED");
    if (format.equals("bundle")) {
      runner.runJson("repo unbundle %s/backup --to %s/unbundled".formatted(directory, directory));
    }
    Path source =
        directory.resolve(format.equals("bundle") ? "unbundled" : "backup", name + ".git");

    assertThat(importSource(source, name + "-copy").at("/0/warnings")).isEmpty();

    assertCloneMatches(name + "-copy");
  }

  @Test
  void importOfAReplicaKeepsTheObjects() throws Exception {
    importSource(work, name);
    runScript(directory, "cp -r " + getReplicaPath(name) + " replica.git");

    JsonNode results = importSource(directory.resolve("replica.git"), name + "-copy");

    assertThat(results.at("/0/warnings")).isEmpty();
    assertCloneMatches(name + "-copy");
  }

  @Test
  void copyOfARepositoryHasItsObjects() throws Exception {
    importSource(work, name);

    runner.runJson("repo copy %s %s-copy --wait".formatted(name, name));

    assertCloneMatches(name + "-copy");
  }

  private String formatImport(Path source, String destination) {
    return "repo import %s --name %s --state-dir %s/state"
        .formatted(source, destination, directory);
  }

  private JsonNode importSource(Path source, String destination) throws Exception {
    return runner.runJson(formatImport(source, destination));
  }

  private Path findObjectFile(String fileName) throws Exception {
    String script = "find .git/lfs/objects -name $(sha256sum " + fileName + " | cut -c1-64)";
    return work.resolve(runScript(work, script).strip());
  }

  private void assertCloneMatches(String repository) throws Exception {
    Path clone = Files.createTempDirectory(directory, "clone");
    runGit(clone, "clone " + formatAuthorizedUrl(repository) + " .");
    runScript(clone, "git lfs install --local; git lfs pull; diff -r -x .git . " + work);
  }
}
