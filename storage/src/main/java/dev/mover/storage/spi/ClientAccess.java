package dev.mover.storage.spi;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;

/** The part of a {@link CopyStore} that serves clients' reads and writes. */
public interface ClientAccess {
  /**
   * Reads a client's write to its end and does the validation that needs no lock. Leader only.
   *
   * @param listener learns if validating or deciding the write takes long
   * @throws InvalidRequestException if {@code body} is malformed or past a limit
   */
  PreparedWrite prepareWrite(InputStream body, PayloadFiles payloads, ProgressListener listener)
      throws IOException;

  /**
   * Decides each write against the current state and the writes before it in the list, and returns
   * one decision for each. Nothing is modified: the decisions may never be committed.
   *
   * @throws RetryableException if a write must be prepared again, or decided alone
   */
  List<WriteDecision> decideWrites(List<PreparedWrite> writes) throws IOException;

  /**
   * Like {@link #decideWrites}, against the state that {@code uncommittedChanges} would produce.
   * Those follow the current version. All {@linkplain PreparedWrite#supportsPipelining support} it.
   */
  default List<WriteDecision> decideWritesAfter(
      List<Change> uncommittedChanges, List<PreparedWrite> writes) throws IOException {
    Preconditions.checkArgument(uncommittedChanges.isEmpty(), "the store does not pipeline writes");
    return decideWrites(writes);
  }

  /**
   * Serves a client's read from a state no older than the one at the call.
   *
   * @param fallback may finish a response that has started
   * @throws InvalidRequestException if {@code request} is malformed; only before any output
   */
  void read(InputStream request, OutputStream response, ReadFallback fallback) throws IOException;

  /**
   * Returns whether a {@link #read} may be in progress at {@link CopyStore#close}, and then
   * finishes on the state that it started with, whatever happens to the directory.
   */
  boolean keepsReadsAfterClose();

  /**
   * Returns what {@link #read} would write, or empty if that could need the disk, a contended lock
   * or much CPU time, if it would fail, or if the store has not reached {@code minimumVersion}.
   */
  Optional<ByteString> tryReadFromMemory(long minimumVersion, ByteString request);

  /**
   * Returns a version since which the changes up to {@code version} have left cached responses
   * valid. The kind of resource defines which responses that covers. Does not block.
   */
  long findResponseBaseVersion(long version);
}
