package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.git.proto.ReadHeader;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.PacketLines;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.ReadFallback;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetches from a replica with damaged files, beside an intact one whose packs differ. */
final class DamagedFetchTest extends RepositoryFixture {
  private final List<ReadHeader.Operation> peerOperations = new CopyOnWriteArrayList<>();
  private Path packFile;
  private String tip;

  @BeforeEach
  void pushHistory() throws IOException {
    for (int index = 0; index < 4; index++) {
      client.commitChange("src/file" + index % 2);
    }
    client.runScript("git tag -am tag v1 main~1; git push -q origin main v1");
    tip = client.runScript("git rev-parse main");
    repository.store.flush();
    packFile = repository.listPackFiles().getFirst();
  }

  @ParameterizedTest
  @ValueSource(strings = {".pack", ".idx"})
  void noDamagedByteChangesAResponse(String extension) throws IOException {
    Path file = Path.of(packFile.toString().replace(".pack", extension));
    String arguments = "want " + tip + ",include-tag,ofs-delta,done";
    byte[] expected = fetch(arguments, new ByteArrayOutputStream());
    int detectedCount = 0;
    for (int offset = 0; offset < Files.size(file); offset++) {
      flipBit(file, offset);
      repository.restartStore();
      ByteArrayOutputStream response = new ByteArrayOutputStream();
      try {
        assertThat(fetch(arguments, response)).as("offset %s", offset).isEqualTo(expected);
      } catch (CorruptCopyException e) {
        detectedCount++;
        assertThat(response.toString(ISO_8859_1))
            .isEqualTo(new String(expected, 0, response.size(), ISO_8859_1));
      }
      flipBit(file, offset);
    }
    assertThat(detectedCount).isGreaterThan(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-c protocol.version=0", "-c protocol.version=2", "--depth 2"})
  void cloneContinuesOnAPeerAfterItHasSentEntries(String options) throws IOException {
    for (int index = 0; index < 3; index++) {
      client.commitRandomFile("random" + index, 500_000);
    }
    client.runScript("git push -q origin main");
    repository.store.flush();
    Path largePack =
        repository.listPackFiles().stream()
            .filter(file -> !file.equals(packFile))
            .findFirst()
            .orElseThrow();
    // The peer links the payload, which must stay intact.
    client.runScript("cp %1$s ../copy; mv ../copy %1$s".formatted(largePack));
    flipBit(largePack, 800_000);
    startPeer();

    GitClient clone = cloneRepository(repository.url, options);

    assertThat(clone.runScript("git fsck --full --no-dangling; git rev-parse HEAD"))
        .isEqualTo(client.runScript("git rev-parse main"));
    assertThat(peerOperations).containsExactly(ReadHeader.Operation.SEND_PACK_ENTRIES);
  }

  /** The acknowledgments exceed the output buffer, so they are sent before the trees are read. */
  @Test
  void peerSendsThePackIfTheResponseStartedBeforeTheEnumeration() throws IOException {
    PushBuilder push = new PushBuilder();
    List<String> arguments = new ArrayList<>(List.of("want " + tip, "filter blob:none"));
    ObjectId parent = ZERO_ID;
    for (int index = 0; index < 3000; index++) {
      parent = push.addCommitOfText("text " + index, parent);
      arguments.add("have " + parent.name());
    }
    arguments.add("have " + client.runScript("git rev-parse main~2"));
    repository.commitPush(push.createRef("refs/heads/other", parent).build());
    byte[] expected = fetch(String.join(",", arguments), new ByteArrayOutputStream());
    String treeOffset =
        client.runScript(
            "git show-index <%s | grep $(git rev-parse main^{tree}) | cut -d' ' -f1"
                .formatted(packFile.toString().replace(".pack", ".idx")));
    flipBit(packFile, Long.parseLong(treeOffset) + 8);
    startPeer();

    assertThat(fetch(String.join(",", arguments), new ByteArrayOutputStream())).isEqualTo(expected);
    assertThat(peerOperations).containsExactly(ReadHeader.Operation.SEND_PACK);
  }

  @Test
  void damagedIndexIsNotBlamedOnAPush() throws IOException {
    Path indexFile = Path.of(packFile.toString().replace(".pack", ".idx"));
    byte[] rawTip = new byte[20];
    ObjectId.fromString(tip).copyRawTo(rawTip, 0);
    flipBit(
        indexFile,
        Files.readString(indexFile, ISO_8859_1).indexOf(new String(rawTip, ISO_8859_1)) + 19);
    repository.restartStore();
    PushBuilder push = new PushBuilder();
    push.createRef("refs/heads/new", push.addCommitOfText("text", ObjectId.fromString(tip)));

    assertThatThrownBy(() -> repository.preparePush(push.build()))
        .isInstanceOf(CorruptCopyException.class);
  }

  /** The peer holds the log's changes unflushed, so it shares no small pack with the replica. */
  private void startPeer() throws IOException {
    CopyStore peer =
        TestRepository.RESOURCE_STORE.create(
            temporaryDirectory.resolve("peer"), TestRepository.SPEC);
    for (var change : repository.changes) {
      peer.apply(change, repository);
    }
    repository.restartStore();
    repository.fallback =
        (_, request, response) -> {
          peerOperations.add(ReadHeader.parseDelimitedFrom(request.newInput()).getOperation());
          peer.read(request.newInput(), response, ReadFallback.NONE);
        };
  }

  private byte[] fetch(String arguments, ByteArrayOutputStream response) throws IOException {
    ByteString.Output request = ByteString.newOutput();
    PacketLines.writeLine(request, "command=fetch");
    request.write("0001".getBytes(ISO_8859_1));
    for (String line : arguments.split(",", -1)) {
      PacketLines.writeLine(request, line);
    }
    PacketLines.writeFlush(request);
    repository.store.read(
        TestRepository.openBody(GitRequests.encodeUploadPack(2, request::writeTo)),
        response,
        repository.fallback);
    return response.toByteArray();
  }
}
