package dev.mover.volume.nbd;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.mover.runtime.time.Deadline;
import dev.mover.volume.BlockRead;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Merges the small reads of one connection into batches, each of which costs storage one call and
 * one ReadIndex round. The connection's window bounds the queue.
 */
final class ReadMerger {
  /** A longer read is sent alone, so that storage hashes long reads in parallel. */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  static final int MAX_BATCHES_IN_FLIGHT = 3;

  private record QueuedRead(
      BlockRead read, HoldClock.Hold hold, CompletableFuture<ByteString> result) {}

  private final VolumeReader reader;
  private final Executor replyRunner;
  private final Queue<QueuedRead> queue = new ArrayDeque<>();
  private int senderCount;

  /** {@code replyRunner} runs the completion of reads, and may then block to send their replies. */
  ReadMerger(VolumeReader reader, Executor replyRunner) {
    this.replyRunner = replyRunner;
    this.reader = reader;
  }

  CompletableFuture<ByteString> submitRead(long offset, long length, HoldClock.Hold hold) {
    if (length == 0) {
      return CompletableFuture.completedFuture(ByteString.EMPTY);
    }
    QueuedRead queued =
        new QueuedRead(
            new BlockRead(BlockRead.Type.DATA, offset, length), hold, new CompletableFuture<>());
    if (length >= MAX_BATCH_BYTES) {
      startAlone(queued, hold.computeDeadline());
    } else {
      enqueueRead(queued);
    }
    return queued.result;
  }

  private synchronized void enqueueRead(QueuedRead read) {
    queue.add(read);
    startSender();
  }

  private synchronized void startSender() {
    if (senderCount < MAX_BATCHES_IN_FLIGHT && !queue.isEmpty()) {
      senderCount++;
      CallThreads.startCall("nbd-read", this::sendNextBatch);
    }
  }

  private synchronized void replaceSender() {
    senderCount--;
    startSender();
  }

  private void startAlone(QueuedRead queued, Deadline deadline) {
    CallThreads.startCall(
        "nbd-read",
        () -> {
          try {
            fetchResults(Lists.newArrayList(queued), deadline).run();
          } catch (IOException | RuntimeException e) {
            queued.result.completeExceptionally(e);
          }
        });
  }

  private void sendNextBatch() {
    List<QueuedRead> batch = takeBatch();
    if (batch.isEmpty()) {
      return;
    }
    List<Deadline> deadlines = batch.stream().map(read -> read.hold.computeDeadline()).toList();
    Runnable completion = () -> {};
    try {
      completion = fetchResults(batch, deadlines.getFirst());
    } catch (IOException | RuntimeException e) {
      if (batch.size() == 1) {
        batch.getFirst().result.completeExceptionally(e);
      } else {
        // A damaged chunk must fail only the reads that cover it.
        for (int index = 0; index < batch.size(); index++) {
          startAlone(batch.get(index), deadlines.get(index));
        }
      }
      startExpiringReads();
    }
    // A client that blocks this thread must delay no other read.
    replaceSender();
    replyRunner.execute(completion);
  }

  /** Returns the completion of {@code batch}. Once that has run, it no longer holds the data. */
  private Runnable fetchResults(List<QueuedRead> batch, Deadline deadline) throws IOException {
    List<ByteString> results =
        reader.readData(batch.stream().map(QueuedRead::read).toList(), deadline);
    batch.getFirst().hold.recordProgress();
    return () -> {
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result.complete(results.get(index));
      }
      results.clear();
      batch.clear();
    };
  }

  /** Their last attempts would otherwise run a few at a time. */
  private synchronized void startExpiringReads() {
    while (!queue.isEmpty() && queue.element().hold.isExpiring()) {
      QueuedRead read = queue.remove();
      startAlone(read, read.hold.computeDeadline());
    }
  }

  /** Returns the next batch. If it is empty, the calling sender must exit. */
  private synchronized List<QueuedRead> takeBatch() {
    List<QueuedRead> batch = new ArrayList<>();
    long batchBytes = 0;
    while (!queue.isEmpty()
        && batchBytes < MAX_BATCH_BYTES
        && batch.size() < BlockRead.MAX_BATCH_COUNT) {
      batch.add(queue.remove());
      batchBytes += batch.getLast().read.length();
    }
    if (batch.isEmpty()) {
      senderCount--;
    }
    return batch;
  }
}
