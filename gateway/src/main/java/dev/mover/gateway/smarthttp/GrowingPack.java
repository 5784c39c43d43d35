package dev.mover.gateway.smarthttp;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Monitor;
import dev.mover.git.proto.PackAnnouncement;
import dev.mover.git.proto.PackCheckpoint;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.Constants;
import org.jspecify.annotations.Nullable;

/**
 * A large pack that clients read while a {@link GrowingPackWriter} receives it. They read only up
 * to its last checkpoint, after which any member can continue it. Thread-safe.
 *
 * <p>The spool has the pack's ids, and then the packets of the response. The pack is growing, and
 * then either complete or abandoned.
 */
final class GrowingPack implements Closeable {
  /** Sends a read to the repository's current leader. */
  @FunctionalInterface
  interface Storage {
    InputStream openResponse(RequestBody request) throws IOException;
  }

  private enum State {
    GROWING,
    COMPLETE,
    ABANDONED
  }

  /**
   * What clients may read: the spool up to {@code endOffset}, and then any {@code remainder}.
   *
   * @param checkpoint is at {@code endOffset}, unless the spool has the whole response
   */
  private record Extent(
      State state,
      long endOffset,
      @Nullable PackCheckpoint checkpoint,
      @Nullable ResponseBuffer remainder) {}

  private final PackAnnouncement announcement;
  private final Supplier<ResponseBuffer.Space> spaceSupplier;
  private final ResponseBuffer.Space space;
  private final Spool spool;
  private final Duration keepaliveInterval;
  private final Monitor monitor = new Monitor();
  private final AtomicInteger clientCount = new AtomicInteger();
  private volatile boolean hasHadClient;
  private volatile Extent extent;

  GrowingPack(
      PackAnnouncement announcement,
      Supplier<ResponseBuffer.Space> spaceSupplier,
      Duration keepaliveInterval) {
    this.announcement = announcement;
    this.spaceSupplier = spaceSupplier;
    space = spaceSupplier.get();
    this.keepaliveInterval = keepaliveInterval;
    spool = space.createSpool();
    extent = new Extent(State.GROWING, getIdsBytes(), null, null);
  }

  long getIdsBytes() {
    return (long) announcement.getObjectCount() * OBJECT_ID_LENGTH;
  }

  ResponseBuffer.Space getSpace() {
    return space;
  }

  ResponseBuffer createRemainderBuffer() {
    return new ResponseBuffer(spaceSupplier.get(), ResponseBuffer.BLOCK_BYTES);
  }

  long getDiskBytes() {
    Extent current = extent;
    return current.endOffset + (current.remainder == null ? 0 : current.remainder.getDiskBytes());
  }

  /** A remainder may be in memory, whose shortage evicts no response on the disk. */
  boolean isRetainable() {
    Extent current = extent;
    return current.state != State.ABANDONED && current.remainder == null;
  }

  /** Without a checkpoint, no client has received a byte of an incomplete pack. */
  boolean hasCheckpoint() {
    return extent.checkpoint != null;
  }

  boolean haveAllClientsLeft() {
    return hasHadClient && clientCount.get() == 0;
  }

  /** Only the last append may end inside a block, because clients read the earlier blocks. */
  boolean tryAppend(byte[] source, int length) {
    return spool.tryAppend(source, 0, length);
  }

  void publishCheckpoint(long offset, PackCheckpoint checkpoint) {
    publishExtent(new Extent(State.GROWING, offset, checkpoint, null));
  }

  void completeFromSpool() {
    publishExtent(new Extent(State.COMPLETE, spool.getSizeBytes(), null, null));
  }

  /** Takes ownership of {@code remainder}, which has the content of {@link #openRemainder}. */
  void completeWith(ResponseBuffer remainder) {
    publishExtent(new Extent(State.COMPLETE, extent.endOffset, extent.checkpoint, remainder));
  }

  /** Has no effect on a complete pack. */
  void abandon() {
    if (extent.state == State.GROWING) {
      publishExtent(new Extent(State.ABANDONED, extent.endOffset, extent.checkpoint, null));
    }
  }

  /** Returns false if the pack was abandoned. The client then has it up to any checkpoint. */
  boolean writeTo(OutputStream client) throws IOException {
    clientCount.incrementAndGet();
    hasHadClient = true;
    Extent current;
    try (MemoryReservation memory = space.tryReserveReadBuffer(ResponseBuffer.BATCH_BYTES)) {
      byte[] buffer =
          new byte[memory == null ? ResponseBuffer.BLOCK_BYTES : ResponseBuffer.BATCH_BYTES];
      long offset = getIdsBytes();
      do {
        current = awaitGrowth(offset);
        if (current.state == State.GROWING && current.endOffset == offset) {
          client.write(ResponseSpool.KEEPALIVES);
        }
        spool.writeRange(offset, current.endOffset, client, buffer);
        offset = current.endOffset;
      } while (current.state == State.GROWING);
    } finally {
      clientCount.decrementAndGet();
    }
    if (current.remainder != null) {
      current.remainder.writeTo(client);
    }
    return current.state == State.COMPLETE;
  }

  /** Requests what follows the last checkpoint. No later checkpoint may be published. */
  InputStream openRemainder(Storage storage) throws IOException {
    // A response would wait for its reader while the prefix is hashed.
    MessageDigest checksum = hashPrefix();
    RequestBody request =
        GitRequests.encodePackEntries(announcement.getOffsetDeltas(), this::writeRemainingIds);
    return new PackRemainder(storage.openResponse(request), checksum);
  }

  /** No client reads the pack any longer, and its writer has ended. */
  @Override
  public void close() throws IOException {
    try (spool;
        ResponseBuffer _ = extent.remainder) {
      var _ = space.tryReserveMemory(0);
    }
  }

  private void publishExtent(Extent next) {
    monitor.enter();
    try {
      extent = next;
    } finally {
      monitor.leave();
    }
  }

  private Extent awaitGrowth(long offset) {
    Monitor.Guard hasGrown =
        monitor.newGuard(() -> extent.endOffset > offset || extent.state != State.GROWING);
    if (monitor.enterWhenUninterruptibly(hasGrown, keepaliveInterval)) {
      monitor.leave();
    }
    return extent;
  }

  private MessageDigest hashPrefix() throws IOException {
    MessageDigest checksum = Constants.newMessageDigest();
    InputStream packets =
        ByteStreams.limit(spool.openAppended(getIdsBytes()), extent.endOffset - getIdsBytes());
    for (long offset = getIdsBytes(); offset < extent.endOffset; ) {
      byte[] payload = Objects.requireNonNull(PacketLines.readPacket(packets));
      if (payload[0] == PackRemainder.DATA_BAND) {
        checksum.update(payload, 1, payload.length - 1);
      }
      offset += ResponseProgress.LENGTH_BYTES + payload.length;
    }
    return checksum;
  }

  private void writeRemainingIds(OutputStream request) throws IOException {
    PackCheckpoint checkpoint = Objects.requireNonNull(extent.checkpoint);
    BitSet laterEntries = new BitSet();
    checkpoint.getLaterIndexesList().forEach(laterEntries::set);
    InputStream ids = spool.openAppended((long) checkpoint.getNextIndex() * OBJECT_ID_LENGTH);
    OutputStream output = new BufferedOutputStream(request);
    byte[] id = new byte[OBJECT_ID_LENGTH];
    for (int index = checkpoint.getNextIndex(); index < announcement.getObjectCount(); index++) {
      ByteStreams.readFully(ids, id);
      if (!laterEntries.get(index)) {
        output.write(id);
      }
    }
    output.flush();
  }
}
