package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** One real replica behind the fencing rules of a namespace, with delays and lost replies. */
final class FakeResourceAccess implements ResourceAccess {
  /** Holds one content write before it reaches the namespace. */
  static final class HeldWrite {
    final CompletableFuture<Callable<ByteString>> arrival = new CompletableFuture<>();

    /** Completed with true to deliver the write, or with false to report an unknown outcome. */
    final CompletableFuture<Boolean> release = new CompletableFuture<>();

    volatile Duration overlapWait = Duration.ZERO;
  }

  /** Holds one call before it reaches the namespace. */
  static final class HeldCall {
    final CompletableFuture<Void> arrival = new CompletableFuture<>();
    final CompletableFuture<Void> release = new CompletableFuture<>();
  }

  /** Reads of this namespace wait for {@link #namespaceRecovery}. */
  static final String UNAVAILABLE_NAMESPACE = "u";

  final CompletableFuture<Void> namespaceRecovery = new CompletableFuture<>();

  final Queue<HeldCall> fenceReadHolds = new ConcurrentLinkedQueue<>();
  final Queue<HeldCall> sessionHolds = new ConcurrentLinkedQueue<>();

  /** The number of reads whose response ends early. */
  final AtomicInteger brokenResponseCount = new AtomicInteger();

  /** The number of calls of {@link #openSession} that do not apply, with an unknown outcome. */
  final AtomicInteger unknownSessionCount = new AtomicInteger();

  volatile Duration holdTimeout = Duration.ofMinutes(2);
  volatile boolean isFull;
  volatile Deadline lastWriteDeadline = Deadline.NONE;

  /** Each call waits for its whole timeout, and fails. */
  volatile boolean hasOutage;

  private final TestVolume volume;
  private final Queue<HeldWrite> holds = new ConcurrentLinkedQueue<>();
  private WriterFence current = WriterFence.newBuilder().setAttachment(1).build();

  private int readCount;

  FakeResourceAccess(TestVolume volume) {
    this.volume = volume;
  }

  synchronized int getReadCount() {
    return readCount;
  }

  synchronized void runWhileBlocked(Runnable action) {
    action.run();
  }

  HeldWrite holdNextWrite() {
    HeldWrite hold = new HeldWrite();
    holds.add(hold);
    return hold;
  }

  synchronized void attachAgain() {
    current = current.toBuilder().setAttachment(current.getAttachment() + 1).build();
  }

  /** Each resource id names the same replica, and its first letter is its namespace. */
  @Override
  public String findCachedNamespace(String resourceId) {
    return resourceId.substring(0, 1);
  }

  @Override
  public Duration getHoldTimeout() {
    return holdTimeout;
  }

  @Override
  public ByteString write(
      String resourceId,
      WriterFence fence,
      RequestBody body,
      Deadline deadline,
      Duration overlapWait)
      throws IOException {
    lastWriteDeadline = deadline;
    holdDuringOutage(deadline, FailureReason.UNKNOWN_OUTCOME);
    PreparedWrite prepared = volume.prepareWrite(TestVolume.encodeBody(body));
    HeldWrite hold = holds.poll();
    if (hold != null) {
      hold.overlapWait = overlapWait;
      hold.arrival.complete(() -> commitWrite(fence, prepared));
      if (!hold.release.join()) {
        throw new AccessException(FailureReason.UNKNOWN_OUTCOME, "injected timeout");
      }
    }
    return commitWrite(fence, prepared);
  }

  @Override
  public WriterFence openSession(String resourceId, WriterFence expected, Deadline deadline)
      throws IOException {
    awaitRelease(sessionHolds);
    holdDuringOutage(deadline, FailureReason.UNAVAILABLE);
    if (unknownSessionCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      throw new AccessException(FailureReason.UNKNOWN_OUTCOME, "injected eviction");
    }
    return commitSession(expected);
  }

  @Override
  public CopyRecord readRecord(
      String resourceId, long attachment, RequestBody smallRead, Deadline deadline)
      throws IOException {
    awaitRelease(fenceReadHolds);
    holdDuringOutage(deadline, FailureReason.UNAVAILABLE);
    synchronized (this) {
      checkFence(attachment == 0 || attachment == current.getAttachment());
      CopyRecord.Builder record = CopyRecord.newBuilder();
      record.getSpecBuilder().setVolumeSizeBytes(AbstractNbdTest.SIZE_BYTES);
      record.getAttributesBuilder().setFence(current);
      return record.build();
    }
  }

  @Override
  public synchronized Optional<ByteString> readAsWriter(
      String resourceId, WriterFence fence, ByteString body, Deadline deadline) throws IOException {
    ByteString response = ByteString.readFrom(serveRead(fence.getAttachment(), body::writeTo));
    return Optional.of(response).filter(_ -> fence.equals(current));
  }

  private static void awaitRelease(Queue<HeldCall> calls) {
    HeldCall call = calls.poll();
    if (call != null) {
      call.arrival.complete(null);
      call.release.join();
    }
  }

  private void holdDuringOutage(Deadline deadline, FailureReason reason) throws AccessException {
    if (hasOutage) {
      Uninterruptibles.sleepUninterruptibly(deadline.computeCallTimeout(holdTimeout));
      throw new AccessException(reason, "injected outage");
    }
  }

  private synchronized WriterFence commitSession(WriterFence expected) throws IOException {
    checkFence(expected.equals(current));
    // Session numbers are not consecutive.
    current = current.toBuilder().setSession(current.getSession() + 100).build();
    return current;
  }

  @Override
  public InputStream read(String resourceId, long attachment, RequestBody body, Deadline deadline)
      throws IOException {
    holdDuringOutage(deadline, FailureReason.UNAVAILABLE);
    if (brokenResponseCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
      return InputStream.nullInputStream();
    }
    if (findCachedNamespace(resourceId).equals(UNAVAILABLE_NAMESPACE)) {
      namespaceRecovery.join();
    }
    return serveRead(attachment, body);
  }

  private synchronized InputStream serveRead(long attachment, RequestBody body) throws IOException {
    checkFence(attachment == 0 || attachment == current.getAttachment());
    readCount++;
    try {
      return new ByteArrayInputStream(volume.serveRead(body));
    } catch (CorruptCopyException e) {
      throw new AccessException(FailureReason.UNAVAILABLE, e.toString());
    }
  }

  private synchronized ByteString commitWrite(WriterFence fence, PreparedWrite prepared)
      throws IOException {
    checkFence(fence.equals(current));
    if (isFull && prepared.needsSpace()) {
      throw new AccessException(FailureReason.NO_SPACE, "injected lack of space");
    }
    try {
      volume.commitWrites(List.of(prepared));
    } catch (CorruptCopyException e) {
      throw new AccessException(FailureReason.UNAVAILABLE, e.toString());
    }
    return ByteString.EMPTY;
  }

  private static void checkFence(boolean isCurrent) throws AccessException {
    if (!isCurrent) {
      throw new AccessException(FailureReason.FENCED, "the fence is not current");
    }
  }
}
