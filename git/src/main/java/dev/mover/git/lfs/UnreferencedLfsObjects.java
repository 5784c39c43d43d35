package dev.mover.git.lfs;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.object.ObjectIdTable;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.RepackOutcome;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import java.io.IOException;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;

/** Finds the LFS objects that no pointer in a repository's packs names. */
public final class UnreferencedLfsObjects {
  private static final int MAX_LISTED_COUNT = 100;

  /** The first 160 bits of an oid. */
  @SuppressWarnings("serial")
  private static final class Entry extends ObjectIdOwnerMap.Entry {
    boolean isSettled;

    Entry(ObjectId oidPrefix) {
      super(oidPrefix);
    }
  }

  private UnreferencedLfsObjects() {}

  /** Returns their count, and the newest of them. */
  public static RepackOutcome findObjects(LfsIndexHead index, ObjectReader reader)
      throws IOException {
    RepackOutcome.Builder outcome = RepackOutcome.newBuilder();
    if (index.getSegmentCount() == 0 && index.getNewestObjectsCount() == 0) {
      return outcome.build();
    }
    reader
        .getMemory()
        .reserveBytes(
            (index.getSegmentCount() + 1L)
                * LfsSegments.OBJECTS_PER_SEGMENT
                * LfsCatalog.HEAP_BYTES_PER_OBJECT);
    ObjectIdTable<Entry> entries = new ObjectIdTable<>();
    visitNewestFirst(
        index,
        reader,
        object -> {
          ObjectId oidPrefix = LfsSegments.decodeId(object.getOid());
          if (!entries.contains(oidPrefix)) {
            entries.add(new Entry(oidPrefix));
          }
        });
    visitPointers(reader, oid -> settleEntry(entries, oid));
    visitNewestFirst(
        index,
        reader,
        object -> {
          if (settleEntry(entries, object.getOid())) {
            outcome.setUnreferencedLfsObjectCount(outcome.getUnreferencedLfsObjectCount() + 1);
            if (outcome.getUnreferencedLfsObjectsCount() < MAX_LISTED_COUNT) {
              outcome.addUnreferencedLfsObjects(object);
            }
          }
        });
    return outcome.build();
  }

  /** Returns true the first time for each oid of {@code entries}. */
  @CanIgnoreReturnValue
  private static boolean settleEntry(ObjectIdTable<Entry> entries, ByteString oid) {
    Entry entry = entries.get(LfsSegments.decodeId(oid));
    if (entry == null || entry.isSettled) {
      return false;
    }
    entry.isSettled = true;
    return true;
  }

  private static void visitNewestFirst(
      LfsIndexHead index, ObjectReader reader, Consumer<LfsObject> visitor) throws IOException {
    index.getNewestObjectsList().reversed().forEach(visitor);
    for (ObjectId treeId : LfsCatalog.listTreeIds(index, 0, reader).reversed()) {
      LfsCatalog.readTree(treeId, reader).forEach(visitor);
    }
  }

  /** Reads each pack in file order. */
  private static void visitPointers(ObjectReader reader, Consumer<ByteString> visitor)
      throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    for (Pack pack : reader.getPacks()) {
      Pack.ReverseIndex order = reader.getReverseIndex(pack);
      for (int rank = 0; rank < pack.getObjectCount(); rank++) {
        meter.awaitSliceIfDue();
        ObjectLocation location = new ObjectLocation(pack, order.getPosition(rank));
        if (reader.readSizeBytes(location) < LfsOids.MAX_POINTER_BYTES
            && reader.readType(location) == Constants.OBJ_BLOB) {
          ByteString oid = LfsOids.parsePointer(reader.readObject(location).content());
          if (oid != null) {
            visitor.accept(oid);
          }
        }
      }
    }
  }
}
