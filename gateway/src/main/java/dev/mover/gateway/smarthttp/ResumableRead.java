package dev.mover.gateway.smarthttp;

import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.PackAnnouncement;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.BulkOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards a streamed response, and continues it if its storage node stops.
 *
 * <p>The request is sent again, and the new response is used only if it starts with what the client
 * has received, which a {@link ResponseSpool} keeps short. The client thus gets exactly the answer
 * of the last attempt, or a failure. A {@link GrowingPack} is instead continued at a checkpoint.
 * See journal/resumed-reads.md.
 */
final class ResumableRead {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResumableRead.class);

  /** A rolling restart can interrupt a read on each of three members. */
  private static final int MAX_RESUME_COUNT = 4;

  private static final Duration KEEPALIVE_DELAY = Duration.ofSeconds(1);

  private static final int BUFFER_BYTES = 64 << 10;

  /** The buffers of a shorter response stay small. */
  static final int LONG_RESPONSE_BYTES = 16 << 10;

  /** Charges the buffers of a long response, or throws. A repeat has no effect. */
  @FunctionalInterface
  interface Admission {
    void admitLongResponse() throws IOException;
  }

  /** Sends the request to the current leader. */
  @FunctionalInterface
  interface Source {
    InputStream openResponse() throws IOException;
  }

  private final ResponseProgress sent = new ResponseProgress();
  private final OutputStream client;
  private final String description;
  private final Admission admission;
  private final Function<OutputStream, ResponseSpool> spoolFactory;
  private final ResponseSpool spool;
  private final @Nullable Closeable largeRequest;
  private @Nullable SharedResponse produced;

  /**
   * @param spoolFactory creates a spool that writes to the given stream
   * @param largeRequest is closed before a slow client can retain it, which ends the resumption
   */
  ResumableRead(
      OutputStream client,
      String description,
      Admission admission,
      Function<OutputStream, ResponseSpool> spoolFactory,
      @Nullable Closeable largeRequest) {
    this.client = client;
    this.description = description;
    this.admission = admission;
    this.largeRequest = largeRequest;
    this.spoolFactory = spoolFactory;
    spool = spoolFactory.apply(new ClientStream());
  }

  /** Sends {@code firstResponse}, which came from {@code source}, and closes it. */
  void sendResponse(InputStream firstResponse, Source source) throws IOException {
    try (spool) {
      readResponse(() -> firstResponse, source);
      finishResponse();
    }
  }

  /**
   * Like {@link #sendResponse}, for a {@code firstResponse} that may have checkpoints. Those of
   * {@code source} have none. Requires {@link #shareAs}.
   */
  void sendResponseWithCheckpoints(
      InputStream firstResponse,
      Source source,
      Function<PackAnnouncement, Optional<GrowingPack>> packFactory,
      GrowingPack.Storage storage)
      throws IOException {
    try (spool) {
      PreambleStream preamble = new PreambleStream(firstResponse);
      readResponse(() -> preamble, source);
      PackAnnouncement announcement = preamble.getAnnouncement();
      if (announcement != null) {
        spool.discardContent();
        try (firstResponse) {
          GrowingPack pack = packFactory.apply(announcement).orElse(null);
          if (pack != null && tryProducePack(firstResponse, pack, storage)) {
            return;
          }
        }
        Objects.requireNonNull(produced).abandon();
        readResponse(source, source);
      }
      finishResponse();
    }
  }

  static boolean mayResume(RpcException failure, int resumeCount) {
    return resumeCount < MAX_RESUME_COUNT
        && (failure.getStatus() == RpcException.Status.DISCONNECTED
            || failure.getStatus() == RpcException.Status.TIMEOUT);
  }

  /** Makes {@link #sendResponse} produce {@code response} for equal requests. */
  void shareAs(SharedResponse response) {
    produced = response;
    spool.shareAs(response);
  }

  /**
   * Waits for another request's response, and returns whether {@link #trySendSharedResponse} can
   * follow. During a long wait the client receives the lines before the pack, and keepalives. Any
   * response that it is sent afterwards must start with the same lines.
   */
  boolean awaitSharedResponse(SharedResponse response) throws IOException {
    while (!response.awaitEnd(KEEPALIVE_DELAY)) {
      sendLinesAndKeepalive(response.getLines());
    }
    ByteString sentLines = spool.getSentLines();
    return response.hasContent() && (sentLines == null || sentLines.equals(response.getLines()));
  }

  /** Returns false if the client has received no more than the lines, and needs a new response. */
  boolean trySendSharedResponse(SharedResponse response, GrowingPack.Storage storage)
      throws IOException {
    GrowingPack pack = response.getPack();
    if (pack != null) {
      admission.admitLongResponse();
      sendLinesAndKeepalive(response.getLines());
      return response.writeContent(client) || trySendRemainder(pack, storage);
    }
    if (response.getSizeBytes() >= LONG_RESPONSE_BYTES) {
      admission.admitLongResponse();
    }
    ByteString lines = response.getLines();
    if (lines != null && spool.getSentLines() == null) {
      client.write(lines.toByteArray());
    }
    return response.writeContent(client);
  }

  private void sendLinesAndKeepalive(@Nullable ByteString lines) throws IOException {
    if (lines != null && spool.getSentLines() == null) {
      lines.writeTo(spool);
    }
    if (lines != null || spool.getSentLines() != null) {
      ResponseProgress.KEEPALIVE.writeTo(spool);
      spool.discardContent();
    }
  }

  /** Has the result of {@link #trySendSharedResponse}. */
  private boolean tryProducePack(
      InputStream response, GrowingPack pack, GrowingPack.Storage storage) throws IOException {
    SharedResponse shared = Objects.requireNonNull(produced);
    admission.admitLongResponse();
    if (!shared.tryContinueWith(pack)) {
      pack.close();
      return false;
    }
    Thread writer =
        Thread.startVirtualThread(
            () -> new GrowingPackWriter(pack, storage, description).receivePack(response));
    try {
      if (shared.writeContent(client) || trySendRemainder(pack, storage)) {
        return true;
      }
      logResumption("the pack ended before its first checkpoint");
      return false;
    } finally {
      // The caller's lease keeps the spool open, and other clients may still need the rest.
      Uninterruptibles.joinUninterruptibly(writer);
    }
  }

  private boolean trySendRemainder(GrowingPack abandoned, GrowingPack.Storage storage)
      throws IOException {
    if (!abandoned.hasCheckpoint()) {
      return false;
    }
    Source source = () -> abandoned.openRemainder(storage);
    new ResumableRead(client, description, admission, spoolFactory, /* largeRequest= */ null)
        .sendResponse(source.openResponse(), source);
    return true;
  }

  private void finishResponse() throws IOException {
    if (largeRequest != null) {
      largeRequest.close();
    }
    // A complete response is not resumed, so its bytes need no checksum.
    try (ResponseBuffer content = spool.finishContent()) {
      if (content != null) {
        content.writeTo(client);
      } else if (produced != null && produced.isComplete()) {
        produced.writeContent(client);
      }
    }
  }

  private void readResponse(Source firstSource, Source source) throws IOException {
    for (int resumeCount = 0; ; resumeCount++) {
      try (InputStream response = (resumeCount == 0 ? firstSource : source).openResponse()) {
        if (sent.getPosition() > 0) {
          skipSentBytes(response);
        }
        if (ByteStreams.limit(response, LONG_RESPONSE_BYTES).transferTo(spool)
            == LONG_RESPONSE_BYTES) {
          admission.admitLongResponse();
          response.transferTo(spool);
        }
        return;
      } catch (RpcException e) {
        if (!mayResume(e, resumeCount) || (largeRequest != null && spool.isStreaming())) {
          throw e;
        }
        spool.discardContent();
        logResumption(e.getMessage());
      }
    }
  }

  private void logResumption(@Nullable String cause) {
    LOGGER.info("{} resumes at byte {}: {}", description, sent.getPosition(), cause);
  }

  private void skipSentBytes(InputStream response) throws IOException {
    ResponseProgress skipped = new ResponseProgress();
    byte[] buffer = new byte[BUFFER_BYTES];
    for (long missingBytes; (missingBytes = skipped.countMissingBytes(sent)) > 0; ) {
      int length = response.read(buffer, 0, (int) Math.min(missingBytes, buffer.length));
      if (length < 0) {
        break;
      }
      skipped.addBytes(buffer, 0, length);
    }
    if (!skipped.hasSameContent(sent)) {
      throw new IOException(
          "the repeated response differs within the first " + sent.getPosition() + " bytes");
    }
  }

  private final class ClientStream extends BulkOutputStream {
    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      if (largeRequest != null && spool.isStreaming()) {
        largeRequest.close();
      }
      sent.addBytes(source, offset, length);
      client.write(source, offset, length);
    }
  }
}
