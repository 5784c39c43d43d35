package dev.mover.gateway.smarthttp;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.http.HttpService;
import dev.mover.gateway.push.PushAdmission;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.ResourceRoute;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Serves POST git-receive-pack. Git shows neither the body of an HTTP error to this request nor
 * retries it, so a refusal is a status 200 whose report rejects every ref with the reason.
 */
public final class PushHandler {
  /** Git reads the report only after sending everything. Past this, it gets an HTTP error. */
  private static final long MAX_DISCARDED_BYTES = 1L << 30;

  static final String RESULT_TYPE = "application/x-git-receive-pack-result";

  /** Leaves space for the header that {@link GitRequests#encodePush} adds. */
  private static final int MAX_MULTIPLEXED_PUSH_BYTES =
      RpcClient.MAX_MULTIPLEXED_BODY_BYTES - Authors.MAX_BYTES - 64;

  private record HttpPushClient(Exchange exchange) implements RepositoryWriter.Client {
    @Override
    public OutputStream getKeepaliveOutput() {
      return exchange.getResponseBody();
    }

    @Override
    public String getRequestId() {
      return exchange.getRequestId();
    }

    @Override
    public String describeForLog() {
      return exchange.describeForLog();
    }
  }

  private final RepositoryWriter writer;
  private final SpoolFactory spools;
  private final long maxPushBytes;

  public PushHandler(RepositoryWriter writer, SpoolFactory spools, long maxPushBytes) {
    this.writer = writer;
    this.spools = spools;
    this.maxPushBytes = maxPushBytes;
  }

  PushAdmission getAdmission() {
    return writer.getAdmission();
  }

  PushAnnouncer getAnnouncer() {
    return writer.getAnnouncer();
  }

  void servePush(Exchange exchange, ResourceRoute repository, Claims claims) throws IOException {
    exchange.setContentType(RESULT_TYPE);
    ReportStream report = new ReportStream(exchange);
    try (Closeable _ = getAnnouncer().registerUpload(exchange, repository);
        Spool spool = spools.createSpool(repository, claims)) {
      Optional<HttpError> refusal = receiveBody(exchange, spool);
      if (refusal.isPresent()) {
        RepositoryWriter.reportRefusal(spool, refusal.get(), report);
      } else {
        writer.forwardSpooledPush(new HttpPushClient(exchange), repository, claims, spool, report);
      }
    }
    report.finishResponse();
  }

  /** Serves the push that is all of {@code body}, for a transport other than HTTP. */
  void serveStream(
      RepositoryWriter.Client client,
      ResourceRoute repository,
      Claims claims,
      InputStream body,
      OutputStream report)
      throws IOException {
    try (Spool spool = spools.createSpool(repository, claims)) {
      Optional<HttpError> refusal = receiveBody(body, /* declaredBytes= */ -1, spool);
      if (refusal.isPresent()) {
        RepositoryWriter.reportRefusal(spool, refusal.get(), report);
        return;
      }
      long sizeBytes = spool.getSizeBytes();
      try (MemoryReservation memory =
          sizeBytes > MAX_MULTIPLEXED_PUSH_BYTES
              ? null
              : spools.getMemoryAccount(repository).tryReserve(sizeBytes)) {
        if (memory == null) {
          writer.forwardSpooledPush(client, repository, claims, spool, report);
        } else {
          ByteString content = GitOperations.copyBytes(spool);
          RepositoryWriter.awaitResult(
                  writer.forwardBufferedPush(client, repository, claims, content))
              .writeTo(report);
        }
      }
    }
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
    // It ends with the body, so that queues of small pushes cause no further requests.
    PushAnnouncer.Registration upload = getAnnouncer().registerUpload(exchange, repository);
    return exchange
        .bufferRequestBody()
        .whenComplete((_, _) -> upload.close())
        .thenCompose(
            body ->
                writer.forwardBufferedPush(new HttpPushClient(exchange), repository, claims, body))
        .whenComplete((_, _) -> memory.close())
        .thenApply(Optional::of);
  }

  /** Reads the body to its end, and returns the reason if {@code spool} holds only a prefix. */
  Optional<HttpError> receiveBody(Exchange exchange, Spool spool) throws IOException {
    try (InputStream body = exchange.openRequestBody()) {
      return receiveBody(body, exchange.getRequestBodyLength(), spool);
    }
  }

  private Optional<HttpError> receiveBody(InputStream body, long declaredBytes, Spool spool)
      throws IOException {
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
