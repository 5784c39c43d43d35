package dev.mover.storage.access;

import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.storage.spi.BodyMemory;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.RetryableException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one write, from the reading of its body until its commit. It never waits, because
 * the write already occupies some memory. Its gateway holds a refused write instead. For one
 * thread.
 */
final class WriteMemory implements AutoCloseable {
  /** A body of up to this size is read without a reservation. */
  static final int UNRESERVED_BODY_BYTES = 256 << 10;

  /** The buffer of the largest inline pack, and its copy without the unused capacity. */
  static final int READ_BUFFER_BYTES = 2 << 20;

  /** A prepared write and the body of its change are separate copies of the content. */
  private static final int CONTENT_COPY_COUNT = 2;

  private final MemoryAccount account;
  private @Nullable MemoryReservation reservation;
  private long readBytes;

  WriteMemory(MemoryAccount account) {
    this.account = account;
  }

  /** Returns a stream whose reads throw {@link RetryableException} if the memory is exhausted. */
  InputStream wrapBody(InputStream body) {
    return new ChargedBody(body);
  }

  /** Replaces the reservation for reading with one for a change of {@code maxBodyBytes}. */
  void reserveForCommit(int maxBodyBytes) throws RetryableException {
    resizeReservation((long) CONTENT_COPY_COUNT * maxBodyBytes);
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }

  private final class ChargedBody extends FilterInputStream implements BodyMemory {
    private long reservedBytes;

    ChargedBody(InputStream body) {
      super(body);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int byteCount = in.read(target, offset, length);
      recordReadBytes(Math.max(byteCount, 0));
      return byteCount;
    }

    /** Reserves what the commit will need, so that few writes are refused after their upload. */
    @Override
    public void reserveBuffers(long totalBytes) throws RetryableException {
      long sizeBytes = Math.max(READ_BUFFER_BYTES, CONTENT_COPY_COUNT * totalBytes);
      if (totalBytes > UNRESERVED_BODY_BYTES && sizeBytes > reservedBytes) {
        resizeReservation(sizeBytes);
        reservedBytes = sizeBytes;
      }
    }
  }

  private void recordReadBytes(int byteCount) throws RetryableException {
    readBytes += byteCount;
    if (readBytes > PreparedWrite.MAX_BODY_BYTES) {
      // Such a body goes to a file, and its long validation must not exclude other writes.
      close();
    } else if (readBytes > UNRESERVED_BODY_BYTES && reservation == null) {
      resizeReservation(READ_BUFFER_BYTES);
    }
  }

  private void resizeReservation(long sizeBytes) throws RetryableException {
    if (reservation == null) {
      reservation = account.tryReserve(sizeBytes);
      if (reservation != null) {
        return;
      }
    } else if (reservation.tryResize(sizeBytes)) {
      return;
    }
    throw new RetryableException("the storage node is overloaded");
  }
}
