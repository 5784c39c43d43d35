package dev.mover.protocol.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.FeedCursor.NamespacePosition;
import dev.mover.protocol.ListChangedCopiesResponse;
import dev.mover.protocol.feed.FeedCursors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ChangeIndexTest {
  private static CopyRecord createRecord(int number, CopyState state, long version) {
    return CopyRecord.newBuilder()
        .setId(Copies.createId("%032x".formatted(number), 1))
        .setState(state)
        .setVersion(version)
        .build();
  }

  private static List<CopyRecord> listAfter(ChangeIndex changes, long index) {
    NamespacePosition position = NamespacePosition.newBuilder().setIndex(index).build();
    return changes.listChanges(FeedCursors.createRequest(position, 100)).getRecordsList();
  }

  @Test
  void aCopyIsListedFromItsActivationUntilItIsRetired() {
    ChangeIndex changes = new ChangeIndex();
    changes.recordCopy(1, createRecord(1, CopyState.STAGING, 7));
    assertThat(listAfter(changes, 0)).isEmpty();
    changes.recordCopy(2, createRecord(1, CopyState.ACTIVE, 7));
    changes.recordCopy(3, createRecord(1, CopyState.PAUSED, 7));
    changes.recordCopy(4, createRecord(1, CopyState.SEALED, 7));
    assertThat(listAfter(changes, 1)).containsExactly(createRecord(1, CopyState.SEALED, 7));
    assertThat(listAfter(changes, 2)).isEmpty();
    changes.recordCopy(5, createRecord(1, CopyState.RETIRED, 7));
    assertThat(listAfter(changes, 0)).isEmpty();
  }

  @Test
  void theLatestPurgedCopiesAreListedWithTheirLastRecords() {
    ChangeIndex changes = new ChangeIndex();
    for (int number = 0; number <= ChangeIndex.MAX_PURGED_COUNT; number++) {
      changes.recordCopy(2L * number + 1, createRecord(number, CopyState.ACTIVE, 7));
      changes.recordCopy(
          2L * number + 2,
          createRecord(number, CopyState.DELETED, 7).toBuilder().setPurged(true).build());
    }
    assertThat(listAfter(changes, 0)).startsWith(createRecord(1, CopyState.ACTIVE, 7));
  }

  /**
   * Between two pages the serving member may restart, from a checkpoint with or without indexes.
   */
  @Test
  void pagesFromMembersThatDisagreeOnIndexesMissNoWrite() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      ChangeIndex changes = new ChangeIndex();
      Map<CopyId, CopyRecord> records = new HashMap<>();
      Map<CopyId, CopyRecord> reported = new HashMap<>();
      NamespacePosition position = NamespacePosition.getDefaultInstance();
      long index = 0;
      for (int step = 0; step < 60 || position.getIndex() < index; step++) {
        for (int count = step < 60 ? random.nextInt(5) : 0; count > 0; count--) {
          CopyRecord record = createRecord(random.nextInt(40), CopyState.ACTIVE, ++index);
          records.put(record.getId(), record);
          changes.recordCopy(index, record);
        }
        if (random.nextInt(8) == 0) {
          List<CopyCheckpoint> copies =
              records.values().stream()
                  .map(record -> CopyCheckpoint.newBuilder().setRecord(record).build())
                  .toList();
          changes =
              ChangeIndex.fromCheckpoint(
                  random.nextBoolean() ? changes.addIndexes(copies) : copies, index);
        }
        ListChangedCopiesResponse response =
            changes.listChanges(FeedCursors.createRequest(position, 2)).setIndex(index).build();
        response.getRecordsList().forEach(record -> reported.put(record.getId(), record));
        position = FeedCursors.advancePosition(position, response);
      }
      assertThat(reported).as("seed %d", seed).isEqualTo(records);
    }
  }
}
