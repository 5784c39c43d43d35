package dev.mover.faults.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeConvergenceTest extends ConvergenceTestBase {
  /**
   * 8 MiB fit the last pass of a restore; 64 MiB need several passes and fill the gateway's queue.
   * At the longest delay, two connections still write 2 MiB/s.
   */
  @ParameterizedTest
  @CsvSource({"2, 8,", "2, 1, 8", "16, 8, 0"})
  void aVolumeFinishesMoving(int connectionCount, int bandwidthMib, @Nullable Integer raisedMib)
      throws IOException {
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

      assertThat(moveUnderWrites(name, bandwidthMib * MIB, toBytesPerSecond(raisedMib), writers))
          .isNotEmpty();

      NbdClient reader = closer.register(NbdClient.connect(uri));
      for (Map.Entry<Long, byte[]> region : expectedRegions.entrySet()) {
        assertThat(Arrays.mismatch(reader.read(region.getKey(), regionBytes), region.getValue()))
            .isNegative();
      }
    }
  }
}
