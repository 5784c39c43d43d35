package dev.mover.storage.payload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.Payload;
import dev.mover.replication.LogStatus;
import dev.mover.replication.ReplicatedLog;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.storage.peer.NamespaceGroup;
import dev.mover.storage.replica.DiskSpace;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PayloadStoreTest {
  private PayloadStore store;
  private Payload payload;
  private long nowNanos;

  @BeforeEach
  void addPayload(@TempDir Path directory) throws IOException {
    store =
        new PayloadStore(
            directory,
            new Ticker() {
              @Override
              public long read() {
                return nowNanos;
              }
            });
    payload = store.addPayload(Files.writeString(store.allocateTemporaryPath(), "content"));
  }

  @Test
  void payloadIsKeptUntilItsLastEntryIsTruncated() throws IOException {
    store.retainPayload(payload, 7);
    store.retainPayload(payload, 5);

    store.deleteUnusedPayloads(7, 10);
    assertThat(store.getPath(payload)).hasContent("content");
    store.deleteUnusedPayloads(8, 10);
    assertThat(store.getPath(payload)).doesNotExist();
    assertThat(store.retainPayload(payload, 11)).isFalse();
  }

  @Test
  void payloadOfWriteInProgressOutlivesItsRejectedEntry() throws IOException {
    store.retainPayloads(List.of(payload));
    store.retainPayload(payload, 5);

    store.deleteUnusedPayloads(8, 10);
    assertThat(store.getPath(payload)).hasContent("content");
    store.releasePayloads(List.of(payload));
    store.deleteUnusedPayloads(8, 10);
    assertThat(store.getPath(payload)).doesNotExist();
  }

  @Test
  void unreferencedPayloadIsKeptAsLongAsTheLastUncommittedEntry() throws IOException {
    nowNanos += Duration.ofMinutes(6).toNanos();
    store.deleteUnusedPayloads(5, 20);

    store.deleteUnusedPayloads(21, 30);
    assertThat(store.getPath(payload)).hasContent("content");
    store.deleteUnusedPayloads(22, 30);
    assertThat(store.getPath(payload)).doesNotExist();
  }

  @Test
  @SuppressWarnings("unchecked")
  void collectorKeepsAnUnreferencedPayloadForEntriesBeyondTheAppliedIndex(@TempDir Path directory)
      throws IOException {
    LogStatus status =
        new LogStatus(
            true,
            false,
            1,
            List.of(),
            Set.of(),
            0,
            /* appliedIndex= */ 10,
            /* lastIndex= */ 20,
            /* firstRetainedIndex= */ 5,
            "",
            1,
            3,
            3);
    nowNanos += Duration.ofMinutes(6).toNanos();
    try (RpcClient client = new RpcClient(ClusterSecret.generate())) {
      NamespaceGroup group = new NamespaceGroup("follower", client);
      group.attachLog(
          (ReplicatedLog<CommandResult>)
              Reflection.newProxy(ReplicatedLog.class, (_, _, _) -> status));

      new PayloadCollector(group, store, new DiskSpace(directory, 0), () -> 10).collectPayloads();
    }

    store.deleteUnusedPayloads(20, 20);
    assertThat(store.getPath(payload)).hasContent("content");
    store.deleteUnusedPayloads(22, 30);
    assertThat(store.getPath(payload)).doesNotExist();
  }

  @Test
  void payloadOfAProposalWithUnknownOutcomeOutlivesItsRejectedEntry() throws IOException {
    store.retainPayload(payload, 5);

    store.resetReferences(List.of(payload));

    store.deleteUnusedPayloads(8, 10);
    assertThat(store.retainPayload(payload, 9)).isTrue();
    store.deleteUnusedPayloads(10, 10);
    assertThat(store.getPath(payload)).doesNotExist();
  }

  @Test
  void onlyAPayloadWithoutAnEntryIsDiscarded() throws IOException {
    Payload unused = store.addPayload(Files.writeString(store.allocateTemporaryPath(), "unused"));
    store.retainPayload(payload, 5);

    store.discardPayloads(List.of(payload, unused));

    assertThat(store.getPath(payload)).hasContent("content");
    assertThat(store.getPath(unused)).doesNotExist();
  }

  @Test
  void windowStartsAtTheLatestEntryThatExceedsItsSize() throws IOException {
    store.retainPayload(payload, 5);
    for (long index : List.of(0L, 7L, 9L)) {
      store.retainPayload(
          store.addPayload(Files.write(store.allocateTemporaryPath(), new byte[10])), index);
    }

    assertThat(store.findWindowStart(9, 9)).isEqualTo(9);
    assertThat(store.findWindowStart(9, 10)).isEqualTo(7);
    assertThat(store.findWindowStart(8, 10)).isEqualTo(5);
    assertThat(store.findWindowStart(9, 27)).isZero();
  }

  @Test
  void windowCountsAPayloadAtItsLastEntryUntilItIsDeleted() throws IOException {
    store.retainPayload(payload, 5);
    store.retainPayload(payload, 7);

    assertThat(store.findWindowStart(6, 0)).isZero();
    assertThat(store.findWindowStart(7, 0)).isEqualTo(7);
    assertThat(store.findLastReference(6)).isZero();
    assertThat(store.findLastReference(7)).isEqualTo(7);
    store.deleteUnusedPayloads(8, 10);
    assertThat(store.findWindowStart(10, 0)).isZero();
    assertThat(store.findLastReference(10)).isZero();
  }

  @Test
  void bulkPayloadIsChargedToTheScheduler(@TempDir Path followerDirectory) throws IOException {
    byte[] content = new byte[16 << 20];
    new Random(1).nextBytes(content);
    Payload bulk = store.addPayload(Files.write(store.allocateTemporaryPath(), content));
    PayloadStore follower = new PayloadStore(followerDirectory);
    long previousBytes = BackgroundScheduler.PROCESS.getDiskWrites().getAdmittedAmount();

    follower.receivePayload(bulk, new ByteArrayInputStream(content), _ -> {});

    assertThat(Files.mismatch(follower.getPath(bulk), store.getPath(bulk))).isEqualTo(-1);
    assertThat(BackgroundScheduler.PROCESS.getDiskWrites().getAdmittedAmount() - previousBytes)
        .isGreaterThanOrEqualTo(content.length);
  }

  @Test
  void transferThatRunsOutOfSpaceLeavesNoFile(@TempDir Path followerDirectory) throws IOException {
    PayloadStore follower = new PayloadStore(followerDirectory);
    PayloadStore.SpaceCheck refusal =
        _ -> {
          throw new IOException("no space");
        };

    assertThatThrownBy(
            () ->
                follower.receivePayload(
                    payload, ByteString.copyFromUtf8("content").newInput(), refusal))
        .hasMessage("no space");

    assertThat(followerDirectory.resolve("payloads")).isEmptyDirectory();
  }

  @Test
  void corruptTransferLeavesNoFile(@TempDir Path followerDirectory) throws IOException {
    PayloadStore follower = new PayloadStore(followerDirectory);

    assertThatThrownBy(
            () ->
                follower.receivePayload(
                    payload, ByteString.copyFromUtf8("Content").newInput(), _ -> {}))
        .hasMessageContaining("checksum");

    assertThat(follower.retainPayload(payload, 1)).isFalse();
    assertThat(followerDirectory.resolve("payloads")).isEmptyDirectory();
  }
}
