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
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves under a bandwidth limit that the resource's writers exceed without ever stopping. */
abstract class ConvergenceTestBase extends ClusterTestBase {
  private static final Logger LOG = LoggerFactory.getLogger(ConvergenceTestBase.class);
  static final int MIB = 1 << 20;

  /** One range of changes, and the part of a stream that is read between two charges. */
  private static final long MAX_BURST_BYTES = 6 * MIB;

  private static final Duration MAX_WRITE_LATENCY = Duration.ofSeconds(20);
  static final Duration MOVE_TIMEOUT = Duration.ofMinutes(5);

  interface Writer {
    void writeOnce(int sequence) throws IOException;
  }

  /**
   * Returns the writer limits that the move's status showed.
   *
   * @param raisedBytesPerSecond if present, the move must report that it cannot converge, and the
   *     operator then sets this limit. 0 is unlimited. If absent, it must never report that
   */
  Set<Long> moveUnderWrites(
      String name, int maxBytesPerSecond, OptionalInt raisedBytesPerSecond, List<Writer> writers)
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
      writerLimits = awaitDrain(stopwatch, maxBytesPerSecond, raisedBytesPerSecond);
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

  private Set<Long> awaitDrain(
      Stopwatch stopwatch, int maxBytesPerSecond, OptionalInt raisedBytesPerSecond) {
    Set<Long> writerLimits = new LinkedHashSet<>();
    boolean isRaised = false;
    JsonNode drain;
    do {
      JsonNode moves = gateway.getJson("/moves?state=COPYING");
      assertThat(stopwatch.elapsed())
          .as("time since the start of %s", moves)
          .isLessThan(MOVE_TIMEOUT);
      moves
          .findValues("writerLimitBytesPerSecond")
          .forEach(limit -> writerLimits.add(limit.asLong()));
      if (raisedBytesPerSecond.isEmpty()) {
        assertThat(moves.toString()).doesNotContain("cannot converge");
      }
      if (!isRaised) {
        long maxBytes = maxBytesPerSecond * stopwatch.elapsed().toMillis() / 1000 + MAX_BURST_BYTES;
        assertThat(moves.findValues("transferredBytes"))
            .allSatisfy(bytes -> assertThat(bytes.asLong()).isLessThan(maxBytes));
        if (raisedBytesPerSecond.isPresent() && moves.toString().contains("cannot converge")) {
          assertThat(moves.toString()).contains("drain update ns-1 --max-bandwidth");
          LOG.info("The limit is raised after {}", stopwatch);
          gateway.postJson(
              "/drains/ns-1/update", Map.of("maxBytesPerSecond", raisedBytesPerSecond.getAsInt()));
          isRaised = true;
        }
      }
      drain = gateway.getJson("/drains/ns-1?waitMillis=100");
    } while (drain.get("state").asText().equals("RUNNING"));
    assertThat(drain.get("movedCount").asInt()).as(drain.toString()).isOne();
    assertThat(isRaised).as("the limit was raised").isEqualTo(raisedBytesPerSecond.isPresent());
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

  static OptionalInt toBytesPerSecond(@Nullable Integer bandwidthMib) {
    return bandwidthMib == null ? OptionalInt.empty() : OptionalInt.of(bandwidthMib * MIB);
  }

  static byte[] generateBytes(int byteCount) {
    byte[] content = new byte[byteCount];
    ThreadLocalRandom.current().nextBytes(content);
    return content;
  }
}
