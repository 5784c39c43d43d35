package dev.mover.bench.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.harness.LoadBalancer;
import dev.mover.bench.peers.StockGitServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedHistoryTest {
  private static final long SIZE_BYTES = 2 << 20;
  private static final int REF_COUNT = 10;

  @TempDir Path directory;
  private StockGitServer server;
  private SmartHttpClient client;
  private GitCommand git;

  @BeforeEach
  void startServer() throws IOException {
    server = new StockGitServer(directory);
    client = new SmartHttpClient(server.getUrl(), "token", Duration.ofSeconds(60));
    git = new GitCommand(server.getUrl(), "token");
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void generatedPackIsValidAndMostlyDeltas() throws IOException {
    Path bare = importRepository("web", PackedHistoryTest::generateContent);

    assertThat(git.run(bare, "fsck", "--strict", "--unreachable")).isEmpty();
    List<String> deltaBases =
        git.run(bare, "cat-file", "--batch-all-objects", "--batch-check=%(deltabase)")
            .lines()
            .toList();
    // git/git has 1,466 objects per MiB of pack, and 66% of them are deltas. A small repository has
    // smaller trees, and therefore up to half as many more.
    assertThat(deltaBases).hasSizeBetween(2 * 1466, 3 * 1466);
    assertThat(deltaBases.stream().filter(base -> !base.equals(ObjectId.zeroId().name())))
        .hasSizeGreaterThan(deltaBases.size() * 6 / 10);
  }

  @Test
  void generatedPackIsAFunctionOfTheSeed() throws IOException {
    ByteArrayOutputStream first = new ByteArrayOutputStream();
    ByteArrayOutputStream second = new ByteArrayOutputStream();
    generateContent().pack().writeTo(first);
    generateContent().pack().writeTo(second);

    assertThat(first.toByteArray()).isEqualTo(second.toByteArray());
    assertThat((long) first.size()).isBetween(SIZE_BYTES * 95 / 100, SIZE_BYTES * 105 / 100);
  }

  @Test
  void laterProcessChecksAnExistingRepositoryByItsManifest() throws IOException {
    ExistingRepository existing =
        new ExistingRepository(importRepository("web", PackedHistoryTest::generateContent));
    Path bare = importRepository("copy", () -> existing.createContent(git, directory));
    TrackedRepository repository =
        createRepository(
            "copy",
            () -> {
              throw new IOException("only the import may create the content");
            });

    repository.fetchLatestCommit();
    repository.pushCommit(1000, 1);
    assertThat(repository.readBack(directory)).isEqualTo(new ReadBack(REF_COUNT + 1, 0, List.of()));
    git.run(bare, "update-ref", "-d", "refs/tags/build-1");
    assertThat(repository.readBack(directory).lostWriteCount()).isEqualTo(1);
  }

  @Test
  void directoryOfExistingRepositoriesMayHoldNothingElse() throws IOException {
    Path repositories = Files.createDirectories(directory.resolve("existing/notes")).getParent();

    assertThatThrownBy(() -> ExistingRepository.listRepositories(repositories))
        .hasMessageContaining("notes is not a bare repository");
  }

  private static PackedHistory.Content generateContent() {
    return DeltaPackGenerator.generateContent(1, SIZE_BYTES, REF_COUNT);
  }

  private Path importRepository(String name, PackedHistory.ContentSource source)
      throws IOException {
    git.run(directory, "init", "--bare", "--initial-branch=main", name + ".git");
    createRepository(name, source).importContent();
    return directory.resolve(name + ".git");
  }

  private TrackedRepository createRepository(String name, PackedHistory.ContentSource source) {
    return new TrackedRepository(
        new TrackedResource.Identity(name, "deltas", "ns-1"),
        SIZE_BYTES,
        new PackedHistory(source, directory.resolve(name + ".json")),
        new GitAccess(
            List.of(client),
            new LoadBalancer(List.of(server.getUrl())),
            git,
            new RetryPolicy(Duration.ZERO)));
  }
}
