package dev.mover.gateway.auth;

import com.google.common.base.Ascii;
import dev.mover.runtime.RandomIds;
import java.util.List;
import java.util.stream.Stream;

/**
 * The signed content of a token or an NBD export name.
 *
 * @param tokenId 32 hexadecimal digits; not a secret
 * @param resourceId the only resource that the token covers, {@link #ALL_RESOURCES}, or a name
 *     prefix that ends with {@link #PREFIX_SUFFIX}
 * @param expiresAtMillis the end of validity, or {@link #NO_EXPIRY}
 * @param attachment the volume attachment of an export name; 0 in a token
 * @param issuerIds the ids of the chain of tokens that issued this one, starting at the root.
 *     Revoking any of them revokes this token
 * @param subject the user or service that the token was issued to, or empty
 */
public record Claims(
    String tokenId,
    Scope scope,
    String resourceId,
    long expiresAtMillis,
    long attachment,
    List<String> issuerIds,
    String subject) {
  public static final String ALL_RESOURCES = "*";
  public static final String PREFIX_SUFFIX = "/*";
  public static final long NO_EXPIRY = 0;
  public static final int MAX_ISSUER_COUNT = 8;

  public Claims {
    issuerIds = List.copyOf(issuerIds);
  }

  /** Returns the claims of a new token, with a random id and no issuer. */
  public static Claims create(Scope scope, String resourceId, long expiresAtMillis) {
    return new Claims(RandomIds.generateId(), scope, resourceId, expiresAtMillis, 0, List.of(), "");
  }

  /**
   * Returns the claims of a new token that neither outlives this one nor survives its revocation.
   */
  public Claims deriveToken(Scope newScope, String newResourceId, long requestedExpiryMillis) {
    long expiryMillis = isExpired(requestedExpiryMillis) ? expiresAtMillis : requestedExpiryMillis;
    List<String> chain = Stream.concat(issuerIds.stream(), Stream.of(tokenId)).toList();
    return new Claims(RandomIds.generateId(), newScope, newResourceId, expiryMillis, 0, chain, "");
  }

  public Claims withSubject(String newSubject) {
    return new Claims(
        tokenId, scope, resourceId, expiresAtMillis, attachment, issuerIds, newSubject);
  }

  /** Returns the claims of an export name that is valid exactly as long as this token. */
  public Claims deriveExport(Scope newScope, String volumeId, long newAttachment) {
    return new Claims(tokenId, newScope, volumeId, expiresAtMillis, newAttachment, issuerIds, "");
  }

  public boolean isAdmin() {
    return scope == Scope.ADMIN;
  }

  public boolean coversAllResources() {
    return resourceId.equals(ALL_RESOURCES);
  }

  /** Returns whether the token covers whichever resource has a name, instead of one id. */
  public boolean coversNames() {
    return resourceId.endsWith(ALL_RESOURCES);
  }

  /** Returns whether the token covers any resource that is currently named {@code name}. */
  public boolean coversName(String name) {
    int prefixLength = resourceId.length() - 1;
    return coversNames()
        && name.length() >= prefixLength
        && Ascii.equalsIgnoreCase(
            name.subSequence(0, prefixLength), resourceId.subSequence(0, prefixLength));
  }

  /** Returns the subject, or the token's id in the form "token:ID" if it has none. */
  public String formatSubject() {
    return subject.isEmpty() ? "token:" + tokenId : subject;
  }

  /** Returns whether version 0.3.0 would refuse the token as malformed. */
  public boolean hasTextFields() {
    return !subject.isEmpty() || resourceId.endsWith(PREFIX_SUFFIX);
  }

  boolean isExpired(long nowMillis) {
    return expiresAtMillis != NO_EXPIRY && nowMillis >= expiresAtMillis;
  }
}
