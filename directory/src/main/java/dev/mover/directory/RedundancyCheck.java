package dev.mover.directory;

import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DirectoryResults;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.directory.Redundancy;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.service.NamespaceProber;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rejects the commands that would place a copy in a namespace with fewer replicas than configured.
 * The counts come from heartbeats, so the leader decides before the entry is appended. A heartbeat
 * can predate a promotion, so the members themselves confirm a shortage.
 */
record RedundancyCheck(DirectoryStore store, HeartbeatRegistry heartbeats, RpcClient client) {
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
    Map<String, Optional<String>> shortages = new HashMap<>();
    for (DirectoryCommand command : batch.getCommandsList()) {
      rejections.add(findRejection(command, shortages));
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

  /** Returns {@code namespaces}, with the members' current reports for those that are not full. */
  List<NamespaceStatus> confirmShortages(List<NamespaceStatus> namespaces) throws IOException {
    Set<String> names =
        namespaces.stream()
            .filter(status -> !Redundancy.ofNamespace(status).isFull())
            .map(status -> status.getRecord().getName())
            .collect(Collectors.toSet());
    if (names.isEmpty()) {
      return namespaces;
    }
    List<NamespaceStatus> probed =
        NamespaceProber.probeNamespaces(client, namespaces, names::contains);
    // Without any report, a namespace would count as full.
    return IntStream.range(0, probed.size())
        .mapToObj(
            index -> (probed.get(index).getReportsCount() > 0 ? probed : namespaces).get(index))
        .toList();
  }

  private Optional<String> findShortage(String name) throws IOException {
    List<NamespaceStatus> reported =
        store.read(state -> state.findNamespace(name)).map(heartbeats::getStatus).stream().toList();
    return confirmShortages(reported).stream()
        .map(Redundancy::ofNamespace)
        .filter(redundancy -> !redundancy.isFull())
        .map(redundancy -> redundancy.describeShortage(name))
        .findFirst();
  }

  /** {@code shortages} caches the result for each namespace during one batch. */
  private Optional<String> findRejection(
      DirectoryCommand command, Map<String, Optional<String>> shortages) throws IOException {
    for (String name : listDestinations(command)) {
      if (!shortages.containsKey(name)) {
        shortages.put(name, findShortage(name));
      }
      Optional<String> shortage = shortages.getOrDefault(name, Optional.empty());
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
    if (command.hasStartPlan()) {
      return command.getStartPlan().getDrainsList().stream()
          .flatMap(start -> start.getDestinationsList().stream())
          .toList();
    }
    return command.hasStartDrain()
        ? command.getStartDrain().getDestinationsList()
        : command.getUpdateDrain().getDestinationsList();
  }
}
