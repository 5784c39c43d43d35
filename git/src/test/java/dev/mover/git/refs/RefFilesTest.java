package dev.mover.git.refs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefFilesTest {
  @Test
  void deletionOfALooseRefIsSyncedIfALaterUpdateRewritesPackedRefs(@TempDir Path directory)
      throws IOException {
    ObjectId id = ObjectId.fromString("1".repeat(40));
    // The rewrite itself syncs the ref directories only if it finds a loose ref or a subdirectory.
    Path refsDirectory = Files.createDirectory(directory.resolve("refs"));
    Path looseRef = Files.writeString(refsDirectory.resolve("deleted"), id.name() + "\n");
    // A name that is not ASCII is never written as a loose ref.
    List<RefUpdate> updates =
        List.of(
            new RefUpdate("refs/deleted", id, ObjectId.zeroId()),
            new RefUpdate("refs/é", ObjectId.zeroId(), id));
    Path recordingFile = directory.resolve("recording.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new RefFiles(directory).writeUpdates(updates, 1);
      recording.dump(recordingFile);
    }

    assertThat(looseRef).doesNotExist();
    assertThat(directory.resolve("packed-refs")).isRegularFile();
    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> event.getString("path"))
        .contains(refsDirectory.toString());
  }
}
