package dev.mover.volume.store;

import static dev.mover.volume.store.ChunkHashes.HASH_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.volume.TestVolume;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SumFingerprintsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void revertedSumIsDetectedByEachOfItsFirstFourBytes(int byteIndex) {
    byte[] revertedSum = TestVolume.createBytes(HASH_BYTES, 1);
    byte[] currentSum = revertedSum.clone();
    currentSum[byteIndex] = 2;
    SumFingerprints fingerprints = new SumFingerprints();
    fingerprints.setPages(Map.of());

    fingerprints.setSum(0, currentSum);

    assertThat(fingerprints.matchesSum(0, currentSum)).isTrue();
    assertThat(fingerprints.matchesSum(0, revertedSum)).isFalse();
  }
}
