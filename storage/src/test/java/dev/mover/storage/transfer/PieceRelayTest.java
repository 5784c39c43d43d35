package dev.mover.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.RelayVerdict;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.bulk.BulkBody;
import dev.mover.rpc.bulk.BulkExchange;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.peer.BandwidthLimit;
import dev.mover.storage.peer.FetchSnapshotRequest;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.PeerMethods;
import dev.mover.storage.peer.PieceHeader;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three senders and three receivers in one process, connected by sockets. */
class PieceRelayTest {
  private static final int PIECE_COUNT = 90;
  private static final int CONCURRENCY = 4;
  private static final long LARGE_HEAP_BYTES = 1 << 30;
  private static final long TINY_HEAP_BYTES = 100;
  private static final List<Piece> PIECES =
      IntStream.range(0, PIECE_COUNT)
          .mapToObj(
              index ->
                  new Piece(
                      ByteString.copyFromUtf8("piece " + index),
                      0,
                      ByteString.copyFromUtf8("file")))
          .toList();

  private final ClusterSecret secret = ClusterSecret.generate();
  private final RpcClient client = new RpcClient(secret);
  private final List<Sender> senders = new ArrayList<>();
  private final List<Receiver> receivers = new ArrayList<>();
  private BandwidthLimit limit = BandwidthLimit.getDefaultInstance();
  private boolean usesBulkStreams = true;
  private int repeatCount = 100;

  /** A busy host makes no request late, unless a test shortens this. */
  private Duration pollInterval = Duration.ofHours(1);

  @TempDir Path directory;

  private final class Sender {
    final RpcServer server = RpcServer.start("127.0.0.1:0", secret);
    final AtomicInteger sentCount = new AtomicInteger();
    final AtomicInteger suspicionCount = new AtomicInteger();
    volatile boolean isCorrupt;
    volatile boolean lacksFile;
    volatile boolean isStalled;
    volatile boolean isCritical;
    volatile boolean wasAskedToOpen;

    Sender() throws IOException {
      server.registerBulk(PeerMethods.FETCH_SNAPSHOT, this::servePiece);
      server.registerStreaming(
          PeerMethods.FETCH_SNAPSHOT,
          (request, exchange) -> servePiece(request, PieceCalls.adaptExchange(exchange)));
      server.register(
          PeerMethods.CLOSE_SNAPSHOT,
          _ -> {
            suspicionCount.incrementAndGet();
            return Empty.getDefaultInstance();
          });
    }

    private void servePiece(FetchSnapshotRequest request, BulkExchange<PieceHeader> exchange)
        throws IOException, InterruptedException {
      if (request.hasCopy()) {
        wasAskedToOpen = true;
      }
      if (lacksFile) {
        throw new RpcException(RpcException.Status.INVALID, "no such file");
      }
      while (isStalled) {
        exchange.checkNotCancelled();
        Thread.sleep(5);
      }
      sentCount.incrementAndGet();
      ByteString content = createContent(isCorrupt ? ByteString.EMPTY : request.getRequest());
      try (BulkBody body = BulkBody.collectBytes(content.size(), content::writeTo)) {
        exchange.sendResponse(
            PieceHeader.newBuilder().setIsCritical(isCritical).build(), body, System.nanoTime());
      }
    }
  }

  private final class Receiver {
    final RpcServer server = RpcServer.start("127.0.0.1:0", secret);
    final Map<Piece, ByteString> files = new ConcurrentHashMap<>();
    final MemoryBudget budget;
    final RelayService relays;
    List<Piece> resumedPieces = List.of();

    Receiver(long heapBytes) throws IOException {
      budget = new MemoryBudget(heapBytes);
      relays =
          new RelayService(
              new PieceCalls(client, pollInterval),
              server.getAddress(),
              (_, piece) ->
                  new PieceContent(PieceContent.collectBytes(files.get(piece)::writeTo), 0),
              new DelayProbes(client, directory),
              new SourceBandwidth(
                  _ ->
                      new GroupClient(
                          client, () -> List.of(senders.getFirst().server.getAddress()))),
              budget);
      relays.registerMethods(server);
    }

    void resumeRestore(int storedCount) throws IOException {
      resumedPieces = PIECES.subList(0, storedCount);
      resumedPieces.forEach(piece -> files.put(piece, createContent(piece.request())));
      restorePieces(PIECES.subList(storedCount, PIECE_COUNT));
    }

    void restorePieces(List<Piece> pieces) throws IOException {
      TransferPlan plan = createPlan();
      relays.runRestore(
          plan,
          relay -> {
            RelayedSnapshot source =
                new RelayedSnapshot(
                    plan, OpenSnapshotResponse.getDefaultInstance(), relay, _ -> {});
            if (!resumedPieces.isEmpty()) {
              source.reportResumption(resumedPieces::contains);
            }
            ParallelTasks.runAll(
                pieces,
                CONCURRENCY,
                piece -> {
                  SnapshotSource.VerifiedTransfer transfer =
                      sender -> {
                        sender.receivePiece(
                            piece, input -> files.put(piece, ByteString.copyFrom(input)));
                        if (!files.get(piece).equals(createContent(piece.request()))) {
                          throw new CorruptCopyException("checksum mismatch");
                        }
                      };
                  try {
                    transfer.runTransfer(source);
                  } catch (CorruptCopyException e) {
                    source.retryWithEachSender(e, transfer);
                  }
                });
          });
    }
  }

  @AfterEach
  void stopNodes() {
    senders.forEach(sender -> sender.server.close());
    receivers.forEach(receiver -> receiver.server.close());
    client.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachPieceLeavesTheSourceOnce(boolean usesBulkStreams) throws IOException {
    this.usesBulkStreams = usesBulkStreams;
    startNodes(LARGE_HEAP_BYTES);
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES));
    assertComplete(receivers);
    assertThat(countSentPieces()).isEqualTo(PIECE_COUNT);
    assertThat(senders).allMatch(sender -> sender.sentCount.get() > 0);
    assertThat(receivers)
        .allMatch(receiver -> receiver.budget.getUsedBytes(MemoryPool.SENT_PIECES) == 0);
  }

  @Test
  void receiversThatLagBeyondTheCacheReadTheirPeersFiles() throws IOException {
    startNodes(TINY_HEAP_BYTES);
    for (Receiver receiver : receivers) {
      receiver.restorePieces(PIECES);
    }
    assertComplete(receivers);
    assertThat(countSentPieces()).isEqualTo(PIECE_COUNT);
  }

  @Test
  void resumedReceiverReadsTheFilesOfAPeerThatStartsLater() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    // The third receiver relays, but is still recovering and never starts its own restore.
    List<Receiver> restoring = receivers.subList(0, 2);
    ParallelTasks.runAll(
        restoring,
        2,
        receiver -> {
          if (receiver == restoring.getFirst()) {
            receiver.resumeRestore(1);
          } else {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
            receiver.resumeRestore(60);
          }
        });
    assertComplete(restoring);
    assertThat(countSentPieces()).isEqualTo(PIECE_COUNT - 60);
  }

  @Test
  void peersDoNotWaitForARestoreThatFailedBeforeItsFirstPiece() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    List<PieceRelay> usedRelays = new ArrayList<>();
    RelayService.RelayAction failingRestore =
        relay -> {
          usedRelays.add(relay);
          throw new IOException("injected failure");
        };

    assertThatThrownBy(() -> receivers.getFirst().relays.runRestore(createPlan(), failingRestore))
        .hasMessage("injected failure");

    assertThat(usedRelays.getFirst().awaitResumption()).isTrue();
  }

  @Test
  void failedRelayIsBypassedWithoutResendingFinishedPieces() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES.subList(0, 30)));
    receivers.getFirst().server.close();
    List<Receiver> survivors = receivers.subList(1, 3);
    ParallelTasks.runAll(
        survivors, 2, receiver -> receiver.restorePieces(PIECES.subList(30, PIECE_COUNT)));
    assertComplete(survivors);
    // The pieces in flight when each survivor notices the failure may be fetched by both.
    assertThat(countSentPieces()).isBetween(PIECE_COUNT, PIECE_COUNT + 2 * CONCURRENCY);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stalledRelayHoldsUpNoOther() throws IOException {
    pollInterval = PieceCalls.DEFAULT_POLL_INTERVAL;
    startNodes(LARGE_HEAP_BYTES);
    Receiver stalled = receivers.getFirst();
    CountDownLatch resumption = new CountDownLatch(1);
    stalled.server.setCallGuard(_ -> Uninterruptibles.awaitUninterruptibly(resumption));
    List<Receiver> others = receivers.subList(1, 3);

    ParallelTasks.runAll(others, 2, receiver -> receiver.restorePieces(PIECES));
    assertComplete(others);

    resumption.countDown();
    stalled.restorePieces(PIECES);
    assertComplete(receivers);
    // The requests that each of the others had sent to the stalled relay may be repeated.
    assertThat(countSentPieces()).isBetween(PIECE_COUNT, PIECE_COUNT + 2 * CONCURRENCY);
  }

  @Test
  void lateRelayGetsItsShareFromTheOthersWithoutASecondTransmission() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    setVerdict(1, receivers.getFirst().server.getAddress());
    AtomicInteger callCount = new AtomicInteger();
    receivers.getFirst().server.setCallGuard(_ -> callCount.incrementAndGet());

    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES));

    assertComplete(receivers);
    assertThat(countSentPieces()).isEqualTo(PIECE_COUNT);
    assertThat(callCount).hasValue(0);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void latePieceIsRepeatedWithAnotherSender() throws IOException {
    pollInterval = PieceCalls.DEFAULT_POLL_INTERVAL;
    startNodes(LARGE_HEAP_BYTES);
    repeatCount = 16_000;
    senders.getLast().isStalled = true;
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES));
    assertComplete(receivers);
    // A request that was cancelled before its answer costs no bytes.
    assertThat(countSentPieces()).isBetween(PIECE_COUNT, PIECE_COUNT + 2 * CONCURRENCY);
  }

  @Test
  void lateRelayThatRelaysAgainGetsItsBacklogFromThePeers() throws IOException {
    startNodes(TINY_HEAP_BYTES);
    Receiver late = receivers.getFirst();
    setVerdict(1, late.server.getAddress());
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES.subList(0, 1)));
    ParallelTasks.runAll(
        receivers.subList(1, 3),
        2,
        receiver -> receiver.restorePieces(PIECES.subList(1, PIECE_COUNT)));
    int sentCount = countSentPieces();

    setVerdict(2, "");
    late.restorePieces(PIECES.subList(1, PIECE_COUNT));

    assertComplete(receivers);
    assertThat(countSentPieces()).isEqualTo(sentCount);
  }

  @Test
  void sendersThatAreDownOrLackTheFileAreSkipped() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    senders.get(0).server.close();
    senders.get(1).lacksFile = true;
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES));
    assertComplete(receivers);
    assertThat(senders.get(2).sentCount).hasValue(PIECE_COUNT);
  }

  @Test
  void corruptSenderIsBypassedAndReported() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    senders.getFirst().isCorrupt = true;
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES));
    assertComplete(receivers);
    assertThat(senders.getFirst().suspicionCount).hasPositiveValue();
  }

  @Test
  void restoreFailsIfEverySenderIsCorrupt() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    senders.forEach(sender -> sender.isCorrupt = true);
    assertThatThrownBy(() -> receivers.getFirst().restorePieces(PIECES))
        .isInstanceOf(CorruptCopyException.class);
  }

  @Test
  void checkRunsOnOneReceiverUnlessItFailsThere() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    assertThat(countCheckRuns("valid", true)).isEqualTo(1);
    assertThat(countCheckRuns("invalid", false)).isEqualTo(3);
  }

  @Test
  void unreachableSenderIsNoEvidenceThatTheSourceIsCorrupt() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    senders.forEach(sender -> sender.isCorrupt = true);
    senders.getLast().server.close();
    assertThatThrownBy(() -> receivers.getFirst().restorePieces(PIECES))
        .isInstanceOfSatisfying(
            IOException.class,
            failure -> assertThat(RemoteSnapshot.isCorruption(failure)).isFalse());
    assertThat(senders.getFirst().suspicionCount).hasPositiveValue();
  }

  @Test
  void onlySendersOtherThanThePrimaryOpenTheSessionOnDemand() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES));
    assertThat(senders)
        .extracting(sender -> sender.wasAskedToOpen)
        .containsExactly(false, true, true);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void receiverThatStallsBeforeTheCheckHoldsUpNoOther() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    TransferPlan plan = createPlan();
    AtomicInteger runCount = new AtomicInteger();
    Phaser phaser = new Phaser(3);
    // Each receiver has a check of its own, so the one that the others ask never starts theirs.
    ParallelTasks.runAll(
        receivers,
        3,
        receiver ->
            receiver.relays.runRestore(
                plan,
                relay -> {
                  phaser.arriveAndAwaitAdvance();
                  createSource(plan, relay)
                      .runSharedCheck(
                          ByteString.copyFromUtf8(receiver.server.getAddress()),
                          runCount::incrementAndGet);
                  phaser.arriveAndAwaitAdvance();
                }));
    assertThat(runCount).hasValue(3);
  }

  @Test
  void restoreIsCriticalWhileTheSourceSaysSo() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    TransferPlan plan = createPlan().toBuilder().clearReceivers().build();
    RelayedSnapshot source = createSource(plan, receivers.getFirst().relays.createRelay(plan));
    for (int index = 0; index < 3; index++) {
      boolean isCritical = index == 1;
      senders.forEach(sender -> sender.isCritical = isCritical);
      source.receivePiece(PIECES.get(index), _ -> {});
      assertThat(source.isCritical()).isEqualTo(isCritical);
    }
  }

  @Test
  void sourceIsChargedForExactlyTheBytesThatItSends() throws IOException {
    startNodes(LARGE_HEAP_BYTES);
    AtomicLong chargedBytes = new AtomicLong();
    senders
        .getFirst()
        .server
        .register(
            PeerMethods.CHARGE_BANDWIDTH,
            request -> {
              chargedBytes.addAndGet(request.getByteCount());
              return BoolValue.of(true);
            });
    limit = createLimit("exact", 1);
    ParallelTasks.runAll(receivers, 3, receiver -> receiver.restorePieces(PIECES));
    assertThat(chargedBytes).hasValue(countContentBytes());
  }

  private void setVerdict(long sequence, String lateAddress) {
    RelayVerdict verdict =
        RelayVerdict.newBuilder().setSequence(sequence).setLateRelay(lateAddress).build();
    receivers.forEach(
        receiver -> receiver.relays.getLateRelay().mergeVerdict(verdict, System.nanoTime()));
  }

  private static BandwidthLimit createLimit(String group, long bytesPerSecond) {
    return BandwidthLimit.newBuilder()
        .setGroup(group)
        .setSourceNamespace("ns-1")
        .setBytesPerSecond(bytesPerSecond)
        .build();
  }

  private long countContentBytes() {
    return PIECES.stream().mapToLong(piece -> createContent(piece.request()).size()).sum();
  }

  private static RelayedSnapshot createSource(TransferPlan plan, PieceRelay relay) {
    return new RelayedSnapshot(plan, OpenSnapshotResponse.getDefaultInstance(), relay, _ -> {});
  }

  private int countCheckRuns(String checkId, boolean isValid) throws IOException {
    AtomicInteger runCount = new AtomicInteger();
    AtomicInteger passCount = new AtomicInteger();
    Phaser started = new Phaser(3);
    TransferPlan plan = createPlan();
    ParallelTasks.runAll(
        receivers,
        3,
        receiver ->
            receiver.relays.runRestore(
                plan,
                relay -> {
                  started.arriveAndAwaitAdvance();
                  try {
                    new RelayedSnapshot(
                            plan, OpenSnapshotResponse.getDefaultInstance(), relay, _ -> {})
                        .runSharedCheck(
                            ByteString.copyFromUtf8(checkId),
                            () -> {
                              runCount.incrementAndGet();
                              if (!isValid) {
                                throw new CorruptCopyException("an object is missing");
                              }
                            });
                    passCount.incrementAndGet();
                  } catch (CorruptCopyException e) {
                    assertThat(isValid).isFalse();
                  }
                }));
    assertThat(passCount).hasValue(isValid ? 3 : 0);
    return runCount.get();
  }

  private void startNodes(long heapBytes) throws IOException {
    for (int index = 0; index < 3; index++) {
      senders.add(new Sender());
      receivers.add(new Receiver(heapBytes));
    }
  }

  private TransferPlan createPlan() {
    return TransferPlan.newBuilder()
        .setSessionId("session")
        .setFeatureLevel(FeatureLevel.CURRENT)
        .setSourceCopy(Copies.createId("0".repeat(32), 1))
        .setBandwidthLimit(limit)
        .setUsesBulkStreams(usesBulkStreams)
        .addAllSenders(Lists.transform(senders, sender -> sender.server.getAddress()))
        .addAllReceivers(Lists.transform(receivers, receiver -> receiver.server.getAddress()))
        .build();
  }

  private int countSentPieces() {
    return senders.stream().mapToInt(sender -> sender.sentCount.get()).sum();
  }

  private void assertComplete(List<Receiver> receivers) {
    for (Receiver receiver : receivers) {
      for (Piece piece : PIECES) {
        assertThat(receiver.files.get(piece)).isEqualTo(createContent(piece.request()));
      }
    }
  }

  private ByteString createContent(ByteString request) {
    return ByteString.copyFromUtf8(("content of " + request.toStringUtf8()).repeat(repeatCount));
  }
}
