package dev.mover.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.mover.gateway.http.HttpError;
import dev.mover.volume.nbd.NbdExport;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Accepts credentials that are correctly signed, unexpired and not revoked. */
public final class Authenticator {
  private static final int MAX_CACHED_HEADER_COUNT = 16_384;
  private static final int MAX_CACHED_HEADER_LENGTH = 768;

  /** Correctly signed Authorization headers. Expiry and revocation are checked on every use. */
  private final Map<String, Claims> claimsByHeader = new ConcurrentHashMap<>();

  private final Tokens tokens;
  private final Catalog catalog;
  private final InstantSource clock;

  public Authenticator(Tokens tokens, Catalog catalog, InstantSource clock) {
    this.tokens = tokens;
    this.catalog = catalog;
    this.clock = clock;
  }

  /** Returns the claims of the token in an Authorization header. */
  public Claims authenticateHeader(@Nullable String authorization) throws HttpError {
    if (authorization == null) {
      throw createRefusal("a token is required, as the Basic password or as a Bearer token");
    }
    Claims claims = decodeHeader(authorization);
    checkLoaded();
    checkValid(claims);
    return claims;
  }

  /** Throws if the token of {@code claims} has expired or is revoked by now. */
  public void checkValid(Claims claims) throws HttpError {
    Optional<String> violation = findViolation(claims);
    if (violation.isPresent()) {
      throw createRefusal(violation.get());
    }
  }

  /** Refuses Basic credentials, which a browser would add to another site's request by itself. */
  public Claims authenticateBearer(@Nullable String authorization) throws HttpError {
    return authenticateHeader(requireBearer(authorization));
  }

  /**
   * Like {@link #authenticateBearer}, but does not need the revocations, which a gateway cannot
   * load from a lost directory. The rebuild checks the token against the namespaces' backups.
   */
  public Claims authenticateRebuild(@Nullable String authorization) throws HttpError {
    Claims claims = decodeHeader(requireBearer(authorization));
    checkValid(claims);
    return claims;
  }

  /** Returns the volume that an NBD export name grants access to. */
  public Optional<NbdExport> authenticateExport(String exportName) throws IOException {
    Claims claims = tokens.decodeExportName(exportName).orElse(null);
    if (claims == null) {
      return Optional.empty();
    }
    checkLoaded();
    if (findViolation(claims).isPresent()) {
      return Optional.empty();
    }
    boolean readOnly = !claims.scope().includes(Scope.WRITE);
    return catalog
        .findById(claims.resourceId())
        .map(volume -> new NbdExport(volume.getId(), claims.attachment(), readOnly));
  }

  private Claims decodeHeader(String authorization) throws HttpError {
    Claims cached = claimsByHeader.get(authorization);
    if (cached != null) {
      return cached;
    }
    Claims claims =
        tokens
            .decodeToken(extractToken(authorization))
            .orElseThrow(() -> createRefusal("the token is malformed or is for another cluster"));
    if (claimsByHeader.size() >= MAX_CACHED_HEADER_COUNT) {
      claimsByHeader.clear();
    }
    if (authorization.length() <= MAX_CACHED_HEADER_LENGTH) {
      claimsByHeader.put(authorization, claims);
    }
    return claims;
  }

  /** Throws until the gateway has the revocations. */
  public void checkLoaded() throws HttpError {
    if (!catalog.isLoaded()) {
      throw catalog
          .findDirectoryLoss()
          .map(HttpError::refused)
          .orElseGet(
              () ->
                  HttpError.unavailable(
                      "the gateway has not reached the directory yet, please retry"));
    }
  }

  private static String requireBearer(@Nullable String authorization) throws HttpError {
    if (authorization == null || !Ascii.toLowerCase(authorization).startsWith("bearer ")) {
      throw createRefusal("the header 'Authorization: Bearer TOKEN' is required");
    }
    return authorization;
  }

  private Optional<String> findViolation(Claims claims) {
    if (claims.isExpired(clock.millis())) {
      return Optional.of("the token expired at " + Instant.ofEpochMilli(claims.expiresAtMillis()));
    }
    if (catalog.isRevoked(claims.tokenId())) {
      return Optional.of("the token is revoked");
    }
    for (String issuerId : claims.issuerIds()) {
      if (catalog.isRevoked(issuerId)) {
        return Optional.of("the token is revoked together with its issuer, token " + issuerId);
      }
    }
    return Optional.empty();
  }

  private static String extractToken(String authorization) throws HttpError {
    int separator = authorization.indexOf(' ');
    String credentials = authorization.substring(separator + 1).strip();
    return switch (Ascii.toLowerCase(authorization.substring(0, Math.max(separator, 0)))) {
      case "bearer" -> credentials;
      case "basic" -> extractBasicToken(credentials);
      default -> throw createRefusal("the Authorization scheme must be Basic or Bearer");
    };
  }

  /** Returns the password, or the user name if the password is empty (https://TOKEN@host/). */
  private static String extractBasicToken(String credentials) throws HttpError {
    String decoded;
    try {
      decoded = new String(Base64.getDecoder().decode(credentials), UTF_8);
    } catch (IllegalArgumentException e) {
      throw createRefusal("the Basic credentials are not base64");
    }
    int separator = decoded.indexOf(':');
    String password = decoded.substring(separator + 1).strip();
    return password.isEmpty() ? decoded.substring(0, Math.max(separator, 0)) : password;
  }

  private static HttpError createRefusal(String message) {
    return new HttpError(HttpError.Code.UNAUTHENTICATED, message);
  }
}
