package dev.mover.replication.transport;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.replication.apply.ProposalQueue;
import dev.mover.replication.proto.AppendRequest;
import dev.mover.replication.proto.Envelope;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses one inbound stream. It merges consecutive append requests that have already arrived, so
 * that a follower syncs once for all that the leader sent during its previous sync. Not
 * thread-safe.
 */
final class EnvelopeReader {
  static final int MAX_MESSAGE_BYTES = ProposalQueue.MAX_COMMAND_BYTES + (1 << 20);

  /** Bounds the bytes that a merge adds, and so the time for which it may wait for them. */
  static final int MAX_MERGED_BYTES = 256 << 10;

  private static final int END_OF_STREAM = -1;
  private static final int UNREAD = -2;

  interface InputProbe {
    /** Returns whether the next message has begun to arrive. */
    boolean hasInput() throws IOException;
  }

  private final InputStream input;
  private final InputProbe probe;

  /** The message that ended a merge. It precedes the one of {@link #nextLength}. */
  private @Nullable Envelope nextEnvelope;

  private int nextLength = UNREAD;

  EnvelopeReader(InputStream input, InputProbe probe) {
    this.input = input;
    this.probe = probe;
  }

  /** Returns null at the end of the stream. */
  @Nullable Envelope readEnvelope() throws IOException {
    Envelope envelope = nextEnvelope;
    nextEnvelope = null;
    return envelope != null || peekLength() == END_OF_STREAM ? envelope : parseEnvelope();
  }

  /** Extends {@code first}, the latest result of {@link #readEnvelope}, which has entries. */
  Envelope mergeArrivedRequests(Envelope first) throws IOException {
    Envelope merged = first;
    int remainingBytes = MAX_MERGED_BYTES;
    while (probe.hasInput() && peekLength() != END_OF_STREAM && nextLength <= remainingBytes) {
      remainingBytes -= nextLength;
      Envelope next = parseEnvelope();
      if (!isContinuation(merged, next)) {
        nextEnvelope = next;
        break;
      }
      merged = mergeRequests(merged, next);
    }
    return merged;
  }

  /** Within one term, an index identifies an entry of the leader's log. */
  private static boolean isContinuation(Envelope earlier, Envelope later) {
    AppendRequest request = earlier.getAppendRequest();
    return later.getTerm() == earlier.getTerm()
        && later.getAppendRequest().getEntriesCount() > 0
        && later.getAppendRequest().getPrevious().getIndex()
            == request.getPrevious().getIndex() + request.getEntriesCount();
  }

  private static Envelope mergeRequests(Envelope earlier, Envelope later) {
    AppendRequest head = earlier.getAppendRequest();
    AppendRequest tail = later.getAppendRequest();
    return later.toBuilder()
        .setAppendRequest(
            tail.toBuilder()
                .setPrevious(head.getPrevious())
                .clearEntries()
                .addAllEntries(head.getEntriesList())
                .addAllEntries(tail.getEntriesList())
                .setDeferApply(head.getDeferApply() && tail.getDeferApply()))
        .build();
  }

  private int peekLength() throws IOException {
    if (nextLength == UNREAD) {
      int firstByte = input.read();
      nextLength = firstByte < 0 ? END_OF_STREAM : readLength(firstByte);
    }
    return nextLength;
  }

  private int readLength(int firstByte) throws IOException {
    int length = CodedInputStream.readRawVarint32(firstByte, input);
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException("invalid message length " + length);
    }
    return length;
  }

  private Envelope parseEnvelope() throws IOException {
    byte[] content = new byte[nextLength];
    nextLength = UNREAD;
    ByteStreams.readFully(input, content);
    CodedInputStream decoder = UnsafeByteOperations.unsafeWrap(content).newCodedInput();
    decoder.enableAliasing(true);
    return Envelope.parseFrom(decoder);
  }
}
