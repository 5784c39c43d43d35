package dev.mover.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.ReceiptHistory;
import dev.mover.protocol.SealCheck;
import dev.mover.protocol.namespace.Copies;
import dev.mover.storage.peer.CheckpointHeader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

final class NamespaceCheckpointTest {
  private static final NamespaceCheckpoint CHECKPOINT =
      new NamespaceCheckpoint(
          42,
          EntryTerm.newBuilder().setGroupId("group").setTerm(3).build(),
          List.of(createCopy(1), createCopy(2)),
          List.of(createCopy(2).getRecord().getId()),
          DirectoryBackup.newBuilder().addRevokedTokenIds("token").build(),
          SealCheck.newBuilder().setTerm(1 << 16).build());

  @Test
  void roundTripPreservesContent() throws IOException {
    assertThat(parse(encodeCheckpoint(CHECKPOINT), "test")).isEqualTo(CHECKPOINT);
  }

  @Test
  void everyTruncationAndBitFlipIsRefused() throws IOException {
    byte[] bytes = encodeCheckpoint(CHECKPOINT);
    for (int bitIndex = 0; bitIndex < bytes.length * 8; bitIndex++) {
      byte[] modified = bytes.clone();
      modified[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      assertRefused(modified, "checksum");
      assertRefused(Arrays.copyOf(bytes, bitIndex / 8), "checksum");
    }
  }

  @Test
  void unknownFormatVersionIsRefused() throws IOException {
    assertRefused(
        encodeHeader(CheckpointHeader.newBuilder().setFormatVersion(99)), "format version 99");
  }

  @Test
  void excessiveCopyCountIsRefused() throws IOException {
    assertRefused(
        encodeHeader(
            CheckpointHeader.newBuilder().setFormatVersion(1).setCopyCount(Long.MAX_VALUE)),
        "ends after 0 of");
  }

  @Property(seed = "1", tries = 3000)
  void mutationWithValidChecksumIsRefusedOrWellFormed(
      @ForAll @IntRange(max = 1000) int offset, @ForAll byte value, @ForAll boolean isTruncated)
      throws IOException {
    byte[] bytes = encodeCheckpoint(CHECKPOINT);
    int length = bytes.length - Integer.BYTES;
    bytes[offset % length] = value;
    byte[] mutated =
        appendChecksum(Arrays.copyOf(bytes, isTruncated ? offset % length + 1 : length));
    NamespaceCheckpoint parsed;
    try {
      parsed = parse(mutated, "test");
    } catch (IOException e) {
      assertThat(mutated).isNotEqualTo(encodeCheckpoint(CHECKPOINT));
      return;
    }
    assertThat(parse(encodeCheckpoint(parsed), "test")).isEqualTo(parsed);
  }

  private static NamespaceCheckpoint parse(byte[] bytes, String origin) throws IOException {
    List<CopyCheckpoint> copies = new ArrayList<>();
    return NamespaceCheckpoint.fromHeader(
        CheckpointFormat.read(ByteSource.wrap(bytes), origin, copies::add), copies);
  }

  private static void assertRefused(byte[] bytes, String message) {
    assertThatThrownBy(() -> parse(bytes, "node-1"))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("node-1", message);
  }

  private static byte[] encodeHeader(CheckpointHeader.Builder header) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    header.build().writeDelimitedTo(output);
    return appendChecksum(output.toByteArray());
  }

  private static byte[] appendChecksum(byte[] content) {
    return Bytes.concat(content, Ints.toByteArray(Hashing.crc32c().hashBytes(content).asInt()));
  }

  private static CopyCheckpoint createCopy(long epoch) {
    return CopyCheckpoint.newBuilder()
        .setRecord(
            CopyRecord.newBuilder()
                .setId(Copies.createId("a".repeat(32), epoch))
                .setState(CopyState.ACTIVE)
                .setVersion(7))
        .setReceipts(ReceiptHistory.newBuilder().setEvictedVersion(3))
        .build();
  }

  private static byte[] encodeCheckpoint(NamespaceCheckpoint checkpoint) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    checkpoint.writeTo(bytes, /* tombstoneBytes= */ 0);
    return bytes.toByteArray();
  }
}
