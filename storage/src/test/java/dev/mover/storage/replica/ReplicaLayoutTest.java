package dev.mover.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Iterables;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.namespace.Copies;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReplicaLayoutTest {
  private static final CopyId ID = Copies.createId("0".repeat(32), 1);

  @TempDir Path directory;

  @Test
  void unlinkSavesTheFilesThatWereWrittenAfterTheLastCheck() throws IOException {
    ReplicaLayout layout = new ReplicaLayout(directory);
    Path refs = Files.createDirectories(layout.locateReplica(ID).resolve("refs"));
    Files.writeString(refs.resolve("replaced"), "old");
    Files.writeString(refs.resolve("unchanged"), "old");
    assertThat(layout.moveToTrashIf(ID, _ -> true)).isTrue();
    Path trashed = directory.resolve("trash").resolve(Copies.formatId(ID)).resolve("refs");
    Files.writeString(trashed.resolve("added"), "new");
    Files.move(
        Files.writeString(trashed.resolve("replaced.lock"), "new"),
        trashed.resolve("replaced"),
        StandardCopyOption.ATOMIC_MOVE);

    assertThat(layout.unlinkReplicas(List.of(ID))).isEmpty();

    assertThat(layout.listEntries()).hasSize(1);
    Path saved = Iterables.getOnlyElement(layout.listEntries()).resolve("refs");
    assertThat(saved.resolve("added")).hasContent("new");
    assertThat(saved.resolve("replaced")).hasContent("new");
    assertThat(saved.resolve("unchanged")).doesNotExist();
    assertThat(layout.countTrashEntries()).isZero();
  }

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
