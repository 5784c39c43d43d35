package dev.mover.storage.transfer;

import com.google.protobuf.ByteString;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.background.PieceWork;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.storage.peer.InlineFetch;
import dev.mover.storage.peer.OpenSnapshotResponse;
import dev.mover.storage.peer.TransferPlan;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The source of one local restore. Its pieces pass through the transfer's {@link PieceRelay}. */
final class RelayedSnapshot implements SnapshotSource {
  private final TransferPlan plan;
  private final OpenSnapshotResponse snapshot;
  private final PieceRelay relay;
  private final TransferObserver observer;
  private final AtomicBoolean hasMetCorruption;

  /** If set, every piece comes straight from this sender. */
  private final @Nullable String soleSender;

  RelayedSnapshot(
      TransferPlan plan,
      OpenSnapshotResponse snapshot,
      PieceRelay relay,
      TransferObserver observer) {
    this(plan, snapshot, relay, observer, new AtomicBoolean(), null);
  }

  private RelayedSnapshot(
      TransferPlan plan,
      OpenSnapshotResponse snapshot,
      PieceRelay relay,
      TransferObserver observer,
      AtomicBoolean hasMetCorruption,
      @Nullable String soleSender) {
    this.plan = plan;
    this.snapshot = snapshot;
    this.relay = relay;
    this.observer = observer;
    this.hasMetCorruption = hasMetCorruption;
    this.soleSender = soleSender;
  }

  OpenSnapshotResponse getSnapshot() {
    return snapshot;
  }

  /** Has the senders verify their replicas, once. They must do so before the copy is sealed. */
  void reportCorruption() {
    if (!hasMetCorruption.getAndSet(true)) {
      relay.getSenders().reportCorruption();
    }
  }

  @Override
  public InputStream fetch(ByteString request) throws IOException {
    Failpoints.reach("storage.fetchSnapshot");
    InlineFetch inline = snapshot.getInline();
    if (snapshot.hasInline() && inline.getRequest().equals(request)) {
      observer.recordReceivedBytes(inline.getResponse().size());
      return inline.getResponse().newInput();
    }
    return relay.getSenders().openPrimaryStream(request, relay.getNewestVersion(), observer);
  }

  @Override
  public void receivePiece(Piece piece, PieceWriter writer) throws IOException {
    int sizeBytes;
    try (PieceContent content =
        soleSender == null
            ? relay.fetchPiece(piece)
            : relay.getSenders().fetchPiece(piece, soleSender)) {
      relay.recordVersion(content.version());
      sizeBytes =
          new PieceWork(/* isSent= */ false, isCritical())
              .runOperation(
                  () -> {
                    writer.writePiece(content.body().asByteBuffer());
                    return content.body().getSizeBytes();
                  });
      relay.markStored(piece);
    }
    observer.recordReceivedBytes(sizeBytes);
  }

  @Override
  public boolean isCritical() {
    return relay.getSenders().isCritical();
  }

  @Override
  public void retryWithEachSender(CorruptCopyException corruption, VerifiedTransfer transfer)
      throws IOException {
    IOException failure = corruption;
    for (String sender : plan.getSendersList()) {
      try {
        transfer.runTransfer(
            new RelayedSnapshot(plan, snapshot, relay, observer, hasMetCorruption, sender));
        reportCorruption();
        return;
      } catch (IOException e) {
        boolean isAbsent =
            e instanceof RpcException error && error.getStatus() == RpcException.Status.INVALID;
        if (!isAbsent && !RemoteSnapshot.isCorruption(e)) {
          // This sender may be intact, and corruption on every sender would abort the move.
          failure = e;
        }
      }
    }
    reportCorruption();
    throw failure;
  }

  @Override
  public void runSharedCheck(ByteString checkId, Check check) throws IOException {
    // Asking costs more than checking a snapshot that is small enough to be inline.
    if (snapshot.getInline().getIsComplete() || !relay.awaitCheckOfPeer(checkId)) {
      relay.getChecks().recordStarted(checkId);
      check.runCheck();
    }
    relay.getChecks().recordPassed(checkId);
  }

  @Override
  public void reportResumption(Predicate<Piece> isStored) {
    relay.recordResumption(isStored);
  }

  @Override
  public void reportRemainder(long remainingBytes) {
    observer.recordRemainder(remainingBytes);
  }
}
