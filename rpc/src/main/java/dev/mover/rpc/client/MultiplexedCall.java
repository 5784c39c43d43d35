package dev.mover.rpc.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.MultiplexedResponse;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.connection.MultiplexedFrames;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The client's state of a multiplexed call. */
record MultiplexedCall<R extends MessageLite>(
    RpcMethod<?, R> method,
    MessageLite request,
    ByteString body,
    long deadlineNanos,
    CompletableFuture<MultiplexedResponse<R>> result) {

  /** Completes the call from the part of a REPLY frame that follows its prefix. */
  void receiveReply(CodedInputStream payload) {
    try {
      result.complete(MultiplexedFrames.decodeResult(payload, method.responseParser()));
    } catch (RpcException e) {
      result.completeExceptionally(e);
    } catch (IOException e) {
      result.completeExceptionally(
          RpcException.createClientError(
              RpcException.Status.DISCONNECTED,
              "malformed " + method.name() + " reply: " + e.getMessage(),
              e,
              null));
    }
  }
}
