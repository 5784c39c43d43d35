package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.mover.git.wire.GitRequests;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.ReadFallback;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repository with so many refs that they stay in packed-refs instead of on the heap. */
class PagedRefsTest extends RepositoryFixture {
  private static final int REF_COUNT = 20_000;
  private static final int MAX_HEAP_BYTES = 10 * REF_COUNT;

  private final SortedMap<String, ObjectId> expected = new TreeMap<>();
  private ObjectId first;
  private ObjectId second;

  @BeforeEach
  void pushRefs() throws IOException {
    PushBuilder push = new PushBuilder();
    first = push.addCommitOfText("first", ZERO_ID);
    second = push.addCommitOfText("second", first);
    for (int index = 0; index < REF_COUNT; index++) {
      updateRef(push, "refs/pull/" + index, first);
    }
    assertThat(repository.commitPush(push.build())).isEmpty();
  }

  @Test
  void takesFewBytesPerRefAfterAPushARestartAndARestore() throws IOException {
    assertThat(repository.store.getHeapBytes()).isLessThan(MAX_HEAP_BYTES);
    repository.restartStore();
    assertThat(repository.store.getHeapBytes()).isLessThan(MAX_HEAP_BYTES);
    assertRefs(repository.store);
    Path copyDirectory = temporaryDirectory.resolve("copy");
    try (CopyStore copy = new TestSource(repository.store).restoreTo(copyDirectory, false)) {
      assertThat(copy.getHeapBytes()).isLessThan(MAX_HEAP_BYTES);
      assertRefs(copy);
      copy.verify(true);
    }
    repository.store.close();
    assertThat(countOpenRefFiles()).isZero();
  }

  @Test
  void restoreWritesTheRefsOnce() throws IOException {
    Path copyDirectory = temporaryDirectory.resolve("copy");
    new TestSource(repository.store).restoreTo(copyDirectory, false).close();
    PushBuilder push = new PushBuilder();
    updateRef(push, "refs/pull/7", second);
    assertThat(repository.commitPush(push.build())).isEmpty();
    Path spool = Files.writeString(copyDirectory.resolve("packed-refs.tmp"), "left by a crash");
    Path spoolLink = Files.createLink(temporaryDirectory.resolve("spool"), spool);

    try (CopyStore copy = new TestSource(repository.store).restoreTo(copyDirectory, false)) {
      assertRefs(copy);
      copy.verify(true);
    }

    assertThat(spool).doesNotExist();
    assertThat(Files.isSameFile(spoolLink, copyDirectory.resolve("packed-refs"))).isTrue();
    new GitClient(copyDirectory).runScript("test $(git for-each-ref | wc -l) = " + REF_COUNT);
  }

  @Test
  void snapshotWithUnorderedRefsLeavesTheOlderReplica() throws IOException {
    Path copyDirectory = temporaryDirectory.resolve("copy");
    new TestSource(repository.store).restoreTo(copyDirectory, false).close();
    TestSource source = new TestSource(repository.store);
    source.mutation = bytes -> bytes[new String(bytes, ISO_8859_1).indexOf("refs/pull/5000")] = 'a';

    assertThatThrownBy(() -> source.restoreTo(copyDirectory, false))
        .isInstanceOf(CorruptCopyException.class);

    assertThat(copyDirectory.resolve("packed-refs.tmp")).doesNotExist();
    try (CopyStore copy =
        TestRepository.RESOURCE_STORE.open(copyDirectory, TestRepository.SPEC).orElseThrow()) {
      assertRefs(copy);
    }
    repository.store.close();
    assertThat(countOpenRefFiles()).isZero();
  }

  @Test
  void matchesAModelAcrossUpdatesFlushesAndRestarts() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 25; round++) {
      PushBuilder push = new PushBuilder();
      int updateCount = new int[] {1, 3, 50, 900, 6000}[random.nextInt(5)];
      for (int index : random.ints(0, 2 * REF_COUNT).distinct().limit(updateCount).toArray()) {
        String name = "refs/pull/" + index;
        boolean deletes = expected.containsKey(name) && random.nextBoolean();
        updateRef(push, name, deletes ? ZERO_ID : random.nextBoolean() ? first : second);
      }
      assertThat(repository.commitPush(push.build())).isEmpty();
      switch (random.nextInt(4)) {
        case 0 -> repository.store.flush();
        case 1 -> repository.store.runMaintenance(false);
        case 2 -> repository.restartStore();
        default -> {}
      }
      assertRefs(repository.store);
    }
    repository.verifyFiles();
    assertThat(countOpenRefFiles()).isOne();
  }

  @Test
  void listingKeepsItsStateWhilePackedRefsIsReplaced() throws IOException {
    repository.restartStore();
    String expectedLines = formatExpectedLines();
    PushBuilder push = new PushBuilder();
    for (int index = 0; index < REF_COUNT; index += 2) {
      updateRef(push, "refs/pull/" + index, ZERO_ID);
    }
    ByteArrayOutputStream response =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] source, int offset, int length) {
            try {
              if (size() == 0) {
                repository.commitPush(push.build());
              }
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            super.write(source, offset, length);
          }
        };
    repository.store.read(
        TestRepository.openBody(GitRequests.encodeReceivePackAdvertisement()),
        response,
        ReadFallback.NONE);
    assertThat(extractLines(response)).isEqualTo(expectedLines);
    assertRefs(repository.store);
    assertThat(countOpenRefFiles()).isOne();
  }

  @Test
  void readsAFileWithThePeeledValuesOfStockGit() throws IOException {
    client.commitChange("file");
    client.runScript("for i in $(seq 40); do git tag -am tag v$i; done; git push -q origin --tags");
    repository.store.flush();
    new GitClient(repository.directory).runScript("git pack-refs --all");
    repository.restartStore();
    assertThat(repository.directory.resolve("packed-refs")).content().contains("\n^");
    assertThat(repository.store.getHeapBytes()).isLessThan(MAX_HEAP_BYTES);
    repository.verifyFiles();
  }

  @Test
  void neverServesAPageThatWasModifiedOnDisk() throws IOException {
    repository.restartStore();
    flipBit(repository.directory.resolve("packed-refs"), 500_000);
    assertThatThrownBy(() -> assertRefs(repository.store)).isInstanceOf(CorruptCopyException.class);
    assertThatThrownBy(() -> repository.store.verify(false))
        .isInstanceOf(CorruptCopyException.class);
  }

  private void updateRef(PushBuilder push, String name, ObjectId id) throws IOException {
    push.addCommand(name, expected.getOrDefault(name, ZERO_ID), id);
    expected.compute(name, (_, _) -> id.equals(ZERO_ID) ? null : id);
  }

  private void assertRefs(CopyStore store) throws IOException {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    store.read(
        TestRepository.openBody(GitRequests.encodeReceivePackAdvertisement()),
        response,
        ReadFallback.NONE);
    assertThat(extractLines(response)).isEqualTo(formatExpectedLines());
  }

  private String formatExpectedLines() {
    StringBuilder lines = new StringBuilder();
    expected.forEach((name, id) -> lines.append(id.name()).append(' ').append(name).append('\n'));
    return lines.toString();
  }

  private static String extractLines(ByteArrayOutputStream advertisement) {
    return advertisement
        .toString(ISO_8859_1)
        .replaceFirst("^.*\n0000", "")
        .replaceFirst("\0.*", "")
        .replaceAll("(?m)^[0-9a-f]{4}", "");
  }

  /** Counts this test's open packed-refs and spool files, the unlinked ones included. */
  private long countOpenRefFiles() throws IOException {
    long count = 0;
    for (Path descriptor : MoreFiles.listFiles(Path.of("/proc/self/fd"))) {
      try {
        count += Files.readSymbolicLink(descriptor).startsWith(temporaryDirectory) ? 1 : 0;
      } catch (IOException _) {
        // The descriptor has been closed.
      }
    }
    return count;
  }
}
