package dev.mover.git.store;

import dev.mover.git.pack.ObjectReader;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.proto.RepackRequest;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.refs.Reflog;
import dev.mover.git.refs.ReflogReader;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Finds the objects that a prune keeps for the reflog's younger entries. */
final class ReflogRoots {
  @FunctionalInterface
  interface IdVisitor {
    void visitId(ObjectId id, ReflogRecord.Origin origin) throws IOException;
  }

  private ReflogRoots() {}

  /** Returns the position of the first entry that {@code prune} keeps. */
  static long findKeptPosition(ReflogReader reflog, RepackRequest.Prune prune, long nowMillis)
      throws IOException {
    return prune.getMinAgeMillis() == 0
        ? reflog.getPosition()
        : findFirstPosition(
            reflog, Math.min(nowMillis, prune.getTimeMillis()) - prune.getMinAgeMillis());
  }

  /**
   * Returns the position of the first entry from {@code cutoffMillis} on. Every entry after a young
   * one counts as young, because a leader's clock may have been behind.
   */
  static long findFirstPosition(ReflogReader reflog, long cutoffMillis) throws IOException {
    long position = reflog.getPosition();
    for (ReflogRecord record; (record = reflog.readRecord()) != null; ) {
      if (record.getTimeMillis() >= cutoffMillis) {
        position = reflog.getPosition();
      }
    }
    return position;
  }

  /**
   * Visits the old and the new value of each entry from {@code startPosition} on. The repository
   * may lack one: after an earlier prune, or if the entry comes from an export.
   */
  static void visitIds(ReflogReader reflog, long startPosition, IdVisitor visitor)
      throws IOException {
    for (ReflogRecord record;
        reflog.getPosition() > startPosition && (record = reflog.readRecord()) != null; ) {
      for (RefUpdate update : RefUpdate.readAll(record.getRefUpdates().newInput())) {
        for (ObjectId id : List.of(update.oldId(), update.newId())) {
          if (!id.equals(ObjectId.zeroId())) {
            visitor.visitId(id, record.getOrigin());
          }
        }
      }
    }
  }

  /**
   * Throws if {@code newPacks} lack an object of {@code oldPacks} that an entry from {@code
   * startPosition} on names.
   */
  static void verifyRoots(
      Reflog reflog, long startPosition, ObjectReader newPacks, ObjectReader oldPacks)
      throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    visitIds(
        new ReflogReader(reflog, id -> newPacks.readObject(id).content()),
        startPosition,
        (id, origin) -> {
          meter.awaitSliceIfDue();
          // An entry that was restored after a prune may name an object that the prune dropped.
          if (origin != ReflogRecord.Origin.RESTORE
              && newPacks.findObject(id) == null
              && oldPacks.findObject(id) != null) {
            throw new CorruptCopyException(
                "a repack dropped object " + id.name() + ", which the reflog keeps");
          }
        });
  }
}
