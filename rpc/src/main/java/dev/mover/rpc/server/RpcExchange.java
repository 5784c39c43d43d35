package dev.mover.rpc.server;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/**
 * The server side of a call. It is valid until the handler returns, and one thread at a time uses
 * it. Returning ends the response body; throwing makes the client's next operation throw.
 */
public sealed interface RpcExchange<R extends MessageLite> permits StreamExchange, MemoryExchange {
  /**
   * Returns the request body, which reaches EOF only if the client completed it. A handler need not
   * read it, unless both bodies exceed the socket buffers: the client writes before it reads.
   */
  InputStream getRequestBody();

  /** Returns true only if more of the request body has begun to arrive. For the body's reader. */
  default boolean hasRequestInput() throws IOException {
    return false;
  }

  /**
   * Buffers the response. It is sent when the handler returns or, on a dedicated connection, when
   * the response body is flushed or fills the buffer.
   */
  void respond(R response) throws IOException;

  boolean hasResponded();

  /** Returns the response body, which is writable after {@link #respond}. */
  OutputStream getResponseBody();

  /** Limits each blocking read or write of a body. The default is two minutes. */
  void setInactivityTimeout(Duration timeout);
}
