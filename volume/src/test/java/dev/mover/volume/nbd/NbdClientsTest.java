package dev.mover.volume.nbd;

import static dev.mover.volume.TestCommands.getAllocatedBytes;
import static dev.mover.volume.TestCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.runtime.tls.TlsTrust;
import dev.mover.volume.TestVolume;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Runs stock NBD clients and {@link RawImages} against the server. */
class NbdClientsTest extends AbstractNbdTest {
  private static final int RUN_BYTES = 5 << 20;
  private static final long DATA_BYTES = 2L * RUN_BYTES;

  @Test
  void qemuIoWritesZeroesTrimsAndReads() throws Exception {
    List<Object> command =
        new ArrayList<>(
            List.of("qemu-io", "-f", "raw", "-d", "unmap", getUri(server, EXPORT_NAME)));
    for (String step :
        List.of(
            "write -f -P 1 0 40M",
            "write -P 2 1001 7",
            "write -z 1M 1M",
            "discard 4M 4M",
            "flush",
            "read -P 2 1001 7",
            "read -P 0 1M 1M",
            "read -P 0 4M 4M",
            "read -P 1 8M 32M")) {
      command.addAll(List.of("-c", step));
    }
    assertThat(runCommand(command.toArray())).doesNotContain("failed");
    assertThat(volume.getStore().getSizeBytes()).isEqualTo(35 << 20);
  }

  @Test
  void qemuImgAndNbdcopyPreserveHoles() throws Exception {
    Path image = createSparseImage();
    Path copy = directory.resolve("copy.img");
    URI uri = getUri(server, EXPORT_NAME);
    runCommand("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri);
    runCommand("nbdcopy", uri, copy);
    assertSameImage(copy, image);
    connectClient(server).write(1L << 30, TestVolume.createBytes(100, 1));
    runCommand("nbdcopy", "--flush", copy, uri);
    runCommand("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri);
    assertThat(volume.getStore().getSizeBytes()).isEqualTo(DATA_BYTES);
  }

  @Test
  void rawImagesRoundTripReplacesOldDataAndSkipsHoles() throws Exception {
    Path image = createSparseImage();
    Path copy = directory.resolve("copy.img");
    URI uri = getUri(server, EXPORT_NAME);
    volume.write(TestVolume.createWrite(1L << 30, 100, 1));
    AtomicLong progressBytes = new AtomicLong();
    assertThat(RawImages.importImage(image, uri, TlsTrust.SYSTEM, progressBytes::set))
        .isEqualTo(DATA_BYTES);
    assertThat(progressBytes).hasValue(SIZE_BYTES);
    assertThat(RawImages.exportImage(uri, TlsTrust.SYSTEM, copy, progressBytes::set, () -> {}))
        .isEqualTo(DATA_BYTES);
    assertSameImage(copy, image);
    assertThatThrownBy(
            () -> RawImages.exportImage(uri, TlsTrust.SYSTEM, image, progressBytes::set, () -> {}))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void importZeroesTheRestOfTheLastSector() throws IOException {
    volume.write(TestVolume.createWrite(0, 1024, 1));
    Path image = Files.write(directory.resolve("short.img"), TestVolume.createBytes(700, 2));

    var _ = RawImages.importImage(image, getUri(server, EXPORT_NAME), TlsTrust.SYSTEM, _ -> {});

    assertThat(volume.read(0, 700)).containsOnly(2);
    assertThat(volume.read(700, 324)).containsOnly(0);
  }

  private Path createSparseImage() throws IOException {
    Path image = directory.resolve("original.img");
    byte[] data = new byte[RUN_BYTES];
    new Random(3).nextBytes(data);
    try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
      file.write(data);
      file.seek(SIZE_BYTES - RUN_BYTES);
      file.write(data);
    }
    return image;
  }

  private static void assertSameImage(Path actual, Path expected) throws Exception {
    runCommand("qemu-img", "compare", "-f", "raw", "-F", "raw", actual, expected);
    assertThat(getAllocatedBytes(actual)).isLessThan(DATA_BYTES + 100_000);
  }
}
