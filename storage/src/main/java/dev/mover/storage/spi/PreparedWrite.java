package dev.mover.storage.spi;

import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.Payload;
import java.util.List;

/** A client's write between {@link CopyStore#prepareWrite} and {@link CopyStore#decideWrites}. */
public interface PreparedWrite extends AutoCloseable {
  /** The largest body of one change. Anything larger travels as a payload. */
  int MAX_BODY_BYTES = (4 << 20) + (256 << 10);

  /**
   * Supplies what the write's body does not tell, before any other method is called.
   *
   * @param importCondition the default instance unless the write is an import
   */
  void setContext(int groupFeatureLevel, ImportCondition importCondition);

  /** Returns an upper bound on the size of the decision's body, at most {@link #MAX_BODY_BYTES}. */
  int getMaxBodyBytes();

  /** Returns the files that the decision's body may refer to. They are replicated before it. */
  List<Payload> getPayloads();

  /** Returns false if the write stores no data, so that a full namespace accepts it. */
  boolean needsSpace();

  /** Returns whether the write drops data that must also leave the log. */
  default boolean erasesData() {
    return false;
  }

  /** Returns whether {@link CopyStore#decideWritesAfter} takes the write, and its change. */
  default boolean supportsPipelining() {
    return false;
  }

  @Override
  void close();
}
