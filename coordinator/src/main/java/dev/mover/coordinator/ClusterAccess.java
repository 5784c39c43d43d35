package dev.mover.coordinator;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ResourceRecord;
import java.io.IOException;
import java.util.function.Consumer;

/** A coordinator's clients of the other nodes. */
record ClusterAccess(
    DirectoryClient directory, Topology topology, StorageClient storage, StepExecutor executor) {
  private static final int PAGE_SIZE = 5_000;

  WorkOwnership getOwnership(String nodeId) {
    return new WorkOwnership(nodeId, topology.getClusterView().getCoordinatorsList());
  }

  /** Returns the rejection of {@code command}, which is empty if it was accepted. */
  String executeRepair(DirectoryCommand.Builder command) throws IOException {
    return directory.execute(command.setActor("sweep").build()).getRejection();
  }

  void forEachResource(DirectoryQuery.Builder query, Consumer<ResourceRecord> consumer)
      throws IOException {
    forEachPage(query, page -> page.getResourcesList().forEach(consumer));
  }

  void forEachPage(DirectoryQuery.Builder query, Consumer<DirectoryPage> consumer)
      throws IOException {
    directory.forEachPage(query.setLimit(PAGE_SIZE).build(), consumer::accept);
  }
}
