package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.PurgeRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.Resources;
import dev.mover.rpc.service.CoordinatorMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the temporary snapshots whose lease has expired. Such a volume is read-only, so an early
 * expiry fails its export and loses no write. Several gateways may run this at once.
 */
public record ExpiredForkPurger(
    DirectoryClient directory, Topology topology, Router router, Coordinators coordinators) {
  private static final Logger LOG = LoggerFactory.getLogger(ExpiredForkPurger.class);
  private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Called periodically. A fork stays listed until it is purged, so the next call repeats a
   * failure.
   */
  public void purgeExpiredForks() throws IOException {
    List<ResourceRecord> forks = new ArrayList<>();
    if (topology.getClusterView().getDirectoryFeatureLevel() >= FeatureLevel.RELEASE_0_4) {
      directory.forEachPage(
          DirectoryQuery.newBuilder().setResourceSubset(DirectoryQuery.Subset.TEMPORARY).build(),
          page -> forks.addAll(page.getResourcesList()));
    }
    forks.removeIf(fork -> fork.getFork().getExpiresAtMillis() > System.currentTimeMillis());
    for (ResourceRecord fork : forks) {
      try {
        if (!fork.getClosed()) {
          closeFork(fork);
        }
        var _ =
            coordinators.callAny(
                CoordinatorMethods.PURGE,
                PurgeRequest.newBuilder().setResourceId(fork.getId()).build(),
                PURGE_TIMEOUT);
      } catch (IOException e) {
        LOG.warn("The expired snapshot {} remains: {}", fork.getName(), e.getMessage());
      }
    }
  }

  private void closeFork(ResourceRecord fork) throws IOException {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder().setActor("gateway");
    command.getRecordEventBuilder().setAction("volume.expire").setSubject(fork.getName());
    DirectoryCalls.executeOrThrow(directory, command);
    long version = router.setClosed(Resources.toRoute(fork), true).getVersion();
    command.getSetClosedBuilder().setResourceId(fork.getId()).setClosed(true).setVersion(version);
    DirectoryCalls.executeOrThrow(directory, command);
  }
}
