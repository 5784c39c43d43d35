package dev.mover.git.pack;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/** The objects of a new pack while they are being chosen, each with the entry to copy. */
public final class PackSelection {
  /** The heap that each added object takes. */
  public static final int BYTES_PER_OBJECT = 96;

  private static final Comparator<Entry> SOURCE_ORDER =
      Comparator.<Entry>comparingLong(entry -> entry.pack.getData().getId())
          .thenComparingLong(entry -> entry.sourceOffset);

  /** An object to write. Its inherited offset and checksum are those in the new pack. */
  @SuppressWarnings("serial")
  static final class Entry extends PackedObjectInfo {
    Pack pack;
    int position;
    long sourceOffset;
    int deltaDepth;

    Entry(AnyObjectId id, Pack pack, int position, long sourceOffset) {
      super(id);
      this.pack = pack;
      this.position = position;
      this.sourceOffset = sourceOffset;
    }
  }

  private final ObjectReader reader;
  private final ObjectIdTable<Entry> entriesById = new ObjectIdTable<>();
  private final List<Entry> entries = new ArrayList<>();

  public PackSelection(ObjectReader reader) {
    this.reader = reader;
  }

  public boolean containsObject(AnyObjectId id) {
    return entriesById.contains(id);
  }

  /**
   * Adds an object that the pack does not contain yet, and returns its location. The reader finds
   * each object in the first pack that has it, so the reused deltas cannot form a cycle.
   */
  public ObjectLocation addObject(AnyObjectId id) throws IOException {
    ObjectLocation location = reader.locateObject(id);
    reader.getMemory().reserveBytes(BYTES_PER_OBJECT);
    addEntry(new Entry(id, location.pack(), location.position(), reader.getOffset(location)));
    return location;
  }

  /** Returns the compact form of the selection, which does not refer to this object. */
  public PackPlan createPlan() throws IOException {
    entries.sort(SOURCE_ORDER);
    return new PackPlan(entries, reader);
  }

  /** After {@link #createPlan}, the list has the order of the plan's indexes. */
  List<Entry> getEntries() {
    return entries;
  }

  @Nullable Entry findEntry(AnyObjectId id) {
    return entriesById.get(id);
  }

  void addEntry(Entry entry) {
    entriesById.add(entry);
    entries.add(entry);
  }
}
