package dev.mover.rpc.client;

import com.google.common.base.Preconditions;
import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.MultiplexedResponse;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcException.Status;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.bulk.BulkCall;
import dev.mover.rpc.bulk.BulkClient;
import dev.mover.rpc.connection.Cancellation;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.connection.FrameType;
import dev.mover.rpc.connection.MultiplexedFrames;
import dev.mover.runtime.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Makes calls to {@code host:port} addresses. Never resends a request. Thread-safe. */
public final class RpcClient implements Closeable {
  /** The limit for each body of a multiplexed call. */
  public static final int MAX_MULTIPLEXED_BODY_BYTES = 128 << 10;

  private static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>(MultiplexedFrames.PING_METHOD, Empty.parser(), Empty.parser()).toReadOnly();

  private final ConnectionPool pool;
  private final BulkClient bulkClient;
  private final CallTimer timer = new CallTimer();
  private final Map<String, String> addressOverrides;
  private final Map<String, MultiplexedChannel> channelsByAddress = new ConcurrentHashMap<>();

  public RpcClient(ClusterSecret secret) {
    this(secret, Map.of());
  }

  /** {@code addressOverrides} maps an advertised address to the address to connect to. */
  public RpcClient(ClusterSecret secret, Map<String, String> addressOverrides) {
    this(secret, null, addressOverrides);
  }

  /** Uses mutual TLS unless {@code tlsContext} is null. */
  public RpcClient(
      ClusterSecret secret, @Nullable SSLContext tlsContext, Map<String, String> addressOverrides) {
    pool = new ConnectionPool(secret, tlsContext, addressOverrides);
    bulkClient = new BulkClient(pool);
    this.addressOverrides = Map.copyOf(addressOverrides);
  }

  /** Creates a client with the credentials of a node, for a tool that dials addresses directly. */
  public static RpcClient createWithCredentials(NodeConfig config) throws IOException {
    return new RpcClient(
        ClusterSecret.load(config.clusterSecretFile()), config.loadTlsContext(), Map.of());
  }

  /**
   * Returns whether a process accepts connections at {@code address}. Only false shows that a node
   * has stopped or is cut off; no failure of a call does.
   */
  public boolean isListening(String address) {
    return ListenerProbe.isListening(addressOverrides.getOrDefault(address, address));
  }

  /** Makes a call without bodies. {@code timeout} covers connecting, sending and receiving. */
  @CanIgnoreReturnValue
  public <Q extends MessageLite, R extends MessageLite> R call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) throws RpcException {
    return call(address, method, request, timeout, new Cancellation());
  }

  <Q extends MessageLite, R extends MessageLite> R call(
      String address,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout,
      Cancellation cancellation)
      throws RpcException {
    if (method.isMultiplexed()) {
      try {
        return callMultiplexed(address, method, request, ByteString.EMPTY, timeout, cancellation)
            .join()
            .message();
      } catch (CompletionException e) {
        Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), RpcException.class);
        throw e;
      }
    }
    long deadlineNanos = System.nanoTime() + Connection.toBoundedNanos(timeout);
    try (RpcCall<R> call = startCall(address, method, request, () -> deadlineNanos, cancellation)) {
      return call.awaitResponse();
    }
  }

  /**
   * Starts a streaming call. The request is buffered until the request body is flushed or fills the
   * buffer, or the response is awaited.
   *
   * @param inactivityTimeout limits each blocking operation; keepalives do not extend it
   */
  public <Q extends MessageLite, R extends MessageLite> RpcCall<R> open(
      String address, RpcMethod<Q, R> method, Q request, Duration inactivityTimeout)
      throws RpcException {
    return open(address, method, request, inactivityTimeout, new Cancellation());
  }

  public <Q extends MessageLite, R extends MessageLite> RpcCall<R> open(
      String address,
      RpcMethod<Q, R> method,
      Q request,
      Duration inactivityTimeout,
      Cancellation cancellation)
      throws RpcException {
    long timeoutNanos = Connection.toBoundedNanos(inactivityTimeout);
    return startCall(
        address, method, request, () -> System.nanoTime() + timeoutNanos, cancellation);
  }

  /**
   * Starts a call on the connection that all multiplexed calls to {@code address} share. Never
   * blocks. The future fails with an {@link RpcException}. It completes on the connection's reader
   * thread or the timer's, so its dependent actions must not block.
   */
  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<MultiplexedResponse<R>> callMultiplexed(
          String address, RpcMethod<Q, R> method, Q request, ByteString body, Duration timeout) {
    return callMultiplexed(address, method, request, body, timeout, new Cancellation());
  }

  public <Q extends MessageLite, R extends MessageLite>
      CompletableFuture<MultiplexedResponse<R>> callMultiplexed(
          String address,
          RpcMethod<Q, R> method,
          Q request,
          ByteString body,
          Duration timeout,
          Cancellation cancellation) {
    Preconditions.checkArgument(
        body.size() <= MAX_MULTIPLEXED_BODY_BYTES,
        "body has %s bytes; the limit is %s",
        body.size(),
        MAX_MULTIPLEXED_BODY_BYTES);
    MultiplexedCall<R> call =
        new MultiplexedCall<>(
            method,
            request,
            body,
            System.nanoTime() + Connection.toBoundedNanos(timeout),
            new CompletableFuture<>());
    while (true) {
      MultiplexedChannel channel =
          channelsByAddress.computeIfAbsent(
              address, _ -> new MultiplexedChannel(pool, timer, address));
      if (channel.tryStartCall(call)) {
        cancellation.setAction(() -> channel.cancelCall(call));
        return call.result();
      }
      channelsByAddress.remove(address, channel);
    }
  }

  /**
   * Starts a call with a large response on a bulk stream, without waiting for a connection. The
   * server must support feature level 4.
   */
  public <Q extends MessageLite, R extends MessageLite> BulkCall<R> startBulkCall(
      String address, RpcMethod<Q, R> method, Q request) {
    return bulkClient.startCall(address, method, request);
  }

  /** Like a multiplexed call, but the server's reader thread answers it without any handler. */
  public CompletableFuture<?> sendPing(String address, Duration timeout) {
    return callMultiplexed(address, PING, Empty.getDefaultInstance(), ByteString.EMPTY, timeout);
  }

  /** Closes all connections; calls in progress fail. */
  @Override
  public void close() {
    pool.close();
  }

  CallTimer getTimer() {
    return timer;
  }

  boolean isClosed() {
    return pool.isClosed();
  }

  private <Q extends MessageLite, R extends MessageLite> RpcCall<R> startCall(
      String address,
      RpcMethod<Q, R> method,
      Q request,
      LongSupplier deadlineNanos,
      Cancellation cancellation)
      throws RpcException {
    Connection connection;
    try {
      connection =
          pool.acquire(address, !method.isReadOnly(), deadlineNanos.getAsLong(), cancellation);
    } catch (IOException e) {
      throw RpcException.createUnreachable(address, e);
    }
    try {
      connection.writer.appendMessage(FrameType.REQUEST, request, method.name());
    } catch (IOException e) {
      connection.close();
      throw RpcException.createClientError(
          Status.INVALID, method.name() + ": " + e.getMessage(), e, null);
    }
    RpcCall<R> call = new RpcCall<>(pool, address, connection, method, deadlineNanos);
    cancellation.setAction(call::close);
    return call;
  }
}
