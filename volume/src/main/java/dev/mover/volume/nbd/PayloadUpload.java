package dev.mover.volume.nbd;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.SpoolFile;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the payload of one write, and holds its memory until {@link #close}. A slow upload
 * continues in a file while other requests wait for memory, or in memory if the spool has no space
 * for it.
 */
final class PayloadUpload implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PayloadUpload.class);
  private static final long MAX_BLOCKING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int BUFFER_BYTES = 32 << 10;
  private static final byte[] NO_DATA = new byte[0];

  private final PayloadMemory memory;
  private final int length;
  private MemoryReservation reservation;
  private byte[] data = NO_DATA;
  private int position;
  private long reservationWaitNanos;
  private volatile boolean isSpooling;

  /** Waits for the memory of {@code length} bytes. */
  PayloadUpload(PayloadMemory memory, int length) throws IOException {
    this.memory = memory;
    this.length = length;
    reservation = memory.reserve(PayloadMemory.Direction.WRITE, length);
  }

  /** Returns the memory that the upload holds. Any thread may call this. */
  long getReservedBytes() {
    return isSpooling ? 0 : length;
  }

  /** Reads the payload, and excludes the time that the client took from {@code hold}. */
  ByteString readPayload(InputStream input, HoldClock.Hold hold) throws IOException {
    data = new byte[length];
    long startNanos = System.nanoTime();
    boolean maySpool = length >= StalledPayloads.MIN_PAYLOAD_BYTES;
    while (position < length) {
      if (maySpool && System.nanoTime() - startNanos > MAX_BLOCKING_NANOS && memory.hasWaiters()) {
        maySpool = false;
        spoolRemainder(input);
      } else {
        position += readPart(input, data, position, length - position);
      }
    }
    hold.excludeUpload(System.nanoTime() - startNanos - reservationWaitNanos);
    ByteString payload = UnsafeByteOperations.unsafeWrap(data);
    data = NO_DATA;
    return payload;
  }

  @Override
  public void close() {
    reservation.close();
  }

  /** Returns with the received bytes in memory. They are incomplete if the spool refused a part. */
  private void spoolRemainder(InputStream input) throws IOException {
    Path path = memory.getSpoolDirectory().resolve("nbd-" + RandomIds.generateId());
    SpoolFile file;
    try {
      file = new SpoolFile(path);
    } catch (IOException e) {
      logger.warn("cannot spool a slow NBD write: {}", e.toString());
      return;
    }
    try (UploadSpool.Usage usage = memory.createSpoolUsage();
        file) {
      if (tryWrite(file, usage, 0, data, position)) {
        receiveIntoFile(input, file, usage);
      }
    }
  }

  private void receiveIntoFile(InputStream input, SpoolFile file, UploadSpool.Usage usage)
      throws IOException {
    data = NO_DATA;
    isSpooling = true;
    reservation.close();
    byte[] buffer = new byte[BUFFER_BYTES];
    int bufferedBytes = 0;
    while (position < length && bufferedBytes == 0) {
      bufferedBytes = readPart(input, buffer, 0, Math.min(BUFFER_BYTES, length - position));
      if (tryWrite(file, usage, position, buffer, bufferedBytes)) {
        position += bufferedBytes;
        bufferedBytes = 0;
      }
    }
    long startNanos = System.nanoTime();
    reservation = memory.reserve(PayloadMemory.Direction.WRITE, length);
    reservationWaitNanos = System.nanoTime() - startNanos;
    isSpooling = false;
    data = new byte[length];
    InputStream spooled = file.openStream(0);
    for (int offset = 0; offset < position; ) {
      offset += readPart(spooled, data, offset, Math.min(BUFFER_BYTES, position - offset));
    }
    System.arraycopy(buffer, 0, data, position, bufferedBytes);
    position += bufferedBytes;
  }

  private static boolean tryWrite(
      SpoolFile file, UploadSpool.Usage usage, int filePosition, byte[] source, int byteCount) {
    if (!usage.tryAddBytes(byteCount)) {
      return false;
    }
    try {
      file.writeBytes(filePosition, source, 0, byteCount);
      return true;
    } catch (IOException e) {
      logger.warn("cannot spool a slow NBD write: {}", e.toString());
      return false;
    }
  }

  private static int readPart(InputStream input, byte[] target, int offset, int maxBytes)
      throws IOException {
    int byteCount = input.read(target, offset, maxBytes);
    if (byteCount < 0) {
      throw new EOFException("the payload of an NBD write is truncated");
    }
    return byteCount;
  }
}
