package dev.mover.directory;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.Route;
import dev.mover.protocol.RouteChanges;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.SshKeySet;
import dev.mover.rpc.RpcException;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.time.Deadline;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's copy of every route, SSH key and token revocation, which follows the directory's
 * change stream. A hit needs no directory, so a running gateway serves through a directory outage.
 * A miss is a linearizable lookup, so a gateway serves while it is still loading. Thread-safe.
 *
 * <p>A cached route may be stale. That is safe, because the namespace checks the epoch of each
 * request and answers with the successor.
 */
public final class DirectoryCache implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryCache.class);

  /** Coalesces the changes of a busy drain into at most 50 calls a second. */
  private static final Duration POLL_DELAY = Duration.ofMillis(20);

  private static final Duration LOSS_POLL_DELAY = Duration.ofMillis(250);

  /** The directory answers a watch within one second. */
  private static final Duration STALENESS_THRESHOLD = Duration.ofMillis(1500);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SSH_KEY_LOOKUP_TIMEOUT = Duration.ofSeconds(1);

  /** Runs once the directory serves, and again after each failure. */
  @FunctionalInterface
  public interface Prerequisite {
    void run() throws IOException;
  }

  private final DirectoryClient directory;
  private final Prerequisite prerequisite;
  private final RouteIndex routes = new RouteIndex();
  private final Set<String> revokedTokenIds = ConcurrentHashMap.newKeySet();
  private final PeriodicTask updateTask;
  private volatile SshKeySet sshKeys = new SshKeySet();
  private volatile boolean loaded;
  private volatile boolean complete;
  private volatile boolean closed;
  private volatile Deadline freshUntil = Deadline.after(Duration.ZERO);
  private volatile @Nullable String directoryLoss;

  // Only the update task uses these two.
  private ChangePosition position = ChangePosition.getDefaultInstance();

  /** The next page of the full load in progress, or null. */
  private @Nullable String loadCursor;

  private DirectoryCache(DirectoryClient directory, Prerequisite prerequisite) {
    this.prerequisite = prerequisite;
    this.directory = directory.withTimeout(CALL_TIMEOUT);
    this.updateTask = PeriodicTask.start("directory-cache", POLL_DELAY, this::update);
  }

  /** Returns without waiting for the directory. */
  public static DirectoryCache start(DirectoryClient directory) {
    return start(directory, () -> {});
  }

  /** Starts a cache that becomes loaded only after {@code prerequisite} has succeeded. */
  public static DirectoryCache start(DirectoryClient directory, Prerequisite prerequisite) {
    return new DirectoryCache(directory, prerequisite);
  }

  /** Returns the LIVE resource with {@code name} in any letter case. Throws only on a miss. */
  public Optional<ResourceRoute> findByName(String name) throws RpcException {
    Optional<ResourceRoute> cached = routes.findByName(name);
    return cached.isPresent() ? cached : refreshByName(name);
  }

  /** Returns the LIVE resource with {@code id}. Throws only on a miss. */
  public Optional<ResourceRoute> findById(String id) throws RpcException {
    Optional<ResourceRoute> cached = routes.findById(id);
    return cached.isPresent() ? cached : refreshById(id);
  }

  /** Like {@link #findById}, but never asks the directory. */
  public Optional<ResourceRoute> findCachedById(String id) {
    return routes.findById(id);
  }

  /** Like {@link #findByName}, but never asks the directory. */
  public Optional<ResourceRoute> findCachedByName(String name) {
    return routes.findByName(name);
  }

  /** Asks the directory, for a caller that suspects that the name has a new owner. */
  public Optional<ResourceRoute> refreshByName(String name) throws RpcException {
    return lookUpRoute(DirectoryQuery.newBuilder().setResourceName(name).build());
  }

  /** Asks the directory even if the route is cached. */
  public Optional<ResourceRoute> refreshById(String id) throws RpcException {
    return lookUpRoute(
        DirectoryQuery.newBuilder()
            .setResourceIds(DirectoryQuery.Ids.newBuilder().addIds(id))
            .build());
  }

  /** Records the successor that a sealed copy named, unless a later epoch is known. */
  public void advanceRoute(String resourceId, Route successor) {
    routes.advanceRoute(resourceId, successor);
  }

  /** The result is meaningful only once {@link #isLoaded} is true. */
  public boolean isRevoked(String tokenId) {
    return revokedTokenIds.contains(tokenId);
  }

  /** Applies a committed revocation without waiting for the change stream. */
  public void addRevocation(String tokenId) {
    revokedTokenIds.add(tokenId);
  }

  /** Returns the latest known record of a key, which may be removed. Never blocks. */
  public Optional<SshKey> findCachedSshKey(String fingerprint) {
    return sshKeys.findKey(fingerprint);
  }

  /** Asks the directory for a key that may be new, unless the directory is known to be late. */
  public void refreshSshKey(String fingerprint) throws RpcException {
    if (loaded && !isStale()) {
      SshKeySet keys = sshKeys;
      directory
          .withTimeout(SSH_KEY_LOOKUP_TIMEOUT)
          .query(DirectoryQuery.newBuilder().setSshKey(fingerprint).build())
          .getSshKeysList()
          .forEach(keys::mergeKey);
    }
  }

  /** Returns whether the revocations are loaded, so that requests can be served. */
  public boolean isLoaded() {
    return loaded;
  }

  /** Returns whether the gateway serves, although the change stream is overdue. */
  boolean isStale() {
    return loaded && freshUntil.isExpired();
  }

  /** Returns the message for operators if the directory has last answered that it is lost. */
  public Optional<String> findDirectoryLoss() {
    return Optional.ofNullable(directoryLoss);
  }

  /** Returns whether every route has been loaded. */
  public boolean isComplete() {
    return complete;
  }

  public int getRouteCount() {
    return routes.getSize();
  }

  @Override
  public void close() {
    closed = true;
    // The task owns no resource, so the caller need not wait for the end of its long poll.
    Thread.startVirtualThread(updateTask::close);
  }

  private Optional<ResourceRoute> lookUpRoute(DirectoryQuery query) throws RpcException {
    DirectoryPage page = directory.query(query);
    Optional<ResourceRoute> found =
        page.getResourcesList().stream()
            .filter(Resources::isLive)
            .map(Resources::toRoute)
            .findFirst();
    return found.map(route -> routes.applyLookup(route, page.getPosition()));
  }

  private void update() throws IOException {
    if (loadCursor == null) {
      followChanges();
    }
    while (loadCursor != null && !closed) {
      loadPage(loadCursor);
    }
  }

  private void followChanges() throws IOException {
    RouteChanges changes = watchRoutes();
    if (changes.getResyncRequired()) {
      beginLoad(changes.getPosition());
    }
    changes.getRevocationsList().forEach(revocation -> addRevocation(revocation.getTokenId()));
    changes.getSshKeysList().forEach(sshKeys::mergeKey);
    changes.getRoutesList().forEach(routes::applyChange);
    position = changes.getPosition();
    freshUntil = Deadline.after(STALENESS_THRESHOLD);
  }

  private RouteChanges watchRoutes() throws RpcException {
    try {
      RouteChanges changes = directory.watchRoutes(position);
      directoryLoss = null;
      return changes;
    } catch (RpcException e) {
      if (e.getStatus() == RpcException.Status.LOST) {
        directoryLoss = e.getMessage();
        Uninterruptibles.sleepUninterruptibly(LOSS_POLL_DELAY);
      }
      throw e;
    }
  }

  /** The pages are read after {@code start}, and the stream supplies every change since then. */
  private void beginLoad(ChangePosition start) throws IOException {
    if (!loaded) {
      prerequisite.run();
    }
    Set<String> recordedIds = readRevokedTokenIds();
    revokedTokenIds.addAll(recordedIds);
    if (!recordedIds.containsAll(revokedTokenIds)) {
      Thread.startVirtualThread(this::resendRevocations);
    }
    ClusterView cluster = directory.getClusterView();
    if (cluster.getDirectoryFeatureLevel() >= FeatureLevel.RELEASE_0_4) {
      // A key that the directory has lost could not be removed, so it is not kept.
      sshKeys = readSshKeys();
    }
    routes.ensureCapacity(
        Ints.saturatedCast(
            cluster.getNamespacesList().stream()
                .mapToLong(status -> status.getRecord().getResourceCount())
                .sum()));
    if (!RouteIndex.isSameHistory(start, position)
        || start.getRevision() < position.getRevision()) {
      if (loaded) {
        LOG.warn(
            "The directory was rebuilt or has lost state: it is {} at revision {}, but was {} at revision {}. Keeping {} cached routes during the reload",
            start.getDirectoryId(),
            start.getRevision(),
            position.getDirectoryId(),
            position.getRevision(),
            routes.getSize());
      }
      routes.beginGeneration(start);
    }
    loadCursor = "";
    loaded = true;
  }

  private SshKeySet readSshKeys() throws IOException {
    SshKeySet keys = new SshKeySet();
    directory.forEachPage(
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.SSH_KEYS).build(),
        page -> page.getSshKeysList().forEach(keys::mergeKey));
    return keys;
  }

  private Set<String> readRevokedTokenIds() throws IOException {
    Set<String> tokenIds = new HashSet<>();
    directory.forEachPage(
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.REVOCATIONS).build(),
        page ->
            page.getRevocationsList().forEach(revocation -> tokenIds.add(revocation.getTokenId())));
    return tokenIds;
  }

  /** The directory may have lost a revocation together with each namespace that had stored it. */
  private void resendRevocations() {
    while (!closed) {
      try {
        Set<String> missingIds =
            Sets.difference(Set.copyOf(revokedTokenIds), readRevokedTokenIds());
        directory.executeAll(missingIds.stream().map(BackupReplicator::createRevocation).toList());
        return;
      } catch (IOException e) {
        LOG.warn("Cannot restore the revocations that the directory lacks: {}", e.getMessage());
        Uninterruptibles.sleepUninterruptibly(CALL_TIMEOUT);
      }
    }
  }

  private void loadPage(String cursor) throws IOException {
    RouteChanges page = directory.listRoutes(cursor);
    if (RouteIndex.isSameHistory(page.getPosition(), position)) {
      page.getRoutesList().forEach(routes::applyChange);
      loadCursor = page.getNextCursor().isEmpty() ? null : page.getNextCursor();
      if (loadCursor == null) {
        int removedCount = routes.removeUnconfirmedRoutes();
        LOG.info(
            "Loaded every route of the directory; removed {} cached routes that it lacks",
            removedCount);
        complete = true;
      }
    }
    // A long load must not delay revocations.
    if (page.getPosition().equals(position)) {
      freshUntil = Deadline.after(STALENESS_THRESHOLD);
    } else {
      followChanges();
    }
  }
}
