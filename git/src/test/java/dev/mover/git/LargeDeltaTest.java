package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.mover.storage.spi.InvalidRequestException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

/** Deltas of blobs above the 128 MiB that a storage node decodes in memory. */
final class LargeDeltaTest extends RepositoryFixture {
  private static final int BLOCK_BYTES = 60_000;
  private static final long LARGE_BYTES = 2240L * BLOCK_BYTES;

  @Test
  void stockGitPushesLaterVersionsOfALargeFile() throws IOException {
    client.runScript("git config core.compression 1; truncate -s 129M large");
    for (int version = 0; version < 3; version++) {
      client.runScript("echo %d >>large".formatted(version));
      client.commitChange("small");
      // The first pack has offset deltas, large and small; the second is thin.
      if (version > 0) {
        assertThat(client.tryScript("git push --progress origin main").errors())
            .containsPattern("Total \\d+ \\(delta [2-9]")
            .contains("main -> main");
      }
    }

    repository.verifyFiles();
    assertThat(cloneRepository(repository.url, "--bare --depth 1").runScript("git rev-parse HEAD"))
        .isEqualTo(client.runScript("git rev-parse main"));
  }

  /** The large blob is a delta of a small one, with more inserts than one buffer holds. */
  @Test
  void chainOfRefDeltasMayCrossTheLimitInBothDirections() throws IOException {
    byte[] small = new byte[BLOCK_BYTES];
    byte[] inserted = new byte[3 * BLOCK_BYTES];
    new Random(1).nextBytes(inserted);
    var content = new ByteArrayOutputStream();
    var delta = new ByteArrayOutputStream();
    DeltaEncoder encoder = new DeltaEncoder(delta, small.length, LARGE_BYTES);
    encoder.insert(inserted);
    content.write(inserted);
    while (content.size() < LARGE_BYTES) {
      encoder.copy(0, small.length);
      content.write(small);
    }
    ObjectId largeId = PushBuilder.computeId(OBJ_BLOB, content.toByteArray());
    PushBuilder push = new PushBuilder();
    addDelta(push, largeId, encodeCopy(LARGE_BYTES, inserted.length));
    ObjectId lastId = push.addDelta(OBJ_BLOB, inserted, new byte[] {1});
    addDelta(push, push.addObject(OBJ_BLOB, small), delta.toByteArray());
    push.createRef("refs/tags/large", largeId).createRef("refs/tags/last", lastId);

    assertThat(repository.commitPush(push.build())).isEmpty();
    repository.verifyFiles();

    PushBuilder wrongSize = new PushBuilder();
    addDelta(wrongSize, largeId, encodeCopy(100, 10));
    assertThatThrownBy(() -> repository.preparePush(wrongSize.createRef("refs/x", lastId).build()))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("size of its base");
    assertThat(repository.payloadDirectory).isDirectoryNotContaining("glob:**.tmp");
  }

  private static byte[] encodeCopy(long baseBytes, int length) throws IOException {
    ByteArrayOutputStream delta = new ByteArrayOutputStream();
    new DeltaEncoder(delta, baseBytes, length).copy(0, length);
    return delta.toByteArray();
  }

  private static void addDelta(PushBuilder push, ObjectId base, byte[] delta) throws IOException {
    push.addEntry(Constants.OBJ_REF_DELTA, delta.length, base, delta);
  }
}
