package dev.mover.bench.drain;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.api.ApiClient;
import java.io.IOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a drain of an existing cluster, and repeats sweeps until it is closed. */
final class DrainOperator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DrainOperator.class);

  private final ApiClient api;
  private final Thread sweepThread;
  private volatile boolean closed;

  DrainOperator(ApiClient api, String namespace) throws IOException {
    this.api = api;
    var _ = api.post("/drains", Map.of("namespace", namespace));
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
