package dev.mover.rpc.connection;

import com.google.common.primitives.Bytes;
import dev.mover.runtime.concurrent.WorkerThreads;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbound frames of a multiplexed connection. No method blocks. Thread-safe.
 *
 * <p>The thread that flushes writes to the socket itself, which saves a thread wake-up, if
 * everything that the peer has not confirmed fits in the socket's send buffer. Otherwise a worker
 * thread writes. Frames that are added during a write share the next one.
 */
public final class FrameQueue {
  private static final Logger LOG = LoggerFactory.getLogger(FrameQueue.class);

  /** Below the send buffer that Linux gives an established connection. */
  private static final int NONBLOCKING_BYTES = 32 << 10;

  private static final int MAX_QUEUED_BYTES = 64 << 20;

  private final Connection connection;

  // The monitor guards these fields.
  private final Queue<byte[]> frames = new ArrayDeque<>();
  private int queuedBytes;
  private long sentBytes;
  private long confirmedBytes;
  private boolean writing;

  public FrameQueue(Connection connection) {
    this.connection = connection;
  }

  /** Returns false if the queue is full. */
  public synchronized boolean offerFrame(byte[] frame) {
    if (frame.length > MAX_QUEUED_BYTES - queuedBytes) {
      return false;
    }
    frames.add(frame);
    queuedBytes += frame.length;
    return true;
  }

  /** Records that the peer has read the first {@code byteCount} bytes of this queue's frames. */
  public synchronized void confirmBytes(long byteCount) {
    confirmedBytes = Math.max(confirmedBytes, byteCount);
  }

  public synchronized boolean isEmpty() {
    return frames.isEmpty() && !writing;
  }

  public void flush() {
    synchronized (this) {
      if (writing || frames.isEmpty()) {
        return;
      }
      writing = true;
    }
    writeFrames(/* mayBlock= */ false);
  }

  private void writeFrames(boolean mayBlock) {
    while (true) {
      byte[] batch;
      synchronized (this) {
        if (frames.isEmpty()) {
          writing = false;
          return;
        }
        if (!mayBlock && sentBytes + queuedBytes - confirmedBytes > NONBLOCKING_BYTES) {
          break;
        }
        batch = takeBatch();
      }
      try {
        connection.writeBytes(batch, 0, batch.length);
      } catch (IOException e) {
        LOG.debug("a write failed and closed its connection, whose reader ends the calls", e);
        return;
      }
    }
    WorkerThreads.startTask(() -> writeFrames(/* mayBlock= */ true));
  }

  private byte[] takeBatch() {
    List<byte[]> batch = new ArrayList<>();
    int batchBytes = 0;
    while (!frames.isEmpty() && batchBytes < FrameFormat.BULK_BUFFER_BYTES) {
      batch.add(frames.remove());
      batchBytes += batch.getLast().length;
    }
    queuedBytes -= batchBytes;
    sentBytes += batchBytes;
    return batch.size() == 1 ? batch.getFirst() : Bytes.concat(batch.toArray(byte[][]::new));
  }
}
