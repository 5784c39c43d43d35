package dev.mover.gateway.auth;

import dev.mover.protocol.ResourceRoute;
import java.io.IOException;
import java.util.Optional;

/** The gateway's cache of the directory's names and revocations. A miss asks the directory. */
public interface Catalog {
  /** Returns whether the revocations have been loaded; no token is accepted before that. */
  boolean isLoaded();

  /** Returns the message for operators if the directory has lost its state. */
  Optional<String> findDirectoryLoss();

  boolean isRevoked(String tokenId);

  Optional<ResourceRoute> findById(String resourceId) throws IOException;

  Optional<ResourceRoute> findByName(String name) throws IOException;

  /** Never blocks: a miss returns empty. */
  Optional<ResourceRoute> findCachedByName(String name);

  /** Bypasses the cache and updates it. */
  Optional<ResourceRoute> refreshByName(String name) throws IOException;
}
