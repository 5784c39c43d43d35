package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import dev.mover.faults.fixture.BackgroundClient;
import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.NodeFailpoints;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A volume is written while it is exported. */
final class ConcurrentExportTest extends RecoveryTestBase {
  @Test
  void exportKeepsNoInconsistentImage(@TempDir Path outputDirectory) throws IOException {
    TestResource volume = createResource(TestResource.Kind.VOLUME, source, 4096);
    Path image = outputDirectory.resolve("image.raw");
    TestCluster commands = TestCluster.attach(cluster.getCluster().getDirectory());
    String[] arguments = {"volume", "export", volume.getName(), image.toString()};
    source.setFailpoint("storage.read", NodeFailpoints.Action.BLOCK);
    CompletableFuture<Processes.Result> export =
        CompletableFuture.supplyAsync(() -> commands.tryMover(arguments));
    awaitFailpoint(source.awaitLeader(), "storage.read");

    volume.writeData(4096);
    source.clearFailpoint("storage.read");

    export.join().assertSuccess();
    Files.move(image, outputDirectory.resolve("data"));
    assertThat(volume.isReplicaComplete(outputDirectory)).isTrue();
    assertThat(MoreFiles.listFiles(outputDirectory)).hasSize(1);
    assertThat(gateway.getJson("/volumes?prefix=" + volume.getName() + ".").get("items")).isEmpty();
    volume.writeData(4096);
    commands.tryMover(arguments).assertSuccess();
    assertThat(image).isNotEmptyFile();
  }

  /** The writer stores a counter at the start, and then at the end of the volume. */
  @Test
  void imageOfABusyVolumeIsOneInstant(@TempDir Path outputDirectory) throws IOException {
    int dataBytes = 32 * MEBIBYTE;
    TestVolume volume = (TestVolume) createResource(TestResource.Kind.VOLUME, source, dataBytes);
    Path image = outputDirectory.resolve("image.raw");
    long firstCount;
    try (NbdClient client = volume.openConnection();
        BackgroundClient writer =
            new BackgroundClient(
                count -> {
                  try {
                    client.write(0, Longs.toByteArray(count));
                    client.write((long) dataBytes - Long.BYTES, Longs.toByteArray(count));
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                })) {
      writer.awaitProgress();
      firstCount = writer.getCompletedCount() - 1L;

      runMover("volume export " + volume.getName() + " " + image);

      writer.awaitProgress();
    }

    ByteBuffer data = ByteBuffer.wrap(MoreFiles.asByteSource(image).slice(0, dataBytes).read());
    long endCount = data.getLong(dataBytes - Long.BYTES);
    assertThat(endCount).isGreaterThanOrEqualTo(firstCount);
    assertThat(data.getLong(0)).isBetween(endCount, endCount + 1);
  }

  @Test
  void exportIgnoresAnAttachAndConnections(@TempDir Path outputDirectory) throws IOException {
    TestVolume volume = (TestVolume) createResource(TestResource.Kind.VOLUME, source, 4096);
    Path image = outputDirectory.resolve("image.raw");
    TestCluster commands = TestCluster.attach(cluster.getCluster().getDirectory());
    source.setFailpoint("storage.read", NodeFailpoints.Action.BLOCK);
    CompletableFuture<Processes.Result> export =
        CompletableFuture.supplyAsync(
            () -> commands.tryMover("volume", "export", volume.getName(), image.toString()));
    awaitFailpoint(source.awaitLeader(), "storage.read");

    volume.attachAgain(gateway);
    try (var _ = volume.openConnection()) {
      volume.openConnection().close();
    }
    source.clearFailpoint("storage.read");

    export.join().assertSuccess();
    assertThat(image).isNotEmptyFile();
  }

  @Test
  void exportOfAClosedVolumeNamesTheCause(@TempDir Path outputDirectory) throws IOException {
    TestResource volume = createResource(TestResource.Kind.VOLUME, source, 4096);
    Path image = outputDirectory.resolve("image.raw");
    TestCluster commands = TestCluster.attach(cluster.getCluster().getDirectory());
    commands.tryMover("volume", "close", volume.getName()).assertSuccess();

    Processes.Result export =
        commands.tryMover("volume", "export", volume.getName(), image.toString());

    assertThat(export.assertFailure()).contains("closed", "volume reopen");
    assertThat(outputDirectory).isEmptyDirectory();
  }
}
