package dev.mover.git.pack.repack;

import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.Pack;
import org.eclipse.jgit.internal.storage.pack.ObjectToPack;
import org.eclipse.jgit.lib.AnyObjectId;

/** An object of a new pack, and the stored entry that it comes from. */
@SuppressWarnings("serial")
final class SelectedObject extends ObjectToPack {
  /** This object, and its slots in the lists and the map of the collector and the writer. */
  static final int HEAP_BYTES = 160;

  private final Pack pack;
  private final int position;
  private final int sortKey;
  private final boolean isOpaque;

  /**
   * @param sortKey the delta search compares objects with close keys
   * @param isOpaque the entry is copied as it is, and takes no part in the delta search
   */
  SelectedObject(AnyObjectId id, int type, ObjectLocation location, int sortKey, boolean isOpaque) {
    super(id, type);
    this.pack = location.pack();
    this.position = location.position();
    this.sortKey = sortKey;
    this.isOpaque = isOpaque;
  }

  ObjectLocation getLocation() {
    return new ObjectLocation(pack, position);
  }

  int getSortKey() {
    return sortKey;
  }

  boolean isOpaque() {
    return isOpaque;
  }
}
