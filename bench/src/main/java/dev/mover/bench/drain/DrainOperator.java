package dev.mover.bench.drain;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts drains of an existing cluster, and repeats sweeps until it is closed. */
final class DrainOperator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DrainOperator.class);

  private final ApiClient api;
  private final Thread sweepThread;
  private volatile boolean closed;

  DrainOperator(ApiClient api, List<String> namespaces) throws IOException {
    this.api = api;
    // Other shards end their reference window at this, and no drain fills another's source.
    for (String namespace : namespaces) {
      var _ = api.post(ApiClient.formatItemPath("/namespaces", namespace) + "/close");
    }
    ParallelTasks.runAll(
        namespaces,
        namespaces.size(),
        namespace -> {
          var _ = api.post("/drains", Map.of("namespace", namespace));
        });
    sweepThread = Thread.ofPlatform().name("sweeps").daemon().start(this::repeatSweeps);
  }

  /** Returns after the sweep in progress. */
  @Override
  public void close() {
    closed = true;
    Uninterruptibles.joinUninterruptibly(sweepThread);
  }

  private void repeatSweeps() {
    while (!closed) {
      try {
        var _ = api.post("/sweeps");
      } catch (IOException e) {
        LOG.warn("a sweep failed: {}", e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(DrainDriver.SWEEP_PAUSE);
    }
  }
}
