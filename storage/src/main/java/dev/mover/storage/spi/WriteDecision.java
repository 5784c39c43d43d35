package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The result of validating one write.
 *
 * @param body what {@link CopyStore#apply} receives; empty if the write changes nothing
 * @param outcome what the gateway receives. It is kept for replays, so it should be empty for a
 *     plain success and small otherwise
 * @param changedRefHashes the distinct refs that the write changes, as in a {@code RefSet}. Empty
 *     for a client's write that the reflog records
 */
public record WriteDecision(
    ByteString body, ByteString outcome, List<Long> changedRefHashes, Status status) {
  /** What an import's record says about the write. */
  public enum Status {
    ACCEPTED,
    /** Some part of the write was rejected, as the outcome tells. */
    REJECTED,
    /** The write is an import that would replace a client's change. It gets no version. */
    FENCED
  }

  public static final WriteDecision FENCED =
      new WriteDecision(ByteString.EMPTY, ByteString.EMPTY, List.of(), Status.FENCED);

  public WriteDecision(ByteString body, ByteString outcome) {
    this(body, outcome, List.of(), Status.ACCEPTED);
  }
}
