package dev.mover.gateway.smarthttp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.http.HttpService;
import dev.mover.gateway.routing.RequestClass;
import dev.mover.gateway.routing.Router;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.eclipse.jetty.http.HttpHeader;

/** Git's smart HTTP protocol at /NAME.git and /NAME. Storage produces the response bodies. */
public final class GitService implements HttpService {
  private static final String UPLOAD_PACK = "git-upload-pack";
  private static final String RECEIVE_PACK = "git-receive-pack";
  private static final String UPLOAD_PACK_RESULT_TYPE = "application/x-git-upload-pack-result";

  /** Space for a want and a have line for each of a million refs. */
  static final long MAX_FETCH_REQUEST_BYTES = 128 << 20;

  /** Git compresses a longer request. */
  static final int MAX_SMALL_FETCH_REQUEST_BYTES = 1024;

  /** A request whose token has the scope that its service needs. */
  private record GitRequest(GitPath path, String service, Claims claims) {
    RequestLimiter.Priority getPriority() {
      if (path.endpoint() != GitPath.Endpoint.ADVERTISEMENT) {
        return RequestLimiter.Priority.STARTED_OPERATION;
      }
      return service.equals(RECEIVE_PACK)
          ? RequestLimiter.Priority.NEW_PUSH
          : RequestLimiter.Priority.NEW_FETCH;
    }
  }

  private final Authenticator authenticator;
  private final Authorizer authorizer;
  private final Router router;
  private final SpoolFactory spools;
  private final RepositoryReader reader;
  private final PushHandler pushes;
  private final ImportHandler imports;
  private final RequestLimiter limiter;

  public GitService(
      Authenticator authenticator,
      Authorizer authorizer,
      Router router,
      SpoolFactory spools,
      PushHandler pushes,
      int maxRequestCount) {
    this.authenticator = authenticator;
    this.authorizer = authorizer;
    this.router = router;
    this.spools = spools;
    this.reader = new RepositoryReader(router, spools);
    this.pushes = pushes;
    this.imports = new ImportHandler(router, spools, pushes);
    this.limiter = new RequestLimiter(maxRequestCount);
  }

  public RepositoryReader getReader() {
    return reader;
  }

  public GitOperations createOperations() {
    return new GitOperations(router, spools, reader, pushes, limiter);
  }

  RequestLimiter getLimiter() {
    return limiter;
  }

  @Override
  public boolean matchesRequest(Exchange exchange) {
    return GitPath.parse(exchange.getMethod(), exchange.getPath()).isPresent();
  }

  @Override
  public CompletableFuture<Optional<ByteString>> serveAsync(Exchange exchange) throws IOException {
    GitRequest request = authenticateRequest(exchange);
    ResourceRoute repository =
        authorizer
            .resolveCachedName(request.claims(), ResourceKind.REPOSITORY, request.path().name())
            .orElse(null);
    if (repository == null) {
      return HttpService.declineAsync();
    }
    admitRequest(exchange, request, repository);
    CompletableFuture<Optional<ByteString>> result;
    try {
      result =
          switch (request.path().endpoint()) {
            case ADVERTISEMENT ->
                readAsync(
                    exchange,
                    request.service().equals(RECEIVE_PACK)
                        ? RequestClass.PUSH_ADVERTISEMENT
                        : RequestClass.READ,
                    repository,
                    prepareAdvertisement(exchange, request));
            case UPLOAD_PACK -> serveFetchAsync(exchange, repository, request.claims());
            case RECEIVE_PACK -> pushes.servePushAsync(exchange, repository, request.claims());
            case IMPORT_RECORD, IMPORT -> HttpService.declineAsync();
          };
    } catch (RuntimeException e) {
      limiter.releasePermit(repository, request.claims().tokenId());
      throw e;
    }
    return result.handle(
        (body, failure) -> {
          limiter.releasePermit(repository, request.claims().tokenId());
          if (failure == null) {
            return body;
          }
          if (failure.getCause() instanceof AccessException refusal
              && mayHaveStaleName(request, refusal)) {
            return Optional.empty();
          }
          throw new CompletionException(failure);
        });
  }

  @Override
  public void serveRequest(Exchange exchange) throws IOException {
    GitRequest request = authenticateRequest(exchange);
    ResourceRoute repository = resolveRepository(request);
    try {
      serveEndpoint(exchange, request, repository);
    } catch (AccessException e) {
      if (exchange.isCommitted()
          || !mayHaveStaleName(request, e)
          || !authorizer.isNameReassigned(repository)) {
        throw e;
      }
      if (request.path().endpoint().hasRequestBody()) {
        // The body may follow the advertisement of either repository.
        throw HttpError.unavailable(
            "another repository has taken the name " + repository.getName() + "; please retry");
      }
      serveEndpoint(exchange, request, resolveRepository(request));
    }
  }

  private GitRequest authenticateRequest(Exchange exchange) throws HttpError {
    GitPath path = GitPath.parse(exchange.getMethod(), exchange.getPath()).orElseThrow();
    Claims claims = authenticator.authenticateHeader(exchange.getHeader(HttpHeader.AUTHORIZATION));
    String service = parseService(exchange, path.endpoint());
    Authorizer.checkScope(claims, service.equals(RECEIVE_PACK) ? Scope.WRITE : Scope.READ);
    exchange.setTokenCheck(() -> authenticator.checkValid(claims));
    exchange.admitConnection(claims.tokenId());
    return new GitRequest(path, service, claims);
  }

  private ResourceRoute resolveRepository(GitRequest request) throws IOException {
    return authorizer.resolveName(request.claims(), ResourceKind.REPOSITORY, request.path().name());
  }

  /** A push reports its refusal for each ref, so {@link RepositoryWriter} checks the name. */
  private static boolean mayHaveStaleName(GitRequest request, AccessException refusal) {
    return request.path().endpoint() != GitPath.Endpoint.RECEIVE_PACK
        && Authorizer.mayHaveStaleName(request.claims(), refusal);
  }

  private void admitRequest(Exchange exchange, GitRequest request, ResourceRoute repository)
      throws HttpError {
    if (request.path().endpoint().hasRequestBody()) {
      checkContentType(exchange, request.service());
    }
    limiter.acquirePermit(repository, request.claims().tokenId(), request.getPriority());
    if (request.getPriority() == RequestLimiter.Priority.NEW_PUSH) {
      pushes.getAnnouncer().registerAdvertisement(exchange, repository);
    }
  }

  private void serveEndpoint(Exchange exchange, GitRequest request, ResourceRoute repository)
      throws IOException {
    admitRequest(exchange, request, repository);
    try {
      switch (request.path().endpoint()) {
        case ADVERTISEMENT -> serveAdvertisement(exchange, request, repository);
        case UPLOAD_PACK -> serveFetch(exchange, repository, request.claims());
        case RECEIVE_PACK -> pushes.servePush(exchange, repository, request.claims());
        case IMPORT_RECORD -> imports.serveRecord(exchange, repository);
        case IMPORT -> imports.serveWrite(exchange, repository, request.claims());
      }
    } finally {
      limiter.releasePermit(repository, request.claims().tokenId());
    }
  }

  private CompletableFuture<Optional<ByteString>> serveFetchAsync(
      Exchange exchange, ResourceRoute repository, Claims claims) {
    long sizeBytes = exchange.getRequestBodyLength();
    if (sizeBytes < 0 || sizeBytes > MAX_SMALL_FETCH_REQUEST_BYTES) {
      return HttpService.declineAsync();
    }
    exchange.setContentType(UPLOAD_PACK_RESULT_TYPE);
    return exchange
        .bufferRequestBody()
        .thenCompose(
            body ->
                expectsSmallResponse(body)
                    ? readAsync(
                        exchange,
                        RequestClass.READ,
                        repository,
                        GitRequests.encodeUploadPack(
                            getProtocolVersion(exchange), claims.isAdmin(), body::writeTo))
                    : HttpService.declineAsync());
  }

  /** Selects ref listings and incremental fetches. After a wrong guess, the request is streamed. */
  static boolean expectsSmallResponse(ByteString body) {
    String request = body.toString(ISO_8859_1);
    return request.contains("command=ls-refs") || request.contains("have ");
  }

  private CompletableFuture<Optional<ByteString>> readAsync(
      Exchange exchange,
      RequestClass requestClass,
      ResourceRoute repository,
      ResourceAccess.RequestBody request) {
    exchange.setHoldDeadline(router.createHoldDeadline());
    try {
      return router.readAsync(requestClass, repository, GitOperations.copyBytes(request));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static ResourceAccess.RequestBody prepareAdvertisement(
      Exchange exchange, GitRequest request) {
    exchange.setContentType("application/x-" + request.service() + "-advertisement");
    boolean showsHiddenRefs = request.claims().isAdmin();
    return request.service().equals(RECEIVE_PACK)
        ? GitRequests.encodeReceivePackAdvertisement(showsHiddenRefs)
        : GitRequests.encodeUploadPackAdvertisement(getProtocolVersion(exchange), showsHiddenRefs);
  }

  private void serveAdvertisement(Exchange exchange, GitRequest request, ResourceRoute repository)
      throws IOException {
    reader.sendAdvertisement(
        repository,
        prepareAdvertisement(exchange, request),
        createClient(exchange, repository, request.claims()));
    exchange.finishResponse(new byte[0]);
  }

  private void serveFetch(Exchange exchange, ResourceRoute repository, Claims claims)
      throws IOException {
    exchange.setContentType(UPLOAD_PACK_RESULT_TYPE);
    try (Spool spool = spools.createSpool(repository, claims)) {
      try (InputStream body = exchange.openRequestBody()) {
        spool.readFrom(body, exchange.getRequestBodyLength(), MAX_FETCH_REQUEST_BYTES);
      }
      reader.sendUploadPack(
          repository,
          getProtocolVersion(exchange),
          spool,
          createClient(exchange, repository, claims));
    }
    exchange.finishResponse(new byte[0]);
  }

  /** The client has only the remainder of the hold that {@link #readAsync} has begun, if it has. */
  private static RepositoryReader.Client createClient(
      Exchange exchange, ResourceRoute repository, Claims claims) {
    return new RepositoryReader.Client(
        claims,
        exchange.getResponseBody(),
        exchange.describeForLog(),
        exchange.getHoldDeadline(),
        () -> exchange.admitLongResponse(repository.getId()));
  }

  private static String parseService(Exchange exchange, GitPath.Endpoint endpoint)
      throws HttpError {
    String service =
        switch (endpoint) {
          case ADVERTISEMENT -> exchange.parseQuery().getOrDefault("service", "");
          case UPLOAD_PACK, IMPORT_RECORD -> UPLOAD_PACK;
          case RECEIVE_PACK, IMPORT -> RECEIVE_PACK;
        };
    if (!service.equals(UPLOAD_PACK) && !service.equals(RECEIVE_PACK)) {
      throw new HttpError(
          HttpError.Code.PERMISSION_DENIED,
          "service must be git-upload-pack or git-receive-pack; the dumb protocol is not supported");
    }
    return service;
  }

  /** Also stops a cross-site form, which cannot send this content type. */
  private static void checkContentType(Exchange exchange, String service) throws HttpError {
    String expected = "application/x-" + service + "-request";
    if (!expected.equals(exchange.getHeader(HttpHeader.CONTENT_TYPE))) {
      throw new HttpError(
          HttpError.Code.UNSUPPORTED_MEDIA_TYPE, "Content-Type must be " + expected);
    }
  }

  private static int getProtocolVersion(Exchange exchange) {
    return GitRequests.parseProtocolVersion(exchange.getHeader("Git-Protocol"));
  }
}
