package dev.mover.git.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Crc32cMathTest {
  @Test
  void concatenationEqualsTheChecksumOfTheWhole() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(1, 22))];
      random.nextBytes(bytes);
      int split = random.nextInt(bytes.length + 1);
      int rest = bytes.length - split;
      assertThat(
              Crc32cMath.concatenate(
                  computeChecksum(bytes, 0, split), computeChecksum(bytes, split, rest), rest))
          .isEqualTo(computeChecksum(bytes, 0, bytes.length));
    }
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    return Hashing.crc32c().hashBytes(bytes, offset, length).asInt();
  }
}
