package dev.mover.replication;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.replication.context.Lifecycle;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** A loopback proxy with a stable address, which can silently hold all traffic. */
final class TestLink implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
  private final IntSupplier targetPort;
  private final BooleanSupplier partitioned;

  TestLink(IntSupplier targetPort, BooleanSupplier partitioned) throws IOException {
    this.targetPort = targetPort;
    this.partitioned = partitioned;
    startThread(
        () -> {
          while (!listener.isClosed()) {
            Socket client = listener.accept();
            startThread(() -> serveConnection(client));
          }
        });
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serveConnection(Socket client) throws IOException {
    int port = targetPort.getAsInt();
    if (port == 0) {
      client.close();
      return;
    }
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
      startThread(() -> forwardBytes(server, client));
      forwardBytes(client, server);
    }
  }

  private void forwardBytes(Socket source, Socket target) throws IOException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[64 << 10];
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        while (partitioned.getAsBoolean() && !listener.isClosed()) {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
        target.getOutputStream().write(buffer, 0, count);
      }
    }
  }

  private static void startThread(Lifecycle.IoAction action) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                action.run();
              } catch (IOException _) {
                // One side has closed its socket.
              }
            });
  }
}
