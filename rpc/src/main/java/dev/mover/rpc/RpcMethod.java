package dev.mover.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * The name and message types of a remote procedure. The name is part of the wire format.
 *
 * @param isMultiplexed a call without bodies shares one connection with all others to its address
 * @param isReadOnly a call has no durable effect, so its caller need not know whether it was sent.
 *     No ping precedes it on an idle connection, so it can fail because the server has restarted
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    String name,
    Parser<Q> requestParser,
    Parser<R> responseParser,
    boolean isMultiplexed,
    boolean isReadOnly) {
  public RpcMethod(String name, Parser<Q> requestParser, Parser<R> responseParser) {
    this(name, requestParser, responseParser, /* isMultiplexed= */ false, /* isReadOnly= */ false);
  }

  /** Returns this method for the clients of a server that uses {@code registerPooled} for it. */
  public RpcMethod<Q, R> toMultiplexed() {
    return new RpcMethod<>(
        name, requestParser, responseParser, /* isMultiplexed= */ true, isReadOnly);
  }

  public RpcMethod<Q, R> toReadOnly() {
    return new RpcMethod<>(
        name, requestParser, responseParser, isMultiplexed, /* isReadOnly= */ true);
  }
}
