package dev.mover.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import com.google.common.util.concurrent.Futures;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.namespace.NamespaceStateMachine;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.peer.CheckpointHeader;
import dev.mover.storage.replica.ReplicaLayout;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class CheckpointStoreTest {
  @TempDir Path directory;

  @Test
  void tombstonesAreFoundAfterARestartAndDoNotLengthenTheCheckpoint() throws IOException {
    CheckpointStore store = openStore(directory);
    List<CopyRecord> tombstones =
        IntStream.range(0, 5000).mapToObj(index -> createRecord(index, CopyState.DELETED)).toList();
    store.getTombstones().addTombstones(tombstones);
    store.saveCheckpoint(createCheckpoint());

    TombstoneStore reopened = openStore(directory).getTombstones();

    assertThat(tombstones)
        .allMatch(record -> reopened.findTombstone(record.getId()).equals(Optional.of(record)));
    assertThat(reopened.findTombstone(createRecord(5000, CopyState.DELETED).getId())).isEmpty();
    assertThat(Files.size(directory.resolve("checkpoint"))).isLessThan(100);
    assertThat(reopened.listTombstones(_ -> true)).isEqualTo(tombstones);
    assertThat(reopened.listTombstones(tombstones.get(3000)::equals))
        .isEqualTo(tombstones.subList(3000, 3001));
  }

  @Test
  void laterRecordOfACopyReplacesTheEarlierOne() throws IOException {
    CopyRecord first = createRecord(1, CopyState.DELETED);
    CopyRecord second = first.toBuilder().setAbortedEpoch(9).build();
    TombstoneStore tombstones = openStore(directory).getTombstones();
    for (CopyRecord record : List.of(first, second, second)) {
      tombstones.addTombstones(List.of(record));
    }

    assertThat(openStore(directory).getTombstones().findTombstone(first.getId())).contains(second);
    assertThat(tombstones.getExtent().entryCount()).isEqualTo(2);
  }

  @Test
  void tornEndIsDroppedAndDamageBeforeTheCheckpointLeavesTheStoreIncomplete() throws IOException {
    CheckpointStore store = openStore(directory);
    CopyRecord required = createRecord(1, CopyState.DELETED);
    CopyRecord torn = createRecord(2, CopyState.DELETED);
    store.getTombstones().addTombstones(List.of(required));
    store.saveCheckpoint(createCheckpoint());
    long requiredBytes = store.getTombstones().getExtent().sizeBytes();
    store.getTombstones().addTombstones(List.of(torn));
    Path file = directory.resolve("tombstones");
    byte[] bytes = Files.readAllBytes(file);

    for (int length = 0; length < bytes.length; length++) {
      Files.deleteIfExists(directory.resolve("tombstones.damaged"));
      Files.write(file, Arrays.copyOf(bytes, length));
      if (length < requiredBytes) {
        assertThat(openStore(directory).getTombstones().isComplete()).isFalse();
      } else {
        assertThat(openStore(directory).getTombstones().listTombstones(_ -> true))
            .containsExactly(required);
      }
    }
    bytes[20] ^= 1;
    Files.write(file, bytes);
    assertThat(openStore(directory).getTombstones().isComplete()).isFalse();
    assertThat(directory.resolve("tombstones.damaged")).hasBinaryContent(bytes);
  }

  @Test
  @Timeout(300)
  void incompleteStoreAnswersOnlyAfterItHasTheTombstonesOfAPeer(@TempDir Path peerDirectory)
      throws IOException {
    CopyRecord lost = createRecord(1, CopyState.DELETED);
    CopyRecord unapplied = createRecord(2, CopyState.DELETED);
    CheckpointStore peer = openStore(peerDirectory);
    peer.getTombstones().addTombstones(List.of(lost, unapplied));
    peer.saveCheckpoint(createCheckpoint());
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    peer.sendCheckpoint(sent);
    CheckpointStore original = openStore(directory);
    original.getTombstones().addTombstones(List.of(lost.toBuilder().setVersion(1).build(), lost));
    NamespaceCheckpoint checkpoint = createCheckpoint(createRecord(2, CopyState.ACTIVE));
    original.saveCheckpoint(checkpoint);
    Files.delete(directory.resolve("tombstones"));
    // Neither a checkpoint nor a restart hides the damage.
    openStore(directory).saveCheckpoint(checkpoint);
    CheckpointStore store = openStore(directory);
    store.getTombstones().enableRepair(() -> {});
    assertThatThrownBy(() -> store.sendCheckpoint(OutputStream.nullOutputStream()))
        .hasMessageContaining("being repaired");
    FutureTask<Optional<CopyRecord>> lookup =
        new FutureTask<>(() -> store.getTombstones().findTombstone(lost.getId()));
    Thread thread = Thread.startVirtualThread(lookup);
    Conditions.waitUntil(
        () -> thread.getState() == Thread.State.WAITING || lookup.isDone(), Duration.ofMinutes(1));

    store.completeTombstones(new ByteArrayInputStream(sent.toByteArray()), "peer");

    assertThat(Futures.getUnchecked(lookup)).contains(lost);
    TombstoneStore reopened = openStore(directory).getTombstones();
    assertThat(reopened.isComplete()).isTrue();
    assertThat(reopened.listTombstones(_ -> true)).containsExactly(lost);
  }

  @Test
  void tombstoneAheadOfTheCheckpointRejectsTheRedoOfItsCopy() throws IOException {
    CheckpointStore store = openStore(directory);
    CopyRecord tombstone = createRecord(1, CopyState.DELETED);
    store.saveCheckpoint(createCheckpoint(createRecord(1, CopyState.ACTIVE)));
    store.getTombstones().addTombstones(List.of(tombstone));

    NamespaceStateMachine state =
        NamespaceStateMachine.fromCheckpoint(store.loadCheckpoint().orElseThrow().copies());
    state.setTombstoneLookup(store.getTombstones()::findTombstone);
    NamespaceCommand.Builder write = NamespaceCommand.newBuilder().setCopy(tombstone.getId());
    write.getWriteBuilder().addChangesBuilder();
    CommandResult result = state.apply(write.build());

    assertThat(result.getRejection()).isNotEmpty();
    assertThat(result.getRecord()).isEqualTo(tombstone);
    assertThat(state.getRecords()).isEmpty();
  }

  @Test
  void sentCheckpointHasEveryRecordInTheFirstFormat() throws IOException {
    CheckpointStore sender = openStore(directory.resolve("sender"));
    CopyRecord active = createRecord(1, CopyState.ACTIVE);
    CopyRecord unlinked = createRecord(2, CopyState.DELETED);
    CopyRecord heldByReceiver = createRecord(3, CopyState.DELETED);
    sender.saveCheckpoint(createCheckpoint(active, createRecord(2, CopyState.RETIRED)));
    sender.getTombstones().addTombstones(List.of(unlinked, heldByReceiver));
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    sender.sendCheckpoint(output);

    List<CopyRecord> sent = new ArrayList<>();
    CheckpointHeader header =
        CheckpointFormat.read(
            ByteSource.wrap(output.toByteArray()), "sender", copy -> sent.add(copy.getRecord()));
    assertThat(header.getFormatVersion()).isEqualTo(1);
    assertThat(sent).containsExactly(active, unlinked, heldByReceiver);
    CheckpointStore receiver = openStore(directory.resolve("receiver"));
    NamespaceCheckpoint received =
        receiver.receiveCheckpoint(
            new ByteArrayInputStream(output.toByteArray()),
            "sender",
            heldByReceiver.getId()::equals);
    assertThat(received.copies())
        .extracting(CopyCheckpoint::getRecord)
        .containsExactly(active, heldByReceiver);
    assertThat(receiver.getTombstones().listTombstones(_ -> true)).containsExactly(unlinked);
  }

  @Test
  void firstFormatLeavesOnlyQuarantinedReplicasToUnlink() throws IOException {
    CopyRecord putBack = createRecord(1, CopyState.DELETED);
    CopyRecord quarantined = createRecord(2, CopyState.DELETED);
    Files.createDirectories(directory.resolve("copies/" + Copies.formatId(putBack.getId())));
    Files.createDirectories(
        directory.resolve("quarantine/" + Copies.formatId(quarantined.getId())));
    try (OutputStream output = Files.newOutputStream(directory.resolve("checkpoint"))) {
      CheckpointFormat.write(
          CheckpointHeader.newBuilder().setFormatVersion(1).setCopyCount(2).build(),
          consumer -> {
            for (CopyCheckpoint copy : createCheckpoint(putBack, quarantined).copies()) {
              consumer.acceptCopy(copy);
            }
          },
          output);
    }
    CheckpointStore store = openStore(directory);

    assertThat(store.loadCheckpoint().orElseThrow().copies())
        .extracting(CopyCheckpoint::getRecord)
        .containsExactly(quarantined);
    assertThat(store.getTombstones().findTombstone(putBack.getId())).contains(putBack);
  }

  /** The file has the name that {@code DurableFiles.replace} gives it. */
  @Test
  @ExpectedToFail(value = "crash-leaves-checkpoint-file", withExceptions = AssertionError.class)
  void startDeletesTheTemporaryFileOfAnInterruptedCheckpoint() throws IOException {
    Path temporaryFile = Files.createTempFile(directory, ".checkpoint", ".tmp");

    var _ = openStore(directory);

    assertThat(temporaryFile).doesNotExist();
  }

  private static CheckpointStore openStore(Path dataDirectory) throws IOException {
    return new CheckpointStore(dataDirectory, new ReplicaLayout(dataDirectory));
  }

  private static NamespaceCheckpoint createCheckpoint(CopyRecord... records) {
    return NamespaceCheckpoint.fromHeader(
        CheckpointHeader.newBuilder().setIndex(7).build(),
        Stream.of(records)
            .map(record -> CopyCheckpoint.newBuilder().setRecord(record).build())
            .toList());
  }

  private static CopyRecord createRecord(int resourceIndex, CopyState state) {
    return CopyRecord.newBuilder()
        .setId(Copies.createId("%032x".formatted(resourceIndex), 1))
        .setState(state)
        .setSuccessor(Route.newBuilder().setNamespace("ns-2").setEpoch(2))
        .build();
  }
}
