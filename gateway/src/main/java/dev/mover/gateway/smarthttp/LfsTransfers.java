package dev.mover.gateway.smarthttp;

import com.google.common.base.Throwables;
import com.google.common.io.CountingOutputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.RequestClass;
import dev.mover.gateway.routing.Router;
import dev.mover.git.lfs.LfsChunks;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.LfsQuery;
import dev.mover.git.proto.LfsResponse;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.ResourceRoute;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.text.Sizes;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Moves the content of LFS objects between authorized clients and storage. An upload is spooled and
 * replayed like a push. A download is a series of reads, each admitted by the current copy, so it
 * continues after a cutover or a failed node.
 */
public record LfsTransfers(
    Router router,
    SpoolFactory spools,
    Authors authors,
    UpgradeCheck upgradeCheck,
    long maxObjectBytes) {
  /** Leaves space for the header of a request or a response. */
  private static final int MAX_MULTIPLEXED_CONTENT_BYTES =
      RpcClient.MAX_MULTIPLEXED_BODY_BYTES - 1024;

  /** By default git-lfs abandons a request after 30 s without a byte. */
  private static final Duration PROCESSING_INTERVAL = Duration.ofSeconds(25);

  /** Reads in a row that fail before their first byte. */
  private static final int MAX_FAILED_READ_COUNT = 4;

  /** What git-lfs sends to resume a download. HTTP permits ignoring the other forms. */
  private static final Pattern RANGE = Pattern.compile("bytes=([0-9]{1,18})-([0-9]{1,18})?");

  /** Throws while some node could not store or move an LFS object. */
  @FunctionalInterface
  public interface UpgradeCheck {
    void checkUpgraded() throws IOException;
  }

  public LfsTransfers {
    maxObjectBytes = Math.min(maxObjectBytes, LfsChunks.MAX_OBJECT_BYTES);
  }

  static String formatSizeLimit(long maxBytes) {
    return "the object exceeds the size limit of " + Sizes.format(maxBytes);
  }

  LfsResponse readObjects(ResourceRoute repository, LfsQuery.Builder query) throws IOException {
    try (InputStream response = openSmallResponse(repository, query.build())) {
      return readHeader(response);
    }
  }

  /** Responds once a majority has the object on disk. */
  void serveUpload(Exchange exchange, ResourceRoute repository, Claims claims, ByteString oid)
      throws IOException {
    if (exchange.getRequestBodyLength() > maxObjectBytes) {
      throw new HttpError(HttpError.Code.TOO_LARGE, formatSizeLimit(maxObjectBytes));
    }
    upgradeCheck.checkUpgraded();
    try (Spool spool = spools.createSpool(repository, claims)) {
      try (InputStream body = exchange.openRequestBody()) {
        spool.readFrom(body, exchange.getRequestBodyLength(), maxObjectBytes);
      }
      LfsObject object =
          LfsObject.newBuilder().setOid(oid).setSizeBytes(spool.getSizeBytes()).build();
      RequestBody write = GitRequests.encodeLfsUpload(authors.createAuthor(claims), object, spool);
      PushOutcome outcome =
          PushOutcome.parseFrom(
              commitWrite(repository, write, object.getSizeBytes(), exchange::sendProcessing));
      if (outcome.getRejectionsCount() > 0) {
        throw new HttpError(HttpError.Code.PERMISSION_DENIED, outcome.getRejections(0).getReason());
      }
    }
    exchange.finishResponse(new byte[0]);
  }

  private ByteString commitWrite(
      ResourceRoute repository, RequestBody write, long contentBytes, Runnable keepalive)
      throws IOException {
    MemoryReservation memory =
        contentBytes <= MAX_MULTIPLEXED_CONTENT_BYTES
            ? spools.getMemoryAccount(repository).tryReserve(contentBytes)
            : null;
    if (memory != null) {
      try (memory) {
        ByteString.Output body = ByteString.newOutput();
        write.writeTo(body);
        return awaitResult(router.writeAsync(repository, body.toByteString()), keepalive);
      }
    }
    Duration allowance = RepositoryWriter.computeTransferAllowance(contentBytes);
    FutureTask<ByteString> task =
        new FutureTask<>(() -> router.writeWithAllowance(repository, write, allowance));
    Thread.startVirtualThread(task);
    return awaitResult(task, keepalive);
  }

  void serveDownload(Exchange exchange, ResourceRoute repository, ByteString oid)
      throws IOException {
    Optional<ByteRange> range = parseRange(exchange);
    long start = range.map(ByteRange::start).orElse(0L);
    long maxEnd = range.map(ByteRange::end).orElse(Long.MAX_VALUE);
    long firstLength = Math.min(maxEnd - start, MAX_MULTIPLEXED_CONTENT_BYTES);
    LfsResponse header;
    byte[] firstBytes;
    try (InputStream response =
        openSmallResponse(repository, createRangeQuery(oid, start, firstLength))) {
      header = readHeader(response);
      firstBytes = response.readAllBytes();
    }
    long sizeBytes = getObject(header, oid).getSizeBytes();
    long end = Math.min(maxEnd, sizeBytes);
    if (range.isPresent() && start >= sizeBytes) {
      exchange.setStatus(HttpStatus.RANGE_NOT_SATISFIABLE_416);
      exchange.setHeader("Content-Range", "bytes */" + sizeBytes);
      exchange.finishResponse(new byte[0]);
      return;
    }
    boolean isComplete = start + firstBytes.length == end;
    if (end - start >= ResumableRead.LONG_RESPONSE_BYTES) {
      exchange.admitLongResponse(repository.getId());
    }
    if (range.isPresent()) {
      exchange.setStatus(HttpStatus.PARTIAL_CONTENT_206);
      exchange.setHeader("Content-Range", "bytes %d-%d/%d".formatted(start, end - 1, sizeBytes));
    }
    exchange.setContentType("application/octet-stream");
    exchange.setHeader("Accept-Ranges", "bytes");
    exchange.setHeader("Content-Length", Long.toString(end - start));
    if (isComplete) {
      exchange.finishResponse(firstBytes);
      return;
    }
    exchange.getResponseBody().write(firstBytes);
    copyRange(
        repository, oid, new ByteRange(start + firstBytes.length, end), exchange.getResponseBody());
    exchange.finishResponse(new byte[0]);
  }

  /** {@code end} is exclusive. */
  private record ByteRange(long start, long end) {}

  private static Optional<ByteRange> parseRange(Exchange exchange) {
    Matcher range = RANGE.matcher(String.valueOf(exchange.getHeader(HttpHeader.RANGE)));
    if (!range.matches()) {
      return Optional.empty();
    }
    long end = range.group(2) == null ? Long.MAX_VALUE : Long.parseLong(range.group(2)) + 1;
    return Optional.of(new ByteRange(Long.parseLong(range.group(1)), end))
        .filter(parsed -> parsed.start() < parsed.end());
  }

  private void copyRange(
      ResourceRoute repository, ByteString oid, ByteRange range, OutputStream client)
      throws IOException {
    CountingOutputStream output = new CountingOutputStream(client);
    int failedCount = 0;
    for (long position; (position = range.start() + output.getCount()) < range.end(); ) {
      ByteString query =
          GitRequests.encodeLfsQuery(createRangeQuery(oid, position, range.end() - position));
      try (InputStream response =
          router
              .admitRead(repository, GitRequests.encodeGetHead())
              .openResponse(router, query::writeTo)) {
        var _ = getObject(readHeader(response), oid);
        response.transferTo(output);
      } catch (RpcException e) {
        failedCount = range.start() + output.getCount() > position ? 0 : failedCount + 1;
        if (failedCount == MAX_FAILED_READ_COUNT) {
          throw e;
        }
      }
    }
  }

  private InputStream openSmallResponse(ResourceRoute repository, LfsQuery query)
      throws IOException {
    ByteString request = GitRequests.encodeLfsQuery(query);
    Router held = router.withDeadline(router.createHoldDeadline());
    Optional<ByteString> response =
        awaitResult(held.readAsync(RequestClass.READ, repository, request), () -> {});
    return response.isPresent()
        ? response.get().newInput()
        : held.readRepository(repository, request::writeTo);
  }

  private static LfsQuery createRangeQuery(ByteString oid, long offsetBytes, long maxLengthBytes) {
    LfsQuery.Builder query = LfsQuery.newBuilder().addOids(oid);
    query.getRangeBuilder().setOffsetBytes(offsetBytes).setMaxLengthBytes(maxLengthBytes);
    return query.build();
  }

  /** Unlike parseDelimitedFrom, this keeps the type of a failure of {@code response}. */
  private static LfsResponse readHeader(InputStream response) throws IOException {
    return GitRequests.parseHeader(response, LfsResponse.parser());
  }

  private static LfsObject getObject(LfsResponse response, ByteString oid) throws HttpError {
    if (response.getObjectsCount() == 0) {
      throw HttpError.notFound("LFS object " + LfsOids.formatOid(oid) + " does not exist");
    }
    return response.getObjects(0);
  }

  /** Runs {@code keepalive} periodically until {@code result} is complete. */
  private static <T> T awaitResult(Future<T> result, Runnable keepalive) throws IOException {
    while (true) {
      try {
        return Objects.requireNonNull(
            Uninterruptibles.getUninterruptibly(result, PROCESSING_INTERVAL));
      } catch (TimeoutException e) {
        keepalive.run();
      } catch (ExecutionException e) {
        Throwables.throwIfInstanceOf(Objects.requireNonNull(e.getCause()), IOException.class);
        throw new IllegalStateException(e);
      }
    }
  }
}
