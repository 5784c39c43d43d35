package dev.mover.coordinator;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.PlacementRules;
import dev.mover.protocol.plan.ForkProcedure;
import dev.mover.protocol.plan.Reply;
import dev.mover.protocol.plan.Step;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ForkProcedure}, on a virtual thread, for each unfinished fork that this coordinator
 * owns. Thread-safe.
 */
final class ForkDispatcher implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ForkDispatcher.class);
  private static final int MAX_RUNNING_COUNT = 128;
  private static final long MIN_RETRY_DELAY_MILLIS = 2;
  private static final long MAX_RETRY_DELAY_MILLIS = 1_000;

  private final ClusterAccess cluster;
  private final Duration stallTimeout;
  private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT, /* fair= */ true);
  private final Set<String> startedIds = ConcurrentHashMap.newKeySet();
  private volatile Set<String> ownedIds = Set.of();
  private volatile boolean isClosed;

  ForkDispatcher(ClusterAccess cluster, Duration stallTimeout) {
    this.cluster = cluster;
    this.stallTimeout = stallTimeout;
  }

  /** One caller at a time. */
  void dispatchForks(WorkOwnership ownership) throws IOException {
    List<ResourceRecord> forks = new ArrayList<>();
    if (cluster.isDirectoryUpgraded()) {
      cluster.forEachResource(
          DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.FORKING), forks::add);
    }
    forks.removeIf(fork -> !ownership.ownsKey(fork.getId(), fork.getRoute().getNamespace()));
    ownedIds = forks.stream().map(ResourceRecord::getId).collect(Collectors.toSet());
    for (ResourceRecord fork : forks) {
      if (startedIds.add(fork.getId())) {
        Thread.ofVirtual().name("fork-" + fork.getId()).start(() -> runFork(fork));
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** The next dispatch starts the fork again if the directory does not answer. */
  private void runFork(ResourceRecord fork) {
    permits.acquireUninterruptibly();
    try {
      runProcedure(fork, new ForkProcedure(fork, stallTimeout));
    } catch (IOException e) {
      LOG.info("resource={} waits for the directory: {}", fork.getName(), e.getMessage());
    } finally {
      permits.release();
      startedIds.remove(fork.getId());
    }
  }

  private void runProcedure(ResourceRecord fork, ForkProcedure procedure) throws IOException {
    Stopwatch clock = Stopwatch.createStarted();
    long delayMillis = 0;
    procedure.acceptSource(readSource(fork));
    for (Optional<Step> step = procedure.planNext();
        step.isPresent() && !isClosed && ownedIds.contains(fork.getId());
        step = procedure.planNext()) {
      Reply reply = cluster.executor().executeStep(step.get(), procedure::createRoundRequest);
      procedure.acceptReply(reply, clock.elapsed().toMillis());
      // The cached rules may be older than the reservation, so the directory confirms them.
      if (isForbidden(fork, cluster.topology().getNamespaces())
          && isForbidden(fork, cluster.directory().getClusterView().getNamespacesList())) {
        procedure.requestAbort("a placement rule forbids its namespace");
      }
      if (procedure.getFailure().isEmpty()) {
        delayMillis = 0;
        continue;
      }
      long previousMillis = delayMillis;
      delayMillis = Math.clamp(delayMillis * 2, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
      if (previousMillis < delayMillis && delayMillis == MAX_RETRY_DELAY_MILLIS) {
        LOG.info("resource={} is retrying its copy: {}", fork.getName(), procedure.getFailure());
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
      procedure.acceptSource(readSource(fork));
    }
  }

  private static boolean isForbidden(ResourceRecord fork, List<NamespaceStatus> namespaces) {
    return namespaces.stream()
        .map(NamespaceStatus::getRecord)
        .filter(namespace -> namespace.getName().equals(fork.getRoute().getNamespace()))
        .anyMatch(namespace -> !PlacementRules.permitsName(namespace, fork.getName()));
  }

  private ResourceRecord readSource(ResourceRecord fork) throws IOException {
    return cluster.readResources(List.of(fork.getFork().getSourceId())).getFirst();
  }
}
