package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import dev.mover.faults.fixture.BackgroundClient;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves under a bandwidth limit that the resource's writers exceed without ever stopping. */
abstract class ConvergenceTestBase extends ClusterTestBase {
  private static final Logger LOG = LoggerFactory.getLogger(ConvergenceTestBase.class);
  static final int MIB = 1 << 20;
  private static final Duration MAX_WRITE_LATENCY = Duration.ofSeconds(20);
  static final Duration MOVE_TIMEOUT = Duration.ofMinutes(5);

  interface Writer {
    void writeOnce(int sequence) throws IOException;
  }

  /** Returns the writer limits that the move's status showed. */
  Set<Long> moveUnderWrites(String name, int maxBytesPerSecond, List<Writer> writers)
      throws IOException {
    LongAccumulator maxLatencyNanos = new LongAccumulator(Math::max, 0);
    Set<Long> writerLimits;
    Stopwatch stopwatch = Stopwatch.createUnstarted();
    try (Closer closer = Closer.create()) {
      List<BackgroundClient> clients =
          writers.stream().map(writer -> startWriter(writer, maxLatencyNanos)).toList();
      clients.forEach(client -> closer.<Closeable>register(client::close));
      clients.getLast().awaitProgress();
      stopwatch.start();
      gateway.postJson(
          "/drains",
          Map.of(
              "namespace", "ns-1", "names", List.of(name), "maxBytesPerSecond", maxBytesPerSecond));
      writerLimits = awaitDrain();
      stopwatch.stop();
      clients.getLast().awaitProgress();
    }
    Duration maxLatency = Duration.ofNanos(maxLatencyNanos.get());
    LOG.info(
        "{} moved in {}; slowest write {}; writer limits {}",
        name,
        stopwatch,
        maxLatency,
        writerLimits);
    assertThat(maxLatency).isLessThan(MAX_WRITE_LATENCY);
    return writerLimits;
  }

  private Set<Long> awaitDrain() {
    Set<Long> writerLimits = new LinkedHashSet<>();
    Stopwatch stopwatch = Stopwatch.createStarted();
    JsonNode drain;
    do {
      JsonNode moves = gateway.getJson("/moves?state=COPYING");
      assertThat(stopwatch.elapsed())
          .as("time since the start of %s", moves)
          .isLessThan(MOVE_TIMEOUT);
      moves
          .findValues("writerLimitBytesPerSecond")
          .forEach(limit -> writerLimits.add(limit.asLong()));
      drain = gateway.getJson("/drains/ns-1?waitMillis=100");
    } while (drain.get("state").asText().equals("RUNNING"));
    assertThat(drain.get("movedCount").asInt()).as(drain.toString()).isOne();
    writerLimits.remove(0L);
    return writerLimits;
  }

  private static BackgroundClient startWriter(Writer writer, LongAccumulator maxLatencyNanos) {
    return new BackgroundClient(
        sequence -> {
          long startNanos = System.nanoTime();
          try {
            writer.writeOnce(sequence);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          maxLatencyNanos.accumulate(System.nanoTime() - startNanos);
        });
  }

  static byte[] generateBytes(int byteCount) {
    byte[] content = new byte[byteCount];
    ThreadLocalRandom.current().nextBytes(content);
    return content;
  }
}
