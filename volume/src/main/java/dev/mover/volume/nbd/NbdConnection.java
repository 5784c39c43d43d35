package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ResourceAccess;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection: its handshake, its session, and the checks that disconnect it. */
final class NbdConnection implements NbdHandshake.ExportOpener {
  private static final Logger logger = LoggerFactory.getLogger(NbdConnection.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(10);

  /** How long a client may hold reserved memory without sending or receiving. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  /** How long replies may wait for their client before they yield scarce memory. */
  private static final Duration MAX_REPLY_DELAY = Duration.ofMillis(500);

  private final NbdTransport transport;
  private final MemoryBudget budget;
  private final ResourceAccess access;
  private final ExportAuthenticator authenticator;
  private final SessionRegistry sessions;
  private final ConnectionShares shares;
  private final RefusalLog refusals;
  private final StalledPayloads stalledPayloads;
  private final UploadSpool spool;
  private final WriteBarrier barrier;
  private final ReplyQueue replies;
  private final CountDownLatch finished = new CountDownLatch(1);

  /** Does not run while the client waits for storage. */
  private volatile Deadline handshakeDeadline = Deadline.after(AUTHENTICATION_TIMEOUT);

  private volatile @Nullable NbdExport openedExport;
  private volatile @Nullable String exportName;
  private volatile @Nullable NbdTransmission transmission;
  private volatile SessionRegistry.@Nullable Writer writer;

  NbdConnection(
      NbdTransport transport,
      ResourceAccess access,
      ExportAuthenticator authenticator,
      SessionRegistry sessions,
      ConnectionShares shares,
      MemoryBudget budget,
      RefusalLog refusals,
      StalledPayloads stalledPayloads,
      UploadSpool spool) {
    this.spool = spool;
    this.stalledPayloads = stalledPayloads;
    this.transport = transport;
    this.access = access;
    this.authenticator = authenticator;
    this.sessions = sessions;
    this.shares = shares;
    this.refusals = refusals;
    this.budget = budget;
    replies = new ReplyQueue(transport);
    barrier = new WriteBarrier(transport, replies);
  }

  /** Returns when the client has disconnected and none of its requests is in progress. */
  void serveClient() throws IOException {
    Thread.ofVirtual().name("nbd-monitor").start(this::monitorConnection);
    try {
      Negotiation negotiation =
          new NbdHandshake(transport, authenticator, this, refusals).negotiateExport();
      exportName = negotiation.exportName();
      SessionRegistry.Writer currentWriter = writer;
      VolumeReader reader =
          new VolumeReader(
              access,
              negotiation.export(),
              currentWriter == null ? null : currentWriter.batcher().getSession());
      PayloadMemory memory =
          new PayloadMemory(budget, access, negotiation.export().resourceId(), transport, spool);
      NbdTransmission started =
          new NbdTransmission(
              transport,
              negotiation,
              replies,
              barrier,
              memory,
              reader,
              writer,
              access.getHoldTimeout());
      transmission = started;
      started.serveRequests();
      transport.shutdownTls();
    } catch (ProtocolException | SSLException e) {
      // The TLS layer also wraps the failures of its socket, which are not refusals.
      if (!(e.getCause() instanceof IOException)) {
        refusals.recordRefusal(transport, RefusalReason.PROTOCOL_ERROR, e.toString());
      }
      throw e;
    } finally {
      finished.countDown();
      closeExport();
    }
  }

  @Override
  public long checkExport(NbdExport export) throws IOException {
    Duration remaining = Duration.ofNanos(handshakeDeadline.getRemainingNanos());
    handshakeDeadline = Deadline.NONE;
    try {
      return VolumeReader.readRecord(access, export, Deadline.after(access.getHoldTimeout()))
          .getSpec()
          .getVolumeSizeBytes();
    } finally {
      handshakeDeadline = Deadline.after(remaining);
    }
  }

  @Override
  public long openExport(NbdExport export) throws IOException {
    shares.addConnection(export);
    if (export.readOnly()) {
      try {
        long sizeBytes = checkExport(export);
        openedExport = export;
        return sizeBytes;
      } catch (IOException | RuntimeException e) {
        shares.removeConnection(export);
        throw e;
      }
    }
    Duration remaining = Duration.ofNanos(handshakeDeadline.getRemainingNanos());
    openedExport = export;
    try (Closeable _ = transport.probeClient()) {
      writer = sessions.joinSession(export, barrier, transport::checkConnected);
      barrier.setDispatchedPosition(transport.getConsumedPosition());
      return writer.sizeBytes();
    } catch (IOException e) {
      handshakeDeadline = Deadline.after(remaining);
      closeExport();
      throw e;
    }
  }

  private void closeExport() {
    barrier.setDispatchedPosition(Long.MAX_VALUE);
    SessionRegistry.Writer currentWriter = writer;
    if (currentWriter != null) {
      currentWriter.member().removeMember();
    }
    NbdExport export = openedExport;
    if (export != null) {
      shares.removeConnection(export);
      sessions.leaveSession(export, barrier);
      openedExport = null;
    }
  }

  private void monitorConnection() {
    long stalledBytes = 0;
    while (!Uninterruptibles.awaitUninterruptibly(finished, CHECK_INTERVAL)
        && !transport.isClosed()) {
      if (PayloadMemory.isScarce(budget)) {
        replies.dropRepliesIfDelayed(MAX_REPLY_DELAY);
      }
      NbdTransmission currentTransmission = transmission;
      if (currentTransmission != null) {
        currentTransmission.sampleArrivals();
      }
      long previousBytes = stalledBytes;
      stalledBytes = getStalledBytes();
      stalledPayloads.addBytes(stalledBytes - previousBytes);
      boolean isBlocking = stalledBytes > 0 && stalledPayloads.areBlockingRequests();
      if (isBlocking) {
        replies.releaseCurrentPayload();
      }
      SessionRegistry.Writer currentWriter = writer;
      if (openedExport == null && handshakeDeadline.isExpired()) {
        disconnectClient(
            RefusalReason.HANDSHAKE_TIMEOUT,
            "no export was opened within %d s; %d bytes were received"
                .formatted(AUTHENTICATION_TIMEOUT.toSeconds(), transport.getDeliveredPosition()));
      } else if (isBlocking
          && (barrier.isRequestStalled(StalledPayloads.TIMEOUT)
              || replies.isSendStalled(StalledPayloads.TIMEOUT))) {
        disconnectClient(
            RefusalReason.STALLED,
            "a payload of %d bytes held memory for %d s while other requests waited"
                .formatted(stalledBytes, StalledPayloads.TIMEOUT.toSeconds()));
      } else if (barrier.isRequestStalled(STALL_TIMEOUT) || replies.isSendStalled(STALL_TIMEOUT)) {
        disconnectClient(
            RefusalReason.STALLED,
            "a request or a reply made no progress for " + STALL_TIMEOUT.toSeconds() + " s");
      } else if (isAccessRevoked()) {
        disconnectClient(
            RefusalReason.UNAUTHENTICATED, "the export name has expired or was revoked");
      } else if (currentWriter != null && currentWriter.batcher().getSession().hasEnded()) {
        transport.shutdownInput();
      }
    }
    stalledPayloads.addBytes(-stalledBytes);
  }

  private long getStalledBytes() {
    NbdTransmission current = transmission;
    long sizeBytes = current == null ? 0 : current.getReceivingBytes() + replies.getSendingBytes();
    boolean isOverdue =
        barrier.isRequestStalled(StalledPayloads.TIMEOUT)
            || replies.isSendOverdue(StalledPayloads.TIMEOUT);
    return sizeBytes >= StalledPayloads.MIN_PAYLOAD_BYTES && isOverdue ? sizeBytes : 0;
  }

  private void disconnectClient(RefusalReason reason, String message) {
    refusals.recordRefusal(transport, reason, message);
    transport.close();
  }

  private boolean isAccessRevoked() {
    String name = exportName;
    try {
      return name != null && authenticator.authenticate(name).isEmpty();
    } catch (IOException e) {
      logger.debug("cannot authenticate the connection to {} again", openedExport, e);
      return false;
    }
  }
}
