package dev.mover.rpc.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.FrameFormat;
import dev.mover.rpc.connection.FrameQueue;
import dev.mover.rpc.connection.MultiplexedFrames;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server side of one multiplexed connection. Thread-safe; no method blocks. */
final class MultiplexedSession {
  private static final Logger LOG = LoggerFactory.getLogger(MultiplexedSession.class);

  private final Connection connection;
  private final FrameQueue frames;
  private final AtomicInteger callCount = new AtomicInteger();
  private final AtomicLong receivedBytes = new AtomicLong();

  MultiplexedSession(Connection connection) {
    this.connection = connection;
    frames = new FrameQueue(connection);
  }

  /** Dispatches the call whose CALL frame is the connection's current frame. */
  void receiveCall(MethodRegistry methods) throws IOException {
    receivedBytes.addAndGet(FrameFormat.HEADER_BYTES + connection.reader.getRemainingBytes());
    MultiplexedFrames.Call call = MultiplexedFrames.decodeCall(connection.reader.decodePayload());
    frames.confirmBytes(call.prefix().receivedBytes());
    callCount.incrementAndGet();
    if (call.methodName().equals(MultiplexedFrames.PING_METHOD)) {
      enqueueReply(
          MultiplexedFrames.encodeResponse(
              createPrefix(call), Empty.getDefaultInstance(), ByteString.EMPTY));
      flush();
    } else {
      methods.dispatchCall(call, this);
    }
  }

  MultiplexedFrames.Prefix createPrefix(MultiplexedFrames.Call call) {
    return new MultiplexedFrames.Prefix(call.prefix().callId(), receivedBytes.get());
  }

  /** Ends one call. */
  void enqueueReply(byte[] frame) {
    if (!isClosed() && !frames.offerFrame(frame)) {
      LOG.warn("closing a multiplexed connection whose client does not read its replies");
      connection.close();
    }
    callCount.decrementAndGet();
  }

  void flush() {
    frames.flush();
  }

  boolean isServingCalls() {
    return (callCount.get() > 0 || !frames.isEmpty()) && !isClosed();
  }

  boolean isClosed() {
    return connection.isClosed();
  }
}
