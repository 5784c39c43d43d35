package dev.mover.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.rpc.connection.Connection;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;

/** A loopback TCP proxy that can stop forwarding, or invert one byte of each connection. */
final class FaultProxy implements Closeable {
  static final long NO_CORRUPTION = -1;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean frozen;
  private volatile int targetPort;

  FaultProxy(int targetPort) throws IOException {
    this(targetPort, NO_CORRUPTION, NO_CORRUPTION);
  }

  FaultProxy(int targetPort, long requestCorruptionOffset, long responseCorruptionOffset)
      throws IOException {
    this.targetPort = targetPort;
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              Socket server = new Socket(InetAddress.getLoopbackAddress(), this.targetPort);
              sockets.addAll(List.of(client, server));
              Thread.startVirtualThread(
                  () -> forwardBytes(client, server, requestCorruptionOffset));
              Thread.startVirtualThread(
                  () -> forwardBytes(server, client, responseCorruptionOffset));
            }
          } catch (IOException e) {
            close();
          }
        });
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  int getConnectionCount() {
    return sockets.size() / 2;
  }

  /** Keeps an address across a server's restart. Another process could take a released port. */
  void setTargetPort(int targetPort) {
    this.targetPort = targetPort;
  }

  void freeze() {
    frozen = true;
  }

  /** Closes the connections so far, and keeps accepting new ones. */
  void closeConnections() {
    // The queue's iterator would also reach the connection with which a client reacts.
    List.copyOf(sockets).forEach(Connection::closeSocket);
  }

  private void forwardBytes(Socket source, Socket target, long corruptionOffset) {
    byte[] buffer = new byte[65536];
    long position = 0;
    try (source;
        target) {
      for (int count = source.getInputStream().read(buffer);
          count >= 0;
          count = source.getInputStream().read(buffer)) {
        if (frozen) {
          Uninterruptibles.awaitUninterruptibly(closed);
        }
        if (corruptionOffset >= position && corruptionOffset < position + count) {
          buffer[(int) (corruptionOffset - position)] ^= (byte) 0xff;
        }
        position += count;
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException expected) {
      // Either side may close its socket at any time.
    }
  }

  @Override
  public void close() {
    Connection.closeSocket(listener);
    closeConnections();
    closed.countDown();
  }
}
