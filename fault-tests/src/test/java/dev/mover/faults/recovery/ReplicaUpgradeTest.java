package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class ReplicaUpgradeTest extends RecoveryTestBase {
  @Test
  void firstStartProtectsThePacksOfAReplicaThatItDoesNotOpen() throws IOException {
    String nodeId = source.awaitFollower();
    cluster.killNode(nodeId);
    Path dataDirectory = getDataDirectory(nodeId);
    Path packs =
        Files.createDirectories(
            dataDirectory.resolve("copies/" + "a".repeat(32) + "-1/objects/pack"));
    String packName = "pack-" + "b".repeat(32);
    Files.createFile(packs.resolve(packName + ".pack"));
    Files.deleteIfExists(dataDirectory.resolve("upgraded"));

    source.startMembers();

    assertThat(packs.resolve(packName + ".keep")).exists();
    assertThat(dataDirectory.resolve("upgraded")).exists();
  }
}
