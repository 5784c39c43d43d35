package dev.mover.storage.access;

import static dev.mover.storage.access.BatchSizeLimit.EXCLUSIVE_BYTES;
import static dev.mover.storage.access.BatchSizeLimit.SHARED_BYTES;
import static dev.mover.storage.access.BatchSizeLimit.SHARING_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.namespace.Copies;
import org.junit.jupiter.api.Test;

class BatchSizeLimitTest {
  private static final CopyId VOLUME = Copies.createId("volume", 1);
  private static final CopyId OTHER = Copies.createId("other", 1);

  private final BatchSizeLimit limit = new BatchSizeLimit();

  @Test
  void smallBatchOfAnotherCopyLowersTheLimitUntilTheTimeout() {
    limit.recordBatch(OTHER, 2000, 0);
    limit.recordBatch(VOLUME, SHARED_BYTES, 1);

    assertThat(limit.getMaxBytes(VOLUME, 2)).isEqualTo(SHARED_BYTES);
    assertThat(limit.getMaxBytes(VOLUME, SHARING_TIMEOUT.toNanos())).isEqualTo(EXCLUSIVE_BYTES);
  }

  @Test
  void ownBatchesAndOtherBulkWritersKeepTheLimit() {
    limit.recordBatch(VOLUME, 2000, 0);
    limit.recordBatch(OTHER, EXCLUSIVE_BYTES, 1);

    assertThat(limit.getMaxBytes(VOLUME, 2)).isEqualTo(EXCLUSIVE_BYTES);
  }
}
