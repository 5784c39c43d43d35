package dev.mover.gateway.auth;

import java.util.UUID;

/**
 * The signed content of a token or an NBD export name.
 *
 * @param tokenId 32 hexadecimal digits; not a secret
 * @param resourceId the only resource that the token covers, or {@link #ALL_RESOURCES}
 * @param expiresAtMillis the end of validity, or {@link #NO_EXPIRY}
 * @param attachment the volume attachment of an export name; 0 in a token
 */
public record Claims(
    String tokenId, Scope scope, String resourceId, long expiresAtMillis, long attachment) {
  public static final String ALL_RESOURCES = "*";
  public static final long NO_EXPIRY = 0;

  /** Returns the claims of a new token, with a random id. */
  public static Claims create(Scope scope, String resourceId, long expiresAtMillis) {
    String tokenId = UUID.randomUUID().toString().replace("-", "");
    return new Claims(tokenId, scope, resourceId, expiresAtMillis, 0);
  }

  public boolean coversAllResources() {
    return resourceId.equals(ALL_RESOURCES);
  }

  /** Returns the earlier of {@code timeMillis} and this token's expiry. */
  public long limitExpiry(long timeMillis) {
    return isExpired(timeMillis) ? expiresAtMillis : timeMillis;
  }

  boolean isExpired(long nowMillis) {
    return expiresAtMillis != NO_EXPIRY && nowMillis >= expiresAtMillis;
  }
}
