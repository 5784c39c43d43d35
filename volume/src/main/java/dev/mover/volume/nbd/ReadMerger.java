package dev.mover.volume.nbd;

import com.google.protobuf.ByteString;
import dev.mover.volume.BlockRead;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Merges the small reads of one connection into batches, each of which costs storage one call and
 * one ReadIndex round. The connection's window bounds the queue.
 */
final class ReadMerger {
  /** A longer read is sent alone, so that storage hashes long reads in parallel. */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  static final int MAX_BATCHES_IN_FLIGHT = 3;

  private record QueuedRead(BlockRead read, CompletableFuture<ByteString> result) {}

  private final VolumeReader reader;
  private final Queue<QueuedRead> queue = new ArrayDeque<>();
  private int senderCount;

  ReadMerger(VolumeReader reader) {
    this.reader = reader;
  }

  CompletableFuture<ByteString> submitRead(long offset, long length) {
    if (length == 0) {
      return CompletableFuture.completedFuture(ByteString.EMPTY);
    }
    QueuedRead queued =
        new QueuedRead(
            new BlockRead(BlockRead.Type.DATA, offset, length), new CompletableFuture<>());
    if (length >= MAX_BATCH_BYTES) {
      startAlone(queued);
    } else {
      enqueueRead(queued);
    }
    return queued.result;
  }

  private synchronized void enqueueRead(QueuedRead read) {
    queue.add(read);
    if (senderCount < MAX_BATCHES_IN_FLIGHT) {
      senderCount++;
      Thread.ofVirtual().name("nbd-read").start(this::sendBatches);
    }
  }

  private void startAlone(QueuedRead read) {
    Thread.ofVirtual().name("nbd-read").start(() -> sendBatch(List.of(read)));
  }

  private void sendBatches() {
    for (List<QueuedRead> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      sendBatch(batch);
    }
  }

  private void sendBatch(List<QueuedRead> batch) {
    try {
      List<ByteString> results = reader.readData(batch.stream().map(QueuedRead::read).toList());
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result.complete(results.get(index));
      }
    } catch (IOException | RuntimeException e) {
      if (batch.size() == 1) {
        batch.getFirst().result.completeExceptionally(e);
      } else {
        // A damaged chunk must fail only the reads that cover it.
        batch.forEach(this::startAlone);
      }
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
