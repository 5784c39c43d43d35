package dev.mover.volume.nbd;

import dev.mover.runtime.memory.MemoryReservation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one connection's replies in order. Only {@link #sendRepliesOf} blocks. Thread-safe.
 *
 * <p>The data of a read that waits here can be dropped, because the read can be repeated. A client
 * that stops receiving then holds only the reply that it is receiving. One that receives slowly can
 * release that too, as a {@link ReleasedPayload}.
 */
final class ReplyQueue {
  private static final Logger logger = LoggerFactory.getLogger(ReplyQueue.class);

  /** The reply to one request. */
  private static final class Entry {
    final long queuedNanos = System.nanoTime();
    final Runnable completion;

    /** Null once it is dropped or written. */
    @Nullable NbdReply reply;

    /** Null unless the reply can be dropped. */
    @Nullable Repeatable repeatable;

    volatile boolean shouldReleasePayload;

    Entry(NbdReply reply, Runnable completion) {
      this.reply = reply;
      this.completion = completion;
    }
  }

  /**
   * A reply that holds {@code memory}. If it is dropped, {@code repetition} runs when its turn
   * comes; it must not block, and must queue another reply.
   */
  record Repeatable(
      MemoryReservation memory, Runnable repetition, ReleasedPayload.PartReader partReader) {}

  private final NbdTransport transport;
  private final Deque<Entry> queue = new ArrayDeque<>();

  /** Whether a thread will write the queued replies. */
  private boolean hasSender;

  /** The latest reply that the sender took, if it has taken any. */
  private @Nullable Entry current;

  private long currentStartNanos;
  private volatile long lastProgressNanos;

  ReplyQueue(NbdTransport transport) {
    this.transport = transport;
  }

  /** Runs {@code completion} once {@code reply} is written or the connection has failed. */
  synchronized void sendReply(
      NbdReply reply, @Nullable Repeatable repeatable, Runnable completion) {
    Entry entry = new Entry(reply, completion);
    entry.repeatable = repeatable;
    if (tryBecomeSender()) {
      setCurrent(entry);
      Thread.ofVirtual().name("nbd-reply").start(() -> writeReplies(entry));
    } else {
      queue.add(entry);
    }
  }

  /**
   * Runs {@code producer}, which must not block. Unless a sender is running, the calling thread
   * then writes the replies that it queued, and blocks for as long as the client does not receive
   * them.
   */
  void sendRepliesOf(Runnable producer) {
    boolean isSender = tryBecomeSender();
    try {
      producer.run();
    } finally {
      if (isSender) {
        writeReplies(takeNextEntry());
      }
    }
  }

  /**
   * Returns whether the client has accepted no part of the current reply within {@code timeout}.
   */
  synchronized boolean isSendStalled(Duration timeout) {
    return current != null && System.nanoTime() - lastProgressNanos > timeout.toNanos();
  }

  /** Returns whether the current reply began more than {@code timeout} ago. */
  synchronized boolean isSendOverdue(Duration timeout) {
    return current != null && System.nanoTime() - currentStartNanos > timeout.toNanos();
  }

  /** Makes the sender free the payload of the current reply after its next part. */
  synchronized void releaseCurrentPayload() {
    if (current != null && current.repeatable != null) {
      current.shouldReleasePayload = true;
    }
  }

  /** Returns the payload size of the reply that is being written. */
  synchronized int getSendingBytes() {
    return current == null || current.reply == null ? 0 : current.reply.payload().size();
  }

  /** Frees the memory of the queued replies if the sender is more than {@code maxDelay} behind. */
  void dropRepliesIfDelayed(Duration maxDelay) {
    // Releasing memory may run the actions of other connections, so the monitor is not held.
    takeDelayedMemory(maxDelay).forEach(MemoryReservation::close);
  }

  private synchronized List<MemoryReservation> takeDelayedMemory(Duration maxDelay) {
    List<MemoryReservation> reservations = new ArrayList<>();
    if (current != null && System.nanoTime() - current.queuedNanos > maxDelay.toNanos()) {
      for (Entry entry : queue) {
        if (entry.repeatable != null && entry.reply != null) {
          entry.reply = null;
          reservations.add(entry.repeatable.memory);
        }
      }
    }
    return reservations;
  }

  private void writeReplies(@Nullable Entry first) {
    for (Entry entry = first; entry != null; entry = takeNextEntry()) {
      if (entry.reply == null && entry.repeatable != null && !transport.isClosed()) {
        entry.repeatable.repetition.run();
        writeReply(entry);
        continue;
      }
      try {
        writeReply(entry);
      } finally {
        clearReply(entry);
        if (entry.repeatable != null) {
          entry.repeatable.memory.close();
        }
        entry.completion.run();
      }
    }
  }

  /** Flushes the output unless another reply follows. */
  private void writeReply(Entry entry) {
    try {
      ReleasedPayload remainder = writeFromMemory(entry);
      if (remainder != null && entry.repeatable != null) {
        clearReply(entry);
        entry.repeatable.memory.close();
        remainder.writeTo(transport.getOutput(), entry.repeatable.partReader, this::recordProgress);
      }
      if (isQueueEmpty()) {
        transport.getOutput().flush();
      }
    } catch (IOException e) {
      logger.debug("cannot send a reply to {}", transport.getRemoteAddress(), e);
      transport.close();
    }
  }

  /** Returns the part of the payload that is left to send, if any. */
  private @Nullable ReleasedPayload writeFromMemory(Entry entry) throws IOException {
    NbdReply reply = entry.reply;
    if (reply == null) {
      return null;
    }
    int sentBytes =
        reply.writeTo(
            transport.getOutput(),
            () -> {
              recordProgress();
              return !entry.shouldReleasePayload;
            });
    return sentBytes < reply.payload().size()
        ? new ReleasedPayload(reply.payload(), sentBytes)
        : null;
  }

  /** The sender's thread keeps a reference to its first entry. */
  private synchronized void clearReply(Entry entry) {
    entry.reply = null;
  }

  private synchronized boolean isQueueEmpty() {
    return queue.isEmpty();
  }

  private synchronized boolean tryBecomeSender() {
    boolean wasIdle = !hasSender;
    hasSender = true;
    return wasIdle;
  }

  private synchronized @Nullable Entry takeNextEntry() {
    setCurrent(queue.poll());
    hasSender = current != null;
    return current;
  }

  private void setCurrent(@Nullable Entry entry) {
    current = entry;
    currentStartNanos = System.nanoTime();
    recordProgress();
  }

  private void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }
}
