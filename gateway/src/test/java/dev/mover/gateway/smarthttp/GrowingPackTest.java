package dev.mover.gateway.smarthttp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.primitives.Bytes;
import dev.mover.gateway.auth.SharedLimit;
import dev.mover.git.proto.PackAnnouncement;
import dev.mover.git.proto.PackCheckpoint;
import dev.mover.git.proto.ReadHeader;
import dev.mover.git.wire.PackCheckpoints;
import dev.mover.git.wire.PacketLines;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.BulkOutputStream;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.Constants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry of these packs is an object's index, a size, and bytes that differ in each response. */
final class GrowingPackTest {
  private static final int OBJECT_COUNT = 60;
  private static final int LAST_INDEX = OBJECT_COUNT - 1;
  private static final String LINES = "000dpackfile\n";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Random random = new Random(1);
  private final byte[] response = encodeResponse(/* hasCheckpoints= */ true);
  private final AtomicInteger entryRequestCount = new AtomicInteger();
  private final AtomicInteger remainingFailureCount = new AtomicInteger();
  private final ByteArrayOutputStream client = new ByteArrayOutputStream();
  private SharedLimit disk = new SharedLimit(Long.MAX_VALUE);
  private SharedResponse shared = new SharedResponse();
  @TempDir Path directory;

  @Test
  void clientsReceiveThePackBeforeStorageHasSentAllOfIt() throws Exception {
    ByteArrayOutputStream secondClient = new ByteArrayOutputStream();
    FutureTask<Boolean> second = startSharingClient(secondClient);

    producePack(client, pauseResponse(() -> hasEntries(client) && hasEntries(secondClient)));

    assertThat(second.get()).isTrue();
    assertWholePack(client);
    assertWholePack(secondClient);
    assertThat(shared.isRetainable()).isTrue();
    assertThat(entryRequestCount).hasValue(0);
  }

  @Test
  void nodeFailureAtAnyOffsetLeavesAWholePack() throws IOException {
    IntStream offsets =
        IntStream.concat(
            IntStream.concat(IntStream.range(0, 40), random.ints(100, 0, response.length)),
            IntStream.rangeClosed(response.length - 30, response.length));
    for (int offset : offsets.toArray()) {
      resetRead();

      producePack(client, createFailingStream(response, offset));

      assertWholePack(client);
    }
    assertThat(entryRequestCount).hasValueGreaterThan(100);
  }

  @Test
  void packIsResumedFourTimes() throws IOException {
    remainingFailureCount.set(3);

    producePack(client, createFailingStream(response, response.length / 2));

    assertWholePack(client);
    assertThat(entryRequestCount).hasValue(4);
    resetRead();
    remainingFailureCount.set(Integer.MAX_VALUE);
    assertThatThrownBy(
            () -> producePack(client, createFailingStream(response, response.length / 2)))
        .isInstanceOf(RpcException.class);
  }

  @Test
  void stalledClientDoesNotDelayTheResumption() throws IOException {
    OutputStream stalledClient =
        new BulkOutputStream() {
          @Override
          public void write(byte[] source, int offset, int length) {
            if (hasEntries(client)) {
              waitUntil(() -> entryRequestCount.get() > 0);
            }
            client.write(source, offset, length);
          }
        };

    producePack(stalledClient, createFailingStream(response, response.length - 100));

    assertWholePack(client);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100_000, 300_000, 700_000})
  void eachClientContinuesAloneIfTheSpoolFills(int spoolBytes) throws Exception {
    disk = new SharedLimit(spoolBytes);
    ByteArrayOutputStream secondClient = new ByteArrayOutputStream();
    FutureTask<Boolean> second = startSharingClient(secondClient);

    producePack(client, new ByteArrayInputStream(response));

    assertWholePack(client);
    assertThat(second.get()).isEqualTo(spoolBytes >= 300_000);
    if (second.get()) {
      assertWholePack(secondClient);
    }
    assertThat(shared.isRetainable()).isFalse();
    shared.closeContent();
    assertThat(disk.createUsage(List.of()).tryAdd(spoolBytes)).isTrue();
  }

  @Test
  void packIsCompletedForAnotherClientAfterTheFirstHasDisconnected() throws Exception {
    ByteArrayOutputStream secondClient = new ByteArrayOutputStream();
    FutureTask<Boolean> second = startSharingClient(secondClient);
    AtomicInteger failureCount = new AtomicInteger();
    OutputStream failingClient =
        new BulkOutputStream() {
          @Override
          public void write(byte[] source, int offset, int length) throws IOException {
            if (length > 10_000) {
              waitUntil(() -> hasEntries(secondClient));
              failureCount.incrementAndGet();
              throw new IOException("disconnected");
            }
          }
        };

    assertThatThrownBy(
            () -> producePack(failingClient, pauseResponse(() -> failureCount.get() > 0)))
        .hasMessage("disconnected");

    assertThat(second.get()).isTrue();
    assertWholePack(secondClient);
    assertThat(entryRequestCount).hasValue(0);
  }

  @Test
  void responseWithoutAnAnnouncementPassesUnchanged() throws IOException {
    List<String> parts = List.of("0000", "0001", "0004", "0005\1", "0006\1x", "0008NAK\n", "PACK");
    for (int count = 0; count < 2000; count++) {
      StringBuilder text = new StringBuilder();
      random.ints(6, 0, parts.size()).forEach(index -> text.append(parts.get(index)));
      byte[] content = text.substring(0, random.nextInt(text.length() + 1)).getBytes(ISO_8859_1);
      PreambleStream preamble = new PreambleStream(new ByteArrayInputStream(content));
      ByteArrayOutputStream output = new ByteArrayOutputStream();

      output.write(preamble.readNBytes(random.nextInt(content.length + 2)));
      preamble.transferTo(output);

      assertThat(output.toByteArray()).isEqualTo(content);
      assertThat(preamble.getAnnouncement()).isNull();
    }
  }

  /** Lines and keepalives are ASCII. */
  private static boolean hasEntries(ByteArrayOutputStream received) {
    return Bytes.contains(received.toByteArray(), (byte) 0xff);
  }

  private static void waitUntil(BooleanSupplier condition) {
    Conditions.waitUntil(condition, TIMEOUT);
    assertThat(condition.getAsBoolean()).isTrue();
  }

  private void resetRead() throws IOException {
    shared.closeContent();
    shared = new SharedResponse();
    client.reset();
  }

  private void producePack(OutputStream output, InputStream firstResponse) throws IOException {
    ResumableRead read = createRead(output);
    read.shareAs(shared);
    read.sendResponseWithCheckpoints(
        firstResponse,
        () -> new ByteArrayInputStream(encodeResponse(/* hasCheckpoints= */ false)),
        announcement ->
            Optional.of(new GrowingPack(announcement, TestSpace::new, Duration.ofMillis(1))),
        this::openEntries);
  }

  private FutureTask<Boolean> startSharingClient(OutputStream output) {
    ResumableRead read = createRead(output);
    FutureTask<Boolean> task =
        new FutureTask<>(
            () ->
                read.awaitSharedResponse(shared)
                    && read.trySendSharedResponse(shared, this::openEntries));
    Thread.startVirtualThread(task);
    return task;
  }

  private ResumableRead createRead(OutputStream output) {
    return new ResumableRead(
        output,
        "test",
        () -> {},
        target ->
            new ResponseSpool(
                target,
                () -> new ResponseBuffer(new TestSpace(), ResponseBuffer.BLOCK_BYTES),
                /* isRefListing= */ false,
                Duration.ofDays(1)),
        /* largeRequest= */ null);
  }

  /** Sends the second half of the response once {@code condition} holds. */
  private InputStream pauseResponse(BooleanSupplier condition) {
    return new ByteArrayInputStream(response) {
      @Override
      public synchronized int read(byte[] target, int offset, int length) {
        if (pos > count / 2) {
          waitUntil(condition);
        }
        return super.read(target, offset, length);
      }
    };
  }

  private InputStream openEntries(RequestBody request) throws IOException {
    entryRequestCount.incrementAndGet();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    request.writeTo(body);
    InputStream input = new ByteArrayInputStream(body.toByteArray());
    assertThat(ReadHeader.parseDelimitedFrom(input).getOffsetDeltas()).isTrue();
    byte[] entries = new byte[0];
    while (input.available() > 0) {
      int index = ByteBuffer.wrap(input.readNBytes(OBJECT_ID_LENGTH)).getInt();
      entries = Bytes.concat(encodeEntry(index), entries);
    }
    return remainingFailureCount.getAndDecrement() > 0
        ? createFailingStream(entries, entries.length / 2)
        : new ByteArrayInputStream(entries);
  }

  private byte[] encodeEntry(int index) {
    byte[] content = new byte[10_000 + random.nextInt(20_000)];
    random.nextBytes(content);
    return ByteBuffer.wrap(content).putInt(index).putInt(content.length).array();
  }

  /** The last object comes first, as the base of a delta would. */
  private byte[] encodeResponse(boolean hasCheckpoints) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes((LINES + "0005\1").getBytes(ISO_8859_1));
    if (hasCheckpoints) {
      var announcement =
          PackAnnouncement.newBuilder().setObjectCount(OBJECT_COUNT).setOffsetDeltas(true);
      writePacket(output, PackCheckpoints.ANNOUNCEMENT_BAND, announcement.build().toByteArray());
      for (int index = 0; index < OBJECT_COUNT; index++) {
        byte[] id = ByteBuffer.allocate(OBJECT_ID_LENGTH).putInt(index).array();
        writePacket(output, PackCheckpoints.IDS_BAND, id);
      }
    }
    writePacket(output, 2, "progress\n".getBytes(ISO_8859_1));
    var checksum = Constants.newMessageDigest();
    for (int index = -1; index < LAST_INDEX; index++) {
      if (hasCheckpoints && index % 3 == 2) {
        var checkpoint =
            PackCheckpoint.newBuilder().setNextIndex(index).addLaterIndexes(LAST_INDEX);
        writePacket(output, PackCheckpoints.CHECKPOINT_BAND, checkpoint.build().toByteArray());
      }
      byte[] entry = encodeEntry(Math.floorMod(index, OBJECT_COUNT));
      checksum.update(entry);
      writePacket(output, 1, entry);
    }
    writePacket(output, 1, checksum.digest());
    output.writeBytes("0000".getBytes(ISO_8859_1));
    return output.toByteArray();
  }

  private static void writePacket(ByteArrayOutputStream output, int band, byte[] payload) {
    output.writeBytes("%04x%c".formatted(payload.length + 5, band).getBytes(ISO_8859_1));
    output.writeBytes(payload);
  }

  private static void assertWholePack(ByteArrayOutputStream received) throws IOException {
    InputStream packets = new ByteArrayInputStream(received.toByteArray());
    assertThat(packets.readNBytes(LINES.length())).asString(ISO_8859_1).isEqualTo(LINES);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (byte[] payload; (payload = PacketLines.readPacket(packets)) != null; ) {
      assertThat((int) payload[0]).isIn(1, 2);
      content.write(payload, 1, payload[0] == 1 ? payload.length - 1 : 0);
    }
    assertThat(packets.available()).isZero();
    ByteBuffer pack = ByteBuffer.wrap(content.toByteArray());
    int endOffset = pack.limit() - OBJECT_ID_LENGTH;
    List<Integer> indexes = new ArrayList<>();
    for (int offset = 0; offset < endOffset; offset += pack.getInt(offset + Integer.BYTES)) {
      indexes.add(pack.getInt(offset));
    }
    assertThat(indexes)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, OBJECT_COUNT).boxed().toList());
    assertThat(Constants.newMessageDigest().digest(Arrays.copyOf(pack.array(), endOffset)))
        .isEqualTo(Arrays.copyOfRange(pack.array(), endOffset, pack.limit()));
  }

  private static InputStream createFailingStream(byte[] content, int length) {
    return new SequenceInputStream(
        new ByteArrayInputStream(content, 0, length),
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new RpcException(RpcException.Status.DISCONNECTED, "scripted failure");
          }

          @Override
          public int read(byte[] target, int offset, int maxLength) throws IOException {
            return read();
          }
        });
  }

  private final class TestSpace implements ResponseBuffer.Space {
    @Override
    public boolean tryReserveMemory(long sizeBytes) {
      return sizeBytes < ResponseBuffer.BLOCK_BYTES * 2;
    }

    @Override
    public MemoryReservation tryReserveReadBuffer(int sizeBytes) {
      return null;
    }

    @Override
    public Spool createSpool() {
      return new Spool(
          Objects.requireNonNull(directory),
          new MemoryBudget(0).getAccount(MemoryPool.HTTP_BODIES, "ns-1", "web"),
          disk.createUsage(List.of()),
          _ -> true);
    }
  }
}
