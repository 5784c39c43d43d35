package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.mover.git.proto.PackCheckpoint;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PackCheckpoints;
import dev.mover.git.wire.PacketLines;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

final class PackCheckpointTest extends RepositoryFixture {
  private ObjectId tip;

  @Test
  void packCanBeFinishedAtEachCheckpoint() throws IOException {
    pushVersionsOfLargeFiles();
    List<ByteString> packets = fetchPackets("ofs-delta");
    ByteString ids = ByteString.EMPTY;
    ByteArrayOutputStream prefix = new ByteArrayOutputStream();
    List<PackCheckpoint> checkpoints = new ArrayList<>();
    for (ByteString packet : packets) {
      switch (packet.byteAt(0)) {
        case 1 -> packet.substring(1).writeTo(prefix);
        case PackCheckpoints.IDS_BAND -> ids = ids.concat(packet.substring(1));
        case PackCheckpoints.CHECKPOINT_BAND -> {
          checkpoints.add(PackCheckpoint.parseFrom(packet.substring(1)));
          assertValidPack(
              Bytes.concat(prefix.toByteArray(), fetchRemainder(ids, checkpoints.getLast())));
        }
        default -> {}
      }
    }
    assertThat(checkpoints).hasSizeGreaterThan(2);
    assertThat(checkpoints).anyMatch(checkpoint -> checkpoint.getLaterIndexesCount() > 0);
  }

  @Test
  void packWithATagThatTheClientDidNotNameHasNoCheckpoint() throws IOException {
    pushVersionsOfLargeFiles();
    assertThat(fetchPackets("include-tag").getFirst().byteAt(0))
        .isEqualTo((byte) PackCheckpoints.ANNOUNCEMENT_BAND);

    client.runScript("git fetch -q origin; git tag -am tag v1 origin/main; git push -q origin v1");

    assertThat(fetchPackets("include-tag")).allMatch(packet -> packet.byteAt(0) <= 2);
  }

  @Test
  void requestForTheEntryOfAnAbsentObjectReportsNoDamage() throws IOException {
    pushChange();

    assertThatThrownBy(
            () -> repository.readResponse(GitRequests.encodePackEntries(true, ZERO_ID::copyRawTo)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("is not stored");
  }

  /** The deltas precede their bases, so the pack is not written in the order of its ids. */
  private void pushVersionsOfLargeFiles() throws IOException {
    PushBuilder push = new PushBuilder();
    Random random = new Random(1);
    byte[][] bases = new byte[6][3_000_000];
    List<ObjectId> blobs = new ArrayList<>();
    for (byte[] base : bases) {
      random.nextBytes(base);
      blobs.add(push.addDelta(Constants.OBJ_BLOB, base, new byte[] {1}));
    }
    for (byte[] base : bases) {
      blobs.add(push.addObject(Constants.OBJ_BLOB, base));
    }
    for (byte[] base : bases) {
      blobs.add(push.addDelta(Constants.OBJ_BLOB, base, new byte[] {2}));
    }
    ByteArrayOutputStream tree = new ByteArrayOutputStream();
    for (int index = 0; index < blobs.size(); index++) {
      tree.write(PushBuilder.encodeTreeEntry("100644 f%02d".formatted(index), blobs.get(index)));
    }
    tip = push.addCommit(push.addObject(Constants.OBJ_TREE, tree.toByteArray()), ZERO_ID);
    assertThat(repository.commitPush(push.createRef(MAIN, tip).build())).isEmpty();
  }

  /** Returns the payloads of the side bands, without keepalives. */
  private List<ByteString> fetchPackets(String argument) throws IOException {
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    PacketLines.writeLine(request, "command=fetch");
    request.write(Constants.encodeASCII("0001"));
    for (String line : List.of("want " + tip.name(), argument, "done")) {
      PacketLines.writeLine(request, line);
    }
    PacketLines.writeFlush(request);
    InputStream response =
        new ByteArrayInputStream(
            repository.readResponse(
                GitRequests.encodeUploadPackWithCheckpoints(2, false, request::writeTo)));
    assertThat(PacketLines.readLine(response)).isEqualTo("packfile");
    List<ByteString> packets = new ArrayList<>();
    for (byte[] payload; (payload = PacketLines.readPacket(response)) != null; ) {
      if (payload.length > 1) {
        packets.add(ByteString.copyFrom(payload));
      }
    }
    return packets;
  }

  private byte[] fetchRemainder(ByteString ids, PackCheckpoint checkpoint) throws IOException {
    ByteArrayOutputStream remainingIds = new ByteArrayOutputStream();
    for (int index = checkpoint.getNextIndex(); index < ids.size() / OBJECT_ID_LENGTH; index++) {
      if (!checkpoint.getLaterIndexesList().contains(index)) {
        ids.substring(index * OBJECT_ID_LENGTH, (index + 1) * OBJECT_ID_LENGTH)
            .writeTo(remainingIds);
      }
    }
    return repository.readResponse(GitRequests.encodePackEntries(true, remainingIds::writeTo));
  }

  private void assertValidPack(byte[] content) throws IOException {
    Files.write(
        temporaryDirectory.resolve("spliced"),
        Bytes.concat(content, Constants.newMessageDigest().digest(content)));
    client.runScript(
        "rm -rf ../empty; git init -q --bare ../empty;"
            + " git -C ../empty index-pack --strict --stdin <../spliced;"
            + " git -C ../empty rev-list --objects --quiet "
            + tip.name());
  }
}
