package dev.mover.gateway.routing;

import dev.mover.protocol.Route;
import java.io.IOException;
import java.util.Optional;

/** The gateway's cache of routes. A route may be stale, but its copy has been activated. */
public interface RouteTable {
  Optional<Route> findRoute(String resourceId) throws IOException;

  /** Like {@link #findRoute}, but never blocks. */
  Optional<Route> findCachedRoute(String resourceId);

  /** Records {@code route} unless a higher epoch is known. */
  void advanceRoute(String resourceId, Route route);
}
