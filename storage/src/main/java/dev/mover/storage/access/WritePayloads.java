package dev.mover.storage.access;

import dev.mover.protocol.Payload;
import dev.mover.storage.payload.PayloadStore;
import dev.mover.storage.replica.DiskSpace;
import dev.mover.storage.replica.SpacePriority;
import dev.mover.storage.spi.InsufficientSpaceException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.ProgressListener;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The files of one attempt of a write on the leader. They never use the reserved space, and {@link
 * #close} deletes them unless an entry may refer to them.
 */
final class WritePayloads implements PayloadFiles, Closeable {
  /** See {@link dev.mover.storage.payload.PayloadReplicator#replicatePayloads}. */
  @FunctionalInterface
  interface Replicator {
    boolean replicatePayloads(List<Payload> payloads, ProgressListener listener)
        throws IOException, InterruptedException;
  }

  private final PayloadStore store;
  private final DiskSpace diskSpace;
  private final PendingWrite write;
  private final Consumer<List<Payload>> discardListener;
  private final Replicator replicator;
  private final List<Payload> payloads = new ArrayList<>();
  private long chargedBytes;

  /** {@code discardListener} takes the payloads that no entry will ever refer to. */
  WritePayloads(
      PayloadStore store,
      DiskSpace diskSpace,
      PendingWrite write,
      Consumer<List<Payload>> discardListener,
      Replicator replicator) {
    this.replicator = replicator;
    this.store = store;
    this.diskSpace = diskSpace;
    this.write = write;
    this.discardListener = discardListener;
  }

  /** Returns the bytes that the write has asked to store, including those that were refused. */
  long getChargedBytes() {
    return chargedBytes;
  }

  @Override
  public Path allocateTemporaryPath() {
    return store.allocateTemporaryPath();
  }

  @Override
  public void chargeSpace(long byteCount) throws InsufficientSpaceException {
    chargedBytes += byteCount;
    if (!diskSpace.hasSpace(SpacePriority.CONTENT, byteCount)) {
      throw new InsufficientSpaceException("no space for " + chargedBytes + " bytes");
    }
  }

  @Override
  public Payload addPayload(Path temporaryFile) throws IOException {
    Payload payload = store.addPayload(temporaryFile);
    store.retainPayloads(List.of(payload));
    payloads.add(payload);
    return payload;
  }

  @Override
  public Path getPath(Payload payload) {
    return store.getPath(payload);
  }

  /** The commit repeats a failed replication, and reports its cause. */
  @Override
  public void replicateEarly(List<Payload> addedPayloads) throws IOException {
    try {
      var _ = replicator.replicatePayloads(addedPayloads, write.getDeadline());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while replicating payloads", e);
    }
  }

  @Override
  public void close() throws IOException {
    if (payloads.isEmpty()) {
      return;
    }
    try {
      switch (write.getProposalState()) {
        case NOT_PROPOSED -> {
          store.discardPayloads(payloads);
          diskSpace.refresh();
          discardListener.accept(payloads);
        }
        case OUTCOME_UNKNOWN -> store.resetReferences(payloads);
        case APPLIED -> {}
      }
    } finally {
      store.releasePayloads(payloads);
    }
  }
}
