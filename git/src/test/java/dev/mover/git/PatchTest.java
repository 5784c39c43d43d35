package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.mover.protocol.Change;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three replicas apply the same log and flush independently; each is then damaged. */
class PatchTest extends RepositoryFixture {
  private final List<TestRepository> peers = new ArrayList<>();

  @AfterEach
  void stopPeers() {
    peers.forEach(TestRepository::close);
  }

  @Test
  void takesEachChunkFromThePeerThatHasItIntact() throws IOException {
    createReplicas(20 << 20);
    flipBit(findPack(repository), 1000);
    flipBit(findPack(repository), 17 << 20);
    flipBit(findPack(peers.getFirst()), 1000);
    flipBit(findPack(peers.getLast()), 17 << 20);
    assertPatchSucceeds();
  }

  @Test
  void mergesOneChunkThatIsDamagedOnEveryReplicaUnderDifferentNames() throws IOException {
    createReplicas(8 << 10);
    assertThat(findPack(repository).getFileName())
        .isNotEqualTo(findPack(peers.getFirst()).getFileName());
    flipBit(findPack(repository), 1000);
    flipBit(findPack(peers.getFirst()), 2000);
    flipBit(findPack(peers.getLast()), 3000);
    assertPatchSucceeds();
  }

  @Test
  void recreatesMissingPack() throws IOException {
    createReplicas(8 << 10);
    Files.delete(findPack(repository));
    assertPatchSucceeds();
  }

  @Test
  void writesNothingThatFailsTheChecksum() throws IOException {
    createReplicas(8 << 10);
    flipBit(findPack(repository), 1000);
    for (TestRepository peer : peers) {
      flipBit(findPack(peer), 2000);
    }
    byte[] expected = Files.readAllBytes(findPack(repository));
    patchFromPeers();
    assertThat(findPack(repository)).hasBinaryContent(expected);
  }

  @Test
  void mergesAnEntryThatIsDamagedOnEveryReplicaInUnequalPacks() throws IOException {
    for (int index = 0; index < 10; index++) {
      client.commitRandomFile("file" + index, index == 0 ? 3 << 20 : 1 << 20);
      client.runScript("git push -q origin main");
    }
    repository.store.flush();
    createPeers();
    for (TestRepository peer : peers) {
      peer.store.runMaintenance(false);
      assertThat(peer.listPackFiles()).hasSize(1);
    }
    flipBit(findLargestPack(repository), 100_000);
    flipBit(findLargestPack(peers.getFirst()), 1_500_000);
    flipBit(findLargestPack(peers.getLast()), 2_900_000);
    assertPatchSucceeds();
  }

  @Test
  void restoresEveryByteOfAPackWithDeltasFromUnequalPacks() throws IOException {
    for (int index = 0; index < 4; index++) {
      client.runScript("seq %d >file; git add file; git commit -qm change".formatted(200 + index));
    }
    createUnequalReplicas();
    Path pack = findLargestPack(repository);
    assertThat(client.runScript("git verify-pack -v " + pack)).contains("chain length");
    byte[] expected = Files.readAllBytes(pack);
    for (int firstOffset = 0; firstOffset < 50; firstOffset++) {
      for (int offset = firstOffset; offset < expected.length; offset += 50) {
        flipBit(pack, offset);
      }
      patchFromPeers();
      assertThat(pack).as("first offset %s", firstOffset).hasBinaryContent(expected);
    }
    Files.write(pack, Arrays.copyOf(expected, expected.length / 2));
    assertPatchSucceeds();
  }

  @Test
  void writesNoEntryThatFailsItsChecksum() throws IOException {
    client.commitRandomFile("file", 8 << 10);
    createUnequalReplicas();
    for (TestRepository replica : List.of(repository, peers.getFirst(), peers.getLast())) {
      long offset = replica.equals(repository) ? 2000 : 4000;
      Path pack = findLargestPack(replica);
      for (long next = offset; next < offset + 4000; next++) {
        flipBit(pack, next);
      }
    }
    byte[] expected = Files.readAllBytes(findLargestPack(repository));
    patchFromPeers();
    assertThat(findLargestPack(repository)).hasBinaryContent(expected);
  }

  @Test
  void rebuildsAnIndexThatNoPeerHas() throws IOException {
    for (int index = 0; index < 4; index++) {
      client.runScript("seq %d >file; git add file; git commit -qm change".formatted(200 + index));
    }
    createUnequalReplicas();
    Path index = findIndex(findLargestPack(repository));
    byte[] expected = Files.readAllBytes(index);
    for (int offset = 0; offset < expected.length; offset += 37) {
      flipBit(index, offset);
      patchFromPeers();
      assertThat(index).as("offset %s", offset).hasBinaryContent(expected);
    }
    Files.delete(index);
    assertPatchSucceeds();
  }

  @Test
  void patchesAnEntryAndTheIndexOfOnePack() throws IOException {
    client.commitRandomFile("file", 8 << 10);
    createUnequalReplicas();
    flipBit(findLargestPack(repository), 4000);
    flipBit(findIndex(findLargestPack(repository)), 100);
    assertPatchSucceeds();
  }

  @Test
  void rebuildsAPackWithoutAnIndex() throws IOException {
    for (int index = 0; index < 4; index++) {
      client.runScript("seq %d >file; git add file; git commit -qm change".formatted(200 + index));
    }
    createUnequalReplicas();
    Path pack = findLargestPack(repository);
    assertThat(client.runScript("git verify-pack -v " + pack)).contains("chain length");
    flipBit(pack, Files.size(pack) / 2);
    Files.delete(findIndex(pack));
    byte[] damaged = Files.readAllBytes(pack);

    assertRebuildSucceeds();

    assertThat(getSavedDirectory().resolve(pack.getFileName())).hasBinaryContent(damaged);
  }

  @Test
  void rebuildsAPackIfEveryReplicaHasADamagedEntryAndRow() throws IOException {
    createReplicasWithThreeBlobs();
    damageEntryAndRow(repository, "file0");
    damageEntryAndRow(peers.getFirst(), "file1");
    damageEntryAndRow(peers.getLast(), "file2");
    // Only this replica has file1 intact, and only the first peer file0.
    damageEntryAndRow(peers.getLast(), "file0");
    damageEntryAndRow(peers.getLast(), "file1");
    assertRebuildSucceeds();
  }

  /** The delta at depth 1 is the base of another. */
  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true", "2, false"})
  void rebuildsAPackIfAnIndexHasAWrongIdForADelta(int depth, boolean isLocal) throws IOException {
    for (int index = 0; index < 4; index++) {
      client.runScript(
          "seq -f 'line %%g of the file' %d %d >file; git add file; git commit -qm change"
              .formatted(100 * index, 100 * index + 300));
    }
    createReplicasWithThreeBlobs();
    TestRepository replica = isLocal ? repository : peers.getFirst();
    Path pack = findLargestPack(replica);
    String deltaId =
        client.runScript(
            "git verify-pack -v %s | awk '$2 == \"blob\" && $6 == %d { print $1 }'"
                .formatted(pack, depth));
    assertThat(deltaId).isNotBlank();
    byte[] id = HexFormat.of().parseHex(deltaId.substring(0, 40));
    flipBit(findIndex(pack), Bytes.indexOf(Files.readAllBytes(findIndex(pack)), id) + 19);
    damageEntryAndRow(repository, "file0");
    damageEntryAndRow(peers.getFirst(), "file1");
    damageEntryAndRow(peers.getLast(), "file2");
    assertRebuildSucceeds();
  }

  /** Two pushes have stored one blob, as deltas of different bases. */
  @Test
  void rebuildsAPackIfAWronglyIndexedDeltaIsStoredDifferentlyElsewhere() throws IOException {
    byte[] base = createRandomBytes(1, 100);
    PushBuilder first = new PushBuilder();
    byte[] otherBase = Bytes.concat(base, new byte[] {1});
    first.addObject(OBJ_BLOB, otherBase);
    ObjectId id = first.addDelta(OBJ_BLOB, otherBase, new byte[] {2});
    repository.commitPush(first.createRef(MAIN, first.addCommitOfBlob(id, ZERO_ID)).build());
    repository.store.flush();
    PushBuilder second = new PushBuilder();
    second.addObject(OBJ_BLOB, base);
    second.addDelta(OBJ_BLOB, base, new byte[] {1, 2});
    ObjectId large = second.addObject(OBJ_BLOB, createRandomBytes(2, 2 << 20));
    repository.commitPush(second.createRef("refs/tags/large", large).build());
    repository.store.flush();
    createPeers();
    Path pack = findLargestPack(repository);
    for (Path otherPack : repository.listPackFiles()) {
      if (!otherPack.equals(pack)) {
        flipBit(otherPack, 30);
      }
    }
    flipBit(pack, 1 << 20);
    flipBit(findIndex(pack), findIdOffset(pack, id) + 19);

    assertRebuildAloneSucceeds();
  }

  /** No index says which object the damaged base of the intact delta was. */
  @ParameterizedTest
  @ValueSource(strings = {"blob", "tree"})
  void rebuildsADeltaWhoseBaseIsIntactOnlyOnAnotherReplica(String type) throws IOException {
    client.runScript("seq 20 | split -l 1; git add .");
    for (int index = 0; index < 4; index++) {
      client.runScript(
          "seq -f 'line %%g of the file' %d %d >file; git add file; git commit -qm change"
              .formatted(1000 + 100 * index, 1300 + 100 * index));
    }
    createReplicasWithThreeBlobs();
    String[] ids =
        client
            .runScript(
                "git verify-pack -v %s | awk '$2 == \"%s\" && $6 == 1 { print $1, $7; exit }'"
                    .formatted(findLargestPack(repository), type))
            .strip()
            .split(" ", -1);
    for (TestRepository replica : listReplicas()) {
      Path pack = findLargestPack(replica);
      ObjectId damagedId = ObjectId.fromString(ids[replica.equals(repository) ? 1 : 0]);
      flipBit(pack, findEntryOffset(pack, damagedId) + 10);
      Files.delete(findIndex(pack));
    }
    assertRebuildSucceeds();
  }

  @Test
  void rebuildsAPackWithoutAnyIndexAfterDamageAtAnyOffset() throws IOException {
    for (int index = 0; index < 4; index++) {
      client.runScript("seq %d >file; git add file; git commit -qm change".formatted(200 + index));
    }
    createUnequalReplicas();
    repository.store.flush();
    String expected = listStoredObjects();
    for (TestRepository peer : peers) {
      Files.delete(findIndex(findLargestPack(peer)));
    }
    for (int offset = 0; offset < 1500; offset += 61) {
      Path pack = findLargestPack(repository);
      flipBit(pack, offset % Files.size(pack));
      Files.delete(findIndex(pack));

      rebuildFromPeers();

      repository.store.verifyInFull();
      assertThat(listStoredObjects()).as("offset %s", offset).isEqualTo(expected);
    }
  }

  @Test
  void rebuildsAPackFromATruncatedPackWithoutAnIndex() throws IOException {
    createReplicasWithThreeBlobs();
    damageEntryAndRow(repository, "file0");
    damageEntryAndRow(peers.getFirst(), "file0");
    Path truncatedPack = findLargestPack(peers.getLast());
    byte[] content = Files.readAllBytes(truncatedPack);
    Files.write(truncatedPack, Arrays.copyOf(content, content.length - 1000));
    deleteIndexes();
    assertRebuildSucceeds();
  }

  /** The flipped bit makes the blob a tree, and its data still inflates. */
  @Test
  void rebuildWithoutAnyIndexSkipsAnEntryWithADamagedType() throws IOException {
    createReplicasWithThreeBlobs();
    Path pack = findLargestPack(repository);
    byte[] content = Files.readAllBytes(pack);
    content[findEntryOffset(pack, resolveFile("file0"))] ^= 0x10;
    Files.write(pack, content);
    deleteIndexes();
    assertRebuildAloneSucceeds();
  }

  @Test
  @ExpectedToFail(
      withExceptions = CorruptCopyException.class,
      value = "merged-pack-unrepairable: the scan takes the entries of a committed pack file")
  void rebuildsAPackWithoutAnyIndexIfADamagedBlobIsAPack() throws IOException {
    PushBuilder fixture = new PushBuilder();
    fixture.addCommit(PushBuilder.computeId(OBJ_BLOB, new byte[1]), ZERO_ID);
    PushBuilder push = new PushBuilder();
    // Deflate stores incompressible data as it is.
    ObjectId blob =
        push.addObject(OBJ_BLOB, Bytes.concat(createRandomBytes(1, 8 << 10), fixture.build()));
    repository.commitPush(push.createRef(MAIN, push.addCommitOfBlob(blob, ZERO_ID)).build());
    repository.store.flush();
    createPeers();
    flipBit(findLargestPack(repository), 4000);
    deleteIndexes();
    assertRebuildAloneSucceeds();
  }

  @Test
  void rebuildWithoutAnyIndexReplacesNothingIfNoReplicaHasAnObject() throws IOException {
    createReplicasWithThreeBlobs();
    for (TestRepository replica : listReplicas()) {
      damageEntryAndRow(replica, "file1");
    }
    deleteIndexes();
    assertRebuildReplacesNothing();
  }

  @Test
  void rebuildReplacesNothingIfNoReplicaHasAnObject() throws IOException {
    createReplicasWithThreeBlobs();
    for (TestRepository replica : List.of(repository, peers.getFirst(), peers.getLast())) {
      damageEntryAndRow(replica, "file1");
    }
    assertRebuildReplacesNothing();
  }

  @Test
  void rebuildsAPackIfNoReplicaHasAnIndex() throws IOException {
    createReplicasWithThreeBlobs();
    List<TestRepository> replicas = List.of(repository, peers.getFirst(), peers.getLast());
    for (int index = 0; index < replicas.size(); index++) {
      damageEntryAndRow(replicas.get(index), "file" + index);
      Files.delete(findIndex(findLargestPack(replicas.get(index))));
    }
    assertRebuildSucceeds();
  }

  @Test
  void repeatsPatchMoreEntriesThanOneAttempt() throws IOException {
    client.runScript("seq 5000 | split -l 1 -a 4; git add .; git commit -qm files");
    createUnequalReplicas();
    Path pack = findLargestPack(repository);
    Files.write(pack, new byte[Math.toIntExact(Files.size(pack))]);
    patchFromPeers();
    assertPatchSucceeds();
  }

  private static Path findIndex(Path pack) {
    return Path.of(pack.toString().replaceFirst("pack$", "idx"));
  }

  private void createReplicas(int sizeBytes) throws IOException {
    client.commitRandomFile("file", sizeBytes);
    client.runScript("git push -q origin main");
    repository.store.flush();
    createPeers();
  }

  /** The peers flush once, and so merge a later push into the pack that has the history. */
  private void createUnequalReplicas() throws IOException {
    client.runScript("git push -q origin main");
    repository.store.flush();
    client.commitChange("later");
    client.runScript("git push -q origin main");
    createPeers();
  }

  private void createPeers() throws IOException {
    for (int index = 0; index < 2; index++) {
      TestRepository peer = new TestRepository(temporaryDirectory.resolve("peer-" + index));
      peers.add(peer);
      for (Change change : repository.changes) {
        for (var payload : change.getPayloadsList()) {
          Files.copy(repository.getPath(payload), peer.getPath(payload));
        }
        peer.changes.add(change);
        peer.store.apply(change, peer);
      }
      peer.store.flush();
    }
  }

  private void assertPatchSucceeds() throws IOException {
    assertThatThrownBy(() -> repository.store.verify(true))
        .isInstanceOf(CorruptCopyException.class);
    patchFromPeers();
    repository.verifyFiles();
    cloneRepository(repository.url, "").runScript("git fsck --full");
  }

  private void createReplicasWithThreeBlobs() throws IOException {
    for (int index = 0; index < 3; index++) {
      client.commitRandomFile("file" + index, 8 << 10);
    }
    createUnequalReplicas();
  }

  /** Damages the data of a blob, and its id in the index. */
  private void damageEntryAndRow(TestRepository replica, String fileName) throws IOException {
    Path pack = findLargestPack(replica);
    ObjectId id = resolveFile(fileName);
    flipBit(pack, findEntryOffset(pack, id) + 4000);
    flipBit(findIndex(pack), findIdOffset(pack, id) + 19);
  }

  private ObjectId resolveFile(String fileName) throws IOException {
    return ObjectId.fromString(client.runScript("git rev-parse HEAD:" + fileName).strip());
  }

  private void deleteIndexes() throws IOException {
    for (TestRepository replica : listReplicas()) {
      Files.delete(findIndex(findLargestPack(replica)));
    }
  }

  private static int findIdOffset(Path pack, ObjectId id) throws IOException {
    int offset =
        Bytes.indexOf(Files.readAllBytes(findIndex(pack)), HexFormat.of().parseHex(id.name()));
    assertThat(offset).isPositive();
    return offset;
  }

  private static int findEntryOffset(Path pack, ObjectId id) throws IOException {
    byte[] index = Files.readAllBytes(findIndex(pack));
    // The ids follow 1032 bytes. Then come the CRC-32s, the offsets, and two checksums.
    int objectCount = (index.length - 1032 - 40) / 28;
    return ByteBuffer.wrap(index)
        .getInt(1032 + 24 * objectCount + (findIdOffset(pack, id) - 1032) / 20 * 4);
  }

  private static byte[] createRandomBytes(int seed, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  private List<TestRepository> listReplicas() {
    return List.of(repository, peers.getFirst(), peers.getLast());
  }

  private String listStoredObjects() throws IOException {
    return client.runScript(
        "git -C %s/../.. cat-file --batch-all-objects --batch-check"
            .formatted(DurableFiles.getParent(findLargestPack(repository))));
  }

  private void assertRebuildReplacesNothing() throws IOException {
    Path directory = DurableFiles.getParent(findLargestPack(repository));
    List<Path> expected = MoreFiles.listFiles(directory);

    assertThatThrownBy(this::rebuildFromPeers).isInstanceOf(CorruptCopyException.class);

    assertThat(MoreFiles.listFiles(directory)).hasSameElementsAs(expected);
    assertThat(getSavedDirectory()).doesNotExist();
  }

  private void assertRebuildSucceeds() throws IOException {
    patchFromPeers();
    assertRebuildAloneSucceeds();
  }

  private void assertRebuildAloneSucceeds() throws IOException {
    assertThatThrownBy(() -> repository.store.verify(true))
        .isInstanceOf(CorruptCopyException.class);
    rebuildFromPeers();
    repository.store.verifyInFull();
    repository.verifyFiles();
    cloneRepository(repository.url, "").runScript("git fsck --full");
  }

  private void rebuildFromPeers() throws IOException {
    // An open store has the intact index in its cache.
    for (TestRepository replica : List.of(repository, peers.getFirst(), peers.getLast())) {
      replica.restartStore();
    }
    repository.store.reconstructFiles(
        openSources(), new SavedDataTarget(getSavedDirectory(), _ -> {}));
  }

  private Path getSavedDirectory() {
    return temporaryDirectory.resolve("saved");
  }

  private void patchFromPeers() throws IOException {
    repository.store.patchDamage(
        openSources(), new SavedDataTarget(temporaryDirectory.resolve("saved"), _ -> {}));
  }

  private List<SnapshotSource> openSources() throws IOException {
    List<SnapshotSource> sources = new ArrayList<>();
    for (TestRepository peer : peers) {
      sources.add(new TestSource(peer.store));
    }
    return sources;
  }

  private static Path findLargestPack(TestRepository replica) throws IOException {
    return Collections.max(
        replica.listPackFiles(), Comparator.comparingLong(file -> file.toFile().length()));
  }

  private static Path findPack(TestRepository replica) throws IOException {
    return replica.listPackFiles().getFirst();
  }
}
