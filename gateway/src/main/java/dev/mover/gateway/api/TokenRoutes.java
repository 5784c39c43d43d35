package dev.mover.gateway.api;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.auth.Subjects;
import dev.mover.gateway.auth.Tokens;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.TokenRevocation;
import dev.mover.protocol.directory.ResourceNames;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Issuing and revoking tokens. The audit log records token ids, never tokens. */
final class TokenRoutes {
  static final String REVOCATION_PATH = "/tokens/revoke";
  private static final long DEFAULT_TTL_MILLIS = Duration.ofDays(90).toMillis();
  private static final long MAX_TTL_MILLIS = Duration.ofDays(3650).toMillis();

  record TokenView(
      String token,
      String id,
      String scope,
      String resource,
      long expiresAtMillis,
      @Nullable String subject) {}

  private final DirectoryClient directory;
  private final DirectoryCache cache;
  private final Topology topology;
  private final Tokens tokens;
  private final InstantSource clock;

  TokenRoutes(
      DirectoryClient directory,
      DirectoryCache cache,
      Topology topology,
      Tokens tokens,
      InstantSource clock) {
    this.directory = directory;
    this.cache = cache;
    this.topology = topology;
    this.tokens = tokens;
    this.clock = clock;
  }

  List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost("/tokens", this::createToken, "scope", "resource", "ttlMillis", "subject"),
        ApiRoute.forPost(REVOCATION_PATH, this::revokeToken, "id", "token"));
  }

  private TokenView createToken(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    Scope scope = parameters.getEnum("scope", List.of(Scope.values()));
    String resource = parameters.getString("resource");
    if (scope == Scope.METRICS && !resource.equals(Claims.ALL_RESOURCES)) {
      throw HttpError.invalidArgument("scope metrics needs resource '*'");
    }
    long ttlMillis =
        parameters.getLongOrDefault("ttlMillis", 1, MAX_TTL_MILLIS, DEFAULT_TTL_MILLIS);
    checkIssuerCount(request.claims());
    String subject = parameters.getStringOrEmpty("subject");
    checkNoViolation(Subjects.findViolation(subject));
    Claims claims =
        request
            .claims()
            .deriveToken(scope, resolveResource(directory, resource), clock.millis() + ttlMillis)
            .withSubject(subject);
    if (claims.hasTextFields()) {
      UpgradeCheck.checkAllNodesUpgraded(topology, "a token with a subject or a name prefix");
    }
    long expiresAtMillis = claims.expiresAtMillis();
    String detail =
        "%s on %s until %s".formatted(scope, resource, Instant.ofEpochMilli(expiresAtMillis))
            + (subject.isEmpty() ? "" : " for " + subject);
    DirectoryCalls.recordEvent(directory, request, "token.create", claims.tokenId(), detail);
    return new TokenView(
        tokens.encodeToken(claims),
        claims.tokenId(),
        scope.toString(),
        resource,
        expiresAtMillis,
        Strings.emptyToNull(subject));
  }

  static void checkIssuerCount(Claims issuer) throws HttpError {
    if (issuer.issuerIds().size() >= Claims.MAX_ISSUER_COUNT) {
      throw HttpError.refused(
          "a token may have a chain of at most %d issuers; use an admin token closer to the one from 'token bootstrap'"
              .formatted(Claims.MAX_ISSUER_COUNT));
    }
  }

  /** Returns the {@link Claims#resourceId} for a name, 'PREFIX/*' or '*'. */
  static String resolveResource(DirectoryClient directory, String resource) throws IOException {
    if (resource.equals(Claims.ALL_RESOURCES)) {
      return resource;
    }
    if (resource.endsWith(Claims.PREFIX_SUFFIX)) {
      checkNoViolation(
          ResourceNames.findViolation(
              resource.substring(0, resource.length() - Claims.PREFIX_SUFFIX.length())));
      return resource;
    }
    if (resource.contains(Claims.ALL_RESOURCES)) {
      throw HttpError.invalidArgument(
          "field 'resource' must be a name, 'PREFIX/*' or '*', but is '" + resource + "'");
    }
    return DirectoryCalls.getResource(directory, resource).getId();
  }

  static void checkNoViolation(Optional<String> violation) throws HttpError {
    if (violation.isPresent()) {
      throw HttpError.invalidArgument(violation.get());
    }
  }

  private Map<String, String> revokeToken(ApiRequest request) throws IOException {
    TokenRevocation revocation = parseRevocation(request.parameters());
    DirectoryCalls.executeOrThrow(directory, request.createCommand().setRevokeToken(revocation));
    cache.addRevocation(revocation.getTokenId());
    return Map.of("id", revocation.getTokenId());
  }

  private TokenRevocation parseRevocation(Parameters parameters) throws HttpError {
    if (parameters.hasField("id") == parameters.hasField("token")) {
      throw HttpError.invalidArgument("exactly one of the fields 'id' and 'token' is required");
    }
    if (parameters.hasField("id")) {
      String tokenId = Ascii.toLowerCase(parameters.getString("id"));
      if (!tokenId.matches("[0-9a-f]{32}")) {
        throw HttpError.invalidArgument("field 'id' must be 32 hexadecimal digits");
      }
      return TokenRevocation.newBuilder().setTokenId(tokenId).build();
    }
    Claims claims =
        tokens
            .decodeToken(parameters.getString("token").strip())
            .orElseThrow(
                () -> HttpError.invalidArgument("field 'token' is not a token of this cluster"));
    return TokenRevocation.newBuilder()
        .setTokenId(claims.tokenId())
        .setExpiresAtMillis(claims.expiresAtMillis())
        .build();
  }
}
