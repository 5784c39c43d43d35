package dev.mover.storage.replica;

import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.ReadFallback;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One client's read. It holds no {@link ReplicaHandle} while it waits for the client, so a slow
 * client never delays a repair. If a repair replaces the store meanwhile, the read finishes if the
 * store {@linkplain CopyStore#keepsReadsAfterClose allows that}, and fails otherwise.
 */
final class ReplicaRead implements AutoCloseable {
  private final Replica replica;
  private final ReplicaFiles files;
  private final ReplicaLock storeLock;
  private final CopyStore store;
  private @Nullable ReplicaHandle handle;

  ReplicaRead(Replica replica, ReplicaFiles files, ReplicaLock storeLock)
      throws ReplicaUnavailableException {
    this.replica = replica;
    this.files = files;
    this.storeLock = storeLock;
    handle = replica.acquireHandle();
    store = handle.getStore();
  }

  void serveRequest(InputStream request, OutputStream response, ReadFallback fallback)
      throws IOException {
    boolean needsHandle = !store.keepsReadsAfterClose();
    if (!needsHandle) {
      close();
    }
    OutputStream body = needsHandle ? new UnlockedOutput(response) : response;
    try {
      store.read(
          request,
          body,
          (damage, peerRequest, output) -> {
            reportDamage(damage);
            fallback.readFromPeer(damage, peerRequest, output);
          });
    } catch (IOException e) {
      throw isStoreReplaced() ? createReplacedException() : replica.reportReadFailure(e);
    }
  }

  @Override
  public void close() {
    if (handle != null) {
      handle.close();
      handle = null;
    }
  }

  private void reportDamage(IOException damage) {
    if (!isStoreReplaced()) {
      replica.reportReadFailure(damage);
    }
  }

  private boolean isStoreReplaced() {
    return !store.equals(files.findOpenStore());
  }

  private ReplicaUnavailableException createReplacedException() {
    return new ReplicaUnavailableException(replica.getId(), "it was restored during the read");
  }

  private void runUnlocked(ReplicaLock.Action action) throws IOException {
    close();
    action.run();
    storeLock.acquireShared();
    handle = new ReplicaHandle(store, storeLock::releaseShared);
    if (isStoreReplaced()) {
      throw createReplacedException();
    }
  }

  private final class UnlockedOutput extends OutputStream {
    private final OutputStream output;

    UnlockedOutput(OutputStream output) {
      this.output = output;
    }

    @Override
    public void write(int value) throws IOException {
      runUnlocked(() -> output.write(value));
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      runUnlocked(() -> output.write(source, offset, length));
    }

    @Override
    public void flush() throws IOException {
      runUnlocked(output::flush);
    }
  }
}
