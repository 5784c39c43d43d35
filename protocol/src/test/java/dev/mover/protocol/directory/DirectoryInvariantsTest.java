package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.DirectoryScript.abortCreate;
import static dev.mover.protocol.directory.DirectoryScript.abortMove;
import static dev.mover.protocol.directory.DirectoryScript.beginDrainMove;
import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.cancelMove;
import static dev.mover.protocol.directory.DirectoryScript.commitCreate;
import static dev.mover.protocol.directory.DirectoryScript.commitMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.recordDeleted;
import static dev.mover.protocol.directory.DirectoryScript.recordDiverged;
import static dev.mover.protocol.directory.DirectoryScript.recordPurged;
import static dev.mover.protocol.directory.DirectoryScript.recordRetired;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static dev.mover.protocol.directory.DirectoryScript.setNamespaceState;
import static dev.mover.protocol.directory.DirectoryScript.startDrain;
import static dev.mover.protocol.directory.DirectoryScript.updateDrain;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.UpdateDrain;
import dev.mover.protocol.DrainFailure;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.directory.KeyValueStore.KeyValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Applies random commands and delayed duplicates, and recomputes derived state after each. */
class DirectoryInvariantsTest {
  private static final int COMMAND_COUNT = 400;
  private static final int RESOURCE_COUNT = 12;

  private final DirectoryScript directory = new DirectoryScript();
  private final DirectoryTables tables = new DirectoryTables(directory.store, Long.MAX_VALUE);
  private final Map<String, Long> routeEpochs = new HashMap<>();

  @Property(tries = 150, seed = "1")
  void invariantsHoldForAnyCommandOrder(@ForAll long seed) {
    Random random = new Random(seed);
    List<DirectoryCommand.Builder> accepted = new ArrayList<>();
    for (int index = 0; index < COMMAND_COUNT; index++) {
      DirectoryCommand.Builder command = generateCommand(random, "id-" + index);
      if (DirectoryCommands.needsRequestId(command.build())) {
        command.setRequestId("request-" + index);
      }
      List<KeyValue> before = dumpRecords();
      if (directory.state.apply(command.build()).getRejection().isEmpty()) {
        accepted.add(command);
      } else {
        assertThat(dumpRecords()).isEqualTo(before);
      }
      checkResources();
      tables.namespaces.listAll("").forEach(this::checkNamespace);
      tables.drains.listAll("").forEach(this::checkDrain);
      if (!accepted.isEmpty()) {
        before = dumpRecords();
        directory.state.apply(accepted.get(random.nextInt(accepted.size())).build());
        assertThat(dumpRecords()).isEqualTo(before);
      }
    }
  }

  private DirectoryCommand.Builder generateCommand(Random random, String newId) {
    String id = formatId(random.nextInt(RESOURCE_COUNT));
    String namespace = "ns-" + random.nextInt(1, 4);
    ResourceRecord resource = tables.resources.find(id).orElse(ResourceRecord.getDefaultInstance());
    long epoch = 1 + random.nextLong(resource.getLastEpoch() + 1);
    List<String> moveIds = tables.moveIndex.listAll(IndexKeys.UNFINISHED_MOVES);
    String moveId = moveIds.isEmpty() ? "unknown" : moveIds.get(random.nextInt(moveIds.size()));
    String drainId =
        tables.drains.find(resource.getRoute().getNamespace()).map(DrainRecord::getId).orElse("");
    return switch (random.nextInt(23)) {
      case 0, 1, 2 -> reserveName(id, "name-" + random.nextInt(RESOURCE_COUNT), namespace);
      case 3, 4, 5 -> commitCreate(id);
      case 6 -> random.nextBoolean() ? abortCreate(id) : recordPurged(id, epoch);
      case 7 -> beginMove(newId, id, namespace);
      case 8, 9, 10, 11 -> beginDrainMove(drainId, newId, id, namespace);
      case 12 -> commitMove(moveId);
      case 13 -> recordRetired(moveId);
      case 14 -> abortMove(moveId, random.nextBoolean());
      case 15 -> cancelMove(moveId);
      case 16, 17 -> recordDeleted(id, epoch);
      case 18 -> recordDiverged(id, epoch);
      case 19 ->
          random.nextBoolean()
              ? startDrain(newId, namespace, 2)
              : startDrain(newId, resource.getRoute().getNamespace(), 2, id, formatId(0));
      case 20 -> updateDrain(namespace, UpdateDrain.Action.forNumber(random.nextInt(4)));
      default ->
          setNamespaceState(
              namespace,
              random.nextInt(8) == 0 ? NamespaceRecord.State.REMOVED : NamespaceRecord.State.OPEN);
    };
  }

  private void checkResources() {
    List<String> expectedIndexValues = new ArrayList<>();
    for (ResourceRecord resource : tables.resources.listAll("")) {
      assertThat(tables.findResourceByName(resource.getName()).equals(Optional.of(resource)))
          .as("a resource holds its name exactly while it has a copy")
          .isEqualTo(resource.getCopiesCount() > 0);
      assertThat(resource.getRoute().getEpoch())
          .isGreaterThanOrEqualTo(routeEpochs.getOrDefault(resource.getId(), 1L));
      routeEpochs.put(resource.getId(), resource.getRoute().getEpoch());
      assertThat(
              countMoves(
                  move -> Moves.isOpen(move) && move.getResourceId().equals(resource.getId())))
          .isEqualTo(resource.getOpenMoveId().isEmpty() ? 0 : 1);
      expectedIndexValues.addAll(
          Collections.nCopies(IndexKeys.listKeys(resource).size(), resource.getId()));
    }
    assertThat(tables.resourceIndex.listAll("").stream().sorted().toList())
        .isEqualTo(expectedIndexValues);
  }

  private void checkNamespace(NamespaceRecord namespace) {
    String name = namespace.getName();
    assertThat(namespace.getCopyCount()).isEqualTo(countCopies(name, _ -> true));
    assertThat(namespace.getResourceCount())
        .isEqualTo(countCopies(name, copy -> copy.getRole() == CopyLocation.Role.CURRENT));
    assertThat(namespace.getInboundMoveCount())
        .isEqualTo(countCopies(name, copy -> copy.getRole() == CopyLocation.Role.STAGING));
    if (namespace.getState() == NamespaceRecord.State.REMOVED) {
      assertThat(namespace.getCopyCount()).isZero();
    }
  }

  private void checkDrain(DrainRecord drain) {
    String namespace = drain.getNamespace();
    String prefix = Table.joinKey(namespace, "");
    assertThat(drain.getActiveCount())
        .isEqualTo(countMoves(move -> move.getDrainId().equals(drain.getId())))
        .isLessThanOrEqualTo(drain.getConcurrency());
    assertThat(drain.getFailedCount())
        .isEqualTo(
            tables.drainFailures.listAll(prefix).stream()
                .filter(DrainFailure::getPermanent)
                .count())
        .isLessThanOrEqualTo(drain.getRemainingCount());
    if (drain.getPartial()) {
      assertThat(drain.getRemainingCount()).isEqualTo(tables.drainTargets.listAll(prefix).size());
    } else if (drain.getState() != DrainRecord.State.COMPLETED) {
      assertThat(drain.getRemainingCount())
          .isEqualTo(
              countCopies(namespace, copy -> !Resources.isLeftover(copy))
                  + countMoves(
                      move ->
                          move.getCommitted()
                              && move.getSource().getNamespace().equals(namespace)));
    }
    if (Drains.isUnfinished(drain)) {
      assertThat(drain.getActiveCount() + drain.getRemainingCount())
          .isGreaterThan(drain.getFailedCount());
    }
  }

  private long countCopies(String namespace, Predicate<CopyLocation> filter) {
    return tables.resources.listAll("").stream()
        .flatMap(resource -> resource.getCopiesList().stream())
        .filter(copy -> copy.getRoute().getNamespace().equals(namespace))
        .filter(filter)
        .count();
  }

  /** Counts unfinished moves only. */
  private long countMoves(Predicate<MoveRecord> filter) {
    return tables.moves.listAll("").stream().filter(Moves::isUnfinished).filter(filter).count();
  }

  private List<KeyValue> dumpRecords() {
    return directory.dumpState().stream()
        .filter(entry -> !entry.key().startsWith("receipt:"))
        .toList();
  }
}
