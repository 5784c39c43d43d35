package dev.mover.git.pack;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.write.PackEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.junit.jupiter.api.Test;

class MemoryPacksTest {
  private static final int PACK_COUNT = 200;

  @Test
  void viewFindsTheFirstOccurrenceWithinItsPrefix() throws IOException {
    MemoryPacks packs = new MemoryPacks();
    List<MemoryPacks.View> views = new ArrayList<>();
    for (int index = 0; index < PACK_COUNT; index++) {
      views.add(packs.addPack(createPack(createId(index), createId(index + 1))));
    }

    ByteCursor cursor = new ByteCursor();
    for (int index = 0; index < PACK_COUNT; index++) {
      MemoryPacks.View view = views.get(index);
      ObjectLocation expected = new ObjectLocation(view.getPacks().getLast(), 1);
      assertThat(view.getPacks()).hasSize(index + 1);
      assertThat(view.findObject(createId(index + 1), cursor)).isEqualTo(expected);
      assertThat(views.getLast().findObject(createId(index + 1), cursor)).isEqualTo(expected);
      assertThat(view.findObject(createId(index + 2), cursor)).isNull();
    }
  }

  /** Three consecutive ids have the same hash code, which is their second word. */
  private static ObjectId createId(int number) {
    return new ObjectId(number, number / 3, 0, 0, 0);
  }

  private static Pack createPack(ObjectId firstId, ObjectId secondId) {
    List<PackedObjectInfo> objects =
        new ArrayList<>(List.of(new PackedObjectInfo(firstId), new PackedObjectInfo(secondId)));
    return Pack.withCompactIndex(new byte[0], PackEncoder.encodeCompactIndex(objects));
  }
}
