package dev.mover.git.fetch;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.write.PackPlan;
import dev.mover.git.pack.write.PackWriter;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a pack while a client reads it. The objects are selected with working memory, which
 * is released before the first of them is sent, so a slow client holds none.
 */
final class PackResponse implements AutoCloseable {
  /** The read, packet and connection buffers of a long response. */
  private static final int BUFFER_BYTES = 512 << 10;

  /** The socket's buffers take a smaller response at once. */
  private static final int MIN_RESERVING_BYTES = 256 << 10;

  /** Above this usage of the pool, what remains is left for the buffers of more clients. */
  private static final int OPTIONAL_POOL_PERCENT = 20;

  private static final int MIN_PARALLEL_HASHING_BYTES = 32 << 20;

  /**
   * What remains of a selection.
   *
   * @param receiverHas selects the bases that a thin pack may omit
   * @param predicateBytes the heap that {@code receiverHas} retains
   * @param hasFollowingTags whether include-tag has added an object
   */
  record Content(
      PackPlan plan,
      PackWriter.ReceiverObjects receiverHas,
      long predicateBytes,
      boolean hasFollowingTags) {}

  private final ObjectReader reader;
  private final MemoryAccount account;
  private @Nullable MemoryReservation reservation;
  private @Nullable Content selected;
  private long requiredBytes;

  PackResponse(ObjectReader reader) {
    this.reader = reader;
    account = reader.getMemory().getAccount().withPool(MemoryPool.RESPONSES);
  }

  /**
   * Runs {@code selection} until the memory to send its result is reserved. If that needs a wait,
   * the result is dropped meanwhile. Returns null if there is no pack to send.
   */
  @Nullable Content selectContent(
      ObjectReader.Operation<Optional<Content>> selection, Keepalive keepalive) throws IOException {
    while (true) {
      selected = reader.runRestartable(selection).orElse(null);
      if (selected == null || tryReserve(selected)) {
        return selected;
      }
      selected = null;
      reader.releaseMemory();
      keepalive.announceWait();
      reservation = account.reserve(requiredBytes, Deadline.NONE, keepalive::sendIfDue);
    }
  }

  /** Offset deltas make a pack slightly smaller, and are used if there is memory to spare. */
  PackWriter createWriter(Content content, boolean allowsOffsetDeltas) {
    reader.beginResponse();
    long offsetBytes = (long) content.plan().getObjectCount() * PackWriter.OFFSET_BYTES_PER_OBJECT;
    boolean usesOffsetDeltas =
        allowsOffsetDeltas && (reservation == null || tryReserveOptional(offsetBytes));
    PackWriter writer =
        new PackWriter(reader, content.plan(), usesOffsetDeltas, content.receiverHas());
    if (content.plan().getStoredBytes() >= MIN_PARALLEL_HASHING_BYTES
        && tryReserveOptional(PackWriter.PARALLEL_HASHING_BYTES)) {
      writer.enableParallelHashing();
    }
    return writer;
  }

  @Override
  public void close() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }

  private boolean tryReserveOptional(long sizeBytes) {
    boolean isReserved =
        reservation != null
            && account.hasSpareMemory(sizeBytes, OPTIONAL_POOL_PERCENT)
            && reservation.tryResize(requiredBytes + sizeBytes);
    requiredBytes += isReserved ? sizeBytes : 0;
    return isReserved;
  }

  private boolean tryReserve(Content content) {
    if (reservation != null || content.plan().getStoredBytes() < MIN_RESERVING_BYTES) {
      return true;
    }
    requiredBytes =
        Math.min(
            BUFFER_BYTES + content.plan().getHeapBytes() + content.predicateBytes(),
            account.getMaxReservationBytes());
    reservation = account.tryReserve(requiredBytes);
    return reservation != null;
  }
}
