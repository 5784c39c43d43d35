package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.faults.fixture.GitClient;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepositoryConvergenceTest extends ConvergenceTestBase {
  /**
   * Pushes of 64 KiB travel in the log; pushes of 5 MiB travel as payloads. Four of the latter
   * exceed the limit at the longest delay.
   */
  @ParameterizedTest
  @CsvSource({"64, 2,", "5120, 4, 0"})
  void aRepositoryFinishesMoving(int pushKib, int writerCount, @Nullable Integer raisedMib)
      throws IOException {
    String name = "convergence/repository-" + pushKib;
    createRepository(name).pushCommit(14 * MIB);
    Map<String, ObjectId> expectedRefs = new ConcurrentHashMap<>();
    try (SmartHttpClient client =
        new SmartHttpClient(
            URI.create(gateway.url()), Objects.requireNonNull(gateway.token()), MOVE_TIMEOUT)) {
      List<Writer> writers = new ArrayList<>();
      // The rate only bounds the test's disk usage: it is 10 times the move's bandwidth.
      RateLimiter offeredKib = RateLimiter.create(10 << 10);
      for (int index = 0; index < writerCount; index++) {
        String refName = "refs/heads/writer-" + index;
        writers.add(
            sequence -> {
              offeredKib.acquire(pushKib);
              ObjectId tip = expectedRefs.getOrDefault(refName, ObjectId.zeroId());
              CommitPack commit =
                  CommitPack.create(
                      tip, ObjectId.zeroId(), generateBytes(pushKib << 10), "Push " + sequence);
              assertThat(
                      client.push(
                          name,
                          List.of(new RefCommand(refName, tip, commit.commitId())),
                          commit.pack()::writeTo))
                  .isEmpty();
              expectedRefs.put(refName, commit.commitId());
            });
      }

      assertThat(moveUnderWrites(name, MIB, toBytesPerSecond(raisedMib), writers)).isNotEmpty();
    }
    GitClient mirror = cloneRepository(name, "--mirror");
    expectedRefs.forEach(
        (refName, id) -> assertThat(mirror.runGit("rev-parse", refName)).isEqualTo(id.name()));
  }
}
