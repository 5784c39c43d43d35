package dev.mover.bench.resource;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.bench.client.CommitPack;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;

class PackVerifierTest {
  private static final ObjectId PARENT = ObjectId.fromString("1".repeat(40));
  private static final ObjectId SUBTREE = ObjectId.fromString("2".repeat(40));

  private final CommitPack commit = CommitPack.create(PARENT, SUBTREE, new byte[] {1}, "Change");
  private final List<ObjectId> tips = List.of(commit.commitId());

  PackVerifierTest() throws IOException {}

  @Test
  void everyObjectBeforeTheBoundaryIsRequired() {
    assertThat(PackVerifier.findDefect(commit.pack(), tips, List.of(PARENT, SUBTREE))).isEmpty();
    assertThat(PackVerifier.findDefect(commit.pack(), tips, List.of(PARENT)))
        .contains("the fetched pack lacks the object " + SUBTREE.name());
    assertThat(PackVerifier.findDefect(commit.pack(), tips, List.of(SUBTREE)))
        .contains("the fetched pack lacks the object " + PARENT.name());
  }

  @Test
  void modifiedByteIsDetected() {
    byte[] pack = commit.pack().toByteArray();
    pack[pack.length - 30] ^= 1;

    assertThat(PackVerifier.findDefect(ByteString.copyFrom(pack), tips, List.of(PARENT, SUBTREE)))
        .get()
        .asString()
        .contains("corrupt");
  }
}
