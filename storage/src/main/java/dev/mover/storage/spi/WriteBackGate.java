package dev.mover.storage.spi;

/** What a store needs of its node to write applied changes before a flush. Thread-safe. */
public interface WriteBackGate {
  WriteBackGate OPEN =
      new WriteBackGate() {
        @Override
        public void addPendingBytes(long byteCount) {}

        @Override
        public void admitWrite(long allocationBytes) {}
      };

  /** Records space that applied changes have yet to allocate. A negative count releases it. */
  void addPendingBytes(long byteCount);

  /**
   * Precedes a write of applied changes that may allocate {@code allocationBytes}. Waits until this
   * member's own log holds them: after a power loss, only that tells an interrupted write from that
   * of another program.
   */
  void admitWrite(long allocationBytes) throws InsufficientSpaceException;
}
