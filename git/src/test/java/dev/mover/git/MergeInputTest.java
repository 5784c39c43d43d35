package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

/** A merge copies the bytes that it has verified, whatever an earlier read has cached. */
class MergeInputTest extends RepositoryFixture {
  private final Random random = new Random(1);
  private ObjectId tip = ZERO_ID;

  @Test
  void flushIgnoresWrongCachedBlock() throws IOException {
    cacheWrongIndexBlock(100);

    repository.verifyFiles();

    assertThat(repository.listPackFiles()).hasSize(1);
    repository.store.verifyStructure();
  }

  @Test
  void snapshotIgnoresWrongCachedBlock() throws IOException {
    cacheWrongIndexBlock(100);
    Path copy = temporaryDirectory.resolve("copy");

    new TestSource(repository.store).restoreTo(copy, false).close();

    assertThat(TestRepository.listPackFiles(copy)).hasSize(1);
    new GitClient(copy).runScript("git fsck --full");
  }

  @Test
  void backgroundMergeIgnoresWrongCachedBlock() throws IOException {
    cacheWrongIndexBlock(1_100_000);
    for (int index = 0; index < 8; index++) {
      pushRandomBlob(1_100_000);
    }
    repository.store.flush();

    repository.store.runMaintenance(false);

    assertThat(repository.listPackFiles()).hasSize(1);
    repository.verifyFiles();
  }

  /** Leaves intact files, and an index block with a wrong blob id in the block cache. */
  private void cacheWrongIndexBlock(int blobBytes) throws IOException {
    byte[] rawId = new byte[Constants.OBJECT_ID_LENGTH];
    pushRandomBlob(blobBytes).copyRawTo(rawId, 0);
    repository.store.flush();
    repository.restartStore();
    Path index = Path.of(repository.listPackFiles().getFirst().toString().replace(".pack", ".idx"));
    int offset = Bytes.indexOf(Files.readAllBytes(index), rawId) + rawId.length - 1;
    flipBit(index, offset);
    pushRandomBlob(blobBytes);
    flipBit(index, offset);
  }

  private ObjectId pushRandomBlob(int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    PushBuilder push = new PushBuilder();
    ObjectId blob = push.addObject(OBJ_BLOB, content);
    ObjectId commit = push.addCommitOfBlob(blob, tip);
    assertThat(repository.commitPush(push.addCommand(MAIN, tip, commit).build()).isEmpty())
        .isTrue();
    tip = commit;
    return blob;
  }
}
