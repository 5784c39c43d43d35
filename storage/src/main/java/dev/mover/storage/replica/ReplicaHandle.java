package dev.mover.storage.replica;

import dev.mover.storage.spi.CopyStore;

/** Keeps a replica's store open and its directory in position. Any thread may close the handle. */
public final class ReplicaHandle implements AutoCloseable {
  private final CopyStore store;
  private final Runnable release;

  ReplicaHandle(CopyStore store, Runnable release) {
    this.store = store;
    this.release = release;
  }

  public CopyStore getStore() {
    return store;
  }

  @Override
  public void close() {
    release.run();
  }
}
