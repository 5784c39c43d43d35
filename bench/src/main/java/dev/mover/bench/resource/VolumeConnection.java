package dev.mover.bench.resource;

import com.google.common.io.Closeables;
import dev.mover.runtime.tls.TlsTrust;
import dev.mover.volume.nbd.NbdClient;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The NBD connection that a volume's concurrent requests share. Thread-safe. */
final class VolumeConnection implements Closeable {
  private interface Request<T> {
    T sendOn(NbdClient client) throws IOException;
  }

  private final TrackedVolume.Attacher attacher;
  private final TlsTrust trust;
  private final LongAdder errorCount = new LongAdder();
  private @Nullable NbdClient currentClient;

  VolumeConnection(TrackedVolume.Attacher attacher, TlsTrust trust) {
    this.attacher = attacher;
    this.trust = trust;
  }

  /** After a failure the next write attaches again, which fences the failed one. */
  void write(long offset, byte[] data) throws IOException {
    var _ =
        sendRequest(
            client -> {
              client.write(offset, data);
              return true;
            });
  }

  byte[] read(long offset, int lengthBytes) throws IOException {
    return sendRequest(client -> client.read(offset, lengthBytes));
  }

  private <T> T sendRequest(Request<T> request) throws IOException {
    NbdClient client = getClient();
    try {
      return request.sendOn(client);
    } catch (IOException e) {
      errorCount.increment();
      discardClient(client);
      throw e;
    }
  }

  long getErrorCount() {
    return errorCount.sum();
  }

  /** Closes the connection. A later write attaches again. */
  @Override
  public synchronized void close() throws IOException {
    NbdClient client = currentClient;
    currentClient = null;
    Closeables.close(client, /* swallowIOException= */ true);
  }

  private synchronized NbdClient getClient() throws IOException {
    if (currentClient == null) {
      currentClient = NbdClient.connect(attacher.attachVolume(), trust);
    }
    return currentClient;
  }

  private synchronized void discardClient(NbdClient client) throws IOException {
    if (client.equals(currentClient)) {
      close();
    }
  }
}
