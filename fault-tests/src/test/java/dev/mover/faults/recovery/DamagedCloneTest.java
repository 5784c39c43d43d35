package dev.mover.faults.recovery;

import dev.mover.faults.recovery.TestResource.Kind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first clone after damage to the leader's pack succeeds, and starts the repair. */
final class DamagedCloneTest extends RecoveryTestBase {
  /** In an index of three objects, the last byte of the first id. */
  private static final int FIRST_ID_END_OFFSET = 8 + 256 * Integer.BYTES + 19;

  enum Damage {
    /** Found before the response starts. */
    COMMIT_BYTE,
    /** Found after the client has received the entries of an older pack. */
    BLOB_BYTE,
    INDEX_BYTE,
    TRUNCATED_PACK,
    MISSING_PACK
  }

  @ParameterizedTest
  @EnumSource
  void firstCloneSucceedsAndTheReplicaIsRepaired(Damage damage) throws IOException {
    TestResource repository = createResource(Kind.REPOSITORY, source, 2 * MEBIBYTE);
    repository.writeData(4 * MEBIBYTE);
    awaitCompleteReplicas(repository, source);
    String leaderId = source.awaitLeader();
    Path replica = locateReplica(repository, leaderId);
    damagePack(TestRepository.findLargestPack(replica), damage);

    repository.assertContent();

    awaitLogMessage(leaderId, "Repaired " + replica);
    awaitCompleteReplicas(repository, source);
    repository.assertContent();
  }

  private static void damagePack(Path pack, Damage damage) throws IOException {
    switch (damage) {
      case COMMIT_BYTE -> TestResource.invertByte(pack, 40);
      case BLOB_BYTE -> TestResource.invertByte(pack, Files.size(pack) / 2);
      case INDEX_BYTE ->
          TestResource.invertByte(
              Path.of(pack.toString().replace(".pack", ".idx")), FIRST_ID_END_OFFSET);
      case TRUNCATED_PACK -> {
        try (RandomAccessFile file = new RandomAccessFile(pack.toFile(), "rw")) {
          file.setLength(MEBIBYTE);
        }
      }
      case MISSING_PACK -> Files.delete(pack);
    }
  }
}
