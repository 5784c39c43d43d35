package dev.mover.gateway.smarthttp;

import com.google.common.base.Throwables;
import com.google.common.io.ByteStreams;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.http.HttpService;
import dev.mover.gateway.push.PushAdmission;
import dev.mover.gateway.routing.Router;
import dev.mover.git.proto.Author;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.storage.spi.AccessException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves POST git-receive-pack. Git shows neither the body of an HTTP error to this request nor
 * retries it, so a refusal is a status 200 whose report rejects every ref with the reason.
 */
public final class PushHandler implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PushHandler.class);
  private static final RateLimiter TIMEOUT_LOG_RATE = RateLimiter.create(20);
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(3);

  /** Git reads the report only after sending everything. Past this, it gets an HTTP error. */
  private static final long MAX_DISCARDED_BYTES = 1L << 30;

  static final String RESULT_TYPE = "application/x-git-receive-pack-result";

  /** Leaves space for the header that {@link GitRequests#encodePush} adds. */
  private static final int MAX_MULTIPLEXED_PUSH_BYTES =
      RpcClient.MAX_MULTIPLEXED_BODY_BYTES - Authors.MAX_BYTES - 64;

  private static final long LARGE_PUSH_BYTES = 8 << 20;
  private static final long MIN_TRANSFER_BYTES_PER_SECOND = 256 << 10;

  /** Starts the write of one push, and yields its committed outcome. */
  @FunctionalInterface
  private interface PushWriter {
    CompletableFuture<ByteString> startWrite(Author author) throws IOException;
  }

  private final Router router;
  private final Authorizer authorizer;
  private final PushAdmission admission;
  private final SpoolFactory spools;
  private final long maxPushBytes;
  private final PushKeepalives keepalives = new PushKeepalives(KEEPALIVE_INTERVAL);

  public PushHandler(
      Router router,
      Authorizer authorizer,
      PushAdmission admission,
      SpoolFactory spools,
      long maxPushBytes) {
    this.authorizer = authorizer;
    this.admission = admission;
    this.router = router;
    this.spools = spools;
    this.maxPushBytes = maxPushBytes;
  }

  void servePush(Exchange exchange, ResourceRoute repository, Claims claims) throws IOException {
    exchange.setContentType(RESULT_TYPE);
    ReportStream report = new ReportStream(exchange);
    try (Spool spool = spools.createSpool(repository, claims)) {
      Optional<HttpError> refusal = receiveBody(exchange, spool);
      if (refusal.isPresent()) {
        reportRefusal(spool, refusal.get(), report);
      } else {
        forwardSpooledPush(exchange, repository, claims, spool, report);
      }
    }
    report.finishResponse();
  }

  /** Serves a push that fits in a multiplexed call; see {@link HttpService#serveAsync}. */
  CompletableFuture<Optional<ByteString>> servePushAsync(
      Exchange exchange, ResourceRoute repository, Claims claims) {
    long sizeBytes = exchange.getRequestBodyLength();

    if (sizeBytes < 0 || sizeBytes > MAX_MULTIPLEXED_PUSH_BYTES) {
      return HttpService.declineAsync();
    }
    MemoryReservation memory = spools.getMemoryAccount(repository).tryReserve(sizeBytes);
    if (memory == null) {
      return HttpService.declineAsync();
    }
    exchange.setContentType(RESULT_TYPE);
    return exchange
        .bufferRequestBody()
        .thenCompose(body -> forwardBufferedPush(exchange, repository, claims, body))
        .whenComplete((_, _) -> memory.close())
        .thenApply(Optional::of);
  }

  PushAdmission getAdmission() {
    return admission;
  }

  @Override
  public void close() {
    keepalives.close();
  }

  /** Reads the body to its end, and returns the reason if {@code spool} holds only a prefix. */
  Optional<HttpError> receiveBody(Exchange exchange, Spool spool) throws IOException {
    long declaredBytes = exchange.getRequestBodyLength();
    try (InputStream body = exchange.openRequestBody()) {
      try {
        spool.readFrom(body, declaredBytes, maxPushBytes);
        return Optional.empty();
      } catch (HttpError e) {
        if (e.getCode() == HttpError.Code.INVALID_ARGUMENT
            || e.getCode() == HttpError.Code.UNAUTHENTICATED
            || declaredBytes - spool.getSizeBytes() > MAX_DISCARDED_BYTES
            || ByteStreams.exhaust(ByteStreams.limit(body, MAX_DISCARDED_BYTES))
                == MAX_DISCARDED_BYTES) {
          throw e;
        }
        return Optional.of(e);
      }
    }
  }

  private static void reportRefusal(Spool prefix, HttpError refusal, OutputStream report)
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

  private void forwardSpooledPush(
      Exchange exchange, ResourceRoute repository, Claims claims, Spool spool, OutputStream report)
      throws IOException {
    Duration allowance = computeTransferAllowance(spool.getSizeBytes());
    PushWriter writer =
        author ->
            CompletableFuture.completedFuture(
                router.writeWithAllowance(
                    repository, GitRequests.encodePush(author, spool), allowance));
    try {
      forwardPush(
              exchange,
              repository,
              claims,
              PushRequest.parse(spool::openForParsing),
              writer,
              report)
          .join();
    } catch (CompletionException e) {
      Throwables.throwIfInstanceOf(unwrapFailure(e), IOException.class);
      throw e;
    }
  }

  private CompletableFuture<ByteString> forwardBufferedPush(
      Exchange exchange, ResourceRoute repository, Claims claims, ByteString body) {
    PushWriter writer =
        author -> router.writeAsync(repository, GitRequests.encodeBufferedPush(author, body));
    ByteString.Output report = ByteString.newOutput();
    try {
      return forwardPush(
              exchange, repository, claims, PushRequest.parse(body::newInput), writer, report)
          .thenApply(_ -> report.toByteString());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Writes a push of any size and reports its result. Blocks only if {@code writer} does. */
  private CompletableFuture<?> forwardPush(
      Exchange exchange,
      ResourceRoute repository,
      Claims claims,
      PushRequest request,
      PushWriter writer,
      OutputStream report) {
    if (request.commandCount() == 0) {
      // The probe with which git tests its credentials before a large push.
      return CompletableFuture.completedFuture(report);
    }
    PushKeepalives.Registration registration = keepalives.registerPush(request, exchange);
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
                  reportFailure(exchange, repository.getId(), request, refusal, report);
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
      Exchange exchange,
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
      LOGGER.warn("{} resource_id={} failed: {}", exchange.describeForLog(), resourceId, message);
      message += "; request_id=" + exchange.getRequestId();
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
