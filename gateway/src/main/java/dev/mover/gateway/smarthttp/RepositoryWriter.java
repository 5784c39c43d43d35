package dev.mover.gateway.smarthttp;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.push.PushAdmission;
import dev.mover.gateway.routing.Router;
import dev.mover.git.proto.Author;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.storage.spi.AccessException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits, writes and reports the pushes of authorized clients of any transport. A refusal is a
 * report that rejects every ref with the reason, unless the client has asked for none. Thread-safe.
 */
public final class RepositoryWriter implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PushHandler.class);
  private static final RateLimiter TIMEOUT_LOG_RATE = RateLimiter.create(20);
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(3);

  private static final long LARGE_PUSH_BYTES = 8 << 20;
  private static final long MIN_TRANSFER_BYTES_PER_SECOND = 256 << 10;

  /** Starts the write of one push, and yields its committed outcome. */
  @FunctionalInterface
  private interface PushWriter {
    CompletableFuture<ByteString> startWrite(Author author) throws IOException;
  }

  /** The sender of one push. */
  interface Client {
    /** Returns the stream on which the report will follow. */
    OutputStream getKeepaliveOutput();

    String getRequestId();

    String describeForLog();
  }

  private final Router router;
  private final Authorizer authorizer;
  private final PushAdmission admission;
  private final PushAnnouncer announcer;
  private final PushKeepalives keepalives = new PushKeepalives(KEEPALIVE_INTERVAL);

  public RepositoryWriter(Router router, Authorizer authorizer, PushAdmission admission) {
    this.router = router;
    this.authorizer = authorizer;
    this.admission = admission;
    this.announcer = new PushAnnouncer(router);
  }

  PushAdmission getAdmission() {
    return admission;
  }

  PushAnnouncer getAnnouncer() {
    return announcer;
  }

  @Override
  public void close() {
    announcer.close();
    keepalives.close();
  }

  /** Reports {@code refusal} of a push of which {@code prefix} holds the start. */
  static void reportRefusal(Spool prefix, HttpError refusal, OutputStream report)
      throws IOException {
    PushRequest request;
    try {
      request = PushRequest.parse(prefix::openForParsing);
    } catch (IOException e) {
      refusal.addSuppressed(e);
      throw refusal;
    }
    if (!request.expectsReport()) {
      throw refusal;
    }
    PushReport.writeUnpackError(request, refusal.getMessage(), report);
  }

  /** Writes the complete receive-pack request in {@code spool}, and then its report. */
  void forwardSpooledPush(
      Client client, ResourceRoute repository, Claims claims, Spool spool, OutputStream report)
      throws IOException {
    Duration allowance = computeTransferAllowance(spool.getSizeBytes());
    PushWriter writer =
        author ->
            CompletableFuture.completedFuture(
                router.writeWithAllowance(
                    repository, GitRequests.encodePush(author, spool), allowance));
    var _ =
        awaitResult(
            forwardPush(
                client,
                repository,
                claims,
                PushRequest.parse(spool::openForParsing),
                writer,
                report));
  }

  static <T> T awaitResult(CompletableFuture<T> result) throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(unwrapFailure(e), IOException.class);
      throw e;
    }
  }

  /**
   * Like {@link #forwardSpooledPush} for a multiplexed call. Yields the report, and never blocks.
   */
  CompletableFuture<ByteString> forwardBufferedPush(
      Client client, ResourceRoute repository, Claims claims, ByteString body) {
    PushWriter writer =
        author -> router.writeAsync(repository, GitRequests.encodeBufferedPush(author, body));
    ByteString.Output report = ByteString.newOutput();
    try {
      return forwardPush(
              client, repository, claims, PushRequest.parse(body::newInput), writer, report)
          .thenApply(_ -> report.toByteString());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Writes a push of any size and reports its result. Blocks only if {@code writer} does. */
  private CompletableFuture<?> forwardPush(
      Client client,
      ResourceRoute repository,
      Claims claims,
      PushRequest request,
      PushWriter writer,
      OutputStream report) {
    if (request.commandCount() == 0) {
      // The probe with which git tests its credentials before a large push.
      return CompletableFuture.completedFuture(report);
    }
    PushKeepalives.Registration registration = keepalives.registerPush(request, client);
    return admission
        .admitPushAsync(repository, claims, request)
        .thenCompose(
            author -> {
              try {
                return writer.startWrite(author);
              } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
              }
            })
        .exceptionallyCompose(failure -> confirmFailure(repository, claims, failure))
        .handleAsync(
            (outcome, failure) -> {
              try {
                if (failure == null) {
                  reportOutcome(request, outcome, report);
                } else if (unwrapFailure(failure) instanceof AccessException refusal) {
                  reportFailure(client, repository.getId(), request, refusal, report);
                } else if (unwrapFailure(failure) instanceof HttpError refusal
                    && request.expectsReport()) {
                  PushReport.writeRefusal(request, refusal.getMessage(), report);
                } else {
                  throw new CompletionException(unwrapFailure(failure));
                }
              } catch (IOException e) {
                throw new CompletionException(e);
              }
              return report;
            },
            registration::closeAndRun);
  }

  /** Asks the directory, on another thread, if a former owner of the name may have refused. */
  private CompletableFuture<ByteString> confirmFailure(
      ResourceRoute repository, Claims claims, Throwable failure) {
    if (!(unwrapFailure(failure) instanceof AccessException refusal)
        || !Authorizer.mayHaveStaleName(claims, refusal)) {
      return CompletableFuture.failedFuture(failure);
    }
    return CompletableFuture.supplyAsync(
            () -> authorizer.confirmRefusal(claims, repository, refusal),
            Thread::startVirtualThread)
        .thenCompose(CompletableFuture::failedFuture);
  }

  private static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  private static void reportOutcome(PushRequest request, ByteString outcome, OutputStream report)
      throws IOException {
    if (!request.expectsReport() && !outcome.isEmpty()) {
      throw HttpError.refused("a ref update was rejected; request report-status for the reason");
    }
    PushReport.writeOutcome(request, outcome, report);
  }

  private static void reportFailure(
      Client client,
      String resourceId,
      PushRequest request,
      AccessException failure,
      OutputStream report)
      throws IOException {
    if (!request.expectsReport()) {
      throw failure;
    }
    String message = String.valueOf(failure.getMessage());
    if (failure.isTimeout() && TIMEOUT_LOG_RATE.tryAcquire()) {
      LOGGER.warn("{} resource_id={} failed: {}", client.describeForLog(), resourceId, message);
      message += "; request_id=" + client.getRequestId();
    }
    if (failure.getReason() == FailureReason.INVALID) {
      PushReport.writeUnpackError(request, message, report);
    } else {
      PushReport.writeRefusal(request, message, report);
    }
  }

  static Duration computeTransferAllowance(long sizeBytes) {
    return Duration.ofSeconds(
        sizeBytes < LARGE_PUSH_BYTES ? 0 : sizeBytes / MIN_TRANSFER_BYTES_PER_SECOND);
  }
}
