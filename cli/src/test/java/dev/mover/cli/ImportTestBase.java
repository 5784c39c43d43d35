package dev.mover.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one replica, and stock git for creating sources and comparing replicas. */
abstract class ImportTestBase {
  @TempDir static Path clusterDirectory;
  static CommandRunner runner;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    JGitEnvironment.isolateConfiguration();
    runner = new CommandRunner(clusterDirectory);
    runner.runJson(
        "cluster up --namespaces 2 --gateways 1 --replicas 1 --set gateway.maxPushSize=1MiB");
  }

  @AfterAll
  static void killCluster() throws IOException {
    LocalCluster.open(clusterDirectory).kill();
  }

  static void assertReplicaMatches(String name, Path source) throws Exception {
    Path replica = getReplicaPath(name);
    assertThat(runGit(replica, "for-each-ref")).isEqualTo(runGit(source, "for-each-ref"));
    assertThat(runGit(replica, "symbolic-ref HEAD")).isEqualTo(runGit(source, "symbolic-ref HEAD"));
    assertThat(replica.resolve("objects/info/alternates")).doesNotExist();
    runGit(replica, "fsck --full");
  }

  static Path getReplicaPath(String name) throws IOException {
    return Path.of(runner.runJson("repo show " + name).at("/copies/0/replicas/0/path").asText());
  }

  static String getGatewayUrl() throws IOException {
    return runner.runJson("cluster status").at("/gatewayUrls/0").asText();
  }

  static String formatAuthorizedUrl(String name) throws IOException {
    String token = runner.runJson("token create --scope write --resource *").get("token").asText();
    return getGatewayUrl().replace("://", "://x:" + token + "@") + "/" + name + ".git";
  }

  Path createRepository(String relativePath) throws Exception {
    runGit(directory, "init --initial-branch=trunk " + relativePath);
    Path work = directory.resolve(relativePath);
    commitRandomFile(work, work.getFileName().toString(), 100);
    return work;
  }

  static void commitRandomFile(Path work, String fileName, int sizeBytes) throws Exception {
    byte[] content = new byte[sizeBytes];
    new Random(fileName.hashCode()).nextBytes(content);
    Files.write(work.resolve(fileName), content);
    runGit(work, "add " + fileName);
    runGit(work, "commit -m " + fileName);
  }

  static String runGit(Path workingDirectory, String arguments) throws Exception {
    return runScript(workingDirectory, "git " + arguments);
  }

  static String runScript(Path workingDirectory, String script) throws Exception {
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
