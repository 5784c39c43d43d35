package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The source side of a restore. It retains what it needs until it is closed. Thread-safe. */
public interface CopySnapshot extends Closeable {
  /** The most content that the answer to a {@link FirstRequest} includes. It is held in memory. */
  int MAX_INLINE_BYTES = 448 << 10;

  /** The request with which a restore to an absent directory begins. */
  record FirstRequest(ByteString request, Completeness completeness) {}

  @FunctionalInterface
  interface Completeness {
    /** Returns whether a restore that receives {@code response} makes no further request. */
    boolean isComplete(ByteString response) throws IOException;
  }

  /** Answers one {@link SnapshotSource#fetch}. The kind of resource defines both encodings. */
  void serve(ByteString request, OutputStream response) throws IOException;

  /** Returns empty if the answer is known to be large. */
  Optional<FirstRequest> findFirstRequest();

  /**
   * Precedes the first request. While {@code condition} holds, the check of the old copy is
   * expected to read the served content again, so it is worth keeping in the page cache.
   */
  default void setRereadCondition(BooleanSupplier condition) {}

  @Override
  void close();
}
