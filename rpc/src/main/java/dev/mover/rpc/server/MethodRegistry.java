package dev.mover.rpc.server;

import com.google.common.base.Preconditions;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.bulk.BulkSession;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.MultiplexedFrames;
import dev.mover.rpc.server.RpcServer.StreamingHandler;
import dev.mover.runtime.concurrent.TimeSlices;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches requests to handlers and converts their exceptions to statuses. Thread-safe. */
final class MethodRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(MethodRegistry.class);

  private record Registration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, StreamingHandler<Q, R> handler) {}

  private record MultiplexedRegistration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, RpcServer.MultiplexedHandler<Q, R> handler) {}

  private record BulkRegistration<Q extends MessageLite, R extends MessageLite>(
      RpcMethod<Q, R> method, RpcServer.BulkHandler<Q, R> handler) {}

  private final Map<String, BulkRegistration<?, ?>> bulkRegistrations = new ConcurrentHashMap<>();
  private final Map<String, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
  private final Map<String, MultiplexedRegistration<?, ?>> multiplexedRegistrations =
      new ConcurrentHashMap<>();

  private volatile RpcServer.CallGuard guard = _ -> {};

  void setGuard(RpcServer.CallGuard newGuard) {
    guard = newGuard;
  }

  <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, StreamingHandler<Q, R> handler) {
    boolean added =
        registrations.putIfAbsent(method.name(), new Registration<>(method, handler)) == null;
    Preconditions.checkState(added, "method %s is already registered", method.name());
  }

  <Q extends MessageLite, R extends MessageLite> void registerMultiplexed(
      RpcMethod<Q, R> method, RpcServer.MultiplexedHandler<Q, R> handler) {
    boolean added =
        multiplexedRegistrations.putIfAbsent(
                method.name(), new MultiplexedRegistration<>(method, handler))
            == null;
    Preconditions.checkState(added, "multiplexed method %s is already registered", method.name());
  }

  <Q extends MessageLite, R extends MessageLite> void registerBulk(
      RpcMethod<Q, R> method, RpcServer.BulkHandler<Q, R> handler) {
    boolean added =
        bulkRegistrations.putIfAbsent(method.name(), new BulkRegistration<>(method, handler))
            == null;
    Preconditions.checkState(added, "bulk method %s is already registered", method.name());
  }

  void serveBulkCall(CodedInputStream payload, BulkSession.Call call) throws RpcException {
    String name = "a bulk call";
    try {
      name = payload.readString();
      BulkRegistration<?, ?> registration = bulkRegistrations.get(name);
      if (registration == null) {
        throw createUnregisteredError(name);
      }
      invokeBulkHandler(registration, payload, call);
    } catch (IOException | InterruptedException | RuntimeException e) {
      throw convertException(name, e);
    }
  }

  private <Q extends MessageLite, R extends MessageLite> void invokeBulkHandler(
      BulkRegistration<Q, R> registration, CodedInputStream payload, BulkSession.Call call)
      throws IOException, InterruptedException {
    Q request = parseRequest(registration.method(), payload);
    guard.checkCall(registration.method());
    registration.handler().handle(request, call.createExchange());
  }

  /** Passes {@code call} to its handler without blocking. */
  void dispatchCall(MultiplexedFrames.Call call, MultiplexedSession session) {
    MultiplexedRegistration<?, ?> registration = multiplexedRegistrations.get(call.methodName());
    if (registration == null) {
      new MultiplexedExchange<>(session, call).fail(createUnregisteredError(call.methodName()));
    } else {
      invokeMultiplexedHandler(registration, call, session);
    }
  }

  private <Q extends MessageLite, R extends MessageLite> void invokeMultiplexedHandler(
      MultiplexedRegistration<Q, R> registration,
      MultiplexedFrames.Call call,
      MultiplexedSession session) {
    MultiplexedExchange<Q, R> exchange = new MultiplexedExchange<>(session, call);
    try {
      guard.checkCall(registration.method());
      registration
          .handler()
          .handle(parseRequest(registration.method(), call.request().newCodedInput()), exchange);
    } catch (RpcException | RuntimeException e) {
      exchange.fail(e);
    }
  }

  /** Retryable: the node may be starting, or another member may run a newer release. */
  private static RpcException createUnregisteredError(String methodName) {
    return new RpcException(
        Status.UNAVAILABLE, "method " + methodName + RpcException.UNREGISTERED_SUFFIX);
  }

  /** Serves the call whose REQUEST frame is the connection's current frame. */
  void serveCall(Connection connection) throws IOException {
    CodedInputStream payload = connection.reader.decodePayload();
    String name = payload.readString();
    Registration<?, ?> registration = registrations.get(name);
    if (registration == null) {
      new StreamExchange<>(connection).finish(createUnregisteredError(name));
    } else {
      invokeHandler(registration, payload, connection);
      TimeSlices.endBackgroundWork();
    }
  }

  private <Q extends MessageLite, R extends MessageLite> void invokeHandler(
      Registration<Q, R> registration, CodedInputStream payload, Connection connection)
      throws IOException {
    StreamExchange<R> exchange = new StreamExchange<>(connection);
    RpcException error = null;
    try {
      Q request = parseRequest(registration.method(), payload);
      guard.checkCall(registration.method());
      registration.handler().handle(request, exchange);
      Preconditions.checkState(exchange.hasResponded(), "the handler returned without a response");
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (connection.isClosed()) {
        throw new IOException("connection closed during " + registration.method().name(), e);
      }
      error = convertException(registration.method().name(), e);
    }
    exchange.finish(error);
  }

  private static <Q extends MessageLite> Q parseRequest(
      RpcMethod<Q, ?> method, CodedInputStream payload) throws RpcException {
    try {
      return method.requestParser().parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new RpcException(
          Status.INVALID, "malformed " + method.name() + " request: " + e.getMessage(), e);
    }
  }

  static RpcException convertException(String methodName, Exception exception) {
    if (exception instanceof RpcException error && !error.isThrownByClient()) {
      return error;
    }
    if (exception instanceof RuntimeException) {
      LOG.error("{} failed", methodName, exception);
    } else {
      LOG.warn("{} failed: {}", methodName, exception.toString());
    }
    return new RpcException(Status.INTERNAL, methodName + " failed: " + exception);
  }
}
