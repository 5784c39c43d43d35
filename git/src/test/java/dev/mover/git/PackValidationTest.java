package dev.mover.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.storage.spi.InvalidRequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackValidationTest extends RepositoryFixture {
  private static final byte[] TEXT = "some text that is long enough".getBytes(UTF_8);
  private static final ObjectId TEXT_ID = PushBuilder.computeId(OBJ_BLOB, TEXT);

  private final PushBuilder push = new PushBuilder();

  @Test
  void refusesIncompleteObjectEvenIfUnreachable() throws IOException {
    push.addCommitOfBlob(TEXT_ID, ZERO_ID);
    assertRefused("missing necessary objects: blob " + TEXT_ID.name());
  }

  @Test
  void refusesMissingEntryThatTreeDeltaAdds() throws IOException {
    byte[] base = PushBuilder.encodeTreeEntry("100644 a", push.addObject(OBJ_BLOB, new byte[1]));
    push.addObject(OBJ_TREE, base);
    push.addDelta(OBJ_TREE, base, PushBuilder.encodeTreeEntry("100644 b", TEXT_ID));
    assertRefused("missing necessary objects: blob");
  }

  @Test
  void refusesLinkOfWrongType() throws IOException {
    push.addCommit(push.addObject(OBJ_BLOB, TEXT), ZERO_ID);
    assertRefused("both as a blob and as a tree");
  }

  @Test
  void refusesMissingDeltaBase() throws IOException {
    push.addDelta(OBJ_BLOB, TEXT, TEXT);
    assertRefused("delta base");
  }

  @Test
  void refusesDeltaThatIsItsOwnBase() throws IOException {
    PushBuilder first = new PushBuilder();
    repository.commitPush(first.createRef("refs/blob", first.addObject(OBJ_BLOB, TEXT)).build());
    push.addDelta(OBJ_BLOB, TEXT, new byte[0]);
    assertRefused("delta chain depth");
  }

  @Test
  void refusesDuplicateObject() throws IOException {
    push.addObject(OBJ_BLOB, TEXT);
    push.addObject(OBJ_BLOB, TEXT);
    assertRefused("appears twice");
  }

  @Test
  void refusesObjectLargerThanDeclared() throws IOException {
    push.addEntry(OBJ_BLOB, 10, null, new byte[1 << 20]);
    assertRefused("differs from the declared 10");
  }

  @Test
  void refusesOversizedObjectAndDeletesItsSpool() throws IOException {
    byte[] content = new byte[2 << 20];
    new Random(1).nextBytes(content);
    push.addEntry(OBJ_BLOB, 1L << 40, null, content);
    assertRefused("object size in bytes");
  }

  /** The checksum of the larger pack is computed while it is indexed. */
  @ParameterizedTest
  @ValueSource(ints = {100, 17 << 20})
  void refusesWrongChecksum(int blobBytes) throws IOException {
    byte[] content = new byte[blobBytes];
    new Random(1).nextBytes(content);
    byte[] request = push.createRef("refs/blob", push.addObject(OBJ_BLOB, content)).build();
    request[request.length - 1] ^= 1;

    assertThatThrownBy(() -> repository.commitPush(request))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("checksum does not match");
  }

  @Test
  void refusesExcessiveExpansionBeforeResolvingDeltas() throws IOException {
    byte[] headerOf64Mib = HexFormat.of().parseHex("1d80808020");
    for (int index = 0; index < 100; index++) {
      push.addEntry(OBJ_REF_DELTA, headerOf64Mib.length, TEXT_ID, headerOf64Mib);
    }
    assertRefused("expanded pack size");
  }

  @Test
  void refusesExcessiveDeltaDepth() throws IOException {
    push.addObject(OBJ_BLOB, new byte[1]);
    for (int length = 1; length <= 4096; length++) {
      push.addDelta(OBJ_BLOB, new byte[length], new byte[1]);
    }
    assertRefused("delta chain depth is 4096");
  }

  @Test
  void acceptsDeltaBaseThatIsBothStoredAndResent() throws IOException {
    PushBuilder first = new PushBuilder();
    first.addObject(OBJ_BLOB, new byte[20]);
    repository.commitPush(
        first.createRef("refs/a", first.addObject(OBJ_BLOB, new byte[30])).build());
    push.createRef("refs/b", push.addDelta(OBJ_BLOB, new byte[30], new byte[10]));
    push.addDelta(OBJ_BLOB, new byte[20], new byte[10]);
    assertThat(repository.commitPush(push.build()).isEmpty()).isTrue();
    repository.verifyFiles();
  }

  @Test
  void acceptsHistoryThatOnlyFsckRejects() throws IOException {
    ObjectId blob = push.addObject(OBJ_BLOB, TEXT);
    ByteArrayOutputStream tree = new ByteArrayOutputStream();
    tree.write(PushBuilder.encodeTreeEntry("100664 z", blob));
    tree.write(
        PushBuilder.encodeTreeEntry("040000 empty", PushBuilder.computeId(OBJ_TREE, new byte[0])));
    tree.write(
        PushBuilder.encodeTreeEntry("160000 module", PushBuilder.computeId(OBJ_COMMIT, TEXT)));
    String commit =
        "tree "
            + push.addObject(OBJ_TREE, tree.toByteArray()).name()
            + "\nauthor nobody\ncommitter <<>> yesterday +99999\n\n";
    ObjectId commitId = push.addObject(OBJ_COMMIT, commit.getBytes(UTF_8));
    String tag = "object " + commitId.name() + "\ntype commit\ntag old\n\nno tagger\n";
    push.createRef(MAIN, commitId)
        .createRef("refs/tags/old", push.addObject(OBJ_TAG, tag.getBytes(UTF_8)));
    assertThat(repository.commitPush(push.build()).isEmpty()).isTrue();
    assertThat(cloneRepository(repository.url, "--bare").listObjects()).hasLineCount(5);
  }

  @Test
  void mutatedPushIsRefusedOrReadableByGit() throws IOException {
    Random random = new Random(1);
    int refusedCount = 0;
    int roundCount = Integer.getInteger("mover.fuzzCount", 10_000);
    for (int round = 0; round < roundCount; round++) {
      try {
        repository.commitPush(buildMutatedPush(round, random));
      } catch (InvalidRequestException e) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(roundCount / 10, roundCount / 20 * 19);
    repository.store.flush();
    repository.store.verify(true);
    new GitClient(repository.directory)
        .runScript("git verify-pack objects/pack/*.idx; git rev-list --quiet --objects --all");
    assertThat(cloneRepository(repository.url, "--mirror").listRefs("."))
        .isEqualTo(client.listRefs(repository.directory));
  }

  /** Changes one byte of the tree, commit, tag, delta, pack or request. */
  private static byte[] buildMutatedPush(int round, Random random) throws IOException {
    AtomicInteger partsBeforeMutation = new AtomicInteger(round % 6);
    UnaryOperator<byte[]> mutator =
        bytes -> {
          if (partsBeforeMutation.getAndDecrement() == 0) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
          }
          return bytes;
        };
    PushBuilder builder = new PushBuilder();
    byte[] entry =
        PushBuilder.encodeTreeEntry("100644 f" + round, builder.addObject(OBJ_BLOB, TEXT));
    String commit =
        "tree "
            + builder.addObject(OBJ_TREE, mutator.apply(entry)).name()
            + "\nauthor a <a> 1 +0000\ncommitter a <a> 1 +0000\n\n";
    String tag =
        "object "
            + builder.addObject(OBJ_COMMIT, mutator.apply(commit.getBytes(UTF_8))).name()
            + "\ntype commit\ntag t\n";
    builder.createRef(
        "refs/tags/" + round, builder.addObject(OBJ_TAG, mutator.apply(tag.getBytes(UTF_8))));
    builder.addEntry(
        OBJ_REF_DELTA, 6, TEXT_ID, mutator.apply(HexFormat.of().parseHex("1d0590040178")));
    return mutator.apply(builder.build(pack -> Objects.requireNonNull(mutator.apply(pack))));
  }

  private void assertRefused(String expectedMessage) throws IOException {
    byte[] request = push.createRef(MAIN, push.addCommitOfText("valid", ZERO_ID)).build();
    assertThatThrownBy(() -> repository.commitPush(request))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(repository.payloadDirectory).isEmptyDirectory();
  }
}
