package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.failure.ThreadFailures;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.spi.ResourceAccess;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves volumes over NBD from a gateway, with a virtual thread for each connection. */
public final class NbdServer implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(NbdServer.class);
  private static final int BACKLOG = 1024;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final ServerSocket listener;
  private final @Nullable SSLContext tlsContext;
  private final ResourceAccess access;
  private final ExportAuthenticator authenticator;
  private final SessionRegistry sessions;
  private final ConnectionShares shares;
  private final RefusalLog refusals = new RefusalLog();
  private final MemoryBudget budget;
  private final UploadSpool spool;
  private final Set<NbdTransport> transports = ConcurrentHashMap.newKeySet();

  /** How long a client may stall inside a long payload while other requests wait for memory. */
  private final StalledPayloads stalledPayloads;

  private NbdServer(
      ServerSocket listener,
      @Nullable SSLContext tlsContext,
      ResourceAccess access,
      ExportAuthenticator authenticator,
      MemoryBudget budget,
      UploadSpool spool) {
    this.spool = spool;
    this.listener = listener;
    this.tlsContext = tlsContext;
    this.access = access;
    this.authenticator = authenticator;
    this.budget = budget;
    stalledPayloads = new StalledPayloads(budget);
    sessions = new SessionRegistry(access);
    shares =
        new ConnectionShares(
            budget.getMaxBytes(MemoryPool.NBD_CONNECTIONS) / NbdTransport.MEMORY_BYTES);
  }

  /**
   * Listens on {@code address}; port 0 selects a free port. Clients must use TLS unless {@code
   * tlsContext} is null. Slow uploads use unlinked files in {@code spool}.
   */
  public static NbdServer start(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      ResourceAccess access,
      ExportAuthenticator authenticator,
      MemoryBudget budget,
      UploadSpool spool)
      throws IOException {
    ServerSocket listener = new NbdSocket.Listener();
    try {
      listener.setReuseAddress(true);
      listener.bind(address, BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen for NBD on " + address + ": " + e.getMessage(), e);
    }
    NbdServer server = new NbdServer(listener, tlsContext, access, authenticator, budget, spool);
    Thread.ofVirtual()
        .name("nbd-accept")
        .start(ThreadFailures.wrapCriticalTask(server::acceptConnections));
    return server;
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  public int getConnectionCount() {
    return transports.size();
  }

  public int getRefusalCount(RefusalReason reason) {
    return refusals.getCount(reason);
  }

  /**
   * Stops listening and reading, answers the requests in progress, and disconnects every client.
   */
  @Override
  public void close() throws IOException {
    listener.close();
    transports.forEach(NbdTransport::shutdownInput);
    Conditions.waitUntil(transports::isEmpty, SHUTDOWN_TIMEOUT);
    transports.forEach(NbdTransport::close);
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        Thread.ofVirtual().name("nbd-connection").start(() -> serveSocket(socket));
      } catch (IOException e) {
        if (!listener.isClosed()) {
          logger.warn("cannot accept an NBD connection: {}", e.toString());
          Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
        }
      }
    }
  }

  private void serveSocket(Socket socket) {
    try (socket) {
      NbdTransport transport = new NbdTransport(socket, tlsContext);
      transports.add(transport);
      budget.addUsage(MemoryPool.NBD_CONNECTIONS, NbdTransport.MEMORY_BYTES);
      try {
        long maxCount = shares.getMaxCount();
        if (transports.size() > maxCount) {
          refusals.recordRefusal(
              transport,
              RefusalReason.CONNECTION_LIMIT,
              "the heap size permits " + maxCount + " connections");
        } else if (!listener.isClosed()) {
          new NbdConnection(
                  transport,
                  access,
                  authenticator,
                  sessions,
                  shares,
                  budget,
                  refusals,
                  stalledPayloads,
                  spool)
              .serveClient();
        }
      } finally {
        budget.addUsage(MemoryPool.NBD_CONNECTIONS, -NbdTransport.MEMORY_BYTES);
        transports.remove(transport);
      }
    } catch (IOException e) {
      logger.debug("NBD connection from {} ended", socket.getRemoteSocketAddress(), e);
    }
  }
}
