package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicaLayoutTest {
  private static final CopyId ID = Copies.createId("0".repeat(32), 1);

  @TempDir Path directory;

  @Test
  void deletionIsRepeatedAfterAFailedRenameIntoTheTrash() throws IOException {
    ReplicaLayout layout = new ReplicaLayout(directory);
    Path replica = Files.createDirectory(layout.locateReplica(ID));
    Files.delete(directory.resolve("trash"));

    assertThatIOException().isThrownBy(() -> layout.moveToTrashIf(ID, _ -> true));
    assertThat(layout.listEntries()).containsExactly(replica);

    Files.createDirectory(directory.resolve("trash"));
    assertThat(layout.moveToTrashIf(ID, _ -> true)).isTrue();
    assertThat(layout.unlinkReplicas(List.of(ID))).isEmpty();
    assertThat(layout.listEntries()).isEmpty();
  }

  @Test
  void replicaThatCannotBeRenamedBackIsCheckedAgain() throws IOException {
    ReplicaLayout layout = new ReplicaLayout(directory);
    Path replica = Files.createDirectory(layout.locateReplica(ID));
    Files.createFile(replica.resolve("modified"));

    assertThatIOException()
        .isThrownBy(
            () ->
                layout.moveToTrashIf(
                    ID,
                    _ -> {
                      Files.createDirectories(replica.resolve("obstacle"));
                      return false;
                    }));
    DurableFiles.deleteRecursively(replica);

    assertThat(layout.moveToTrashIf(ID, _ -> false)).isFalse();
    assertThat(layout.locateReplica(ID).resolve("modified")).exists();
  }
}
