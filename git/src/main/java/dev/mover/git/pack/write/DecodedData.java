package dev.mover.git.pack.write;

import dev.mover.git.pack.ObjectReader;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The uncompressed data of an entry that is not copied as it is stored, while a client reads it.
 * Large data is decoded with working memory, which is released before any write. The data is then
 * kept whole if the response pool has room, and otherwise is decoded again for each slice.
 */
final class DecodedData implements AutoCloseable {
  /** Every slice is a multiple of this, so the compressor's input does not depend on the slices. */
  private static final int WRITE_BYTES = 64 << 10;

  private static final int MIN_SLICE_BYTES = 4 << 20;
  private static final int SPARE_POOL_PERCENT = 50;

  private final ObjectReader reader;
  private final ObjectReader.Operation<byte[]> decoder;
  private final MemoryAccount account;
  private final int sizeBytes;
  private int sliceBytes;
  private byte @Nullable [] slice;
  private @Nullable MemoryReservation reservation;

  /** {@code decoder} returns {@code data} again. The caller drops its reference to {@code data}. */
  DecodedData(ObjectReader reader, byte[] data, ObjectReader.Operation<byte[]> decoder) {
    this.reader = reader;
    this.decoder = decoder;
    account = reader.getMemory().getAccount().withPool(MemoryPool.RESPONSE_OBJECTS);
    sizeBytes = data.length;
    sliceBytes = sizeBytes;
    if (!reader.isResponseInWorkPool()) {
      slice = data;
      return;
    }
    long minSliceBytes =
        Math.clamp(account.getMaxReservationBytes() / 4, WRITE_BYTES, MIN_SLICE_BYTES);
    while (sliceBytes > minSliceBytes && !account.hasSpareMemory(sliceBytes, SPARE_POOL_PERCENT)) {
      sliceBytes = Math.ceilDiv(sliceBytes, 2 * WRITE_BYTES) * WRITE_BYTES;
    }
    reservation = account.tryReserve(sliceBytes);
    slice = reservation == null ? null : copySlice(data, 0);
    reader.beginResponse();
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  void writeTo(OutputStream output) throws IOException {
    if (slice == null) {
      reservation =
          account.reserve(
              sliceBytes, Deadline.NONE, reader.getResponseWaitListener()::reportProgress);
    }
    for (int start = 0; start < sizeBytes; start += sliceBytes) {
      writeSlice(slice != null ? slice : decodeSlice(start), output);
      slice = null;
    }
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
    }
  }

  /** The holder of a slice must not wait for the same pool again. */
  private byte[] decodeSlice(int start) throws IOException {
    reader.switchToWorkPool();
    try {
      return copySlice(decoder.run(), start);
    } finally {
      reader.beginResponse();
    }
  }

  private byte[] copySlice(byte[] data, int start) {
    return sliceBytes == sizeBytes
        ? data
        : Arrays.copyOfRange(data, start, Math.min(start + sliceBytes, sizeBytes));
  }

  private static void writeSlice(byte[] bytes, OutputStream output) throws IOException {
    for (int offset = 0; offset < bytes.length; offset += WRITE_BYTES) {
      output.write(bytes, offset, Math.min(WRITE_BYTES, bytes.length - offset));
    }
  }
}
