package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RepeatedResponseTest extends RepositoryFixture {
  /** The gateway can resume a response on another member only if the bytes are equal. */
  @Test
  void rebasedDeltasDependOnlyOnThePacks() throws IOException {
    PushBuilder push = new PushBuilder();
    Random random = new Random(1);
    List<byte[]> bases = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      // Offsets with irregular distances collide in a hash table.
      bases.add(new byte[100 + random.nextInt(100)]);
      random.nextBytes(bases.getLast());
      push.addObject(OBJ_BLOB, bases.getLast());
    }
    ByteArrayOutputStream tree = new ByteArrayOutputStream();
    for (int index = 0; index < 2 * bases.size(); index++) {
      ObjectId blob =
          push.addDelta(OBJ_BLOB, bases.get(index % bases.size()), Ints.toByteArray(index));
      tree.write(PushBuilder.encodeTreeEntry("100644 f%06d".formatted(index), blob));
    }
    ObjectId tip = push.addCommit(push.addObject(Constants.OBJ_TREE, tree.toByteArray()), ZERO_ID);
    assertThat(repository.commitPush(push.createRef(MAIN, tip).build())).isEmpty();
    repository.store.flush();
    byte[] expected = fetchPack(tip);

    repository.restartStore();

    assertThat(Arrays.mismatch(fetchPack(tip), expected)).isEqualTo(-1);
    cloneRepository(repository.url, "--bare").runScript("git fsck");
  }

  @Test
  void orderOfPacksDoesNotDependOnWhenTheyWereOpened() throws IOException {
    pushChange();
    repository.store.flush();
    client.commitRandomFile("large", 1_100_000);
    pushChange();
    pushChange();
    repository.store.flush();
    ObjectId tip = ObjectId.fromString(client.runScript("git rev-parse main"));
    byte[] expected = fetchPack(tip);

    repository.restartStore();

    assertThat(repository.listPackFiles()).hasSize(2);
    assertThat(Arrays.mismatch(fetchPack(tip), expected)).isEqualTo(-1);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class, value = "a response follows the packs")
  void responseDoesNotDependOnMerges() throws IOException {
    pushChange();
    repository.store.flush();
    client.commitRandomFile("large", 1_100_000);
    pushChange();
    pushChange();
    ObjectId tip = ObjectId.fromString(client.runScript("git rev-parse main"));
    byte[] expected = fetchPack(tip);

    repository.store.flush();

    assertThat(Arrays.mismatch(fetchPack(tip), expected)).isEqualTo(-1);
  }

  /** Omits the keepalives that may precede the pack. */
  private byte[] fetchPack(ObjectId tip) throws IOException {
    byte[] response =
        repository.readResponse(
            FetchMemoryTest.encodeRequest("fetch", List.of("want " + tip.name(), "done")));
    return Arrays.copyOfRange(
        response, Bytes.indexOf(response, Constants.PACK_SIGNATURE), response.length);
  }
}
