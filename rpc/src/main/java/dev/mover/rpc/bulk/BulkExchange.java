package dev.mover.rpc.bulk;

import com.google.protobuf.MessageLite;
import java.io.IOException;

/** The server side of a bulk call. Its handler either sends one response or throws. */
@FunctionalInterface
public interface BulkExchange<R extends MessageLite> {

  /**
   * Blocks until the response has passed the uplink's scheduler, where a lower {@code priority}
   * goes first. Does not close {@code body}.
   */
  void sendResponse(R header, BulkBody body, long priority) throws IOException;

  /** Throws if the client is known to have stopped waiting for the response. */
  default void checkNotCancelled() throws IOException {}
}
