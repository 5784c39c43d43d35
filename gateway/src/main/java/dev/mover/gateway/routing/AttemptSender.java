package dev.mover.gateway.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.WriteRequest;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.connection.Cancellation;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.spi.ResourceAccess;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends one attempt of a request to a presumed leader. */
@FunctionalInterface
interface AttemptSender {
  record Attempt(
      GroupClient group,
      String address,
      Cancellation cancellation,
      CopyId copy,
      long knownVersion,
      long storageTimeMillis) {
    /** Sends a multiplexed call without blocking. */
    <Q extends MessageLite> CompletableFuture<Answer> sendMultiplexed(
        RpcMethod<Q, AccessResponse> method, Q request, ByteString body, Duration timeout) {
      return group
          .getRpcClient()
          .callMultiplexed(address, method, request, body, timeout, cancellation)
          .thenApply(response -> new Answer(response.message(), response.body(), null));
    }

    /** Streams {@code body} on a dedicated connection, and blocks until the response arrives. */
    <Q extends MessageLite> CompletableFuture<Answer> sendStreaming(
        RpcMethod<Q, AccessResponse> method,
        Q request,
        ResourceAccess.RequestBody body,
        Duration timeout)
        throws IOException {
      RpcCall<AccessResponse> call =
          group.getRpcClient().open(address, method, request, timeout, cancellation);
      try {
        body.writeTo(call.getRequestBody());
        return CompletableFuture.completedFuture(new Answer(call.awaitResponse(), null, call));
      } catch (IOException | RuntimeException e) {
        call.close();
        throw e;
      }
    }

    /** Like {@link #sendStreaming}, and waits for as long as storage reports progress. */
    CompletableFuture<Answer> streamWrite(
        WriteRequest.Builder request,
        ResourceAccess.RequestBody body,
        HoldTimer timer,
        RoutedRequest routed)
        throws IOException {
      Duration timeout = timer.getAttemptTimeout();
      request.setTimeoutMillis(timeout.toMillis()).setAcceptsProgress(true);
      long workMillis = 0;
      try (RpcCall<AccessResponse> call =
          group
              .getRpcClient()
              .open(address, StorageMethods.WRITE, request.build(), timeout, cancellation)) {
        try {
          body.writeTo(call.getRequestBody());
        } catch (RpcException e) {
          routed.recordIncompleteBody();
          throw e;
        }
        AccessResponse response = call.awaitResponse();
        while (response.getWorkMillis() > 0) {
          workMillis = response.getWorkMillis();
          routed.raiseKnownVersion(response.getKnownVersion());
          response = readDelimitedResponse(call.getResponseBody());
        }
        return CompletableFuture.completedFuture(new Answer(response, null, null));
      } finally {
        timer.recordWork(Duration.ofMillis(workMillis));
      }
    }

    private static AccessResponse readDelimitedResponse(InputStream input) throws IOException {
      try {
        AccessResponse response = AccessResponse.parseDelimitedFrom(input);
        if (response == null) {
          throw new RpcException(RpcException.Status.DISCONNECTED, "the write has no answer");
        }
        return response;
      } catch (InvalidProtocolBufferException e) {
        throw e.unwrapIOException();
      }
    }
  }

  /**
   * A storage node's response.
   *
   * @param body the response body of a multiplexed call, unless it was too large
   * @param call the open call of a streaming attempt
   */
  record Answer(
      AccessResponse response, @Nullable ByteString body, @Nullable RpcCall<AccessResponse> call)
      implements AutoCloseable {
    boolean isOk() {
      return response.getStatus() == AccessResponse.Status.OK;
    }

    @Override
    public void close() {
      if (call != null) {
        call.close();
      }
    }
  }

  CompletableFuture<Answer> sendAttempt(Attempt attempt) throws IOException;
}
