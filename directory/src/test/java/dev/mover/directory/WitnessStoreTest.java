package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.GroupPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessStoreTest {
  @TempDir Path directory;

  @Test
  void keepsTheLatestPositionAcrossARestart() {
    try (WitnessStore store = new WitnessStore(directory)) {
      store.recordPositions(List.of(createPosition(2, 9), createPosition(3, 5)));
      store.recordPositions(List.of(createPosition(3, 4), GroupPosition.getDefaultInstance()));
    }
    try (WitnessStore store = new WitnessStore(directory)) {
      assertThat(store.listPositions()).containsExactly(createPosition(3, 5));
    }
  }

  @Test
  void findsAGroupAndItsReplacementsAcrossARestart() {
    GroupPosition original = createPosition(3, 5);
    GroupPosition replacement =
        original.toBuilder().setGroupId("rebuilt").addFormerGroupIds("group").build();
    GroupPosition unrelated =
        original.toBuilder().setGroupId("other").addFormerGroupIds("former").build();
    try (WitnessStore store = new WitnessStore(directory)) {
      store.recordPositions(List.of(original, replacement, unrelated));
    }
    try (WitnessStore store = new WitnessStore(directory)) {
      assertThat(store.findPositions("group")).containsExactlyInAnyOrder(original, replacement);
      assertThat(store.findPositions("rebuilt")).containsExactly(replacement);
      assertThat(store.findPositions("")).isEmpty();
    }
  }

  @Test
  void damagedFileReportsNoPosition() throws IOException {
    try (WitnessStore store = new WitnessStore(directory)) {
      store.recordPositions(List.of(createPosition(3, 5)));
    }
    Path file = directory.resolve("witness");
    byte[] content = Files.readAllBytes(file);
    content[content.length - Integer.BYTES - 1] ^= 0x40; // Raises the index.
    Files.write(file, content);
    try (WitnessStore store = new WitnessStore(directory)) {
      assertThat(store.listPositions()).isEmpty();
    }
  }

  private static GroupPosition createPosition(int term, long index) {
    return GroupPosition.newBuilder().setGroupId("group").setTerm(term).setIndex(index).build();
  }
}
