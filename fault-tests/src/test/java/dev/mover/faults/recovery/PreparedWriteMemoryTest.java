package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.injection.NodeFailpoints.Action;
import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The memory budget covers what a write holds while it waits for its commit. */
final class PreparedWriteMemoryTest extends RecoveryTestBase {
  /** Below the size at which a pack travels as a payload. */
  private static final int PUSH_BYTES = 600_000;

  private static final String FAILPOINT = "storage.beforePropose.WRITE";

  @Test
  void pushReservesItsPackAndTheBodyOfItsChange() throws IOException {
    TestRepository repository = (TestRepository) createResource(Kind.REPOSITORY, source, 100);
    source.setFailpoint(FAILPOINT, Action.BLOCK);
    CompletableFuture<Void> push =
        CompletableFuture.runAsync(() -> repository.writeData(PUSH_BYTES));

    // By then the push has released what it reserved for reading.
    awaitFailpoint(source.awaitLeader(), FAILPOINT);

    assertThat(readPreparedBytes()).isGreaterThanOrEqualTo(2.0 * PUSH_BYTES);
    source.clearFailpoint(FAILPOINT);
    push.join();
  }

  private double readPreparedBytes() {
    return gateway
        .sendRequest("GET", "/api/v1/metrics/nodes", "")
        .body()
        .lines()
        .filter(line -> line.contains("memory_used_bytes{") && line.contains("prepared_writes"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
