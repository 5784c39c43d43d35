package dev.mover.bench.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.GitCommand;
import dev.mover.bench.client.PackDecoder;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.bench.harness.LoadBalancer;
import dev.mover.bench.peers.StockGitServer;
import dev.mover.bench.workload.SizeDistribution;
import dev.mover.bench.workload.Workload;
import dev.mover.bench.workload.Workload.Placement;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the load client and the read-back against stock git, which validates every object. */
class TrackedRepositoryTest {
  private static final String BRANCH = "refs/heads/load-0";
  private static final long INITIAL_BYTES = 1 << 20;

  @TempDir Path directory;
  private StockGitServer server;
  private SmartHttpClient client;
  private GitCommand git;
  private Path bare;
  private TrackedRepository repository;

  @BeforeEach
  void importRepository() throws IOException {
    server = new StockGitServer(directory);
    client = new SmartHttpClient(server.getUrl(), "token", Duration.ofSeconds(60));
    git = new GitCommand(server.getUrl(), "token");
    bare = directory.resolve("web.git");
    git.run(directory, "init", "--bare", "--initial-branch=main", "web.git");
    git.run(bare, "config", "receive.fsckObjects", "true");
    Workload.RepositoryGroup group =
        new Workload.RepositoryGroup(
            "small",
            1,
            Placement.SOURCE,
            new SizeDistribution(Map.of(0.0, "1MiB", 1.0, "1MiB")),
            10,
            0.5,
            Workload.HistoryShape.FILES);
    repository =
        new TrackedRepository(
            new TrackedResource.Identity("web", "small", "ns-1"),
            group,
            INITIAL_BYTES,
            1,
            new GitAccess(
                List.of(client),
                new LoadBalancer(List.of(server.getUrl())),
                git,
                new RetryPolicy(Duration.ZERO)));
    repository.importContent();
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void stockGitAcceptsEveryOperation() throws IOException {
    repository.fetchLatestCommit();
    repository.cloneLatestCommit();
    ParallelTasks.runAll(
        List.of(400, 1500, 6000, 65_536, 3 << 20),
        4,
        packBytes -> repository.pushCommit(packBytes, packBytes));
    repository.writeProbe();
    repository.createStockGitWriter(directory.resolve("writer")).pushCommit();
    repository.fetchLatestCommit();
    repository.cloneLatestCommit();
    git.run(bare, "fsck", "--strict");
    git.run(bare, "repack", "-adf"); // The read-back then receives deltas.
    assertThat(repository.readBack(directory)).isEqualTo(new ReadBack(10 + 7, 0, List.of()));
    assertThat(repository.readBackInMemory()).isEqualTo(new ReadBack(10 + 7, 0, List.of()));
  }

  @Test
  void shallowCloneOmitsTheParent() throws IOException {
    repository.pushCommit(1000, 1);
    ObjectId tip = ObjectId.fromString(git.run(bare, "rev-parse", BRANCH));
    assertThat(PackDecoder.decodePack(client.fetchShallowPack("web", tip)))
        .containsKey(tip)
        .doesNotContainKey(ObjectId.fromString(git.run(bare, "rev-parse", BRANCH + "~1")));
  }

  @Test
  void keepalivesExtendAPushBeyondTheReadTimeout() throws IOException {
    git.run(bare, "config", "receive.keepAlive", "1");
    Path hook = Files.createDirectories(bare.resolve("hooks")).resolve("pre-receive");
    Files.writeString(hook, "#!/bin/sh\nsleep 7\n");
    Files.setPosixFilePermissions(hook, PosixFilePermissions.fromString("rwx------"));
    CommitPack commit =
        CommitPack.create(ObjectId.zeroId(), ObjectId.zeroId(), new byte[] {1}, "Root");
    List<RefCommand> commands =
        List.of(new RefCommand("refs/heads/extra", ObjectId.zeroId(), commit.commitId()));

    try (SmartHttpClient shortTimeoutClient =
        new SmartHttpClient(server.getUrl(), "token", Duration.ofSeconds(6))) {
      assertThat(shortTimeoutClient.pushWithKeepalives("web", commands, commit.pack()::writeTo))
          .isEmpty();
    }
  }

  @Test
  void generatedPackHasAboutTheRequestedSize() throws IOException {
    for (double incompressibleFraction : new double[] {0, 1}) {
      ByteArrayOutputStream pack = new ByteArrayOutputStream();
      new InitialHistory(1, INITIAL_BYTES, 1, incompressibleFraction).writePack(pack);
      assertThat((double) pack.size() / INITIAL_BYTES).isBetween(0.9, 1.15);
    }
  }

  @Test
  void rolledBackBranchCountsAsLostWrites() throws IOException {
    for (int seed = 0; seed < 3; seed++) {
      repository.pushCommit(1000, seed);
    }
    git.run(bare, "update-ref", BRANCH, BRANCH + "~2");
    assertThat(repository.readBack(directory).lostWriteCount()).isEqualTo(2);
    assertThat(repository.readBackInMemory().lostWriteCount()).isEqualTo(2);
  }

  @Test
  void staleAdvertisementIsReportedAfterTheRefRecovers() throws IOException {
    repository.pushCommit(1000, 1);
    String tip = git.run(bare, "rev-parse", BRANCH);
    git.run(bare, "update-ref", BRANCH, BRANCH + "~1");
    assertThatThrownBy(() -> repository.pushCommit(1000, 2)).hasMessageContaining("rejected");
    git.run(bare, "update-ref", BRANCH, tip);
    assertThat(repository.readBack(directory).errors())
        .singleElement()
        .asString()
        .contains("stale read");
  }

  @Test
  void missingObjectIsDetected() throws IOException {
    repository.pushCommit(1000, 1);
    String blob = git.run(bare, "rev-parse", BRANCH + ":change");
    repository.pushCommit(1000, 2);
    Files.delete(bare.resolve("objects", blob.substring(0, 2), blob.substring(2)));
    for (ReadBack result : List.of(repository.readBack(directory), repository.readBackInMemory())) {
      assertThat(result.unreadWriteCount()).isEqualTo(10 + 2);
      assertThat(result.errors()).singleElement().asString().contains("unreadable");
    }
  }

  @Test
  void unexpectedRefIsDetected() throws IOException {
    CommitPack commit =
        CommitPack.create(ObjectId.zeroId(), ObjectId.zeroId(), new byte[] {1}, "Root");
    assertThat(
            client.push(
                "web",
                List.of(new RefCommand("refs/heads/extra", ObjectId.zeroId(), commit.commitId())),
                commit.pack()::writeTo))
        .isEmpty();
    assertThat(repository.readBack(directory).errors())
        .singleElement()
        .asString()
        .contains("refs/heads/extra");
  }
}
