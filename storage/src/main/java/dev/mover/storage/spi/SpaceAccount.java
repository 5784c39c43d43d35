package dev.mover.storage.spi;

/** The disk space of a store that writes its applied changes later. Thread-safe. */
public interface SpaceAccount {
  SpaceAccount UNLIMITED =
      new SpaceAccount() {
        @Override
        public void addPendingBytes(long byteCount) {}

        @Override
        public void checkAllocation(long byteCount) {}
      };

  /** Records space that applied changes have yet to allocate. A negative count releases it. */
  void addPendingBytes(long byteCount);

  /** Throws unless the store may allocate {@code byteCount} of its pending bytes now. */
  void checkAllocation(long byteCount) throws InsufficientSpaceException;
}
