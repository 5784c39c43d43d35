package dev.mover.gateway.smarthttp;

import static dev.mover.git.wire.LfsProtocol.OBJECTS_PATH;
import static dev.mover.git.wire.LfsProtocol.SERVER_PATH_SUFFIX;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.LfsTokens;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.http.HttpService;
import dev.mover.gateway.http.JsonBody;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.LfsQuery;
import dev.mover.git.proto.LfsResponse;
import dev.mover.git.wire.LfsProtocol;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import dev.mover.storage.spi.AccessException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;

/** Git LFS at /NAME.git/info/lfs: the batch API, basic transfers and a listing. */
public final class LfsService implements HttpService {
  private static final JsonMapper JSON = new JsonMapper();

  /** An upload fails if its token expires before its last byte. */
  private static final Duration TRANSFER_TOKEN_LIFETIME = Duration.ofHours(6);

  private final Authenticator authenticator;
  private final Authorizer authorizer;
  private final LfsTokens tokens;
  private final LfsTransfers transfers;
  private final RequestLimiter limiter;

  /** The requests count toward the limit of {@code git}. */
  public LfsService(
      Authenticator authenticator,
      Authorizer authorizer,
      LfsTokens tokens,
      LfsTransfers transfers,
      GitService git) {
    this.authenticator = authenticator;
    this.authorizer = authorizer;
    this.tokens = tokens;
    this.transfers = transfers;
    this.limiter = git.getLimiter();
  }

  /** No segment of a name ends with ".git", so the first match ends the name. */
  @Override
  public boolean matchesRequest(Exchange exchange) {
    return exchange.getPath().indexOf(SERVER_PATH_SUFFIX + '/') > 1;
  }

  @Override
  public void serveRequest(Exchange exchange) throws IOException {
    Claims claims = authenticator.authenticateHeader(exchange.getHeader(HttpHeader.AUTHORIZATION));
    Authorizer.checkScope(claims, exchange.getMethod().equals("PUT") ? Scope.WRITE : Scope.READ);
    exchange.setTokenCheck(() -> authenticator.checkValid(claims));
    exchange.admitConnection(claims.tokenId());
    String path = exchange.getPath();
    int nameEnd = path.indexOf(SERVER_PATH_SUFFIX + '/');
    String endpoint = path.substring(nameEnd + SERVER_PATH_SUFFIX.length());
    ResourceRoute repository =
        authorizer.resolveName(claims, ResourceKind.REPOSITORY, path.substring(1, nameEnd));
    String expectedId = exchange.getHeader(LfsProtocol.RESOURCE_ID_HEADER_NAME);
    if (expectedId != null && !expectedId.equals(repository.getId())) {
      throw HttpError.refused(
          "the name %s now belongs to another repository".formatted(repository.getName()));
    }
    limiter.acquirePermit(repository, claims.tokenId(), RequestLimiter.Priority.NEW_FETCH);
    try {
      serveEndpoint(exchange, endpoint, repository, claims);
    } catch (AccessException e) {
      throw authorizer.confirmRefusal(claims, repository, e);
    } finally {
      limiter.releasePermit(repository, claims.tokenId());
    }
  }

  @Override
  public void sendError(Exchange exchange, HttpError error) throws IOException {
    if (error.getCode() == HttpError.Code.UNAUTHENTICATED) {
      exchange.setHeader("LFS-Authenticate", "Basic realm=\"mover\"");
    }
    sendJson(
        exchange,
        JSON.createObjectNode()
            .put("message", error.getMessage())
            .put("request_id", exchange.getRequestId()));
  }

  private void serveEndpoint(
      Exchange exchange, String endpoint, ResourceRoute repository, Claims claims)
      throws IOException {
    String method = exchange.getMethod();
    Optional<ByteString> oid =
        endpoint.startsWith(OBJECTS_PATH + '/')
            ? LfsOids.parseOid(endpoint.substring(OBJECTS_PATH.length() + 1))
            : Optional.empty();
    if (method.equals("POST") && endpoint.equals(LfsProtocol.BATCH_PATH)) {
      serveBatch(exchange, repository, claims);
    } else if (method.equals("GET") && endpoint.equals(OBJECTS_PATH)) {
      serveListing(exchange, repository);
    } else if (method.equals("GET") && oid.isPresent()) {
      transfers.serveDownload(exchange, repository, oid.get());
    } else if (method.equals("PUT") && oid.isPresent()) {
      transfers.serveUpload(exchange, repository, claims, oid.get());
    } else {
      // After this status, git-lfs pushes without verifying locks.
      throw HttpError.notFound(
          endpoint.startsWith("/locks")
              ? "file locking is not supported"
              : "the LFS server has no endpoint " + method + " " + endpoint);
    }
  }

  private void serveBatch(Exchange exchange, ResourceRoute repository, Claims claims)
      throws IOException {
    try (JsonBody body = new JsonBody(transfers.spools().getMemoryAccount(repository))) {
      LfsBatch batch = LfsBatch.parse(body.readTree(exchange, JSON), transfers.maxObjectBytes());
      Scope scope = batch.isUpload() ? Scope.WRITE : Scope.READ;
      Authorizer.checkScope(claims, scope);
      if (batch.isUpload()) {
        transfers.upgradeCheck().checkUpgraded();
      }
      LfsResponse stored =
          transfers.readObjects(repository, LfsQuery.newBuilder().addAllOids(batch.listOids()));
      String objectsUrl =
          exchange.formatBaseUrl() + '/' + repository.getName() + SERVER_PATH_SUFFIX + OBJECTS_PATH;
      sendJson(
          exchange,
          batch.createResponse(
              stored,
              objectsUrl,
              tokens.issueToken(claims, scope, repository.getId(), TRANSFER_TOKEN_LIFETIME)));
    }
  }

  private void serveListing(Exchange exchange, ResourceRoute repository) throws IOException {
    Integer cursor = Ints.tryParse(exchange.parseQuery().getOrDefault("cursor", "0"));
    if (cursor == null || cursor < 0) {
      throw HttpError.invalidArgument("cursor must be the next_cursor of a response");
    }
    LfsResponse page =
        transfers.readObjects(repository, LfsQuery.newBuilder().setFirstSegment(cursor));
    ObjectNode response = JSON.createObjectNode();
    response.putArray("objects");
    for (LfsObject object : page.getObjectsList()) {
      response
          .withArrayProperty("objects")
          .addObject()
          .put("oid", LfsOids.formatOid(object.getOid()))
          .put("size", object.getSizeBytes());
    }
    if (page.getNextSegment() > 0) {
      response.put("next_cursor", Integer.toString(page.getNextSegment()));
    }
    sendJson(exchange, response);
  }

  private static void sendJson(Exchange exchange, ObjectNode response) throws IOException {
    exchange.setContentType(LfsProtocol.MEDIA_TYPE);
    exchange.finishResponse(JSON.writeValueAsBytes(response));
  }
}
