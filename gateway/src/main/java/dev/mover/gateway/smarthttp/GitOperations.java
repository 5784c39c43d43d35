package dev.mover.gateway.smarthttp;

import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.RequestClass;
import dev.mover.gateway.routing.Router;
import dev.mover.gateway.smarthttp.RequestLimiter.Priority;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;

/**
 * The requests of smart HTTP, for a transport that has streams instead. They pass the same limits,
 * spools, reader and writer. Every method blocks.
 */
public final class GitOperations {
  /** An authorized client of one repository. */
  public interface Caller {
    Claims getClaims();

    String getRequestId();

    String describeForLog();
  }

  /** A part of a request that is sent several times. */
  public static final class RetainedBytes implements Closeable {
    private final Spool spool;

    private RetainedBytes(Spool spool) {
      this.spool = spool;
    }

    public InputStream openStream() throws IOException {
      return spool.openForParsing();
    }

    @Override
    public void close() throws IOException {
      spool.close();
    }
  }

  private record PushClient(Caller caller, OutputStream output) implements RepositoryWriter.Client {
    @Override
    public OutputStream getKeepaliveOutput() {
      return output;
    }

    @Override
    public String getRequestId() {
      return caller.getRequestId();
    }

    @Override
    public String describeForLog() {
      return caller.describeForLog();
    }
  }

  private final Router router;
  private final SpoolFactory spools;
  private final RepositoryReader reader;
  private final PushHandler pushes;
  private final RequestLimiter limiter;

  GitOperations(
      Router router,
      SpoolFactory spools,
      RepositoryReader reader,
      PushHandler pushes,
      RequestLimiter limiter) {
    this.router = router;
    this.spools = spools;
    this.reader = reader;
    this.pushes = pushes;
    this.limiter = limiter;
  }

  public MemoryAccount getMemoryAccount(ResourceRoute repository) {
    return spools.getMemoryAccount(repository);
  }

  public void advertiseUploadPack(
      Caller caller, ResourceRoute repository, int protocolVersion, OutputStream response)
      throws IOException {
    RequestBody request =
        GitRequests.encodeUploadPackAdvertisement(protocolVersion, caller.getClaims().isAdmin());
    try (Closeable _ = acquirePermit(caller, repository, Priority.NEW_FETCH)) {
      sendAdvertisement(caller, repository, RequestClass.READ, request, response);
    }
  }

  /** Until the result is closed, a prune keeps the objects that are advertised after this call. */
  public Closeable beginPush(ResourceRoute repository) {
    return pushes.getAnnouncer().registerSession(repository);
  }

  public void advertiseReceivePack(Caller caller, ResourceRoute repository, OutputStream response)
      throws IOException {
    RequestBody request = GitRequests.encodeReceivePackAdvertisement(caller.getClaims().isAdmin());
    try (Closeable _ = acquirePermit(caller, repository, Priority.NEW_PUSH)) {
      sendAdvertisement(caller, repository, RequestClass.PUSH_ADVERTISEMENT, request, response);
    }
  }

  /** Stores all of {@code input}, within the limits of a fetch request. */
  public RetainedBytes retainBytes(Caller caller, ResourceRoute repository, InputStream input)
      throws IOException {
    Spool spool = spools.createSpool(repository, caller.getClaims());
    try {
      spool.readFrom(input, -1, GitService.MAX_FETCH_REQUEST_BYTES);
      return new RetainedBytes(spool);
    } catch (IOException | RuntimeException e) {
      try (spool) {
        throw e;
      }
    }
  }

  /** Answers the stateless upload-pack request that is all of {@code request}. */
  public void serveUploadPack(
      Caller caller,
      ResourceRoute repository,
      int protocolVersion,
      InputStream request,
      OutputStream response)
      throws IOException {
    try (Closeable _ = acquirePermit(caller, repository, Priority.STARTED_OPERATION);
        RetainedBytes body = retainBytes(caller, repository, request)) {
      Deadline deadline = router.createHoldDeadline();
      boolean isAnswered =
          body.spool.getSizeBytes() <= GitService.MAX_SMALL_FETCH_REQUEST_BYTES
              && GitService.expectsSmallResponse(copyBytes(body.spool))
              && trySendSmallResponse(
                  repository,
                  RequestClass.READ,
                  GitRequests.encodeUploadPack(
                      protocolVersion, caller.getClaims().isAdmin(), body.spool),
                  response);
      if (!isAnswered) {
        reader.sendUploadPack(
            repository, protocolVersion, body.spool, createClient(caller, response, deadline));
      }
    }
  }

  /** Answers the receive-pack request that is all of {@code request}. */
  public void servePush(
      Caller caller, ResourceRoute repository, InputStream request, OutputStream report)
      throws IOException {
    try (Closeable _ = acquirePermit(caller, repository, Priority.STARTED_OPERATION)) {
      pushes.serveStream(
          new PushClient(caller, report), repository, caller.getClaims(), request, report);
    }
  }

  private void sendAdvertisement(
      Caller caller,
      ResourceRoute repository,
      RequestClass requestClass,
      RequestBody request,
      OutputStream response)
      throws IOException {
    Deadline deadline = router.createHoldDeadline();
    if (!trySendSmallResponse(repository, requestClass, request, response)) {
      reader.sendAdvertisement(repository, request, createClient(caller, response, deadline));
    }
  }

  private boolean trySendSmallResponse(
      ResourceRoute repository,
      RequestClass requestClass,
      RequestBody request,
      OutputStream response)
      throws IOException {
    Optional<ByteString> content =
        RepositoryWriter.awaitResult(
            router.readAsync(requestClass, repository, copyBytes(request)));
    if (content.isPresent()) {
      content.get().writeTo(response);
    }
    return content.isPresent();
  }

  private Closeable acquirePermit(Caller caller, ResourceRoute repository, Priority priority)
      throws HttpError {
    String tokenId = caller.getClaims().tokenId();
    limiter.acquirePermit(repository, tokenId, priority);
    return () -> limiter.releasePermit(repository, tokenId);
  }

  /** The transport has reserved the buffers of a long response. */
  private static RepositoryReader.Client createClient(
      Caller caller, OutputStream response, Deadline holdDeadline) {
    return new RepositoryReader.Client(
        caller.getClaims(), response, caller.describeForLog(), holdDeadline, () -> {});
  }

  static ByteString copyBytes(RequestBody body) throws IOException {
    ByteString.Output bytes = ByteString.newOutput(0);
    body.writeTo(bytes);
    return bytes.toByteString();
  }
}
