package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.storage.spi.ResourceAccess;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection: its handshake, its session, and the checks that disconnect it. */
final class NbdConnection {
  private static final Logger logger = LoggerFactory.getLogger(NbdConnection.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(10);

  /** How long a client may hold reserved memory without sending or receiving. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private final NbdTransport transport;
  private final ResourceAccess access;
  private final ExportAuthenticator authenticator;
  private final SessionRegistry sessions;
  private final RefusalLog refusals;
  private final WriteBarrier barrier;
  private final ReplyQueue replies;
  private final long startNanos = System.nanoTime();
  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile @Nullable NbdExport openedExport;
  private volatile @Nullable String exportName;
  private volatile SessionRegistry.@Nullable Writer writer;

  NbdConnection(
      NbdTransport transport,
      ResourceAccess access,
      ExportAuthenticator authenticator,
      SessionRegistry sessions,
      Semaphore memoryBudget,
      RefusalLog refusals) {
    this.transport = transport;
    this.access = access;
    this.authenticator = authenticator;
    this.sessions = sessions;
    this.refusals = refusals;
    barrier = new WriteBarrier(transport);
    replies = new ReplyQueue(transport, memoryBudget);
  }

  /** Returns when the client has disconnected and none of its requests is in progress. */
  void serveClient() throws IOException {
    Thread.ofVirtual().name("nbd-monitor").start(this::monitorConnection);
    try {
      Negotiation negotiation =
          new NbdHandshake(transport, authenticator, this::openExport, refusals).negotiateExport();
      exportName = negotiation.exportName();
      SessionRegistry.Writer currentWriter = writer;
      VolumeReader reader =
          new VolumeReader(
              access,
              negotiation.export(),
              currentWriter == null ? null : currentWriter.batcher().getSession());
      new NbdTransmission(transport, negotiation, replies, barrier, reader, writer).serveRequests();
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

  private void openExport(NbdExport export) throws IOException {
    openedExport = export;
    if (export.readOnly()) {
      return;
    }
    try {
      writer = sessions.joinSession(export, barrier);
      barrier.setDispatchedPosition(transport.getConsumedPosition());
    } catch (IOException e) {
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
      sessions.leaveSession(export, barrier);
      openedExport = null;
    }
  }

  private void monitorConnection() {
    while (!Uninterruptibles.awaitUninterruptibly(finished, CHECK_INTERVAL)
        && !transport.isClosed()) {
      SessionRegistry.Writer currentWriter = writer;
      if (openedExport == null
          && System.nanoTime() - startNanos > AUTHENTICATION_TIMEOUT.toNanos()) {
        disconnectClient(
            RefusalReason.HANDSHAKE_TIMEOUT,
            "no export was opened within %d s; %d bytes were received"
                .formatted(AUTHENTICATION_TIMEOUT.toSeconds(), transport.getDeliveredPosition()));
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
