package dev.mover.gateway.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.thread.Invocable;

/** Reads a request body of a known length into memory without blocking. */
final class BodyCollector implements Invocable.Task {
  private final Request request;
  private final ByteBuffer content;
  private final CompletableFuture<ByteString> result = new CompletableFuture<>();

  private BodyCollector(Request request) {
    this.request = request;
    content = ByteBuffer.allocate(Math.toIntExact(request.getLength()));
  }

  /** The result fails with an {@link HttpError} if the body is truncated. */
  static CompletableFuture<ByteString> collectBody(Request request) {
    BodyCollector collector = new BodyCollector(request);
    collector.run();
    return collector.result;
  }

  @Override
  public InvocationType getInvocationType() {
    return InvocationType.NON_BLOCKING;
  }

  @Override
  public void run() {
    for (Content.Chunk chunk = request.read(); chunk != null; chunk = request.read()) {
      if (Content.Chunk.isFailure(chunk)) {
        result.completeExceptionally(Exchange.createBodyError(chunk.getFailure()));
        return;
      }
      content.put(chunk.getByteBuffer());
      chunk.release();
      if (chunk.isLast()) {
        result.complete(UnsafeByteOperations.unsafeWrap(content.array(), 0, content.position()));
        return;
      }
    }
    request.demand(this);
  }
}
