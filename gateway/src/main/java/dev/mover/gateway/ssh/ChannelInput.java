package dev.mover.gateway.ssh;

import dev.mover.gateway.http.HttpError;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.apache.sshd.server.channel.ChannelDataReceiver;
import org.apache.sshd.server.channel.ChannelSession;
import org.jspecify.annotations.Nullable;

/**
 * The data that a client has sent on a channel and its command has not read. The channel's window
 * bounds it, but only what is queued counts against the memory budget, since few windows ever fill.
 */
final class ChannelInput implements ChannelDataReceiver {
  private static final int BLOCK_BYTES = 32 << 10;

  /** Git sends nothing while it counts the objects of a push. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);

  private final ChannelSession channel;
  private final MemoryReservation memory;
  private final long baseBytes;

  /** The position of each block is its next unread byte, and the limit the end of its data. */
  private final Deque<ByteBuffer> blocks = new ArrayDeque<>();

  private boolean hasEnded;
  private @Nullable HttpError failure;

  private ChannelInput(ChannelSession channel, MemoryReservation memory, long baseBytes) {
    this.channel = channel;
    this.memory = memory;
    this.baseBytes = baseBytes;
  }

  /** Reserves {@code baseBytes} for the channel until {@link #abort}, or returns null. */
  static @Nullable ChannelInput tryCreate(
      ChannelSession channel, MemoryAccount account, long baseBytes) {
    MemoryReservation memory = account.tryReserve(baseBytes);
    return memory == null ? null : new ChannelInput(channel, memory, baseBytes);
  }

  @Override
  public synchronized int data(ChannelSession source, byte[] bytes, int start, int length) {
    for (int index = start, end = start + length; index < end && failure == null; ) {
      ByteBuffer block = blocks.peekLast();
      if (block != null && block.limit() < BLOCK_BYTES) {
        int byteCount = Math.min(end - index, BLOCK_BYTES - block.limit());
        System.arraycopy(
            bytes, index, block.array(), block.arrayOffset() + block.limit(), byteCount);
        block.limit(block.limit() + byteCount);
        index += byteCount;
      } else if (memory.tryResize(baseBytes + (long) blocks.size() * BLOCK_BYTES)) {
        blocks.add(ByteBuffer.allocate(BLOCK_BYTES).limit(0));
      } else {
        failure = HttpError.unavailable("the gateway has no memory for SSH input, please retry");
      }
    }
    notifyAll();
    return 0;
  }

  /** The client has sent its last byte. */
  @Override
  public synchronized void close() {
    hasEnded = true;
    notifyAll();
  }

  /** Fails every later read, and releases the memory. */
  synchronized void abort() {
    failure = HttpError.invalidArgument("the client has closed the SSH channel");
    blocks.clear();
    memory.close();
    notifyAll();
  }

  InputStream asInputStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] single = readNBytes(1);
        return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = length == 0 ? 0 : takeBytes(target, offset, length);
        if (byteCount > 0) {
          releaseWindow(byteCount);
        }
        return byteCount;
      }
    };
  }

  private void releaseWindow(int byteCount) throws HttpError {
    try {
      channel.getLocalWindow().release(byteCount);
    } catch (IOException e) {
      throw HttpError.invalidArgument("cannot write to the SSH client: " + e.getMessage());
    }
  }

  private synchronized int takeBytes(byte[] target, int offset, int length) throws IOException {
    Deadline deadline = Deadline.after(READ_TIMEOUT);
    while (failure == null && !hasEnded && !hasData()) {
      if (deadline.isExpired()) {
        throw HttpError.invalidArgument(
            "the client has sent nothing for " + READ_TIMEOUT.toMinutes() + " minutes");
      }
      try {
        TimeUnit.MINUTES.timedWait(this, 1);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while reading from an SSH client");
      }
    }
    if (failure != null) {
      throw failure;
    }
    int takenBytes = 0;
    while (takenBytes < length && hasData()) {
      ByteBuffer block = blocks.element();
      int byteCount = Math.min(length - takenBytes, block.remaining());
      block.get(target, offset + takenBytes, byteCount);
      takenBytes += byteCount;
      if (block.position() == BLOCK_BYTES) {
        blocks.remove();
        var _ = memory.tryResize(baseBytes + (long) Math.max(0, blocks.size() - 1) * BLOCK_BYTES);
      }
    }
    return takenBytes == 0 ? -1 : takenBytes;
  }

  private boolean hasData() {
    return !blocks.isEmpty() && blocks.element().hasRemaining();
  }
}
