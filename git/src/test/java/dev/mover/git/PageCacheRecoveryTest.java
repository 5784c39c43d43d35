package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a failed writeback, the page cache may hold bytes that the device lacks. */
class PageCacheRecoveryTest extends RepositoryFixture {
  private static final int FILE_BYTES = 100 << 10;

  @BeforeEach
  void pushFile() throws IOException {
    assumeThat(Files.getFileStore(temporaryDirectory).type()).isNotEqualTo("tmpfs");
    client.commitRandomFile("file", FILE_BYTES);
    pushChange();
    repository.store.flush();
  }

  @Test
  void openReadsTheStateFileFromTheDevice() throws IOException {
    repository.restartStore();
    DurableFiles.syncFile(repository.directory.resolve("mover-state"));
    long startBytes = countDeviceReadBytes();

    repository.restartStore();

    assertThat(countDeviceReadBytes() - startBytes).isGreaterThanOrEqualTo(4096);
  }

  @Test
  void resumedRestoreReadsAHeldPackFromTheDevice() throws IOException {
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
