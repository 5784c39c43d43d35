package dev.mover.storage.transfer;

import dev.mover.rpc.bulk.BulkBody;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;

/**
 * The answer to a piece's request. Each holder closes its own reference.
 *
 * @param version no part of {@code body} is from a later version of the copy
 */
record PieceContent(BulkBody body, long version) implements AutoCloseable {
  /** A piece of a volume also has the hashes of its data. */
  static final int TYPICAL_BYTES = SnapshotSource.PIECE_BYTES + SnapshotSource.PIECE_BYTES / 64;

  static BulkBody collectBytes(BulkBody.Producer producer) throws IOException {
    return BulkBody.collectBytes(TYPICAL_BYTES, producer);
  }

  PieceContent retain() {
    return new PieceContent(body.retain(), version);
  }

  @Override
  public void close() {
    body.close();
  }
}
