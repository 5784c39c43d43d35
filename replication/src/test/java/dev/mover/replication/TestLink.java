package dev.mover.replication;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.replication.context.Lifecycle;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** A loopback proxy with a stable address, which can delay or silently hold all traffic. */
final class TestLink implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 256, InetAddress.getLoopbackAddress());
  private final IntSupplier targetPort;
  private final BooleanSupplier partitioned;
  private final Duration delay;

  /** Bytes that wait for their delay. An empty chunk ends the stream. */
  private record Chunk(ByteString content, long dueNanos) {}

  private interface ChunkConsumer {
    void acceptChunk(Chunk chunk) throws IOException;
  }

  TestLink(IntSupplier targetPort, BooleanSupplier partitioned) throws IOException {
    this(targetPort, partitioned, Duration.ZERO);
  }

  /** {@code delay} applies to each direction. */
  TestLink(IntSupplier targetPort, BooleanSupplier partitioned, Duration delay) throws IOException {
    this.delay = delay;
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
      if (delay.isZero()) {
        readChunks(source, chunk -> writeChunk(chunk, target));
        return;
      }
      BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
      startThread(
          () -> {
            try {
              readChunks(source, chunks::add);
            } finally {
              chunks.add(new Chunk(ByteString.EMPTY, 0));
            }
          });
      for (Chunk chunk = Uninterruptibles.takeUninterruptibly(chunks);
          !chunk.content().isEmpty();
          chunk = Uninterruptibles.takeUninterruptibly(chunks)) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofNanos(chunk.dueNanos() - System.nanoTime()));
        writeChunk(chunk, target);
      }
    }
  }

  private void readChunks(Socket source, ChunkConsumer consumer) throws IOException {
    byte[] buffer = new byte[64 << 10];
    InputStream input = source.getInputStream();
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      consumer.acceptChunk(
          new Chunk(ByteString.copyFrom(buffer, 0, count), System.nanoTime() + delay.toNanos()));
    }
  }

  private void writeChunk(Chunk chunk, Socket target) throws IOException {
    while (partitioned.getAsBoolean() && !listener.isClosed()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
    chunk.content().writeTo(target.getOutputStream());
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
