package dev.mover.rpc.server;

import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.bulk.BulkSession;
import dev.mover.rpc.connection.Connection;
import dev.mover.rpc.connection.FrameType;
import dev.mover.rpc.connection.Handshake;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one accepted connection on one thread, which also runs its dedicated calls. */
final class ServerSession implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSession.class);

  /** A call that has sent less cannot have filled the socket's send buffer. */
  private static final int NONBLOCKING_SEND_BYTES = 4096;

  private static final long NO_CALL = -1;

  private final Socket socket;
  private final Connection connection;
  private final MultiplexedSession multiplexed;
  private final long acceptedNanos = System.nanoTime();
  private volatile @Nullable BulkSession bulk;
  private volatile boolean authenticated;
  private volatile long sentBytesAtCallStart = NO_CALL;

  /** {@code socket} is {@code tcpSocket} or its TLS layer. */
  ServerSession(Socket tcpSocket, Socket socket) throws IOException {
    this.socket = socket;
    // Clients send no keepalives, so only deadlines apply.
    connection = new Connection(tcpSocket, socket, ChronoUnit.FOREVER.getDuration());
    multiplexed = new MultiplexedSession(connection);
  }

  void serveCalls(ClusterSecret secret, MethodRegistry methods) {
    try {
      Handshake.runAsServer(socket, secret);
      authenticated = true;
      while (!connection.isClosed()) {
        serveNextCall(methods);
      }
    } catch (ProtocolException | SSLException e) {
      LOG.warn(
          "closing the connection from {}: {}", socket.getRemoteSocketAddress(), e.getMessage());
    } catch (IOException e) {
      LOG.debug("the connection from {} ended", socket.getRemoteSocketAddress(), e);
    }
  }

  /** Enforces timeouts and sends a keepalive, on {@code blockingExecutor} if it could block. */
  void handleTimer(Executor blockingExecutor) {
    if (!authenticated && System.nanoTime() - acceptedNanos > Handshake.TIMEOUT.toNanos()) {
      close();
    }
    connection.checkBlockedWrite();
    if (multiplexed.isServingCalls()) {
      blockingExecutor.execute(connection::sendKeepalive);
    }
    BulkSession upgraded = bulk;
    if (upgraded != null && upgraded.handleTimer()) {
      blockingExecutor.execute(upgraded::sendKeepalive);
    }
    long startBytes = sentBytesAtCallStart;
    if (startBytes == NO_CALL || connection.isClosed()) {
      return;
    }
    if (connection.getSentBytes() - startBytes < NONBLOCKING_SEND_BYTES) {
      connection.sendKeepalive();
    } else {
      blockingExecutor.execute(connection::sendKeepalive);
    }
  }

  boolean isServingCall() {
    return sentBytesAtCallStart != NO_CALL || multiplexed.isServingCalls();
  }

  @Override
  public void close() {
    connection.close();
  }

  private void serveNextCall(MethodRegistry methods) throws IOException {
    connection.setDeadlineNanos(
        System.nanoTime() + StreamExchange.DEFAULT_INACTIVITY_TIMEOUT.toNanos());
    FrameType type = connection.reader.readFrame();
    switch (type) {
      case PING -> {
        connection.writer.appendFrame(FrameType.PONG);
        connection.writer.flush();
      }
      case CALL -> multiplexed.receiveCall(methods);
      case UPGRADE -> {
        BulkSession upgraded = new BulkSession(methods::serveBulkCall);
        bulk = upgraded;
        upgraded.serveCalls(connection);
      }
      case REQUEST -> {
        sentBytesAtCallStart = connection.getSentBytes();
        methods.serveCall(connection);
        sentBytesAtCallStart = NO_CALL;
        connection.shrinkBuffers();
      }
      default -> throw new ProtocolException("expected a REQUEST frame, received " + type);
    }
  }
}
