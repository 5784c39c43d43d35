package dev.mover.rpc.server;

import com.google.common.base.Preconditions;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.connection.BodyInputStream;
import dev.mover.rpc.connection.BodyOutputStream;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.FrameType;
import dev.mover.rpc.connection.FrameWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The server side of a call that has a connection of its own. */
final class StreamExchange<R extends MessageLite> implements RpcExchange<R> {
  static final Duration DEFAULT_INACTIVITY_TIMEOUT = Duration.ofMinutes(2);

  private final Connection connection;
  private final Lock readerLock = new ReentrantLock();
  private long inactivityTimeoutNanos = DEFAULT_INACTIVITY_TIMEOUT.toNanos();
  private boolean requestEnded;
  private boolean responded;
  private volatile boolean finished;

  StreamExchange(Connection connection) {
    this.connection = connection;
  }

  @Override
  public InputStream getRequestBody() {
    return new BodyInputStream(
        connection.reader,
        () -> {
          checkOpen();
          return awaitData();
        },
        readerLock);
  }

  @Override
  public boolean hasRequestInput() throws IOException {
    readerLock.lock();
    try {
      checkOpen();
      return connection.reader.getRemainingBytes() > 0 || connection.hasInput();
    } finally {
      readerLock.unlock();
    }
  }

  @Override
  public void respond(R response) throws IOException {
    Preconditions.checkState(!responded, "respond was already called");
    checkOpen();
    connection.writer.appendMessage(FrameType.RESPONSE, response);
    responded = true;
  }

  @Override
  public boolean hasResponded() {
    return responded;
  }

  @Override
  public OutputStream getResponseBody() {
    return new BodyOutputStream(
        (source, offset, length) -> prepareWrite().appendData(source, offset, length),
        () -> prepareWrite().flush());
  }

  @Override
  public void setInactivityTimeout(Duration timeout) {
    inactivityTimeoutNanos = Connection.toBoundedNanos(timeout);
  }

  /** Sends the last frame, then discards the rest of the request body. */
  void finish(@Nullable RpcException error) throws IOException {
    finished = true;
    if (error == null) {
      connection.writer.appendFrame(FrameType.END);
    } else {
      connection.writer.appendFrame(FrameType.ERROR, error.toWireFields());
    }
    extendDeadline();
    connection.writer.flush();
    readerLock.lock();
    try {
      while (awaitData()) {
        connection.reader.transferPayload(OutputStream.nullOutputStream());
      }
    } finally {
      readerLock.unlock();
    }
  }

  private FrameWriter prepareWrite() throws IOException {
    Preconditions.checkState(responded, "respond must precede the response body");
    checkOpen();
    extendDeadline();
    return connection.writer;
  }

  private void checkOpen() throws IOException {
    if (finished || connection.isClosed()) {
      throw new IOException("the call is closed");
    }
  }

  private void extendDeadline() {
    connection.setDeadlineNanos(System.nanoTime() + inactivityTimeoutNanos);
  }

  private boolean awaitData() throws IOException {
    try {
      while (!requestEnded && connection.reader.getRemainingBytes() == 0) {
        extendDeadline();
        FrameType type = connection.reader.readFrame();
        if (type != FrameType.DATA && type != FrameType.END) {
          throw new ProtocolException("unexpected " + type + " frame in a request body");
        }
        requestEnded = type == FrameType.END;
      }
      return !requestEnded;
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }
}
