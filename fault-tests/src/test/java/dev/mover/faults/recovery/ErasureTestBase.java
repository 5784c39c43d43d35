package dev.mover.faults.recovery;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.fixture.GitClient;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Searches the files of every node for a secret, in a cluster that has the default retentions. */
abstract class ErasureTestBase extends RecoveryTestBase {
  @Override
  Settings createSettings() {
    return Settings.DEFAULTS.with("storage.reservedSpace", "16MiB");
  }

  static String createSecret() {
    return "secret-" + UUID.randomUUID();
  }

  GitClient createRepository(String name) throws IOException {
    gateway.postJson("/repositories", Map.of("name", name, "namespace", source.name()));
    GitClient client =
        GitClient.initRepository(
            DurableFiles.getParent(cluster.getCluster().getDirectory()),
            gateway.getRepositoryUrl(name));
    client.runGit("config", "core.compression", "0");
    return client;
  }

  /** Pushes {@code secret} uncompressed: in a log entry, and in a payload. Returns the commit. */
  @CanIgnoreReturnValue
  static String pushSecret(GitClient client, String secret) {
    client.runGit("commit", "--allow-empty", "-m", secret);
    client.runGit("push", "origin", "HEAD");
    client.runGit("commit", "--allow-empty", "-m", "again " + secret);
    return client.pushCommit(6 * MEBIBYTE);
  }

  void awaitErasure(String secret, Predicate<Path> isExempt) throws IOException {
    waitUntil(
        "no file holds the secret",
        () -> {
          List<Path> files = findFiles(secret).stream().filter(isExempt.negate()).toList();
          if (!files.isEmpty()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            throw new IOException("it is in " + files);
          }
          return true;
        });
  }

  List<Path> findFiles(String secret) throws IOException {
    while (true) {
      try (Stream<Path> paths = Files.walk(cluster.getCluster().getDirectory())) {
        List<Path> matches = new ArrayList<>();
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file, ISO_8859_1).contains(secret)) {
            matches.add(file);
          }
        }
        return matches;
      } catch (NoSuchFileException | UncheckedIOException _) {
        // A node has deleted or renamed a file during the search.
      }
    }
  }
}
