package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.Change;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.SnapshotSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three replicas apply the same log and flush independently; each is then damaged. */
class PatchTest extends RepositoryFixture {
  private final List<TestRepository> peers = new ArrayList<>();

  @AfterEach
  void stopPeers() {
    peers.forEach(TestRepository::close);
  }

  @Test
  void takesEachChunkFromThePeerThatHasItIntact() throws IOException {
    createReplicas(20 << 20);
    flipBit(findPack(repository), 1000);
    flipBit(findPack(repository), 17 << 20);
    flipBit(findPack(peers.getFirst()), 1000);
    flipBit(findPack(peers.getLast()), 17 << 20);
    assertPatchSucceeds();
  }

  @Test
  void mergesOneChunkThatIsDamagedOnEveryReplicaUnderDifferentNames() throws IOException {
    createReplicas(8 << 10);
    assertThat(findPack(repository).getFileName())
        .isNotEqualTo(findPack(peers.getFirst()).getFileName());
    flipBit(findPack(repository), 1000);
    flipBit(findPack(peers.getFirst()), 2000);
    flipBit(findPack(peers.getLast()), 3000);
    assertPatchSucceeds();
  }

  @Test
  void recreatesMissingPack() throws IOException {
    createReplicas(8 << 10);
    Files.delete(findPack(repository));
    assertPatchSucceeds();
  }

  @Test
  void writesNothingThatFailsTheChecksum() throws IOException {
    createReplicas(8 << 10);
    flipBit(findPack(repository), 1000);
    for (TestRepository peer : peers) {
      flipBit(findPack(peer), 2000);
    }
    byte[] expected = Files.readAllBytes(findPack(repository));
    patchFromPeers();
    assertThat(findPack(repository)).hasBinaryContent(expected);
  }

  private void createReplicas(int sizeBytes) throws IOException {
    client.commitRandomFile("file", sizeBytes);
    client.runScript("git push -q origin main");
    repository.store.flush();
    for (int index = 0; index < 2; index++) {
      TestRepository peer = new TestRepository(temporaryDirectory.resolve("peer-" + index));
      peers.add(peer);
      for (Change change : repository.changes) {
        for (var payload : change.getPayloadsList()) {
          Files.copy(repository.getPath(payload), peer.getPath(payload));
        }
        peer.store.apply(change, peer);
      }
      peer.store.flush();
    }
  }

  private void assertPatchSucceeds() throws IOException {
    assertThatThrownBy(() -> repository.store.verify(true))
        .isInstanceOf(CorruptCopyException.class);
    patchFromPeers();
    repository.verifyFiles();
    cloneRepository(repository.url, "").runScript("git fsck --full");
  }

  private void patchFromPeers() throws IOException {
    List<SnapshotSource> sources = new ArrayList<>();
    for (TestRepository peer : peers) {
      sources.add(new TestSource(peer.store));
    }
    repository.store.patchDamage(sources);
  }

  private static Path findPack(TestRepository replica) throws IOException {
    return replica.listPackFiles().getFirst();
  }
}
