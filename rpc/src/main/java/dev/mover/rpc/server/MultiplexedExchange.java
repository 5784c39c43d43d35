package dev.mover.rpc.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.MultiplexedResponse;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.connection.MultiplexedFrames;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The server side of a multiplexed call, which occupies no thread until a handler runs. The first
 * response or failure ends it. Thread-safe; no method blocks.
 */
public final class MultiplexedExchange<Q, R extends MessageLite> {
  private final MultiplexedSession session;
  private final MultiplexedFrames.Call call;

  private final AtomicBoolean ended = new AtomicBoolean();

  MultiplexedExchange(MultiplexedSession session, MultiplexedFrames.Call call) {
    this.session = session;
    this.call = call;
  }

  public ByteString getRequestBody() {
    return call.body();
  }

  /**
   * Runs {@code handler}, which may block, on {@code pool}, or fails the call with OVERLOADED.
   * Calls with an equal {@code fairnessKey} share a fraction of the pool and of its queue.
   */
  public void submitHandler(
      HandlerPool pool, String fairnessKey, Q request, RpcServer.StreamingHandler<Q, R> handler) {
    if (!pool.trySubmit(fairnessKey, call.body().size(), () -> runHandler(request, handler))) {
      fail(
          new RpcException(
              RpcException.Status.OVERLOADED,
              "too many " + call.methodName() + " calls are queued"));
    }
  }

  /** Queues the response until {@link #flush}, so that a batch of responses shares one write. */
  public void enqueueResponse(R response, @Nullable ByteString body) {
    if (!ended.getAndSet(true)) {
      boolean fits = body != null && body.size() <= RpcClient.MAX_MULTIPLEXED_BODY_BYTES;
      session.enqueueReply(
          MultiplexedFrames.encodeResponse(
              session.createPrefix(call), response, fits ? body : null));
    }
  }

  /** Sends every response that is queued on this call's connection. */
  public void flush() {
    session.flush();
  }

  /** Ends the call as if its handler had thrown {@code failure}. */
  public void fail(Exception failure) {
    if (!ended.getAndSet(true)) {
      RpcException error = MethodRegistry.convertException(call.methodName(), failure);
      session.enqueueReply(MultiplexedFrames.encodeFailure(session.createPrefix(call), error));
      flush();
    }
  }

  private void runHandler(Q request, RpcServer.StreamingHandler<Q, R> handler) {
    MemoryExchange<R> exchange = new MemoryExchange<>(call.body());
    try {
      if (session.isClosed()) {
        throw new RpcException(RpcException.Status.UNAVAILABLE, "the client has disconnected");
      }
      MultiplexedResponse<R> response = exchange.runHandler(request, handler);
      enqueueResponse(response.message(), response.body());
      flush();
    } catch (IOException | InterruptedException | RuntimeException e) {
      fail(e);
    } finally {
      if (!ended.get()) {
        fail(new IOException("the handler threw an error"));
      }
    }
  }
}
