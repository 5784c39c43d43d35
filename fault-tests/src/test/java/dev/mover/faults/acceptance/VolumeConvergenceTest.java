package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeConvergenceTest extends ConvergenceTestBase {
  /**
   * 8 MiB fit the last pass of a restore; 64 MiB need several passes and fill the gateway's queue.
   * At the longest delay, two connections still write 2 MiB/s.
   */
  @ParameterizedTest
  @CsvSource({"2, 4,", "2, 1, 8", "16, 8, 0"})
  void aVolumeFinishesMoving(int connectionCount, int bandwidthMib, @Nullable Integer raisedMib)
      throws IOException {
    assertThat(moveVolumeUnderWrites(connectionCount, bandwidthMib, raisedMib)).isNotEmpty();
  }

  /** This move ends a second after its writers are limited, which its status may never show. */
  @Test
  void aVolumeFinishesMovingDuringTheFirstDelayedWrite() throws IOException {
    moveVolumeUnderWrites(2, 8, null);
  }

  /** Checks the volume's content, and returns the writer limits that the move's status showed. */
  @CanIgnoreReturnValue
  private Set<Long> moveVolumeUnderWrites(
      int connectionCount, int bandwidthMib, @Nullable Integer raisedMib) throws IOException {
    String name = "convergence/volume-" + connectionCount + "-" + bandwidthMib;
    URI uri = URI.create(createVolume(name).nbdUri());
    int regionBytes = 4 * MIB;
    Map<Long, byte[]> expectedRegions = new ConcurrentHashMap<>();
    try (Closer closer = Closer.create()) {
      List<Writer> writers = new ArrayList<>();
      for (int index = 0; index < connectionCount; index++) {
        NbdClient client = closer.register(NbdClient.connect(uri));
        long offset = (long) index * regionBytes;
        writers.add(
            _ -> {
              byte[] content = generateBytes(regionBytes);
              client.write(offset, content);
              expectedRegions.put(offset, content);
            });
      }

      Set<Long> writerLimits =
          moveUnderWrites(name, bandwidthMib * MIB, toBytesPerSecond(raisedMib), writers);

      NbdClient reader = closer.register(NbdClient.connect(uri));
      for (Map.Entry<Long, byte[]> region : expectedRegions.entrySet()) {
        assertThat(Arrays.mismatch(reader.read(region.getKey(), regionBytes), region.getValue()))
            .isNegative();
      }
      return writerLimits;
    }
  }

  /** An equal share of the 8 MiB/s would be half of what the volume's client writes. */
  @Test
  void writerIsNotSlowedWhileIdleVolumesShareTheBandwidth() throws IOException {
    List<String> names =
        IntStream.range(0, 16).mapToObj(index -> "convergence/shared-" + index).toList();
    List<URI> uris = new ArrayList<>();
    for (String name : names) {
      uris.add(URI.create(createVolume(name).nbdUri()));
      try (NbdClient client = NbdClient.connect(uris.getLast())) {
        client.write(0, generateBytes((uris.size() == 1 ? 6 : 12) * MIB));
      }
    }
    RateLimiter writeLimiter = RateLimiter.create(16);
    try (NbdClient client = NbdClient.connect(uris.getFirst());
        BackgroundClient writer =
            new BackgroundClient(
                sequence -> {
                  writeLimiter.acquire();
                  try {
                    client.write(sequence % 512L * (MIB / 16), generateBytes(MIB / 16));
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                })) {
      writer.awaitProgress();
      gateway.postJson(
          "/drains", Map.of("namespace", "ns-1", "names", names, "maxBytesPerSecond", 8 * MIB));
      Stopwatch stopwatch = Stopwatch.createStarted();
      JsonNode drain;
      do {
        assertThat(stopwatch.elapsed()).isLessThan(MOVE_TIMEOUT);
        assertThat(gateway.getJson("/moves?state=COPYING").findValues("writerLimitBytesPerSecond"))
            .allSatisfy(limit -> assertThat(limit.asLong()).isZero());
        drain = gateway.getJson("/drains/ns-1?waitMillis=100");
      } while (drain.get("state").asText().equals("RUNNING"));
      assertThat(drain.get("movedCount").asInt()).as(drain.toString()).isEqualTo(names.size());
    }
  }
}
