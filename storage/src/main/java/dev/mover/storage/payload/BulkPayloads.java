package dev.mover.storage.payload;

import dev.mover.protocol.Payload;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.IncrementalSyncOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Payloads that are large enough to delay other clients, such as those of an import. */
final class BulkPayloads {
  private static final long MIN_BULK_BYTES = 16 << 20;
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private BulkPayloads() {}

  static boolean isBulk(Payload payload) {
    return payload.getSizeBytes() >= MIN_BULK_BYTES;
  }

  static OutputStream openOutput(Path file, Payload payload) throws IOException {
    if (!isBulk(payload)) {
      return Files.newOutputStream(file);
    }
    return new IncrementalSyncOutput(
        file,
        SYNC_INTERVAL_BYTES,
        (byteCount, sync) -> {
          BackgroundScheduler.PROCESS.awaitLogWrite(byteCount);
          var _ = sync.runOperation();
        });
  }
}
