package dev.mover.git.pack.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.git.pack.write.PackMerger;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.junit.jupiter.api.Test;

class MergeProofTest {
  private static final ObjectId FIRST_ID = ObjectId.fromString("1".repeat(40));
  private static final ObjectId SECOND_ID = ObjectId.fromString("2".repeat(40));

  private final Pack first = createPack(FIRST_ID, "first");
  private final Pack second = createPack(SECOND_ID, "second");

  MergeProofTest() throws IOException {}

  @Test
  void acceptsAMergeOfAllInputs() throws IOException {
    List<Pack> inputs = List.of(first, second, createPack(FIRST_ID, "first"));
    Pack merged = mergePacks(inputs);
    assertThatCode(() -> MergeProof.checkMerge(inputs, merged)).doesNotThrowAnyException();
  }

  @Test
  void rejectsAMergeThatDropsAnObject() throws IOException {
    Pack merged = mergePacks(List.of(first));
    assertThatThrownBy(() -> MergeProof.checkMerge(List.of(first, second), merged))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessage("a merge dropped object " + SECOND_ID.name());
  }

  @Test
  void rejectsAMergeThatAltersAnObject() throws IOException {
    Pack merged = mergePacks(List.of(first, createPack(SECOND_ID, "secont")));
    assertThatThrownBy(() -> MergeProof.checkMerge(List.of(first, second), merged))
        .isInstanceOf(CorruptCopyException.class)
        .hasMessage("a merge altered object " + SECOND_ID.name());
  }

  private static Pack mergePacks(List<Pack> inputs) throws IOException {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    ByteArrayOutputStream index = new ByteArrayOutputStream();
    int objectCount = PackMerger.mergePacks(inputs, data, index);
    return Pack.withGitIndex(
        ByteSource.wrapArray(data.toByteArray()),
        ByteSource.wrapArray(index.toByteArray()),
        objectCount);
  }

  private static Pack createPack(ObjectId id, String content) throws IOException {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    data.write(PackEncoder.encodePackHeader(1));
    PackedObjectInfo entry = new PackedObjectInfo(id);
    entry.setOffset(data.size());
    try (PackEncoder encoder = new PackEncoder(data, data.size())) {
      encoder.writeWholeObject(new GitObject(Constants.OBJ_BLOB, content.getBytes(UTF_8)));
    }
    data.write(new byte[PackData.TRAILER_BYTES]);
    return Pack.withCompactIndex(
        data.toByteArray(), PackEncoder.encodeCompactIndex(Arrays.asList(entry)));
  }
}
