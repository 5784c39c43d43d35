package dev.mover.directory;

import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.directory.Redundancy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Rejects the commands that would place a copy in a namespace with fewer replicas than configured.
 * The counts come from heartbeats, so the leader decides before the entry is appended.
 */
record RedundancyCheck(DirectoryStore store, HeartbeatRegistry heartbeats) {
  /** Commits a batch and returns one result for each command. */
  @FunctionalInterface
  interface BatchExecutor {
    DirectoryResults executeBatch(DirectoryBatch batch) throws IOException;
  }

  /** Passes the other commands to {@code executor}, and returns the results of all in order. */
  DirectoryResults executePermitted(DirectoryBatch batch, BatchExecutor executor)
      throws IOException {
    List<Optional<String>> rejections = new ArrayList<>();
    DirectoryBatch.Builder permitted = DirectoryBatch.newBuilder();
    for (DirectoryCommand command : batch.getCommandsList()) {
      rejections.add(findRejection(command));
      if (rejections.getLast().isEmpty()) {
        permitted.addCommands(command);
      }
    }
    // Also without commands, since only the leader may answer.
    Iterator<DirectoryResult> executed =
        executor.executeBatch(permitted.build()).getResultsList().iterator();
    DirectoryResults.Builder results = DirectoryResults.newBuilder();
    for (Optional<String> rejection : rejections) {
      results.addResults(
          rejection
              .map(reason -> DirectoryResult.newBuilder().setRejection(reason).build())
              .orElseGet(executed::next));
    }
    return results.build();
  }

  private Optional<String> findRejection(DirectoryCommand command) throws IOException {
    for (String name : listDestinations(command)) {
      Optional<String> shortage =
          store
              .read(state -> state.findNamespace(name))
              .map(namespace -> Redundancy.ofNamespace(heartbeats.getStatus(namespace)))
              .filter(redundancy -> !redundancy.isFull())
              .map(redundancy -> redundancy.describeShortage(name));
      if (shortage.isPresent() && !isRepeated(command)) {
        return shortage;
      }
    }
    return Optional.empty();
  }

  /** A repeat of an accepted command must be accepted. */
  private boolean isRepeated(DirectoryCommand command) throws IOException {
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
    if (command.hasReserveName()) {
      query.getResourceIdsBuilder().addIds(command.getReserveName().getResourceId());
    } else if (command.hasBeginMove()) {
      query.getMoveIdsBuilder().addIds(command.getBeginMove().getMoveId());
    } else {
      return false;
    }
    DirectoryPage page = store.read(state -> state.query(query.build()));
    return page.getResourcesCount() + page.getMovesCount() > 0;
  }

  private static List<String> listDestinations(DirectoryCommand command) {
    if (command.hasReserveName()) {
      return List.of(command.getReserveName().getNamespace());
    }
    if (command.hasBeginMove()) {
      return List.of(command.getBeginMove().getDestination());
    }
    return command.hasStartDrain()
        ? command.getStartDrain().getDestinationsList()
        : command.getUpdateDrain().getDestinationsList();
  }
}
