package dev.mover.storage.spi;

/** Implemented by the body of a write, for a parser that allocates a buffer before it fills it. */
public interface BodyMemory {
  /**
   * Reserves the memory of a body whose buffers will add up to {@code totalBytes}.
   *
   * @throws RetryableException if the memory is exhausted
   */
  void reserveBuffers(long totalBytes) throws RetryableException;
}
