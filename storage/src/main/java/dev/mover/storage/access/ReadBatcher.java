package dev.mover.storage.access;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.namespace.Admission;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.server.HandlerPool;
import dev.mover.rpc.server.MultiplexedExchange;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.failure.ThreadFailures;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Serves multiplexed reads in batches, on one thread. A batch shares one read index query, which
 * starts after all of its reads arrived, and one write per connection. A read that cannot be
 * answered from memory continues on a handler thread.
 */
public final class ReadBatcher implements Closeable {
  private static final int MAX_QUEUED_READS = 16_384;

  /** Fetches are CPU-bound, so more threads would only delay the log's. */
  private static final int THREAD_COUNT =
      Math.max(16, 2 * Runtime.getRuntime().availableProcessors());

  /** Larger requests would make the memory bound of the queue ineffective. */
  private static final int MAX_REQUEST_BYTES = 2048;

  /**
   * The minimum time between batches while reads are concurrent. A batch costs four thread
   * wake-ups, which is several times the cost of a read. A single client is never delayed.
   */
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(1);

  private record QueuedRead(
      ReadRequest request, MultiplexedExchange<ReadRequest, AccessResponse> exchange) {}

  private final ReadService reads;
  private final ReplicaSet replicas;
  private final HandlerPool pool =
      new HandlerPool(new HandlerPool.Limits(THREAD_COUNT, THREAD_COUNT / 2, 4096));
  private final BlockingQueue<QueuedRead> queue = new ArrayBlockingQueue<>(MAX_QUEUED_READS);
  private final Thread thread;
  private volatile boolean idle;
  private volatile boolean closed;

  public ReadBatcher(ReadService reads, ReplicaSet replicas) {
    this.reads = reads;
    this.replicas = replicas;
    thread =
        Thread.ofPlatform()
            .name("read-batcher")
            .daemon()
            .start(ThreadFailures.wrapCriticalTask(this::serveBatches));
  }

  public void enqueueRead(
      ReadRequest request, MultiplexedExchange<ReadRequest, AccessResponse> exchange) {
    QueuedRead read = new QueuedRead(request, exchange);
    if (closed
        || exchange.getRequestBody().size() > MAX_REQUEST_BYTES
        || ReadService.hasFailpoint()) {
      submitHandler(read, reads::handleRead);
    } else if (!queue.offer(read)) {
      exchange.fail(
          new RpcException(RpcException.Status.OVERLOADED, MAX_QUEUED_READS + " reads are queued"));
    } else if (idle) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }

  private void serveBatches() {
    List<QueuedRead> batch = new ArrayList<>();
    while (!closed || !queue.isEmpty()) {
      long startNanos = System.nanoTime();
      if (queue.drainTo(batch) == 0) {
        awaitRead();
        continue;
      }
      serveBatch(batch);
      if (batch.size() > 1) {
        LockSupport.parkNanos(startNanos + BATCH_INTERVAL.toNanos() - System.nanoTime());
      }
      batch.clear();
    }
  }

  private void awaitRead() {
    idle = true;
    if (queue.isEmpty() && !closed) {
      LockSupport.park();
    }
    idle = false;
  }

  private void serveBatch(List<QueuedRead> batch) {
    try {
      reads.awaitReadIndex();
      batch.forEach(this::serveRead);
    } catch (IOException | RuntimeException e) {
      batch.forEach(read -> read.exchange().fail(e));
    }
    batch.forEach(read -> read.exchange().flush());
  }

  private void serveRead(QueuedRead read) {
    Optional<Replica> replica = replicas.findReplica(read.request().getCopy());
    if (replica.isEmpty() || !tryServeFromMemory(read, replica.get())) {
      submitHandler(read, reads::serveAfterReadIndex);
    } else {
      replica.get().getRequestRate().recordRead(System.nanoTime());
    }
  }

  private void submitHandler(
      QueuedRead read, RpcServer.StreamingHandler<ReadRequest, AccessResponse> handler) {
    read.exchange()
        .submitHandler(pool, read.request().getCopy().getResourceId(), read.request(), handler);
  }

  private boolean tryServeFromMemory(QueuedRead read, Replica replica) {
    CopyRecord record = replica.getRecord();
    if (Admission.checkReadRequest(record, read.request()) != AccessResponse.Status.OK) {
      return false;
    }
    if (read.request().getNeedsGrant()) {
      read.exchange().enqueueResponse(reads.grantRead(record), ByteString.EMPTY);
      return true;
    }
    Optional<ByteString> body =
        replica
            .getReader()
            .tryReadFromMemory(record.getVersion(), read.exchange().getRequestBody());
    body.ifPresent(
        content ->
            read.exchange()
                .enqueueResponse(
                    AccessResponses.create(AccessResponse.Status.OK, record, ""), content));
    return body.isPresent();
  }
}
