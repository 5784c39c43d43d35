package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.fixture.Processes;
import dev.mover.faults.fixture.TestCluster;
import dev.mover.faults.injection.NodeFailpoints;
import java.io.IOException;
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

    assertThat(export.join().assertFailure()).contains("written during the export");
    assertThat(outputDirectory).isEmptyDirectory();
    commands.tryMover(arguments).assertSuccess();
    assertThat(image).isNotEmptyFile();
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
