package dev.mover.rpc.server;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.MessageLite;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.bulk.BulkExchange;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.ConnectionPool;
import dev.mover.rpc.connection.ConnectionTimer;
import dev.mover.rpc.connection.MutualTls;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.failure.ThreadFailures;
import dev.mover.runtime.time.Conditions;
import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts authenticated connections and runs handlers on one thread per connection, or, for
 * multiplexed calls, on a bounded pool.
 *
 * <p>An {@link RpcException} that a handler constructs reaches the client with its status. Any
 * other exception becomes INTERNAL. That includes the failure of a nested call, whose status says
 * nothing about the effects of the outer call.
 */
public final class RpcServer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int MAX_CONNECTIONS = 16_384;

  /** Handles a call without bodies. */
  public interface Handler<Q, R> {
    R handle(Q request) throws IOException, InterruptedException;
  }

  /** Handles a call with bodies. It must call {@link RpcExchange#respond} or throw. */
  public interface StreamingHandler<Q, R extends MessageLite> {
    void handle(Q request, RpcExchange<R> exchange) throws IOException, InterruptedException;
  }

  /**
   * Receives a multiplexed call on the connection's reader thread, so it must not block. It, or a
   * thread that it passes {@code exchange} to, ends the call.
   */
  public interface MultiplexedHandler<Q, R extends MessageLite> {
    void handle(Q request, MultiplexedExchange<Q, R> exchange);
  }

  /** Handles a call on a bulk stream, on a thread of its own. */
  public interface BulkHandler<Q, R extends MessageLite> {
    void handle(Q request, BulkExchange<R> exchange) throws IOException, InterruptedException;
  }

  /** Refuses a call before its handler runs. It must not block. */
  public interface CallGuard {
    void checkCall(RpcMethod<?, ?> method) throws RpcException;
  }

  private final ServerSocket listener;
  private final ClusterSecret secret;
  private final @Nullable SSLContext tlsContext;
  private final MethodRegistry methods = new MethodRegistry();
  private final Set<ServerSession> sessions = ConcurrentHashMap.newKeySet();
  private final Executor executor;
  private final ConnectionTimer timer;
  private final Thread acceptor;

  private RpcServer(
      ServerSocket listener,
      ClusterSecret secret,
      @Nullable SSLContext tlsContext,
      Executor executor) {
    this.listener = listener;
    this.secret = secret;
    this.tlsContext = tlsContext;
    this.executor = executor;
    timer =
        new ConnectionTimer(
            "rpc-server-timer",
            () -> sessions.forEach(session -> session.handleTimer(this::startKeepalive)));
    acceptor =
        Thread.ofPlatform()
            .name("rpc-acceptor")
            .daemon()
            .unstarted(ThreadFailures.wrapCriticalTask(this::acceptConnections));
  }

  /**
   * Listens on {@code listenAddress} ({@code host:port}; port 0 selects a free port). Methods may
   * be registered at any time; until then their calls fail with UNAVAILABLE.
   */
  public static RpcServer start(String listenAddress, ClusterSecret secret) throws IOException {
    return start(listenAddress, secret, null);
  }

  /** Also requires mutual TLS, unless {@code tlsContext} is null. */
  public static RpcServer start(
      String listenAddress, ClusterSecret secret, @Nullable SSLContext tlsContext)
      throws IOException {
    return start(listenAddress, secret, tlsContext, WorkerThreads::startOptionalTask);
  }

  /** Runs sessions and keepalives on {@code executor}, and drops those that it rejects. */
  public static RpcServer start(
      String listenAddress,
      ClusterSecret secret,
      @Nullable SSLContext tlsContext,
      Executor executor)
      throws IOException {
    ServerSocket listener = new ServerSocket();
    try {
      listener.setReuseAddress(true);
      listener.bind(ConnectionPool.resolveAddress(listenAddress), ACCEPT_BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen on " + listenAddress + ": " + e.getMessage(), e);
    }
    RpcServer server = new RpcServer(listener, secret, tlsContext, executor);
    server.acceptor.start();
    return server;
  }

  public <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<Q, R> handler) {
    methods.register(method, (request, exchange) -> exchange.respond(handler.handle(request)));
  }

  public <Q extends MessageLite, R extends MessageLite> void registerStreaming(
      RpcMethod<Q, R> method, StreamingHandler<Q, R> handler) {
    methods.register(method, handler);
  }

  /** Serves {@code RpcClient.callMultiplexed}. A method may also have a streaming handler. */
  public <Q extends MessageLite, R extends MessageLite> void registerMultiplexed(
      RpcMethod<Q, R> method, MultiplexedHandler<Q, R> handler) {
    methods.registerMultiplexed(method, handler);
  }

  /**
   * Serves calls without bodies on dedicated connections, and multiplexed ones on the pool that
   * {@code poolSelector} returns. {@code keySelector} returns a request's fairness key.
   */
  public <Q extends MessageLite, R extends MessageLite> void registerPooled(
      RpcMethod<Q, R> method,
      Function<Q, HandlerPool> poolSelector,
      Function<Q, String> keySelector,
      Handler<Q, R> handler) {
    StreamingHandler<Q, R> responder =
        (request, exchange) -> exchange.respond(handler.handle(request));
    registerStreaming(method, responder);
    registerMultiplexed(
        method,
        (request, exchange) ->
            exchange.submitHandler(
                poolSelector.apply(request), keySelector.apply(request), request, responder));
  }

  /** Serves {@code RpcClient.startBulkCall}. A method may also have a streaming handler. */
  public <Q extends MessageLite, R extends MessageLite> void registerBulk(
      RpcMethod<Q, R> method, BulkHandler<Q, R> handler) {
    methods.registerBulk(method, handler);
  }

  /** Applies {@code guard} to every later call. */
  public void setCallGuard(CallGuard guard) {
    methods.setGuard(guard);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** Returns the bound {@code host:port}. */
  public String getAddress() {
    return HostAndPort.fromParts(listener.getInetAddress().getHostAddress(), getPort()).toString();
  }

  /** Closes all current connections, so that their calls fail with an unknown outcome. */
  public void closeConnections() {
    sessions.forEach(ServerSession::close);
  }

  /** Waits up to {@code timeout} until no call is in progress. */
  public void awaitIdle(Duration timeout) {
    Conditions.waitUntil(() -> sessions.stream().noneMatch(ServerSession::isServingCall), timeout);
  }

  /**
   * Closes the listener and all connections. Running handlers are neither awaited nor interrupted,
   * since an interrupt would close any file channel that they share.
   */
  @Override
  public void close() {
    Connection.closeSocket(listener);
    Uninterruptibles.joinUninterruptibly(acceptor);
    closeConnections();
    timer.close();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        startSession(listener.accept());
      } catch (IOException e) {
        if (!listener.isClosed()) {
          LOG.warn("cannot accept a connection on {}: {}", getAddress(), e.getMessage());
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
      }
    }
  }

  private void startSession(Socket socket) throws IOException {
    ServerSession session;
    try {
      if (sessions.size() >= MAX_CONNECTIONS) {
        throw new IOException("the limit of " + MAX_CONNECTIONS + " connections is reached");
      }
      session = new ServerSession(socket, MutualTls.wrapServerSocket(tlsContext, socket));
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    sessions.add(session);
    try {
      executor.execute(
          () -> {
            try (session) {
              session.serveCalls(secret, methods);
            } finally {
              sessions.remove(session);
            }
          });
    } catch (RejectedExecutionException e) {
      sessions.remove(session);
      session.close();
      throw new IOException(e.getMessage(), e);
    }
  }

  private void startKeepalive(Runnable keepalive) {
    try {
      executor.execute(keepalive);
    } catch (RejectedExecutionException e) {
      LOG.debug("skipped a keepalive, which the next timer tick repeats", e);
    }
  }
}
