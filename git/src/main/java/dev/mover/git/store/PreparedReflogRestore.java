package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mover.git.proto.ReflogEntry;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.proto.ReflogRestore;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.RefNames;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefUpdate;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Appends exported entries to the reflog. The expected count makes a repeated request harmless. */
record PreparedReflogRestore(long expectedEntryCount, RepositoryChange change)
    implements RepositoryOperation {
  static PreparedReflogRestore parse(ReflogRestore restore) throws InvalidRequestException {
    RepositoryChange.Builder change = RepositoryChange.newBuilder();
    ReflogRecord.Builder record = null;
    for (ReflogEntry entry : restore.getEntriesList()) {
      if (record == null
          || record.getTimeMillis() != entry.getTimeMillis()
          || !record.getSubject().equals(entry.getSubject())) {
        record =
            change
                .addRestoredRecordsBuilder()
                .setOrigin(ReflogRecord.Origin.RESTORE)
                .setTimeMillis(entry.getTimeMillis())
                .setSubject(entry.getSubject());
      }
      record.setRefUpdates(
          record.getRefUpdates().concat(RefUpdate.encodeAll(List.of(parseUpdate(entry)))));
    }
    return new PreparedReflogRestore(restore.getExpectedEntryCount(), change.build());
  }

  @Override
  public int getMaxContentBytes() {
    return change.getSerializedSize();
  }

  @Override
  public Result decide(RefState current) throws IOException {
    long entryCount = current.reflog().countEntries();
    return entryCount == expectedEntryCount
        ? Result.ofChange(change.toBuilder(), current)
        : Result.ofRejection(
            "the reflog has %d entries, expected %d".formatted(entryCount, expectedEntryCount),
            current);
  }

  private static RefUpdate parseUpdate(ReflogEntry entry) throws InvalidRequestException {
    String name = entry.getRefName().toString(ISO_8859_1);
    if (RefNames.findProblem(name) != null
        || !ObjectId.isId(entry.getOldId())
        || !ObjectId.isId(entry.getNewId())) {
      throw new InvalidRequestException("a reflog entry needs a valid ref name and two object ids");
    }
    return new RefUpdate(
        name, ObjectId.fromString(entry.getOldId()), ObjectId.fromString(entry.getNewId()));
  }
}
