package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * How a client protocol in a gateway reaches a resource, wherever it currently is. Each call holds
 * its request through pauses, elections and cutovers and replays it at the current location; a
 * write applies at most once. Thread-safe.
 *
 * <p>Every method throws {@link AccessException} if the request is refused or the hold times out.
 */
public interface ResourceAccess {
  /** A request body that can be sent any number of times. */
  @FunctionalInterface
  interface RequestBody {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Returns the namespace that requests go to first, or "" if it is unknown. Does not block. */
  String findCachedNamespace(String resourceId);

  /** Sends {@code body} to {@link CopyStore#prepareWrite} and returns the committed outcome. */
  ByteString write(String resourceId, WriterFence fence, RequestBody body) throws IOException;

  /** Commits a write other than CONTENT and returns the attributes that it produced. */
  Attributes updateAttributes(
      String resourceId, WriteRequest.Operation operation, WriterFence fence) throws IOException;

  /**
   * Sends {@code body} to {@link CopyStore#read}, linearizably, and returns the response. The
   * stream throws if the storage node fails before the end. The caller closes it.
   *
   * @param attachment the attachment that must be current, or 0 for no such check
   */
  InputStream read(String resourceId, long attachment, RequestBody body) throws IOException;
}
