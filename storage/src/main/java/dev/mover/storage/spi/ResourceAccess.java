package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.WriterFence;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;

/**
 * How a client protocol in a gateway reaches a resource, wherever it currently is. Each call holds
 * its request through pauses, elections and cutovers and replays it at the current location; a
 * write applies at most once. Thread-safe.
 *
 * <p>The calls of one client request share its {@code deadline}; see {@link
 * Deadline#computeCallTimeout}. Every method throws {@link AccessException} if the request is
 * refused or the hold times out.
 */
public interface ResourceAccess {
  /** A request body that can be sent any number of times. */
  @FunctionalInterface
  interface RequestBody {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Returns the namespace that requests go to first, or "" if it is unknown. Does not block. */
  String findCachedNamespace(String resourceId);

  /** Returns the configured time for which a client's request is held, over all of its calls. */
  Duration getHoldTimeout();

  /**
   * Sends {@code body} to {@link CopyStore#prepareWrite} and returns the committed outcome.
   *
   * @param overlapWait the time spent behind overlapping writes, which counts towards the longest
   *     delay of a move's throttle
   */
  ByteString write(
      String resourceId,
      WriterFence fence,
      RequestBody body,
      Deadline deadline,
      Duration overlapWait)
      throws IOException;

  /**
   * Opens the next session if {@code expected} is current, and returns its fence. Storage before
   * version 0.3.0 takes an expected session of 0 for any.
   */
  WriterFence openSession(String resourceId, WriterFence expected, Deadline deadline)
      throws IOException;

  /**
   * Sends {@code body} to {@link CopyStore#read}, linearizably, and returns the response. The
   * stream throws if the storage node fails before the end. The caller closes it.
   *
   * @param attachment the attachment that must be current, or 0 for no such check
   */
  InputStream read(String resourceId, long attachment, RequestBody body, Deadline deadline)
      throws IOException;

  /**
   * Like {@link #read}, for a short response. Returns empty if that is too long, or if a write with
   * {@code fence} would have been refused at the instant of the read.
   */
  Optional<ByteString> readAsWriter(
      String resourceId, WriterFence fence, ByteString body, Deadline deadline) throws IOException;

  /**
   * Returns the current record, and is refused like {@link #read}. Only storage before version
   * 0.3.0 serves {@code smallRead} for it.
   */
  CopyRecord readRecord(
      String resourceId, long attachment, RequestBody smallRead, Deadline deadline)
      throws IOException;
}
