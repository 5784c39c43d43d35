package dev.mover.rpc.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.connection.BodyInputStream;
import dev.mover.rpc.connection.BodyOutputStream;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.connection.FrameType;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The client side of a call: write the request body, await the response, read the response body,
 * close. Both streams throw {@link RpcException}. One thread at a time uses a call, except that any
 * thread may close it, which cancels a blocked operation.
 */
public final class RpcCall<R extends MessageLite> implements Closeable {
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private interface Operation {
    void run() throws IOException;
  }

  private final ConnectionPool pool;
  private final String address;
  private final Connection connection;
  private final RpcMethod<?, R> method;
  private final LongSupplier deadlineNanos;
  private final long initialSentBytes;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Held during each operation, so that {@link #close} never pools a connection that is in use. */
  private final ReentrantLock lock = new ReentrantLock();

  private @Nullable R response;
  private @Nullable RpcException failure;
  private boolean requestEnded;
  private boolean responseEnded;
  private long lastPollNanos = System.nanoTime();
  private OptionalLong silenceStartNanos = OptionalLong.empty();

  RpcCall(
      ConnectionPool pool,
      String address,
      Connection connection,
      RpcMethod<?, R> method,
      LongSupplier deadlineNanos) {
    this.pool = pool;
    this.address = address;
    this.connection = connection;
    this.method = method;
    this.deadlineNanos = deadlineNanos;
    initialSentBytes = connection.getSentBytes();
  }

  /**
   * Returns the request body. Only {@link #awaitResponse} ends it; closing the stream does nothing.
   * Bytes written after the handler has returned are discarded, and a write after the handler has
   * failed throws its error.
   */
  public OutputStream getRequestBody() {
    return new BodyOutputStream(
        (source, offset, length) ->
            sendBody(() -> connection.writer.appendData(source, offset, length)),
        () -> sendBody(connection.writer::flush));
  }

  /** Ends the request body and blocks until the response arrives. */
  @CanIgnoreReturnValue
  public R awaitResponse() throws RpcException {
    runOperation(
        () -> {
          if (!requestEnded) {
            requestEnded = true;
            connection.writer.appendFrame(FrameType.END);
            connection.writer.flush();
          }
          while (response == null) {
            receiveFrame();
          }
        });
    return Objects.requireNonNull(response);
  }

  /** Returns the response body, which reaches EOF only if the handler returned normally. */
  public InputStream getResponseBody() {
    return new BodyInputStream(connection.reader, this::awaitData, lock);
  }

  /** Releases the connection. If the call is incomplete, the handler's streams throw. */
  @Override
  public void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    if (!lock.tryLock()) {
      connection.close();
      return;
    }
    try {
      if (finishWithoutBlocking()) {
        pool.release(address, connection);
      } else {
        connection.close();
      }
    } finally {
      lock.unlock();
    }
  }

  private boolean finishWithoutBlocking() {
    try {
      while (!responseEnded && !connection.isClosed() && connection.reader.hasBufferedFrame()) {
        receiveFrame();
      }
      return requestEnded && responseEnded && !connection.isClosed();
    } catch (IOException e) {
      return false;
    }
  }

  private void sendBody(Operation write) throws RpcException {
    if (requestEnded) {
      throw new IllegalStateException("the request body of " + method.name() + " has ended");
    }
    runOperation(
        () -> {
          pollFrames();
          if (!responseEnded) {
            write.run();
          }
        });
  }

  /** Consumes keepalives and an early result while the request body is being written. */
  private void pollFrames() throws IOException {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastPollNanos < POLL_INTERVAL_NANOS
        || connection.getSentBytes() == initialSentBytes) {
      return;
    }
    lastPollNanos = nowNanos;
    long startNanos = silenceStartNanos.orElse(connection.getLastWriteNanos());
    while (isFrameExpected() && connection.hasInput()) {
      receiveFrame();
      startNanos = System.nanoTime();
    }
    silenceStartNanos = OptionalLong.of(startNanos);
    if (isFrameExpected() && nowNanos - startNanos > ConnectionPool.SILENCE_TIMEOUT.toNanos()) {
      throw new SocketTimeoutException("the peer stopped sending keepalives");
    }
  }

  private boolean isFrameExpected() {
    return !responseEnded && connection.reader.getRemainingBytes() == 0;
  }

  private boolean awaitData() throws RpcException {
    checkUsable();
    if (!requestEnded) {
      awaitResponse();
    }
    if (isFrameExpected()) {
      runOperation(
          () -> {
            while (isFrameExpected()) {
              receiveFrame();
            }
          });
    }
    return !responseEnded;
  }

  private void receiveFrame() throws IOException {
    FrameType type = connection.reader.readFrame();
    boolean expected =
        switch (type) {
          case KEEPALIVE, ERROR -> true;
          case RESPONSE -> response == null;
          case DATA, END -> response != null;
          case REQUEST, PING, PONG, CALL, REPLY, UPGRADE, CANCEL -> false;
        };
    if (!expected) {
      throw new ProtocolException("unexpected " + type + " frame");
    }
    responseEnded = type == FrameType.END || type == FrameType.ERROR;
    if (type == FrameType.RESPONSE) {
      response = method.responseParser().parseFrom(connection.reader.decodePayload());
    } else if (type == FrameType.ERROR) {
      throw RpcException.decodeFields(connection.reader.decodePayload());
    }
  }

  private void checkUsable() throws RpcException {
    if (failure != null) {
      throw failure;
    }
    if (closed.get()) {
      throw RpcException.createClientError(
          Status.DISCONNECTED, "the call to " + method.name() + " is closed", null, null);
    }
  }

  private void runOperation(Operation operation) throws RpcException {
    lock.lock();
    try {
      checkUsable();
      connection.setDeadlineNanos(deadlineNanos.getAsLong());
      operation.run();
    } catch (IOException e) {
      failure = e instanceof RpcException error ? error : handleTransportError(e);
      throw failure;
    } finally {
      lock.unlock();
    }
  }

  private RpcException handleTransportError(IOException cause) {
    connection.close();
    RpcException error = RpcException.createTransportError(method.name(), address, cause);
    if (error.getStatus() == Status.DISCONNECTED && !closed.get()) {
      pool.closeIdleConnections(address);
    }
    return error;
  }
}
