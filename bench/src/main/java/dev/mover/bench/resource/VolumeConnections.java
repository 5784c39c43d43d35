package dev.mover.bench.resource;

import com.google.common.io.Closeables;
import dev.mover.runtime.tls.TlsTrust;
import dev.mover.volume.nbd.NbdClient;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One NBD connection per concurrent write, all on the volume's current attachment. Thread-safe. */
final class VolumeConnections implements Closeable {
  private record Connection(URI attachment, NbdClient client) {}

  private final TrackedVolume.Attacher attacher;
  private final TlsTrust trust;
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
  private final LongAdder errorCount = new LongAdder();
  private @Nullable URI currentAttachment;

  VolumeConnections(TrackedVolume.Attacher attacher, TlsTrust trust) {
    this.attacher = attacher;
    this.trust = trust;
  }

  /** After a failure the next write attaches again, which fences the failed one. */
  void write(long offset, byte[] data) throws IOException {
    Connection idle = idleConnections.pollFirst();
    URI attachment = idle == null ? getAttachment() : idle.attachment();
    NbdClient client = null;
    try {
      client = idle == null ? NbdClient.connect(attachment, trust) : idle.client();
      client.write(offset, data);
      releaseConnection(new Connection(attachment, client));
    } catch (IOException e) {
      errorCount.increment();
      discardAttachment(attachment);
      Closeables.close(client, /* swallowIOException= */ true);
      throw e;
    }
  }

  long getErrorCount() {
    return errorCount.sum();
  }

  /** Closes the idle connections. A later write attaches again. */
  @Override
  public synchronized void close() throws IOException {
    currentAttachment = null;
    for (Connection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
      idle.client().close();
    }
  }

  private synchronized URI getAttachment() throws IOException {
    if (currentAttachment == null) {
      currentAttachment = attacher.attachVolume();
    }
    return currentAttachment;
  }

  private synchronized void discardAttachment(URI attachment) throws IOException {
    if (attachment.equals(currentAttachment)) {
      close();
    }
  }

  private synchronized void releaseConnection(Connection connection) throws IOException {
    if (connection.attachment().equals(currentAttachment)) {
      idleConnections.addFirst(connection);
    } else {
      connection.client().close();
    }
  }
}
