package dev.mover.coordinator;

import com.google.common.collect.Lists;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.Resources;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A coordinator's clients of the other nodes. */
record ClusterAccess(
    DirectoryClient directory, Topology topology, StorageClient storage, StepExecutor executor) {
  private static final int PAGE_SIZE = 5_000;

  boolean isDirectoryUpgraded() {
    return topology.getClusterView().getDirectoryFeatureLevel() >= FeatureLevel.RELEASE_0_4;
  }

  WorkOwnership getOwnership(String nodeId) {
    return new WorkOwnership(nodeId, topology.getClusterView().getCoordinatorsList());
  }

  /** Returns the rejection of {@code command}, which is empty if it was accepted. */
  String executeRepair(DirectoryCommand.Builder command) throws IOException {
    return directory.execute(command.setActor("sweep").build()).getRejection();
  }

  /** Returns a record for each of {@code ids}, in order. That of an unknown id has only the id. */
  List<ResourceRecord> readResources(List<String> ids) throws IOException {
    Map<String, ResourceRecord> resources = new HashMap<>();
    for (List<String> page : Lists.partition(ids, PAGE_SIZE)) {
      forEachResource(
          DirectoryQuery.newBuilder()
              .setResourceIds(DirectoryQuery.Ids.newBuilder().addAllIds(page)),
          resource -> resources.put(resource.getId(), resource));
    }
    return ids.stream()
        .map(
            id -> resources.computeIfAbsent(id, _ -> ResourceRecord.newBuilder().setId(id).build()))
        .toList();
  }

  /**
   * Returns the move that left the latest old copy of each of {@code resources}, by resource id.
   */
  Map<String, MoveRecord> readLatestMoves(Collection<ResourceRecord> resources) throws IOException {
    List<String> ids =
        resources.stream()
            .flatMap(resource -> Resources.listOldCopies(resource, _ -> true).stream().limit(1))
            .map(CopyLocation::getMoveId)
            .toList();
    Map<String, MoveRecord> moves = new HashMap<>();
    for (List<String> page : Lists.partition(ids, PAGE_SIZE)) {
      forEachPage(
          DirectoryQuery.newBuilder().setMoveIds(DirectoryQuery.Ids.newBuilder().addAllIds(page)),
          result -> result.getMovesList().forEach(move -> moves.put(move.getResourceId(), move)));
    }
    return moves;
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
