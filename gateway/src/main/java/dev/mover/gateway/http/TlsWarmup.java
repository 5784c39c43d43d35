package dev.mover.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Stopwatch;
import com.google.common.io.ByteStreams;
import dev.mover.runtime.concurrent.WorkerThreads;
import dev.mover.runtime.tls.TlsTrust;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends HTTPS requests to this gateway's own listener, so that the JIT compiler has compiled the
 * handshake before a load balancer sends traffic. Under load the compiler gets only a small share
 * of the CPU, and the backlog grows meanwhile; see journal/tls.md.
 */
public final class TlsWarmup implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsWarmup.class);
  private static final int CONNECTION_COUNT = 500;
  private static final int SOCKET_TIMEOUT_MILLIS = 10_000;
  private static final String REQUEST_HEAD = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n";
  private static final byte[] PIPELINED_REQUESTS =
      ((REQUEST_HEAD + "\r\n").repeat(8) + REQUEST_HEAD + "Connection: close\r\n\r\n")
          .getBytes(US_ASCII);

  private final Stopwatch stopwatch = Stopwatch.createUnstarted();
  private final Duration timeout;
  private boolean closed;

  public TlsWarmup(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns at once. {@code trust} must accept the certificate of {@code listenAddress}. */
  public synchronized void startRequests(InetSocketAddress listenAddress, TlsTrust trust) {
    InetSocketAddress address =
        listenAddress.getAddress().isAnyLocalAddress()
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), listenAddress.getPort())
            : listenAddress;
    stopwatch.start();
    WorkerThreads.startTask(() -> runConnections(address, trust));
  }

  /** Returns whether the requests have completed or failed, or the timeout has expired. */
  public synchronized boolean hasEnded() {
    return closed || stopwatch.elapsed().compareTo(timeout) >= 0;
  }

  @Override
  public synchronized void close() {
    closed = true;
  }

  private void runConnections(InetSocketAddress address, TlsTrust trust) {
    try {
      for (int count = 0; count < CONNECTION_COUNT && !hasEnded(); count++) {
        sendRequests(address, trust);
      }
    } catch (IOException e) {
      if (!hasEnded()) {
        LOGGER.warn("Skipping the TLS warm-up: a request to {} failed: {}", address, e.toString());
      }
    } finally {
      close();
    }
  }

  private static void sendRequests(InetSocketAddress address, TlsTrust trust) throws IOException {
    try (Socket socket = trust.getSocketFactory().createSocket()) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
      socket.connect(address, SOCKET_TIMEOUT_MILLIS);
      socket.getOutputStream().write(PIPELINED_REQUESTS);
      ByteStreams.exhaust(socket.getInputStream());
    }
  }
}
