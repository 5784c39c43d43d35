package dev.mover.rpc.bulk;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** The client side of a bulk call, for one thread. Closing it cancels an unanswered call. */
public final class BulkCall<R extends MessageLite> implements AutoCloseable {
  private record PartialResponse<R>(BulkResponse<R> response, ByteBuffer unfilled) {}

  private final BulkStream stream;
  private final int id;
  private final RpcMethod<?, R> method;
  private final MessageLite request;
  private final CompletableFuture<BulkResponse<R>> result = new CompletableFuture<>();
  private final CountDownLatch completion = new CountDownLatch(1);
  private boolean isTaken;

  /** Confined to the stream's reader. */
  private @Nullable PartialResponse<R> partial;

  BulkCall(BulkStream stream, int id, RpcMethod<?, R> method, MessageLite request) {
    this.stream = stream;
    this.id = id;
    this.method = method;
    this.request = request;
  }

  /** Returns empty after {@code timeout}, and may then be called again. */
  public Optional<BulkResponse<R>> pollResponse(Duration timeout) throws RpcException {
    // A timed get would build an exception for each poll of each waiting piece.
    if (!Uninterruptibles.awaitUninterruptibly(completion, timeout)) {
      return Optional.empty();
    }
    try {
      BulkResponse<R> response = Uninterruptibles.getUninterruptibly(result);
      isTaken = true;
      return Optional.of(Objects.requireNonNull(response));
    } catch (ExecutionException e) {
      throw (RpcException) Objects.requireNonNull(e.getCause());
    }
  }

  @Override
  public void close() {
    if (result.cancel(false)) {
      stream.cancelCall(id);
    } else if (!isTaken && !result.isCompletedExceptionally()) {
      isTaken = true;
      result.join().body().close();
    }
  }

  int getId() {
    return id;
  }

  String getMethodName() {
    return method.name();
  }

  ByteBuffer encodeRequest() throws IOException {
    return BulkConnection.encodePayload(request, method.name());
  }

  /** Takes the payload of a RESPONSE frame. */
  void beginResponse(CodedInputStream payload) throws IOException {
    int bodyBytes = payload.readRawLittleEndian32();
    if (partial != null || bodyBytes < 0 || bodyBytes > BulkBody.MAX_BYTES) {
      throw new ProtocolException("unexpected response of " + bodyBytes + " bytes");
    }
    R header = method.responseParser().parseFrom(payload);
    BulkBody body = BulkBody.allocate(bodyBytes);
    partial = new PartialResponse<>(new BulkResponse<>(header, body), body.asByteBuffer());
  }

  /** Returns the part of the body that has not arrived. */
  ByteBuffer getUnfilledBody() throws IOException {
    if (partial == null) {
      throw new ProtocolException("a DATA frame precedes the response");
    }
    return partial.unfilled();
  }

  /** Follows the last byte of the body. */
  void complete() {
    BulkResponse<R> response = Objects.requireNonNull(partial).response();
    partial = null;
    if (!result.complete(response)) {
      response.body().close();
    }
    completion.countDown();
  }

  void fail(RpcException failure) {
    if (partial != null) {
      partial.response().body().close();
      partial = null;
    }
    result.completeExceptionally(failure);
    completion.countDown();
  }
}
