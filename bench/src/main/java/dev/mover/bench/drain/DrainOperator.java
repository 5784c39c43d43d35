package dev.mover.bench.drain;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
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
    // Other shards end their reference window when the sources close.
    for (String namespace : namespaces) {
      var _ = api.post(ApiClient.formatItemPath("/namespaces", namespace) + "/close");
    }
    // Earlier releases have only the route for one namespace.
    var _ =
        namespaces.size() == 1
            ? api.post("/drains", Map.of("namespace", namespaces.getFirst()))
            : api.post("/drain-plans", Map.of("namespaces", namespaces));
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
