package dev.mover.volume.nbd;

import static dev.mover.volume.TestVolume.createBytes;
import static dev.mover.volume.nbd.NbdProtocol.CMD_READ;
import static dev.mover.volume.nbd.NbdProtocol.CMD_WRITE;
import static dev.mover.volume.nbd.NbdProtocol.MAX_PAYLOAD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Conditions;
import dev.mover.volume.TestVolume;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stopped clients and namespaces hold up no other volume of the gateway. */
class NbdMemoryTest extends AbstractNbdTest {
  private static final int READ_BYTES = 1 << 20;
  private static final int READ_COUNT = 48;
  private static final int CLIENT_COUNT = 8;

  @AfterEach
  void assertMemoryIsReleased() throws IOException {
    access.namespaceRecovery.complete(null);
    closer.close();
    waitUntil(() -> server.getConnectionCount() == 0);
    assertThat(budget.getUsedBytes(MemoryPool.NBD_PAYLOADS)).isZero();
    assertThat(budget.getUsedBytes(MemoryPool.NBD_CONNECTIONS)).isZero();
    assertThat(spool.usedBytes).hasValue(0);
  }

  @Test
  void pausedReadersYieldTheirMemoryAndGetEveryReplyWhenTheyResume() throws IOException {
    writeReadBlocks();
    List<Socket> clients = startReaders();
    access.namespaceRecovery.complete(null);

    transferLongestPayload(FakeResourceAccess.UNAVAILABLE_NAMESPACE);

    for (Socket client : clients) {
      receiveAllReplies(client);
    }
  }

  @Test
  void pausedReaderThatHasYieldedIsKeptWhileOthersWait() throws Exception {
    writeReadBlocks();
    Socket paused = connectLegacyClient(READ_ONLY_EXPORT_NAME);
    sendReads(paused, READ_COUNT);
    var _ = startReaders();

    Thread.sleep(StalledPayloads.TIMEOUT.plusSeconds(3));

    assertThat(PayloadMemory.isExhausted(budget)).isTrue();
    receiveAllReplies(paused);
  }

  @Test
  void pausedReadersYieldTheirMemoryBeforeTheDefaultStallTimeout() throws IOException {
    var _ = startReaders();
    access.namespaceRecovery.complete(null);

    waitUntil(() -> !PayloadMemory.isScarce(budget));

    assertThat(server.getRefusalCount(RefusalReason.STALLED)).isZero();
  }

  private void writeReadBlocks() throws IOException {
    for (int index = 0; index < READ_COUNT; index++) {
      volume.write(TestVolume.createWrite((long) index * READ_BYTES, READ_BYTES, index + 1));
    }
  }

  private static void receiveAllReplies(Socket client) throws IOException {
    DataInputStream input = new DataInputStream(client.getInputStream());
    BitSet answered = new BitSet();
    for (int count = 0; count < READ_COUNT; count++) {
      input.skipNBytes(Integer.BYTES);
      assertThat(input.readInt()).isZero();
      int cookie = (int) input.readLong();
      assertThat(input.readNBytes(READ_BYTES)).isEqualTo(createBytes(READ_BYTES, cookie + 1));
      answered.set(cookie);
    }
    assertThat(answered.cardinality()).isEqualTo(READ_COUNT);
  }

  @Test
  void readersOfOneVolumeHoldOnlyTheirShareOfTheConnections() throws IOException {
    // This heap permits about 16 connections.
    NbdServer smallServer =
        closer.register(
            NbdServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                access,
                name -> Optional.ofNullable(exports.get(name)),
                new MemoryBudget(4 << 20),
                spool));
    URI readerUri = getUri(smallServer, READ_ONLY_EXPORT_NAME);
    NbdClient first = closer.register(NbdClient.connect(readerUri));
    NbdClient second = closer.register(NbdClient.connect(readerUri));

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 16; index++) {
                closer.register(NbdClient.connect(readerUri));
              }
            })
        .hasMessageContaining("its share");

    connectClient(smallServer).write(0, createBytes(16, 1));
    first.close();
    second.close();
    waitUntil(() -> tryConnect(readerUri));
  }

  private boolean tryConnect(URI uri) {
    try {
      closer.register(NbdClient.connect(uri));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Test
  void unavailableNamespaceHoldsOnlyItsShare() throws IOException {
    var _ = startReaders();
    // Two connections can fill their windows before the namespace's share is exhausted.
    waitUntil(() -> budget.getWaiterCount(MemoryPool.NBD_PAYLOADS) >= CLIENT_COUNT - 2);

    transferLongestPayload("i");

    assertThat(PayloadMemory.isExhausted(budget)).isTrue();
  }

  @Test
  void clientsThatStopInsideLongWritesAreDisconnectedWhenOthersWait() throws IOException {
    for (int index = 0; index < 3; index++) {
      exports.put("writer" + index, new NbdExport("i" + index, 1, false));
      sendRequest(
          connectLegacyClient("writer" + index).getOutputStream(),
          CMD_WRITE,
          0,
          MAX_PAYLOAD_BYTES,
          new byte[1]);
    }
    waitUntil(() -> budget.getUsedBytes(MemoryPool.NBD_PAYLOADS) >= 2L * MAX_PAYLOAD_BYTES);

    transferLongestPayload("i");

    assertThat(server.getRefusalCount(RefusalReason.STALLED)).isPositive();
  }

  @Test
  void slowUploadsYieldTheirMemoryAndThenSucceed() throws Exception {
    byte[] data = new byte[MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(data);
    CountDownLatch resumption = new CountDownLatch(1);
    List<FutureTask<Integer>> errors = new ArrayList<>();
    // The fake has one fence for all volumes, so these connections share one volume's session.
    for (long index = 0; index < 3; index++) {
      Socket client = connectLegacyClient();
      long offset = index * data.length;
      errors.add(new FutureTask<>(() -> uploadSlowly(client, offset, data, resumption)));
    }
    NbdClient neighbour = connectClient(server);
    errors.forEach(Thread::startVirtualThread);
    // This state ends once an upload yields, so a delayed thread may miss it.
    Conditions.waitUntil(() -> PayloadMemory.isExhausted(budget), Duration.ofSeconds(10));

    neighbour.write(1 << 30, data);

    // No upload closes its spool file before the resumption.
    waitUntil(this::hasOpenSpoolFile);
    resumption.countDown();
    for (int index = 0; index < errors.size(); index++) {
      assertThat(errors.get(index).get()).isZero();
      assertThat(Arrays.mismatch(neighbour.read((long) index * data.length, data.length), data))
          .isNegative();
    }
  }

  /** The spool refuses an upload's first bytes, or those that arrive after the resumption. */
  @ParameterizedTest
  @ValueSource(ints = {0, MAX_PAYLOAD_BYTES / 2})
  void slowUploadsThatExceedTheSpoolContinueInMemory(int maxUploadBytes) throws Exception {
    spool.maxUploadBytes = maxUploadBytes;
    byte[] data = new byte[MAX_PAYLOAD_BYTES];
    new Random(1).nextBytes(data);
    CountDownLatch resumption = new CountDownLatch(1);
    List<FutureTask<Integer>> errors = new ArrayList<>();
    for (long index = 0; index < 3; index++) {
      Socket client = connectLegacyClient();
      long offset = index * data.length;
      errors.add(new FutureTask<>(() -> uploadSlowly(client, offset, data, resumption)));
    }
    errors.forEach(Thread::startVirtualThread);
    waitUntil(() -> spool.refusalCount.get() > 0 || spool.usedBytes.get() > 0);

    resumption.countDown();

    for (FutureTask<Integer> error : errors) {
      assertThat(error.get()).isZero();
    }
    assertThat(spool.refusalCount).hasPositiveValue();
    for (long index = 0; index < errors.size(); index++) {
      assertThat(Arrays.mismatch(volume.read(index * data.length, data.length), data)).isNegative();
    }
  }

  /** A spool file is unlinked when it is opened, so only its descriptor shows it. */
  private boolean hasOpenSpoolFile() {
    for (File descriptor : Objects.requireNonNull(new File("/proc/self/fd").listFiles())) {
      try {
        if (Files.readSymbolicLink(descriptor.toPath())
            .toString()
            .contains(directory.getFileName() + "/nbd-")) {
          return true;
        }
      } catch (IOException _) {
        // The descriptor has been closed since the listing.
      }
    }
    return false;
  }

  /** Returns the error of the write, which cannot end before {@code resumption}. */
  private static int uploadSlowly(
      Socket client, long offset, byte[] data, CountDownLatch resumption) throws Exception {
    sendRequest(client.getOutputStream(), CMD_WRITE, offset, data.length, new byte[0]);
    int position = 0;
    while (!resumption.await(100, TimeUnit.MILLISECONDS)) {
      client.getOutputStream().write(data, position, 1000);
      position += 1000;
    }
    client.getOutputStream().write(data, position, data.length - position);
    return readError(client);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowReadersOfLongRepliesYieldTheirMemoryWhenOthersWait(boolean isOverwritten)
      throws IOException {
    volume.write(TestVolume.createWrite(MAX_PAYLOAD_BYTES - 1, 1, 1));
    CountDownLatch replyStarts = new CountDownLatch(3);
    CountDownLatch resumption = new CountDownLatch(1);
    List<FutureTask<Integer>> lastBytes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      exports.put("reader" + index, new NbdExport("i" + index, 0, true));
      Socket client = connectLegacyClient("reader" + index);
      client.setReceiveBufferSize(64 << 10);
      sendRequest(client.getOutputStream(), CMD_READ, 0, MAX_PAYLOAD_BYTES, new byte[0]);
      lastBytes.add(new FutureTask<>(() -> receiveLastByte(client, replyStarts, resumption)));
      Thread.startVirtualThread(lastBytes.getLast());
    }
    waitUntil(() -> budget.getUsedBytes(MemoryPool.NBD_PAYLOADS) >= 2L * MAX_PAYLOAD_BYTES);

    transferLongestPayload("i");

    Uninterruptibles.awaitUninterruptibly(replyStarts);
    if (isOverwritten) {
      volume.write(TestVolume.createWrite(MAX_PAYLOAD_BYTES - 1, 1, 2));
    }
    resumption.countDown();
    List<Integer> results = lastBytes.stream().map(Futures::getUnchecked).toList();
    assertThat(results).isSubsetOf(1, isOverwritten ? -1 : 1).contains(isOverwritten ? -1 : 1);
  }

  /** Returns -1 if the server disconnects. */
  private static int receiveLastByte(
      Socket client, CountDownLatch replyStarts, CountDownLatch resumption) throws IOException {
    assertThat(readError(client)).isZero();
    replyStarts.countDown();
    for (int remainingBytes = MAX_PAYLOAD_BYTES - 1; remainingBytes > 0; ) {
      int count = client.getInputStream().readNBytes(Math.min(remainingBytes, 64 << 10)).length;
      if (count == 0) {
        break;
      }
      remainingBytes -= count;
      // The socket buffers hold less than the last quarter.
      Duration delay =
          remainingBytes > MAX_PAYLOAD_BYTES / 4 ? Duration.ofMillis(50) : Duration.ofMinutes(1);
      var _ = Uninterruptibles.awaitUninterruptibly(resumption, delay);
    }
    return client.getInputStream().read();
  }

  @Test
  void reconnectClosesConnectionWhoseUnreadRepliesHoldUpItsWrites() throws IOException {
    Socket abandoned = connectLegacyClient();
    sendReads(abandoned, 2 * READ_COUNT);
    sendRequest(abandoned.getOutputStream(), CMD_WRITE, 0, 16, createBytes(16, 1));

    NbdClient client = connectClient(server);

    waitUntil(() -> server.getConnectionCount() == 1);
    assertThat(server.getRefusalCount(RefusalReason.STALLED)).isZero();
    assertThat(client.read(0, 16)).containsOnly(0);
  }

  /**
   * Returns clients of different volumes in the unavailable namespace, once they exhaust its share.
   * That state lasts until the namespace recovers.
   */
  private List<Socket> startReaders() throws IOException {
    String namespace = FakeResourceAccess.UNAVAILABLE_NAMESPACE;
    List<Socket> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      exports.put("reader" + index, new NbdExport(namespace + index, 0, true));
      clients.add(connectLegacyClient("reader" + index));
    }
    for (Socket client : clients) {
      sendReads(client, READ_COUNT);
    }
    waitUntil(() -> PayloadMemory.isExhausted(budget));
    return clients;
  }

  private static void sendReads(Socket socket, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      new NbdRequest(0, CMD_READ, index, (long) index * READ_BYTES, READ_BYTES)
          .writeTo(new DataOutputStream(socket.getOutputStream()));
    }
  }

  private void transferLongestPayload(String namespace) throws IOException {
    exports.put("transfer", new NbdExport(namespace + "d", 1, false));
    NbdClient client = closer.register(NbdClient.connect(getUri(server, "transfer")));
    byte[] data = createBytes(MAX_PAYLOAD_BYTES, 7);
    client.write(1 << 30, data);
    assertThat(client.read(1 << 30, data.length)).isEqualTo(data);
  }

  private static void waitUntil(BooleanSupplier condition) {
    AtomicBoolean isMet = new AtomicBoolean();
    Conditions.waitUntil(
        () -> {
          isMet.set(condition.getAsBoolean());
          return isMet.get();
        },
        Duration.ofSeconds(30));
    assertThat(isMet).isTrue();
  }
}
