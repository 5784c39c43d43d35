package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.recovery.TestResource.Kind;
import dev.mover.runtime.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pack that is damaged on every member, together with the index rows that a patch needs. */
final class PackRebuildTest extends RecoveryTestBase {
  /** The CRC-32 table of an index with a commit, a tree and a blob. */
  private static final int CHECKSUM_TABLE_OFFSET = 1032 + 3 * 20;

  @Override
  Settings createSettings() {
    return super.createSettings().with("scrub.interval", "1s");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void packIsRebuiltFromTheIntactObjectsOfAllMembers(boolean deletesIndexes) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 2 * MEBIBYTE);
    awaitCompleteReplicas(repository, source);
    List<Path> packs = new ArrayList<>();
    for (String nodeId : source.getMemberIds()) {
      packs.add(TestRepository.findLargestPack(locateReplica(repository, nodeId)));
    }
    source.awaitTruncation();
    source.forEachMember(cluster::killNode);
    for (Path pack : packs) {
      // The commit of one member, and the same byte of the blob of the majority.
      TestResource.invertByte(pack, pack.equals(packs.getFirst()) ? 40 : MEBIBYTE);
      Path index = Path.of(pack.toString().replaceFirst("pack$", "idx"));
      assertThat(Files.size(index)).isEqualTo(CHECKSUM_TABLE_OFFSET + 3 * 8 + 40);
      for (int position = 0; position < 3; position++) {
        TestResource.invertByte(index, CHECKSUM_TABLE_OFFSET + position * Integer.BYTES);
      }
      if (deletesIndexes) {
        Files.delete(index);
      }
    }

    source.startMembers();

    source.forEachMember(id -> awaitLogMessage(id, "Repaired "));
    assertThat(source.getMemberIds())
        .anySatisfy(id -> assertThat(readLog(id)).contains("the intact objects of all members"));
    awaitCompleteReplicas(repository, source);
    repository.completeWrite();
    repository.assertContent();
    sweepOldCopy(moveResource(repository), "COMPLETED");
    repository.assertContent();
  }
}
