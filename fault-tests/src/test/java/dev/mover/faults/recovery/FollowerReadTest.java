package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.resource.PackVerifier;
import dev.mover.faults.fixture.GitClient;
import dev.mover.faults.injection.NodeFailpoints.Action;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads that a follower or the gateway's cache serves are current, and defer a deletion. */
final class FollowerReadTest extends RecoveryTestBase {
  private static final String READ_FAILPOINT = "storage.read";

  private SmartHttpClient git;
  private TestResource repository;

  @BeforeEach
  void createRepository() throws IOException {
    git =
        new SmartHttpClient(
            URI.create(gateway.url()),
            Objects.requireNonNull(gateway.token()),
            Duration.ofMinutes(2));
    repository = createResource(TestResource.Kind.REPOSITORY, source, 1000);
  }

  @AfterEach
  void closeClient() throws IOException {
    git.close();
  }

  @Test
  void readOfAFollowerDefersTheDeletionOfItsCopy() throws Exception {
    String leaderId = source.awaitLeader();
    FutureTask<ByteString> leaderRead = startBlockedClone(List.of(leaderId), pushCommit());
    ObjectId tip = pushCommit();
    FutureTask<ByteString> followerRead = startBlockedClone(source.getPeerIds(leaderId), tip);
    cluster.getFailpoints(leaderId).clearAction(READ_FAILPOINT);
    assertThat(leaderRead.get()).isNotEmpty();

    String movePath = moveResource(repository);
    for (int count = 0; count < 2; count++) {
      gateway.postJson("/sweeps", Map.of());
    }
    assertMoveState(movePath, "SWITCHED");
    assertThat(followerRead).isNotDone();

    long followerReadCount = countReads("follower");
    source.clearFailpoint(READ_FAILPOINT);
    assertThat(PackVerifier.findShallowDefect(followerRead.get(), tip)).isEmpty();
    assertThat(countReads("follower")).isEqualTo(followerReadCount + 1);
    sweepOldCopy(movePath, "COMPLETED");
  }

  @Test
  void followerThatIsCutOffFromItsLeaderServesNoStaleRead() throws Exception {
    String leaderId = source.awaitLeader();
    List<String> followerIds = source.getPeerIds(leaderId);
    FutureTask<ByteString> leaderRead = startBlockedClone(List.of(leaderId), pushCommit());
    FutureTask<ByteString> followerRead = startBlockedClone(followerIds, pushCommit());
    String idleId =
        followerIds.stream()
            .filter(id -> !cluster.getFailpoints(id).isReached(READ_FAILPOINT))
            .findFirst()
            .orElseThrow();
    cluster.getFailpoints(idleId).clearAction(READ_FAILPOINT);
    network.partitionNodes(List.of(idleId), source.getPeerIds(idleId));
    repository.writeData(1000);

    // The idle follower is the least busy member, and lacks the last push.
    assertThat(git.listRefsStreamed(repository.getName())).containsKey("refs/heads/push-3");

    network.healAllLinks();
    source.clearFailpoint(READ_FAILPOINT);
    assertThat(leaderRead.get()).isNotEmpty();
    assertThat(followerRead.get()).isNotEmpty();
  }

  @Test
  void cachedCloneOutlastsAPushToAnotherBranchButNotANewTag(@TempDir Path directory)
      throws IOException {
    String url = gateway.getRepositoryUrl(repository.getName());
    String[] options = {"--depth=1", "--branch=push-0"};
    GitClient first = GitClient.cloneRepository(directory, url, options);
    repository.writeData(1000);
    long cachedReadCount = countReads("cache");

    assertThat(GitClient.cloneRepository(directory, url, options).getHead())
        .isEqualTo(first.getHead());
    assertThat(countReads("cache")).isEqualTo(cachedReadCount + 1);

    first.runGit("tag", "--annotate", "--message=Release", "v1");
    first.runGit("push", "origin", "v1");
    assertThat(GitClient.cloneRepository(directory, url, options).runGit("tag")).isEqualTo("v1");
  }

  private ObjectId pushCommit() throws IOException {
    repository.writeData(1000);
    Map<String, ObjectId> refs =
        git.listRefs(
            repository.getName(),
            SmartHttpClient.Service.UPLOAD_PACK,
            name -> name.startsWith("refs/"));
    return Objects.requireNonNull(refs.get("refs/heads/push-" + (refs.size() - 1)));
  }

  /** Returns once one of {@code nodeIds} holds the replica for the clone. */
  private FutureTask<ByteString> startBlockedClone(List<String> nodeIds, ObjectId tip)
      throws IOException {
    for (String nodeId : nodeIds) {
      cluster.getFailpoints(nodeId).setAction(READ_FAILPOINT, Action.BLOCK_FIRST);
    }
    FutureTask<ByteString> clone =
        new FutureTask<>(() -> git.fetchShallowPack(repository.getName(), tip));
    Thread.startVirtualThread(clone);
    waitUntil(
        "one of " + nodeIds + " serves the clone",
        () -> nodeIds.stream().anyMatch(id -> cluster.getFailpoints(id).isReached(READ_FAILPOINT)));
    return clone;
  }

  private long countReads(String origin) {
    Matcher sample =
        Pattern.compile("mover_git_streamed_reads_total\\{origin=\"" + origin + "\"} (\\d+)")
            .matcher(readMetrics());
    assertThat(sample.find()).isTrue();
    return Long.parseLong(sample.group(1));
  }
}
