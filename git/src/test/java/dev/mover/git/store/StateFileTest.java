package dev.mover.git.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.proto.Manifest;
import dev.mover.git.proto.StateRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateFileTest {
  @TempDir Path directory;

  @Test
  void mutatedFileYieldsTheLastRecordBeforeTheMutation() throws IOException {
    Path file = directory.resolve("mover-state");
    NavigableMap<Long, Manifest> manifestsByEndOffset = writeRecords(file);
    byte[] valid = Files.readAllBytes(file);
    Random random = new Random(1);
    for (int round = 0; round < Integer.getInteger("mover.fuzzCount", 2000); round++) {
      int offset = random.nextInt(valid.length);
      byte[] mutated = Arrays.copyOf(valid, valid.length + random.nextInt(16));
      mutated[offset] ^= (byte) random.nextInt(1, 256);
      Files.delete(file);
      Files.write(file, random.nextBoolean() ? mutated : Arrays.copyOf(mutated, offset));

      assertThat(
              Optional.ofNullable(new StateFile(directory).readRecord())
                  .map(StateRecord::getManifest))
          .isEqualTo(
              Optional.ofNullable(manifestsByEndOffset.floorEntry((long) offset))
                  .map(Map.Entry::getValue));
    }
  }

  private NavigableMap<Long, Manifest> writeRecords(Path file) throws IOException {
    NavigableMap<Long, Manifest> manifestsByEndOffset = new TreeMap<>();
    StateFile stateFile = new StateFile(directory);
    for (int version = 0; version < 5; version++) {
      Manifest manifest = Manifest.newBuilder().setFormatVersion(1).setVersion(version).build();
      if (version == 0) {
        stateFile.createEmptyFile();
        stateFile.appendFirstRecord(manifest);
      } else {
        stateFile.appendRecord(StateRecord.newBuilder().setManifest(manifest).build());
      }
      manifestsByEndOffset.put(Files.size(file), manifest);
      stateFile.markCompleted(manifest);
    }
    return manifestsByEndOffset;
  }
}
