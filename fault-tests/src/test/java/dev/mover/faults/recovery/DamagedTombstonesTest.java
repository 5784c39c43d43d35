package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start or a lookup meets damage in {@code tombstones} that no scrub has repaired. */
final class DamagedTombstonesTest extends RecoveryTestBase {
  private static final int ENTRY_HEADER_BYTES = 8;

  /** Restarted members serve nothing until the damaged one has answered them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startRepairsDamagedTombstonesFromAnotherMember(boolean restartsAll) throws IOException {
    String nodeId = source.awaitLeader();
    byte[] entry = storeTombstone(nodeId);
    TestResource resource = createResource(TestResource.Kind.VOLUME, source, 4096);
    // The checkpoint then requires the tombstone.
    source.awaitTruncation();
    // The redo of a Create looks for a tombstone.
    blockCheckpoints(nodeId);
    for (String stoppedId : restartsAll ? source.getMemberIds() : List.of(nodeId)) {
      cluster.killNode(stoppedId);
    }

    source.clearFailpoint("storage.writeCheckpoint");
    TestResource.invertByte(getFile(nodeId), Files.size(getFile(nodeId)) - 1);
    source.startMembers();

    awaitLogMessage(nodeId, "Repaired the tombstones");
    assertThat(Bytes.indexOf(Files.readAllBytes(getFile(nodeId)), entry)).isNotNegative();
    assertThat(getDataDirectory(nodeId).resolve("tombstones.damaged")).doesNotExist();
    resource.writeData(4096);
    awaitCompleteReplicas(resource, source);
  }

  @Test
  void lookupRepairsADamagedTombstone() throws IOException {
    String nodeId = source.awaitLeader();
    byte[] entry = storeTombstone(nodeId);
    source.awaitTruncation();
    CopyRecord tombstone =
        CopyRecord.parseFrom(Arrays.copyOfRange(entry, ENTRY_HEADER_BYTES, entry.length));
    TestResource.invertByte(getFile(nodeId), Files.size(getFile(nodeId)) - 1);

    List<CopyRecord> records =
        cluster
            .getRpcClient()
            .call(
                cluster.getGroupStatus(nodeId).getNode().getAddress(),
                StorageMethods.GET_COPIES,
                CopyIds.newBuilder().addIds(tombstone.getId()).build(),
                Duration.ofMinutes(1))
            .getRecordsList();

    assertThat(tombstone.getState()).isEqualTo(CopyState.DELETED);
    assertThat(records).containsExactly(tombstone);
    assertThat(readLog(nodeId)).contains("Repaired the tombstones").doesNotContain("Halting");
  }

  /** Returns the entry that a new old copy leaves at the end of the file of {@code nodeId}. */
  private byte[] storeTombstone(String nodeId) throws IOException {
    int offset = (int) Files.size(getFile(nodeId));
    sweepOldCopy(moveResource(createResource(TestResource.Kind.VOLUME, source, 4096)), "COMPLETED");
    waitUntil(nodeId + " has stored the tombstone", () -> Files.size(getFile(nodeId)) > offset);
    byte[] content = Files.readAllBytes(getFile(nodeId));
    int length = ENTRY_HEADER_BYTES + ByteBuffer.wrap(content).getInt(offset);
    assertThat(content).hasSize(offset + length);
    return Arrays.copyOfRange(content, offset, offset + length);
  }

  private Path getFile(String nodeId) throws IOException {
    return getDataDirectory(nodeId).resolve("tombstones");
  }
}
