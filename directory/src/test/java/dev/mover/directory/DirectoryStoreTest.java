package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.DirectoryBatch;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.directory.InMemoryKeyValueStore;
import dev.mover.protocol.directory.KeyValueStore;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.rpc.server.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest {
  private final ClusterSecret secret = ClusterSecret.generate();
  private final RpcClient client = new RpcClient(secret);
  @TempDir Path root;

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void replayResumesBetweenCommandsThatShareAnIndex() throws IOException {
    try (DirectoryStore store = DirectoryStore.open(root, client)) {
      applyEvents(store, 1, "a");
      applyEvents(store, 3, "b", "c");
    }
    try (DirectoryStore store = DirectoryStore.open(root, client)) {
      assertThat(store.getDurableIndex()).isEqualTo(2);
      applyEvents(store, 3, "b", "c", "d");
      assertThat(listEvents(store)).containsExactly("a", "b", "c", "d");
    }
  }

  @Test
  void storedTermIsThatOfTheStoredPosition() throws IOException {
    EntryTerm term = EntryTerm.newBuilder().setGroupId("group").setTerm(3).build();
    try (DirectoryStore store = DirectoryStore.open(root, client)) {
      store.setTerm(term);
      applyEvents(store, 2, "a");
      store.setTerm(term.toBuilder().setTerm(4).build());
    }
    try (DirectoryStore store = DirectoryStore.open(root, client)) {
      assertThat(store.getTerm()).isEqualTo(term);
    }
  }

  @Test
  void crashKeepsCheckpointAndReplayRestoresTheRest() throws IOException {
    try (DirectoryStore store = DirectoryStore.open(root.resolve("running"), client)) {
      applyEvents(store, 1, "a");
      store.beginCheckpoint(2).persist();
      applyEvents(store, 3, "b");
      // The files of an open database are what a killed process leaves.
      Path target = Files.createDirectories(root.resolve("crashed/state-1"));
      for (Path file : listFiles(root.resolve("running/state-1"))) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    try (DirectoryStore store = DirectoryStore.open(root.resolve("crashed"), client)) {
      assertThat(store.getDurableIndex()).isEqualTo(2);
      assertThat(listEvents(store)).containsExactly("a");
      applyEvents(store, 3, "b");
      assertThat(listEvents(store)).containsExactly("a", "b");
    }
  }

  @Test
  void transferReplacesStateOnlyWithRecentIntactCheckpoint() throws IOException {
    try (DirectoryStore source = DirectoryStore.open(root.resolve("source"), client);
        DirectoryStore target = DirectoryStore.open(root.resolve("target"), client);
        RpcServer server = RpcServer.start("127.0.0.1:0", secret)) {
      server.registerStreaming(
          DirectoryMethods.FETCH_CHECKPOINT,
          (index, exchange) -> source.sendCheckpoint(index.getValue(), exchange));
      NodeAddress peer = NodeAddress.newBuilder().setAddress(server.getAddress()).build();
      applyEvents(source, 1, "a");
      applyEvents(source, 2, "b");
      assertThatThrownBy(() -> target.transferState(peer, 2)).hasMessageContaining("index 2");
      target.transferState(peer, 1);
      applyEvents(target, 2, "b", "c");

      source.beginCheckpoint(5).persist();
      Path table =
          listFiles(root.resolve("source/state-1")).stream()
              .filter(file -> file.toString().endsWith(".sst"))
              .findFirst()
              .orElseThrow();
      Files.write(table, new byte[] {-1, -1, -1, -1}, StandardOpenOption.WRITE);
      assertThatThrownBy(() -> target.transferState(peer, 5)).hasMessageContaining("checksum");
      assertThat(listEvents(target)).containsExactly("a", "b", "c");
    }
    try (DirectoryStore target = DirectoryStore.open(root.resolve("target"), client)) {
      assertThat(listEvents(target)).containsExactly("a", "b", "c");
    }
  }

  @Test
  void readOfADamagedTableMarksTheStore() throws IOException {
    try (DirectoryStore store = DirectoryStore.open(root, client)) {
      applyEvents(store, 1, "a");
      store.beginCheckpoint(2).persist();
      assertThat(store.isDamaged()).isFalse();
      for (Path file : listFiles(root.resolve("state-1"))) {
        if (file.toString().endsWith(".sst")) {
          Files.write(file, new byte[] {-1, -1, -1, -1}, StandardOpenOption.WRITE);
        }
      }

      assertThatThrownBy(() -> listEvents(store)).hasMessageContaining("checksum");
      assertThat(store.isDamaged()).isTrue();
    }
  }

  @Test
  void unknownFormatVersionIsRefused() throws IOException {
    DirectoryStore.open(root, client).close();
    try (RocksDatabase database = new RocksDatabase(root.resolve("state-1"), false);
        RocksDatabase.Transaction transaction = database.beginTransaction()) {
      transaction.put(AppliedPosition.KEY, ByteString.copyFrom(new byte[] {0, 0, 0, 9}));
      transaction.commit();
    }
    assertThatThrownBy(() -> DirectoryStore.open(root, client))
        .hasMessageContaining("format version 9");
  }

  @Test
  void transactionsBehaveLikeInMemoryStore() throws IOException {
    DirectoryStore.open(root, client).close();
    Random random = new Random(1);
    Supplier<String> keys = () -> Integer.toString(random.nextInt(60), 3);
    KeyValueStore expected = new InMemoryKeyValueStore();
    try (RocksDatabase database = new RocksDatabase(root.resolve("database"), true)) {
      for (int round = 0; round < 100; round++) {
        try (RocksDatabase.Transaction actual = database.beginTransaction()) {
          for (int step = 0; step < 20; step++) {
            String added = keys.get();
            String deleted = keys.get();
            for (KeyValueStore store : List.of(expected, actual)) {
              store.put(added, ByteString.copyFrom(new byte[step]));
              store.delete(deleted);
            }
            String prefix = keys.get();
            String afterKey = keys.get();
            assertThat(actual.get(prefix)).isEqualTo(expected.get(prefix));
            assertThat(actual.scan(prefix, afterKey, 5))
                .isEqualTo(expected.scan(prefix, afterKey, 5));
          }
          actual.commit();
        }
      }
    }
  }

  /** An event without a request id is not idempotent, so a repeated apply is visible. */
  private static void applyEvents(DirectoryStore store, long index, String... actions)
      throws IOException {
    for (String action : actions) {
      store.apply(
          index,
          DirectoryBatch.newBuilder()
              .addCommands(
                  DirectoryCommand.newBuilder()
                      .setRecordEvent(AuditEvent.newBuilder().setAction(action)))
              .build()
              .toByteString());
    }
  }

  private static List<String> listEvents(DirectoryStore store) throws IOException {
    return store
        .read(
            state ->
                state.query(
                    DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.EVENTS).build()))
        .getEventsList()
        .reversed()
        .stream()
        .map(AuditEvent::getAction)
        .toList();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
