package dev.mover.gateway.ssh;

import dev.mover.directory.DirectoryCache;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.SshKey;
import dev.mover.rpc.RpcException;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents users' SSH keys as tokens without an expiry, so both are limited and revoked alike. */
public final class UserKeys {
  private static final Logger LOGGER = LoggerFactory.getLogger(UserKeys.class);

  /** A lookup blocks an I/O thread, and anybody can cause one. */
  static final int MAX_LOOKUP_COUNT = 2;

  private final DirectoryCache cache;
  private final Authenticator authenticator;
  private final Semaphore lookups = new Semaphore(MAX_LOOKUP_COUNT);

  public UserKeys(DirectoryCache cache, Authenticator authenticator) {
    this.cache = cache;
    this.authenticator = authenticator;
  }

  /** Returns the claims of a key, even of a removed one. */
  Optional<Claims> findClaims(String fingerprint) {
    return cache.findCachedSshKey(fingerprint).map(UserKeys::createClaims);
  }

  /** Asks the directory before it refuses, so a key works on every gateway once it is added. */
  boolean acceptsKey(String fingerprint) throws HttpError {
    authenticator.checkLoaded();
    if (!isActive(fingerprint) && lookups.tryAcquire()) {
      try {
        cache.refreshSshKey(fingerprint);
      } catch (RpcException e) {
        LOGGER.debug("Cannot look up the SSH key {}: {}", fingerprint, e.getMessage());
      } finally {
        lookups.release();
      }
    }
    return isActive(fingerprint);
  }

  private boolean isActive(String fingerprint) {
    Claims claims = findClaims(fingerprint).orElse(null);
    if (claims == null) {
      return false;
    }
    try {
      authenticator.checkValid(claims);
      return true;
    } catch (HttpError _) {
      return false;
    }
  }

  private static Claims createClaims(SshKey key) {
    return new Claims(
        key.getId(),
        key.getCanWrite() ? Scope.WRITE : Scope.READ,
        key.getResourceId(),
        Claims.NO_EXPIRY,
        /* attachment= */ 0,
        key.getIssuerIdsList(),
        key.getSubject());
  }
}
