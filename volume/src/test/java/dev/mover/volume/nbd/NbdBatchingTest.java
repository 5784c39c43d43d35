package dev.mover.volume.nbd;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NbdBatchingTest extends AbstractNbdTest {
  private static final int REQUEST_COUNT = 24;

  /** An unconnected socket whose writes block until it is closed. */
  private static final class BlockingSocket extends Socket {
    final CompletableFuture<Void> writeStarted = new CompletableFuture<>();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    @Override
    public InputStream getInputStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public OutputStream getOutputStream() {
      return new OutputStream() {
        @Override
        public void write(int value) {
          writeStarted.complete(null);
          closed.join();
        }
      };
    }

    @Override
    public void close() throws IOException {
      closed.complete(null);
      super.close();
    }
  }

  @Test
  void concurrentCallersOfOneConnectionReadTheirOwnWrites() throws IOException {
    NbdClient client = connectClient(server);

    ParallelTasks.runAll(
        IntStream.range(0, REQUEST_COUNT).boxed().toList(),
        REQUEST_COUNT,
        index -> {
          for (int round = 0; round < 8; round++) {
            byte[] data = createBytes((index + round) % 8 == 0 ? 200_000 : 5000, index * 8 + round);
            client.write(index * 200_000L, data);
            assertThat(client.read(index * 200_000L, data.length)).isEqualTo(data);
          }
        });

    volume.getStore().verify(true);
  }

  @Test
  void clientsThatReceiveNoRepliesDelayNoOtherWrite() throws IOException {
    WriteBatcher batcher = createBatcher();
    NbdReply reply =
        NbdReply.ofSuccess(new NbdRequest(0, NbdProtocol.CMD_WRITE, 0, 0, CHUNK_BYTES));

    for (int index = 0; index <= WriteBatcher.MAX_OVERDUE_BATCHES_IN_FLIGHT; index++) {
      BlockingSocket socket = closer.register(new BlockingSocket());
      ReplyQueue replies = new ReplyQueue(new NbdTransport(socket, null));
      access.runWhileBlocked(
          () -> {
            var _ =
                batcher
                    .submitWrite(
                        TestVolume.createWrite(0, CHUNK_BYTES, 1),
                        startHold(),
                        replies,
                        () -> false)
                    .thenRun(() -> replies.sendReply(reply, null, () -> {}));
          });

      assertThat(socket.writeStarted).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void queuedReadsShareCalls() throws IOException {
    fillChunks();

    List<CompletableFuture<ByteString>> results = submitReadsWhileStorageIsBlocked();

    for (int index = 0; index < REQUEST_COUNT; index++) {
      assertChunk(results.get(index), index);
    }
    assertThat(access.getReadCount()).isLessThanOrEqualTo(ReadMerger.MAX_BATCHES_IN_FLIGHT + 1);
  }

  @Test
  void damagedChunkFailsOnlyItsOwnRead() throws IOException {
    fillChunks();
    try (RandomAccessFile data =
        new RandomAccessFile(directory.resolve("replica/data").toFile(), "rw")) {
      data.seek((REQUEST_COUNT - 1L) * CHUNK_BYTES);
      data.write(0);
    }

    List<CompletableFuture<ByteString>> results = submitReadsWhileStorageIsBlocked();

    for (int index = 0; index < REQUEST_COUNT - 1; index++) {
      assertChunk(results.get(index), index);
    }
    assertThatThrownBy(results.getLast()::join).hasCauseInstanceOf(AccessException.class);
  }

  @Test
  void damagedChunkFailsOnlyTheWriteThatNeedsIt() throws IOException {
    fillChunks();
    try (RandomAccessFile data =
        new RandomAccessFile(directory.resolve("replica/data").toFile(), "rw")) {
      data.seek((REQUEST_COUNT - 1L) * CHUNK_BYTES);
      data.write(0);
    }
    WriteBatcher batcher = createBatcher();
    ReplyQueue replies =
        new ReplyQueue(new NbdTransport(closer.register(new BlockingSocket()), null));
    List<CompletableFuture<Void>> results = new ArrayList<>();

    access.runWhileBlocked(
        () -> {
          for (long index = 0; index < REQUEST_COUNT; index++) {
            results.add(
                batcher.submitWrite(
                    TestVolume.createWrite(index * CHUNK_BYTES + 1, 1, 99),
                    startHold(),
                    replies,
                    () -> false));
          }
        });

    for (int index = 0; index < REQUEST_COUNT - 1; index++) {
      results.get(index).join();
      assertThat(volume.read((long) index * CHUNK_BYTES + 1, 1)).containsOnly(99);
    }
    assertThatThrownBy(results.getLast()::join).hasCauseInstanceOf(AccessException.class);
  }

  @Test
  void trimCompletesWhileEverySenderHasAHeldWrite() throws Exception {
    fillChunks();
    WriteBatcher batcher = createBatcher();
    List<FakeResourceAccess.HeldWrite> holds = new ArrayList<>();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int index = 1; index <= WriteBatcher.MAX_BATCHES_IN_FLIGHT; index++) {
      holds.add(access.holdNextWrite());
      results.add(submitWrite(batcher, TestVolume.createWrite((long) index << 20, CHUNK_BYTES, 1)));
      holds.getLast().arrival.get();
    }
    access.isFull = true;

    CompletableFuture<Void> trim = submitWrite(batcher, BlockWrite.ofZeros(0, CHUNK_BYTES));

    assertThat(trim).succeedsWithin(Duration.ofSeconds(30));
    assertThat(volume.read(0, CHUNK_BYTES)).containsOnly(0);
    access.isFull = false;
    holds.forEach(hold -> hold.release.complete(true));
    results.forEach(CompletableFuture::join);
  }

  /** Each overlapping trim fills a batch, and their count reaches every limit of the senders. */
  @Test
  void trimCompletesWhileEverySenderHasAnOverlappingTrim() throws Exception {
    assertSeparateTrimCompletes(
        Collections.nCopies(
            WriteBatcher.MAX_OVERDUE_BATCHES_IN_FLIGHT,
            BlockWrite.ofZeros(0, BlockWrite.MAX_ZERO_BYTES)),
        BlockWrite.ofZeros(BlockWrite.MAX_ZERO_BYTES, CHUNK_BYTES));
  }

  @Test
  void trimCompletesWhileItOverlapsOnlyWaitingTrims() throws Exception {
    assertSeparateTrimCompletes(
        List.of(BlockWrite.ofZeros(0, BlockWrite.MAX_ZERO_BYTES)),
        BlockWrite.ofZeros(CHUNK_BYTES, CHUNK_BYTES));
  }

  @Test
  void trimCompletesWhileSmallTrimsOfItsQueueWait() throws Exception {
    assertSeparateTrimCompletes(
        Collections.nCopies(REQUEST_COUNT, BlockWrite.ofZeros(0, CHUNK_BYTES)),
        BlockWrite.ofZeros(CHUNK_BYTES, CHUNK_BYTES));
  }

  /** Each of {@code overlappingTrims} waits for a held write, and {@code separateTrim} does not. */
  private void assertSeparateTrimCompletes(
      List<BlockWrite> overlappingTrims, BlockWrite separateTrim) throws Exception {
    WriteBatcher batcher = createBatcher();
    FakeResourceAccess.HeldWrite hold = access.holdNextWrite();
    List<CompletableFuture<Void>> results = new ArrayList<>();
    results.add(submitWrite(batcher, TestVolume.createWrite(0, CHUNK_BYTES, 1)));
    hold.arrival.get();
    for (BlockWrite trim : overlappingTrims) {
      results.add(submitWrite(batcher, trim));
    }

    try {
      assertThat(submitWrite(batcher, separateTrim)).succeedsWithin(Duration.ofSeconds(30));
      assertThat(results).noneMatch(CompletableFuture::isDone);
    } finally {
      hold.release.complete(true);
      results.forEach(CompletableFuture::join);
    }
    assertThat(volume.read(0, CHUNK_BYTES)).containsOnly(0);
  }

  /**
   * A throttle deducts the reported wait from a call's delay, so each call must report the time
   * that storage held all of its predecessors.
   */
  @Test
  void overlappingWritesShareTheDelayOfAThrottle() throws Exception {
    WriteSession session =
        WriteSession.open(access, exports.get(EXPORT_NAME), Deadline.NONE, () -> {});
    List<FakeResourceAccess.HeldWrite> holds = new ArrayList<>();
    List<FutureTask<Boolean>> results = new ArrayList<>();
    for (int value = 1; value <= 3; value++) {
      holds.add(access.holdNextWrite());
      CompletableFuture<Void> registration = new CompletableFuture<>();
      Supplier<Deadline> deadlines =
          () -> {
            registration.complete(null);
            return Deadline.NONE;
          };
      List<BlockWrite> batch = List.of(TestVolume.createWrite(0, 1 << 20, value));
      results.add(
          new FutureTask<>(() -> session.writeBatch(batch, deadlines, /* mayWait= */ true)));
      Thread.startVirtualThread(results.getLast());
      registration.get();
    }

    Stopwatch sinceRegistration = Stopwatch.createStarted();
    Duration minOverlapWait = Duration.ZERO;
    for (FakeResourceAccess.HeldWrite hold : holds) {
      hold.arrival.get();
      assertThat(hold.overlapWait).isGreaterThanOrEqualTo(minOverlapWait);
      minOverlapWait = sinceRegistration.elapsed();
      hold.release.complete(true);
    }

    for (FutureTask<Boolean> result : results) {
      assertThat(result.get()).isTrue();
    }
    assertThat(volume.read(0, 1 << 20)).containsOnly(3);
  }

  private CompletableFuture<Void> submitWrite(WriteBatcher batcher, BlockWrite write)
      throws IOException {
    ReplyQueue replies =
        new ReplyQueue(new NbdTransport(closer.register(new BlockingSocket()), null));
    return batcher.submitWrite(write, startHold(), replies, () -> false);
  }

  private WriteBatcher createBatcher() throws IOException {
    return new WriteBatcher(
        WriteSession.open(access, exports.get(EXPORT_NAME), Deadline.NONE, () -> {}));
  }

  private HoldClock.Hold startHold() {
    return new HoldClock(access.getHoldTimeout(), System::nanoTime)
        .startHold(HoldClock.Kind.WRITE, System.nanoTime());
  }

  private void fillChunks() throws IOException {
    for (int index = 0; index < REQUEST_COUNT; index++) {
      volume.write(TestVolume.createWrite((long) index * CHUNK_BYTES, CHUNK_BYTES, index + 1));
    }
    volume.getStore().flush();
  }

  private List<CompletableFuture<ByteString>> submitReadsWhileStorageIsBlocked() {
    ReadMerger batcher =
        new ReadMerger(
            new VolumeReader(access, exports.get(READ_ONLY_EXPORT_NAME), null), Runnable::run);
    List<CompletableFuture<ByteString>> results = new ArrayList<>();
    access.runWhileBlocked(
        () -> {
          for (int index = 0; index < REQUEST_COUNT; index++) {
            results.add(
                batcher.submitRead((long) index * CHUNK_BYTES, CHUNK_BYTES - index, startHold()));
          }
        });
    return results;
  }

  private static void assertChunk(CompletableFuture<ByteString> result, int index) {
    assertThat(result.join().toByteArray()).isEqualTo(createBytes(CHUNK_BYTES - index, index + 1));
  }
}
