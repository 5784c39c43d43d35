package dev.mover.gateway;

import dev.mover.directory.DirectoryCache;
import dev.mover.gateway.auth.Catalog;
import dev.mover.gateway.routing.RouteTable;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import java.io.IOException;
import java.util.Optional;

/** Presents the directory's cache through the interfaces that routing and authentication use. */
record CachedDirectory(DirectoryCache cache) implements Catalog, RouteTable {
  @Override
  public boolean isLoaded() {
    return cache.isLoaded();
  }

  @Override
  public Optional<String> findDirectoryLoss() {
    return cache.findDirectoryLoss();
  }

  @Override
  public boolean isRevoked(String tokenId) {
    return cache.isRevoked(tokenId);
  }

  @Override
  public Optional<ResourceRoute> findById(String resourceId) throws IOException {
    return cache.findById(resourceId);
  }

  @Override
  public Optional<ResourceRoute> findByName(String name) throws IOException {
    return cache.findByName(name);
  }

  @Override
  public Optional<ResourceRoute> findCachedByName(String name) {
    return cache.findCachedByName(name);
  }

  @Override
  public Optional<ResourceRoute> refreshByName(String name) throws IOException {
    return cache.refreshByName(name);
  }

  @Override
  public Optional<Route> findRoute(String resourceId) throws IOException {
    return cache.findById(resourceId).map(ResourceRoute::getRoute);
  }

  @Override
  public Optional<Route> findCachedRoute(String resourceId) {
    return cache.findCachedById(resourceId).map(ResourceRoute::getRoute);
  }

  @Override
  public void advanceRoute(String resourceId, Route route) {
    cache.advanceRoute(resourceId, route);
  }
}
