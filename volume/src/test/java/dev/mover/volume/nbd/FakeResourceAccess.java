package dev.mover.volume.nbd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One real replica behind the fencing rules of a namespace, with delays and lost replies. */
final class FakeResourceAccess implements ResourceAccess {
  /** Holds one content write before it reaches the namespace. */
  static final class HeldWrite {
    final CompletableFuture<Callable<ByteString>> arrival = new CompletableFuture<>();

    /** Completed with true to deliver the write, or with false to report an unknown outcome. */
    final CompletableFuture<Boolean> release = new CompletableFuture<>();
  }

  /** Reads of this namespace wait for {@link #namespaceRecovery}. */
  static final String UNAVAILABLE_NAMESPACE = "u";

  final CompletableFuture<Void> namespaceRecovery = new CompletableFuture<>();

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
  public ByteString write(String resourceId, WriterFence fence, RequestBody body)
      throws IOException {
    PreparedWrite prepared = volume.prepareWrite(TestVolume.encodeBody(body));
    HeldWrite hold = holds.poll();
    if (hold != null) {
      hold.arrival.complete(() -> commitWrite(fence, prepared));
      if (!hold.release.join()) {
        throw new AccessException(FailureReason.UNKNOWN_OUTCOME, "injected timeout");
      }
    }
    return commitWrite(fence, prepared);
  }

  @Override
  public synchronized Attributes updateAttributes(
      String resourceId, WriteRequest.Operation operation, WriterFence fence) throws IOException {
    assertThat(operation).isEqualTo(WriteRequest.Operation.OPEN_SESSION);
    checkFence(
        fence.getSession() == 0
            ? fence.getAttachment() == current.getAttachment()
            : fence.equals(current));
    current = current.toBuilder().setSession(current.getSession() + 1).build();
    return Attributes.newBuilder().setFence(current).build();
  }

  @Override
  public InputStream read(String resourceId, long attachment, RequestBody body) throws IOException {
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
    volume.commitWrites(List.of(prepared));
    return ByteString.EMPTY;
  }

  private static void checkFence(boolean isCurrent) throws AccessException {
    if (!isCurrent) {
      throw new AccessException(FailureReason.FENCED, "the fence is not current");
    }
  }
}
