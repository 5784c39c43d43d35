package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.LfsQuery;
import dev.mover.git.proto.LfsResponse;
import dev.mover.git.proto.PolicyUpdate;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.proto.RepackOutcome;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ImportCondition;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.spi.SavedDataTarget;
import dev.mover.storage.spi.VersionedDigest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LfsStoreTest extends RepositoryFixture {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int PAYLOAD_BYTES = 3 << 20;

  private final Random random = new Random(1);

  @Test
  void servesEveryRangeOfObjectsOfEverySizeAfterACrash() throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (int size : List.of(0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, 1 << 20, (1 << 20) + 1, 5 << 20)) {
      contents.add(uploadRandomObject(size));
    }
    contents.add(new byte[PAYLOAD_BYTES]);
    assertThat(repository.commitWrite(prepareUpload(contents.getLast()))).isEmpty();
    VersionedDigest before = repository.store.getVersionedDigest();
    repository.restartStore();

    assertThat(repository.store.getVersionedDigest()).isEqualTo(before);
    for (byte[] content : contents) {
      assertThat(download(content, 0, Long.MAX_VALUE)).isEqualTo(content);
      for (int count = 0; count < 20; count++) {
        int start = random.nextInt(content.length + 1);
        int end = random.nextInt(start, content.length + 1);
        assertThat(download(content, start, end - start))
            .isEqualTo(Arrays.copyOfRange(content, start, end));
      }
    }
    repository.verifyFiles();
  }

  @Test
  void restoreCopiesEveryObjectAndClonesGetNone() throws IOException {
    pushChange();
    String gitObjects = cloneRepository(repository.url, "--mirror").listObjects();
    List<byte[]> contents = new ArrayList<>();
    for (int index = 0; index < 2100; index++) {
      contents.add(uploadRandomObject(index % 500 == 0 ? PAYLOAD_BYTES : 8 + random.nextInt(100)));
      if (index % 150 == 0) {
        repository.store.flush();
        repository.store.runMaintenance(false);
      }
    }
    repository.verifyFiles();
    repository.store.verifyOverwrittenData();
    VersionedDigest expected = repository.store.getVersionedDigest();
    Path directory = temporaryDirectory.resolve("restored");

    new TestSource(repository.store).restoreTo(directory, true).close();
    openReplica(directory);

    repository.store.verifyInFull();
    assertThat(repository.store.getVersionedDigest()).isEqualTo(expected);
    for (byte[] content : contents) {
      assertThat(download(content, 0, Long.MAX_VALUE)).isEqualTo(content);
    }
    assertThat(listOids())
        .containsExactlyInAnyOrderElementsOf(
            contents.stream().map(LfsStoreTest::computeOid).toList());
    assertThat(cloneRepository(repository.url, "--mirror").listObjects()).isEqualTo(gitObjects);
  }

  @Test
  void digestCoversEachObjectAndARepeatedUploadChangesNothing() throws IOException {
    byte[] content = uploadRandomObject(100);
    VersionedDigest first = repository.store.getVersionedDigest();
    assertThat(repository.commitWrite(prepareUpload(content))).isEmpty();
    assertThat(repository.store.getVersionedDigest().digest()).isEqualTo(first.digest());

    uploadRandomObject(100);
    assertThat(repository.store.getVersionedDigest().digest()).isNotEqualTo(first.digest());
  }

  @Test
  void concurrentUploadsOfOneObjectLeaveAValidSegment() throws IOException {
    byte[] content = createContent(CHUNK_BYTES + 5);
    List<PreparedWrite> writes = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      writes.add(prepareUpload(content));
    }
    for (PreparedWrite write : writes) {
      assertThat(repository.commitWrite(write)).isEmpty();
    }

    repository.verifyFiles();
    repository.store.verifyInFull();
    assertThat(listOids()).containsOnly(computeOid(content));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, PAYLOAD_BYTES})
  void refusesContentOfAnotherOidOrSize(int sizeBytes) throws IOException {
    byte[] absent = createContent(sizeBytes);
    for (byte[] content : List.of(absent, uploadRandomObject(CHUNK_BYTES))) {
      LfsObject declared = describeObject(content);
      assertThatThrownBy(() -> prepareUpload(declared, createContent(content.length)))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("has the SHA-256");
      for (int difference : List.of(-1, 1)) {
        assertThatThrownBy(
                () ->
                    prepareUpload(
                        declared.toBuilder().setSizeBytes(content.length + difference).build(),
                        content))
            .isInstanceOf(InvalidRequestException.class)
            .hasMessageContaining("does not have");
      }
    }
    assertThat(listOids()).doesNotContain(computeOid(absent));
    assertThat(repository.payloadDirectory).isEmptyDirectory();
  }

  @Test
  void policyThatBecomesReadOnlyDuringAnUploadRefusesIt() throws IOException {
    PreparedWrite upload = prepareUpload(createContent(100));
    repository.commitWrite(
        repository.prepareWrite(
            GitRequests.encodePolicyUpdate(
                TestRepository.ADMIN, PolicyUpdate.newBuilder().setIsReadOnly(true).build())));

    assertThat(getRejection(repository.commitWrite(upload))).contains("read-only");
    assertThat(listOids()).isEmpty();
  }

  @Test
  void groupWithAnOlderMemberRefusesAnUpload() throws IOException {
    PreparedWrite upload = prepareUpload(createContent(100));
    upload.setContext(FeatureLevel.RELEASE_0_3, ImportCondition.getDefaultInstance());

    assertThat(getRejection(repository.commitWrite(upload))).contains("finish the upgrade");
    assertThat(repository.changes.getLast().getBody()).isEmpty();
  }

  @Test
  void damagedContentIsNeverServedAndAPeerRepairsIt() throws IOException {
    byte[] content = uploadRandomObject(PAYLOAD_BYTES);
    repository.store.flush();
    try (CopyStore peer =
        new TestSource(repository.store).restoreTo(temporaryDirectory.resolve("peer"), false)) {
      flipBit(repository.listPackFiles().getFirst(), PAYLOAD_BYTES / 2);
      repository.restartStore();

      assertThatThrownBy(() -> download(content, 0, Long.MAX_VALUE))
          .isInstanceOf(CorruptCopyException.class);
      assertThatThrownBy(() -> repository.store.verify(true))
          .isInstanceOf(CorruptCopyException.class);
      repository.fallback =
          (_, request, response) -> peer.read(request.newInput(), response, ReadFallback.NONE);
      assertThat(download(content, 7, 2 << 20))
          .isEqualTo(Arrays.copyOfRange(content, 7, 7 + (2 << 20)));
      repository.fallback = ReadFallback.NONE;
      repository.store.patchDamage(
          List.of(new TestSource(peer)),
          new SavedDataTarget(temporaryDirectory.resolve("saved"), _ -> {}));
    }

    repository.store.verifyInFull();
    assertThat(download(content, 0, Long.MAX_VALUE)).isEqualTo(content);
  }

  @Test
  void pruneKeepsEveryObject() throws IOException {
    List<byte[]> contents = new ArrayList<>(List.of(uploadRandomObject(PAYLOAD_BYTES)));
    for (int count = 0; count < 70; count++) {
      contents.add(uploadRandomObject(10));
    }

    repository.finishRepack(repository.preparePrune(Duration.ZERO));
    repository.restartStore();

    for (byte[] content : contents) {
      assertThat(download(content, 0, Long.MAX_VALUE)).isEqualTo(content);
    }
  }

  /** The object is one of the newest entries, or in the first of two segments. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void rebaseThatWouldLoseAnObjectFails(int laterObjectCount) throws IOException {
    repository.store.flush();
    Path base = temporaryDirectory.resolve("base");
    new TestSource(repository.store).restoreTo(base, false).close();
    uploadRandomObject(PAYLOAD_BYTES);
    Path pack = repository.listPackFiles().getFirst();
    for (int count = 0; count < laterObjectCount; count++) {
      uploadRandomObject(10);
    }
    repository.store.flush();
    repository.store.close();
    flipBit(pack, Files.size(pack) / 2);

    assertThatThrownBy(
            () ->
                TestRepository.RESOURCE_STORE.rebaseReplica(
                    repository.directory, base, TestRepository.SPEC))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessageContaining("is missing");
  }

  /** The first segment loses every object, the second one, and the newest entries one. */
  @Test
  void removalAndPruneDropExactlyTheNamedObjects() throws IOException {
    List<byte[]> kept = new ArrayList<>();
    List<byte[]> removed = new ArrayList<>();
    for (int index = 0; index < 110; index++) {
      (index < 33 || index == 100 ? removed : kept)
          .add(uploadRandomObject(index == 32 || index == 50 ? PAYLOAD_BYTES : 100));
    }
    assertObjects(Stream.concat(kept.stream(), removed.stream()).toList());
    int objectCount = repository.listStoredIds().size();

    assertThat(repository.commitWrite(prepareRemoval(removed))).isEmpty();

    assertObjects(kept);
    repository.restartStore();
    repository.verifyFiles();
    repository.finishRepack(repository.preparePrune(Duration.ZERO));
    assertThat(repository.listStoredIds())
        .hasSize(objectCount - removed.size() - PAYLOAD_BYTES / CHUNK_BYTES);
    VersionedDigest pruned = repository.store.getVersionedDigest();
    assertThat(repository.commitWrite(prepareRemoval(removed))).isEmpty();
    assertThat(repository.store.getVersionedDigest().digest()).isEqualTo(pruned.digest());
    for (byte[] content : removed) {
      assertThat(repository.commitWrite(prepareUpload(content))).isEmpty();
    }
    assertObjects(Stream.concat(kept.stream(), removed.stream()).toList());
    repository.verifyFiles();
  }

  @Test
  void removalLosesNoUploadThatFollowsItsPreparation() throws IOException {
    List<byte[]> removed = List.of(uploadRandomObject(100));
    List<byte[]> kept = new ArrayList<>();
    try (PreparedWrite removal = prepareRemoval(removed);
        PreparedWrite upload = prepareUpload(createContent(100))) {
      assertThatThrownBy(() -> repository.store.decideWrites(List.of(upload, removal)))
          .isInstanceOf(RetryableException.class);
    }
    try (PreparedWrite removal = prepareRemoval(removed)) {
      for (int count = 0; count < 32; count++) {
        kept.add(uploadRandomObject(100));
      }
      assertThatThrownBy(() -> repository.commitWrite(removal))
          .isInstanceOf(RetryableException.class);
    }
    PreparedWrite removal = prepareRemoval(removed);
    kept.add(uploadRandomObject(100));

    assertThat(repository.commitWrite(removal)).isEmpty();

    assertObjects(kept);
  }

  @Test
  void pruneNamesTheObjectsThatNoRemainingPointerNames() throws IOException {
    List<ByteString> oids = new ArrayList<>();
    for (int index = 0; index < 70; index++) {
      oids.add(computeOid(uploadRandomObject(100)));
      Files.writeString(
          client.directory.resolve(index + ".bin"),
          "version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 100\n"
              .formatted(LfsOids.formatOid(oids.getLast())));
    }
    String push = "git push -qf origin HEAD";
    client.runScript("rm 3.bin; git add .; git commit -qm first; git rm -q 4.bin");
    client.runScript("git commit -qm second; " + push + "; git reset -q --soft HEAD^");
    client.runScript("git rm -qf 69.bin; git commit -q --amend -m rewritten; " + push);

    RepackOutcome outcome =
        RepackOutcome.parseFrom(repository.commitWrite(repository.preparePrune(Duration.ZERO)));

    assertThat(outcome.getUnreferencedLfsObjectCount()).isEqualTo(3);
    assertThat(outcome.getUnreferencedLfsObjectsList())
        .extracting(LfsObject::getOid)
        .containsExactlyInAnyOrder(oids.get(3), oids.get(4), oids.get(69));
    assertThat(listOids()).hasSize(70);
  }

  private void assertObjects(List<byte[]> contents) throws IOException {
    assertThat(listOids())
        .containsExactlyInAnyOrderElementsOf(
            contents.stream().map(LfsStoreTest::computeOid).toList());
    for (byte[] content : contents) {
      assertThat(download(content, 0, Long.MAX_VALUE)).isEqualTo(content);
    }
  }

  private PreparedWrite prepareRemoval(List<byte[]> contents) throws IOException {
    return repository.prepareWrite(
        GitRequests.encodeLfsRemoval(contents.stream().map(LfsStoreTest::computeOid).toList()));
  }

  private void openReplica(Path directory) throws IOException {
    repository.store.close();
    repository.store =
        TestRepository.RESOURCE_STORE.open(directory, TestRepository.SPEC).orElseThrow();
  }

  private byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return content;
  }

  private byte[] uploadRandomObject(int sizeBytes) throws IOException {
    byte[] content = createContent(sizeBytes);
    assertThat(repository.commitWrite(prepareUpload(content))).isEmpty();
    return content;
  }

  private PreparedWrite prepareUpload(byte[] content) throws IOException {
    return prepareUpload(describeObject(content), content);
  }

  private PreparedWrite prepareUpload(LfsObject declared, byte[] content) throws IOException {
    return repository.prepareWrite(
        GitRequests.encodeLfsUpload(repository.author, declared, output -> output.write(content)));
  }

  private byte[] download(byte[] content, long offsetBytes, long maxLengthBytes)
      throws IOException {
    LfsQuery.Builder query = LfsQuery.newBuilder().addOids(computeOid(content));
    query.getRangeBuilder().setOffsetBytes(offsetBytes).setMaxLengthBytes(maxLengthBytes);
    InputStream response = sendQuery(query);
    assertThat(LfsResponse.parseDelimitedFrom(response).getObjectsList())
        .extracting(LfsObject::getSizeBytes)
        .containsExactly((long) content.length);
    return response.readAllBytes();
  }

  private List<ByteString> listOids() throws IOException {
    List<ByteString> oids = new ArrayList<>();
    int segment = 0;
    do {
      LfsResponse page =
          LfsResponse.parseDelimitedFrom(sendQuery(LfsQuery.newBuilder().setFirstSegment(segment)));
      page.getObjectsList().forEach(object -> oids.add(object.getOid()));
      segment = page.getNextSegment();
    } while (segment > 0);
    return oids;
  }

  private InputStream sendQuery(LfsQuery.Builder query) throws IOException {
    ByteString.Output response = ByteString.newOutput();
    repository.store.read(
        GitRequests.encodeLfsQuery(query.build()).newInput(), response, repository.fallback);
    return response.toByteString().newInput();
  }

  private static String getRejection(ByteString outcome) throws IOException {
    return PushOutcome.parseFrom(outcome).getRejections(0).getReason();
  }

  private static LfsObject describeObject(byte[] content) {
    return LfsObject.newBuilder().setOid(computeOid(content)).setSizeBytes(content.length).build();
  }

  private static ByteString computeOid(byte[] content) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(content).asBytes());
  }
}
