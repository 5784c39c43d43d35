package dev.mover.git.pack.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.junit.jupiter.api.Test;

class PackWriterTest {
  /** No process maps address 0, so a read at the start of this file fails with EIO. */
  private static final Path UNREADABLE_FILE = Path.of("/proc/self/mem");

  @Test
  void unreadableEntryIsLeftToTheFallback() throws IOException {
    ObjectId id = ObjectId.fromString("1".repeat(40));
    PackedObjectInfo entry = new PackedObjectInfo(id);
    entry.setOffset(PackData.HEADER_BYTES);
    ByteArrayOutputStream index = new ByteArrayOutputStream();
    PackEncoder.writeGitIndex(Arrays.asList(entry), new byte[PackData.TRAILER_BYTES], index);
    Pack pack =
        Pack.withGitIndex(
            ByteSource.wrapFile(UNREADABLE_FILE, 100),
            ByteSource.wrapArray(index.toByteArray()),
            1);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    List<ObjectId> requestedIds = new ArrayList<>();

    try (ObjectReader reader = new ObjectReader(List.of(pack), List.of())) {
      PackSelection selection = new PackSelection(reader);
      selection.addObject(id);
      new PackWriter(reader, selection.createPlan(), false, _ -> false)
          .writeEntries(
              output,
              (damage, ids, _) -> {
                assertThat(damage).hasMessage("Input/output error");
                requestedIds.addAll(ids);
              });
    }

    assertThat(requestedIds).containsExactly(id);
    assertThat(output.size()).isZero();
  }
}
