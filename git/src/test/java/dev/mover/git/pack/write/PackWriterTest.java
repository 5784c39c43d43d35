package dev.mover.git.pack.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.object.GitObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.internal.storage.pack.DeltaEncoder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackWriterTest {
  /** No process maps address 0, so a read at the start of this file fails with EIO. */
  private static final Path UNREADABLE_FILE = Path.of("/proc/self/mem");

  /** Offsets whose distance is a large Fibonacci number have nearly equal multiplicative hashes. */
  @Test
  void deltaWhoseOmittedAncestorsHaveEqualHashesIsWrittenWhole(@TempDir Path directory)
      throws IOException {
    byte[] content = new byte[1000];
    new Random(1).nextBytes(content);
    Path file = directory.resolve("sparse.pack");
    List<PackedObjectInfo> entries = new ArrayList<>();
    long distance = 12_586_269_025L;
    try (RandomAccessFile data = new RandomAccessFile(file.toFile(), "rw")) {
      for (int depth = 0; depth < 3; depth++) {
        entries.add(
            new PackedObjectInfo(ObjectId.fromString(String.valueOf(depth + 1).repeat(40))));
        entries.getLast().setOffset(PackData.HEADER_BYTES + depth * distance);
        data.seek(entries.getLast().getOffset());
        data.write(encodeEntry(content, depth == 0 ? 0 : distance));
      }
      data.write(new byte[PackData.TRAILER_BYTES]);
    }
    ByteArrayOutputStream index = new ByteArrayOutputStream();
    PackEncoder.writeGitIndex(entries, new byte[PackData.TRAILER_BYTES], index);
    Pack pack =
        Pack.withGitIndex(
            ByteSource.wrapFile(file, Files.size(file)),
            ByteSource.wrapArray(index.toByteArray()),
            3);
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    try (ObjectReader reader = new ObjectReader(List.of(pack), List.of())) {
      PackSelection selection = new PackSelection(reader);
      selection.addObject(entries.getLast());
      new PackWriter(reader, selection.createPlan(), true, _ -> false)
          .writeEntries(output, PackWriter.EntryFallback.NONE);
    }

    assertThat(output.toByteArray()).isEqualTo(encodeEntry(content, 0));
  }

  /** Returns a whole blob, or a delta that copies the entry {@code baseDistance} before it. */
  private static byte[] encodeEntry(byte[] content, long baseDistance) throws IOException {
    ByteArrayOutputStream entry = new ByteArrayOutputStream();
    try (PackEncoder encoder = new PackEncoder(entry, 0)) {
      if (baseDistance == 0) {
        encoder.writeWholeObject(new GitObject(Constants.OBJ_BLOB, content));
      } else {
        ByteArrayOutputStream delta = new ByteArrayOutputStream();
        new DeltaEncoder(delta, content.length, content.length).copy(0, content.length);
        encoder.beginEntry(Constants.OBJ_OFS_DELTA, delta.size());
        encoder.writeBaseDistance(baseDistance);
        encoder.writeDeflated(delta.toByteArray());
      }
    }
    return entry.toByteArray();
  }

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
