package dev.mover.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BatchReadsTest {
  @Test
  void readThatHangsOrFailsDelaysNoOther() throws IOException, InterruptedException {
    CountDownLatch device = new CountDownLatch(1);
    List<Integer> results = new ArrayList<>();

    BatchReads.<Integer, Integer>readAll(
        IntStream.range(0, 10).boxed().toList(),
        item -> {
          if (item == 0) {
            device.await();
          } else if (item == 1) {
            throw new IOException("Input/output error");
          }
          return Optional.of(item);
        },
        results::add);
    device.countDown();

    assertThat(results).containsExactlyInAnyOrder(2, 3, 4, 5, 6, 7, 8, 9);
  }
}
