package dev.mover.rpc.connection;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.rpc.ClusterSecret;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Authenticated client connections by address, most recently used first. Thread-safe. */
public final class ConnectionPool implements Closeable {
  /** A server that sends no keepalive for this long is considered frozen or partitioned. */
  public static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A connection idle for longer is pinged before reuse. A request that fails on a stale connection
   * has an unknown outcome, whereas a failed ping has none.
   */
  public static final Duration VALIDATION_AGE = Duration.ofMillis(100);

  private static final Duration MAX_IDLE_AGE = Duration.ofSeconds(30);
  private static final int MAX_IDLE_PER_ADDRESS = 512;

  /**
   * Without a limit, a slow peer gets a handshake for each waiting request and completes none in
   * time.
   */
  private static final int MAX_HANDSHAKES_PER_ADDRESS = 32;

  private record IdleConnection(Connection connection, long releasedNanos) {
    boolean isOlderThan(Duration age) {
      return System.nanoTime() - releasedNanos > age.toNanos();
    }
  }

  private final ClusterSecret secret;
  private final @Nullable SSLContext tlsContext;
  private final Map<String, String> addressOverrides;
  private final Map<String, Deque<IdleConnection>> idleByAddress = new ConcurrentHashMap<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Map<String, Semaphore> handshakePermitsByAddress = new ConcurrentHashMap<>();
  private final TlsHandshakes tlsHandshakes = new TlsHandshakes(this::connectSocket, this::release);
  private final ConnectionTimer timer;
  private volatile boolean closed;

  public ConnectionPool(
      ClusterSecret secret, @Nullable SSLContext tlsContext, Map<String, String> addressOverrides) {
    this.secret = secret;
    this.tlsContext = tlsContext;
    this.addressOverrides = Map.copyOf(addressOverrides);
    timer = new ConnectionTimer("rpc-client-timer", this::checkConnections);
  }

  /** Unless {@code needsValidation}, the result may be an idle connection whose peer has failed. */
  public Connection acquire(
      String address, boolean needsValidation, long deadlineNanos, Cancellation cancellation)
      throws IOException {
    IdleConnection idle = getIdleConnections(address).pollFirst();
    if (idle != null && !needsValidation && !idle.connection().isClosed()) {
      return idle.connection();
    } else if (idle != null) {
      return reuseOrConnect(idle, address, deadlineNanos, cancellation);
    }
    Semaphore permits =
        handshakePermitsByAddress.computeIfAbsent(
            address, _ -> new Semaphore(MAX_HANDSHAKES_PER_ADDRESS, true));
    long timeoutNanos = Math.min(deadlineNanos - System.nanoTime(), SILENCE_TIMEOUT.toNanos() / 4);
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, Duration.ofNanos(timeoutNanos))) {
      throw new SocketTimeoutException(
          MAX_HANDSHAKES_PER_ADDRESS + " handshakes are already in progress");
    }
    try {
      return reuseOrConnect(
          getIdleConnections(address).pollFirst(), address, deadlineNanos, cancellation);
    } finally {
      permits.release();
    }
  }

  private Connection reuseOrConnect(
      @Nullable IdleConnection idle, String address, long deadlineNanos, Cancellation cancellation)
      throws IOException {
    if (idle == null || idle.connection().isClosed()) {
      return connect(address, deadlineNanos, cancellation);
    }
    try {
      if (idle.isOlderThan(VALIDATION_AGE)) {
        cancellation.setAction(idle.connection()::close);
        ping(idle.connection(), deadlineNanos);
      }
      return idle.connection();
    } catch (IOException e) {
      idle.connection().close();
      closeIdleConnections(address);
      if (e instanceof SocketTimeoutException || cancellation.isCancelled()) {
        throw e;
      }
      return connect(address, deadlineNanos, cancellation);
    }
  }

  public void release(String address, Connection connection) {
    connection.shrinkBuffers();
    if (!getIdleConnections(address)
        .offerFirst(new IdleConnection(connection, System.nanoTime()))) {
      connection.close();
    }
  }

  public void closeIdleConnections(String address) {
    Deque<IdleConnection> queue = getIdleConnections(address);
    for (IdleConnection idle = queue.pollLast(); idle != null; idle = queue.pollLast()) {
      idle.connection().close();
    }
  }

  public boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    timer.close();
    connections.forEach(Connection::close);
  }

  private Deque<IdleConnection> getIdleConnections(String address) {
    return idleByAddress.computeIfAbsent(
        address, _ -> new LinkedBlockingDeque<>(MAX_IDLE_PER_ADDRESS));
  }

  public Connection connect(String address, long deadlineNanos) throws IOException {
    return connect(address, deadlineNanos, new Cancellation());
  }

  private Connection connect(String address, long deadlineNanos, Cancellation cancellation)
      throws IOException {
    if (tlsContext != null) {
      return tlsHandshakes.awaitConnection(address, deadlineNanos, cancellation);
    }
    TimedReads.ClientSocket socket = new TimedReads.ClientSocket(deadlineNanos, SILENCE_TIMEOUT);
    cancellation.setAction(() -> Connection.closeSocket(socket));
    return connectSocket(socket, address);
  }

  private Connection connectSocket(TimedReads.ClientSocket socket, String address)
      throws IOException {
    try {
      InetSocketAddress target = resolveAddress(addressOverrides.getOrDefault(address, address));
      socket.connect(
          target,
          Connection.toSocketTimeoutMillis(
              Math.min(socket.getDeadlineNanos() - System.nanoTime(), SILENCE_TIMEOUT.toNanos())));
      Socket dataSocket = MutualTls.wrapClientSocket(tlsContext, socket, address);
      Connection connection = new Connection(socket, dataSocket, SILENCE_TIMEOUT);
      connections.add(connection);
      if (closed) {
        throw new IOException("the RPC client is closed");
      }
      Handshake.runAsClient(dataSocket, secret);
      socket.finishHandshake();
      return connection;
    } catch (IOException e) {
      Connection.closeSocket(socket);
      throw e;
    }
  }

  public static InetSocketAddress resolveAddress(String address) throws IOException {
    try {
      HostAndPort parsed = HostAndPort.fromString(address);
      return new InetSocketAddress(parsed.getHost(), parsed.getPort());
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IOException("address '" + address + "' is not of the form host:port", e);
    }
  }

  private static void ping(Connection connection, long deadlineNanos) throws IOException {
    connection.setDeadlineNanos(deadlineNanos);
    connection.writer.appendFrame(FrameType.PING);
    connection.writer.flush();
    FrameType type;
    do {
      type = connection.reader.readFrame();
    } while (type == FrameType.KEEPALIVE);
    if (type != FrameType.PONG) {
      throw new ProtocolException("expected a PONG frame, received " + type);
    }
  }

  private void checkConnections() {
    for (Deque<IdleConnection> queue : idleByAddress.values()) {
      for (IdleConnection idle = queue.peekLast();
          idle != null && idle.isOlderThan(MAX_IDLE_AGE);
          idle = queue.peekLast()) {
        if (queue.removeLastOccurrence(idle)) {
          idle.connection().close();
        }
      }
    }
    connections.removeIf(Connection::isClosed);
    connections.forEach(Connection::checkBlockedWrite);
  }
}
