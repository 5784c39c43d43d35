package dev.mover.rpc.server;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.MultiplexedResponse;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.connection.BodyOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Presents a multiplexed call to a streaming handler, with both bodies in memory. */
final class MemoryExchange<R extends MessageLite> implements RpcExchange<R> {
  /** A handler that flushes later than this is slow, and its client needs the output meanwhile. */
  private static final Duration MAX_BUFFERING_TIME = Duration.ofSeconds(1);

  private final long startNanos = System.nanoTime();
  private final InputStream requestBody;

  private final ByteString.Output responseBody = ByteString.newOutput(0);
  private @Nullable R response;
  private boolean needsStream;

  MemoryExchange(ByteString requestBody) {
    this.requestBody = requestBody.newInput();
  }

  <Q> MultiplexedResponse<R> runHandler(Q request, RpcServer.StreamingHandler<Q, R> handler)
      throws IOException, InterruptedException {
    try {
      handler.handle(request, this);
    } catch (IOException e) {
      if (!needsStream) {
        throw e;
      }
    }
    if (response == null) {
      throw new IllegalStateException("the handler returned without a response");
    }
    return new MultiplexedResponse<>(response, needsStream ? null : responseBody.toByteString());
  }

  @Override
  public InputStream getRequestBody() {
    return requestBody;
  }

  @Override
  public void respond(R message) {
    Preconditions.checkState(!hasResponded(), "respond was already called");
    response = message;
  }

  @Override
  public boolean hasResponded() {
    return response != null;
  }

  @Override
  public OutputStream getResponseBody() {
    return new BodyOutputStream(this::appendBody, this::flushBody);
  }

  /** Does nothing, because no access to a body blocks. */
  @Override
  public void setInactivityTimeout(Duration timeout) {}

  private void flushBody() throws IOException {
    if (System.nanoTime() - startNanos > MAX_BUFFERING_TIME.toNanos()) {
      needsStream = true;
      throw new IOException("the response body was flushed after more than " + MAX_BUFFERING_TIME);
    }
  }

  private void appendBody(byte[] source, int offset, int length) throws IOException {
    Preconditions.checkState(hasResponded(), "respond must precede the response body");
    needsStream |= length > RpcClient.MAX_MULTIPLEXED_BODY_BYTES - responseBody.size();
    if (needsStream) {
      throw new IOException(
          "the response body exceeds " + RpcClient.MAX_MULTIPLEXED_BODY_BYTES + " bytes");
    }
    responseBody.write(source, offset, length);
  }
}
