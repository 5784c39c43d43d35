package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The result of validating one write.
 *
 * @param body what {@link CopyStore#apply} receives; empty if the write changes nothing
 * @param outcome what the gateway receives. It is kept for replays, so it should be empty for a
 *     plain success and small otherwise
 * @param changedRefHashes the distinct refs that the write changes, as in a {@code RefSet}
 */
public record WriteDecision(ByteString body, ByteString outcome, List<Long> changedRefHashes) {
  public WriteDecision(ByteString body, ByteString outcome) {
    this(body, outcome, List.of());
  }
}
