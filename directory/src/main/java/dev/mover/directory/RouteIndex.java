package dev.mover.directory;

import dev.mover.directory.PackedRoutes.CachedRoute;
import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.Optional;

/**
 * The routes that a gateway knows, by id and by name. Thread-safe.
 *
 * <p>The change stream, lookups and forwarding tombstones update it in any order, so updates are
 * merged: a resource's epoch never decreases, a name never returns to an earlier owner, and a route
 * is removed only when the directory says that its resource is purged, never because it is absent.
 *
 * <p>The exception is a recovery or a rebuild of the directory. Its routes replace the earlier
 * ones, some of which may lead to copies that are lost.
 */
@SuppressWarnings("UndefinedEquals") // The strategies of the sets compare array contents.
final class RouteIndex {
  private final ObjectOpenCustomHashSet<byte[]> entriesById =
      new ObjectOpenCustomHashSet<>(new PackedRoutes.IdStrategy());
  private final ObjectOpenCustomHashSet<byte[]> entriesByName =
      new ObjectOpenCustomHashSet<>(new PackedRoutes.NameStrategy());

  /** Revisions are comparable only within one generation. */
  private int generation;

  private ChangePosition generationStart = ChangePosition.getDefaultInstance();
  private long lastRemovalRevision;

  /** Whether the routes of earlier generations are valid only until this one has been loaded. */
  private boolean isRecoveredGeneration;

  Optional<ResourceRoute> findByName(String name) {
    return PackedRoutes.createNameKey(name)
        .flatMap(key -> findEntry(entriesByName, key))
        .map(CachedRoute::route);
  }

  Optional<ResourceRoute> findById(String id) {
    return findCachedRoute(id).map(CachedRoute::route);
  }

  synchronized int getSize() {
    return entriesById.size();
  }

  /** Avoids rehashing, which blocks readers, while {@code routeCount} routes are loaded. */
  synchronized void ensureCapacity(int routeCount) {
    entriesById.ensureCapacity(routeCount);
    entriesByName.ensureCapacity(routeCount);
  }

  /**
   * Declares that later revisions belong to a new history of the directory. Keeps every route.
   *
   * <p>A recovery keeps the directory id. A directory with another id overrides no route unless it
   * was rebuilt from the namespaces: it may have been erased, and have yet to notice.
   */
  synchronized void beginGeneration(ChangePosition start) {
    isRecoveredGeneration =
        start.getHasReadNamespaces()
            || start.getDirectoryId().equals(generationStart.getDirectoryId());
    generation++;
    generationStart = start;
    lastRemovalRevision = 0;
  }

  /**
   * Removes the routes that a recovered directory lacks, and returns their count. The thread that
   * begins generations calls this after a full load. Decodes the entries without blocking readers.
   */
  int removeUnconfirmedRoutes() {
    byte[][] entries;
    int loadedGeneration;
    synchronized (this) {
      if (!isRecoveredGeneration) {
        return 0;
      }
      entries = entriesById.toArray(new byte[0][]);
      loadedGeneration = generation;
    }
    int removedCount = 0;
    for (byte[] entry : entries) {
      if (PackedRoutes.decode(entry).generation() < loadedGeneration
          && removeIfUnconfirmed(entry)) {
        removedCount++;
      }
    }
    return removedCount;
  }

  /** Merges a route from the change stream or a full load, which one thread reads in order. */
  synchronized void applyChange(ResourceRoute route) {
    if (!route.getRemoved()) {
      mergeRoute(route);
      return;
    }
    lastRemovalRevision = Math.max(lastRemovalRevision, route.getRevision());
    byte[] entry = entriesById.get(PackedRoutes.encode(new CachedRoute(route, generation)));
    if (entry != null) {
      removeEntry(entry);
    }
  }

  /**
   * Merges a LIVE route that was read at {@code position}, unless it may have been removed since.
   *
   * @return the merged route, or if it was not merged, {@code route} at the highest known epoch
   */
  synchronized ResourceRoute applyLookup(ResourceRoute route, ChangePosition position) {
    if (isSameHistory(position, generationStart) && position.getRevision() >= lastRemovalRevision) {
      mergeRoute(route);
      return findById(route.getId()).orElse(route);
    }
    return findById(route.getId())
        .map(ResourceRoute::getRoute)
        .filter(known -> known.getEpoch() > route.getRoute().getEpoch())
        .map(known -> route.toBuilder().setRoute(known).build())
        .orElse(route);
  }

  /** A leader before 0.3.0 reports no history id. */
  static boolean isSameHistory(ChangePosition first, ChangePosition second) {
    return first.getDirectoryId().equals(second.getDirectoryId())
        && (first.getHistoryId() == second.getHistoryId()
            || first.getHistoryId() == 0
            || second.getHistoryId() == 0);
  }

  synchronized void advanceRoute(String id, Route successor) {
    findCachedRoute(id)
        .filter(known -> known.route().getRoute().getEpoch() < successor.getEpoch())
        .ifPresent(
            known ->
                putRoute(
                    new CachedRoute(
                        known.route().toBuilder().setRoute(successor).build(),
                        known.generation())));
  }

  private void mergeRoute(ResourceRoute route) {
    CachedRoute known = findCachedRoute(route.getId()).orElse(null);
    ResourceRoute merged = route;
    if (known != null && !isUnconfirmed(known)) {
      boolean isOutdated =
          known.generation() == generation && known.route().getRevision() > route.getRevision();
      Route knownRoute = known.route().getRoute();
      merged =
          (isOutdated ? known.route() : route)
              .toBuilder()
                  .setRoute(
                      knownRoute.getEpoch() > route.getRoute().getEpoch()
                          ? knownRoute
                          : route.getRoute())
                  .build();
    }
    putRoute(new CachedRoute(merged, generation));
  }

  private boolean isUnconfirmed(CachedRoute cached) {
    return isRecoveredGeneration && cached.generation() < generation;
  }

  /** A lookup may have replaced the entry with the id of {@code key} since the caller read it. */
  private synchronized boolean removeIfUnconfirmed(byte[] key) {
    byte[] entry = entriesById.get(key);
    if (entry == null || !isUnconfirmed(PackedRoutes.decode(entry))) {
      return false;
    }
    removeEntry(entry);
    return true;
  }

  private void removeEntry(byte[] entry) {
    entriesById.remove(entry);
    releaseName(entry);
  }

  /** Removes the name of {@code entry}, unless another resource owns it. */
  private void releaseName(byte[] entry) {
    if (entriesById.strategy().equals(entry, entriesByName.get(entry))) {
      entriesByName.remove(entry);
    }
  }

  private void putRoute(CachedRoute cached) {
    byte[] entry = PackedRoutes.encode(cached);
    if (!entriesById.add(entry)) {
      releaseName(entriesById.get(entry));
      replaceEntry(entriesById, entry);
    }
    if (!entriesByName.add(entry)
        && ownsName(cached, PackedRoutes.decode(entriesByName.get(entry)))) {
      replaceEntry(entriesByName, entry);
    }
  }

  /** Every revision of a name's owner is higher than every revision of its previous owners. */
  private static boolean ownsName(CachedRoute candidate, CachedRoute owner) {
    if (candidate.route().getId().equals(owner.route().getId())) {
      return true;
    }
    return candidate.generation() == owner.generation()
        ? candidate.route().getRevision() > owner.route().getRevision()
        : candidate.generation() > owner.generation();
  }

  private Optional<CachedRoute> findCachedRoute(String id) {
    return PackedRoutes.createIdKey(id).flatMap(key -> findEntry(entriesById, key));
  }

  private Optional<CachedRoute> findEntry(ObjectOpenCustomHashSet<byte[]> entries, byte[] key) {
    byte[] entry;
    synchronized (this) {
      entry = entries.get(key);
    }
    return Optional.ofNullable(entry).map(PackedRoutes::decode);
  }

  private static void replaceEntry(ObjectOpenCustomHashSet<byte[]> entries, byte[] entry) {
    entries.remove(entry);
    entries.add(entry);
  }
}
