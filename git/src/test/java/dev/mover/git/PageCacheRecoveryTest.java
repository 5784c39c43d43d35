package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a failed writeback, the page cache may hold bytes that the device lacks. */
class PageCacheRecoveryTest extends RepositoryFixture {
  private static final int FILE_BYTES = 100 << 10;
  private static final int MARK_BYTES = 8;

  @BeforeEach
  void pushFile() throws IOException {

    client.commitRandomFile("file", FILE_BYTES);
    pushChange();
    repository.store.flush();
  }

  @Test
  void openRewritesOnlyARecordWhoseFsyncIsNotKnownToHaveSucceeded() throws IOException {
    Path file = repository.directory.resolve("mover-state");
    byte[] content = Files.readAllBytes(file);
    Object inode = Files.getAttribute(file, "unix:ino");
    repository.restartStore();
    assertThat(Files.getAttribute(file, "unix:ino")).isEqualTo(inode);

    Files.write(file, Arrays.copyOf(content, content.length - MARK_BYTES));
    repository.restartStore();

    assertThat(Files.getAttribute(file, "unix:ino")).isNotEqualTo(inode);
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void recordWithoutAMarkIsOpenedOnAFullDisk() throws IOException {
    String expectedRefs = client.listRefs("origin");
    // A merge's record and the first one have no pending ref writes, which would need space.
    Path copy = temporaryDirectory.resolve("copy");
    new TestSource(repository.store).restoreTo(copy, false).close();
    Path file = copy.resolve("mover-state");
    byte[] content = Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - MARK_BYTES);
    Files.write(file, content);
    Files.createSymbolicLink(copy.resolve("mover-state.tmp"), Path.of("/dev/full"));

    repository.store.close();
    repository.store = TestRepository.RESOURCE_STORE.open(copy, TestRepository.SPEC).orElseThrow();

    assertThat(client.listRefs("origin")).isEqualTo(expectedRefs);
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void maintenanceKeepsAnUnlistedPackWhileAListedOneIsMissing() throws IOException {
    Path file = repository.directory.resolve("mover-state");
    byte[] contentBeforeMerge = Files.readAllBytes(file);
    client.commitRandomFile("other", FILE_BYTES);
    pushChange();
    repository.store.flush();
    List<Path> mergedPacks = repository.listPackFiles();
    Files.write(file, contentBeforeMerge);
    new GitClient(repository.directory).runScript("git update-ref refs/heads/main main~2");
    repository.restartStore();

    assertThatThrownBy(() -> repository.store.runMaintenance(true))
        .hasMessageContaining("is missing");

    assertThat(repository.listPackFiles()).isEqualTo(mergedPacks);
  }

  @Test
  void resumedRestoreReadsAHeldPackFromTheDevice() throws IOException {
    assumeThat(Files.getFileStore(temporaryDirectory).type()).isNotEqualTo("tmpfs");
    Path destination = temporaryDirectory.resolve("destination");
    new TestSource(repository.store).restoreTo(destination, false).close();
    Files.delete(destination.resolve("mover-state"));
    long startBytes = countDeviceReadBytes();

    new TestSource(repository.store).restoreTo(destination, false).close();

    assertThat(countDeviceReadBytes() - startBytes).isGreaterThanOrEqualTo(FILE_BYTES);
  }

  private static long countDeviceReadBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring("read_bytes: ".length())))
        .sum();
  }
}
