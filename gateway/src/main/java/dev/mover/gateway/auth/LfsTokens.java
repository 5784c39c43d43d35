package dev.mover.gateway.auth;

import java.time.Duration;
import java.time.InstantSource;

/** Issues the short-lived tokens that Git LFS sends with its later requests. */
public record LfsTokens(Tokens tokens, InstantSource clock) {
  /** {@code authorization} is the value of an Authorization header. */
  public record Grant(String authorization, long expiresInSeconds) {}

  /**
   * Returns a token that permits no more than {@code client} and ends no later. It has the client's
   * token id, so it shares the client's limits and its revocation.
   *
   * @param scope included in the client's scope
   * @param repositoryId a repository that the client covers
   */
  public Grant issueToken(Claims client, Scope scope, String repositoryId, Duration lifetime) {
    long nowMillis = clock.millis();
    long expiryMillis = nowMillis + lifetime.toMillis();
    Claims claims =
        new Claims(
            client.tokenId(),
            scope,
            // A token for the id would still cover a repository that is renamed out of the prefix.
            client.resourceId().endsWith(Claims.PREFIX_SUFFIX) ? client.resourceId() : repositoryId,
            client.isExpired(expiryMillis) ? client.expiresAtMillis() : expiryMillis,
            0,
            client.issuerIds(),
            client.subject());
    return new Grant(
        "Bearer " + tokens.encodeToken(claims),
        Math.ceilDiv(claims.expiresAtMillis() - nowMillis, 1000));
  }
}
