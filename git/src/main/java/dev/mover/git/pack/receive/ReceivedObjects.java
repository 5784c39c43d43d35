package dev.mover.git.pack.receive;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectIdTable;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.object.TreeDifference;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/**
 * The objects in a pushed pack and the objects that they link to.
 *
 * <p>Every link of <em>every</em> pushed object, reachable or not, must resolve to an object of the
 * expected type. A prune keeps that, so by induction the presence of an object proves that its
 * whole history is present, and no check has to start from the existing refs.
 */
final class ReceivedObjects {
  static final int BYTES_PER_OBJECT = 80;

  /** An object in the pack, or a link to one that has not been seen, whose offset is 0. */
  @SuppressWarnings("serial")
  static final class Entry extends PackedObjectInfo {
    boolean thinBase;

    Entry(AnyObjectId id) {
      super(id);
    }
  }

  private final ObjectReader repository;
  private final ObjectIdTable<Entry> entriesById = new ObjectIdTable<>();
  private final List<Entry> entries = new ArrayList<>();

  ReceivedObjects(ObjectReader repository) {
    this.repository = repository;
  }

  void addObject(ObjectId id, int type, long offset, int entryChecksum) throws IOException {
    Entry entry = expectObject(id, type);
    if (entry.getOffset() != 0) {
      throw new InvalidRequestException("malformed pack: object " + id.name() + " appears twice");
    }
    entry.setOffset(offset);
    entry.setCRC(entryChecksum);
  }

  /**
   * Records the links of {@code object}, apart from those shared with its delta base. Returns
   * whether one of those is an alias of .git.
   */
  boolean addLinks(ObjectId id, GitObject object, byte[] baseContent) throws IOException {
    try {
      if (object.type() == OBJ_TREE) {
        return new TreeDifference(object.content(), baseContent)
            .visitEntriesAndCheckNames(this::expectObject);
      }
      ObjectParser.visitLinks(object, baseContent, this::expectObject);
      return false;
    } catch (CorruptObjectException e) {
      String type = Constants.typeString(object.type());
      throw new InvalidRequestException(
          "malformed " + type + " " + id.name() + ": " + e.getMessage(), e);
    }
  }

  void addThinBase(ObjectId id, int type) throws IOException {
    expectObject(id, type).thinBase = true;
  }

  @Nullable Entry findEntry(AnyObjectId id) {
    return entriesById.get(id);
  }

  /** Returns the bases of thin deltas that the pack does not contain. */
  List<Entry> getMissingBases() {
    return selectEntries(entry -> entry.thinBase && entry.getOffset() == 0);
  }

  List<Entry> getPackedObjects() {
    return selectEntries(entry -> entry.getOffset() != 0);
  }

  /** Checks the links that leave the pack against the repository. */
  void checkExternalLinks() throws IOException {
    for (Entry entry : entries) {
      if (entry.getOffset() == 0 && !entry.thinBase) {
        ObjectLocation location = repository.findObject(entry);
        if (location == null) {
          repository.verifyIndexes();
          throw new InvalidRequestException(
              "missing necessary objects: "
                  + Constants.typeString(entry.getType())
                  + " "
                  + entry.name()
                  + (entry.getType() == OBJ_COMMIT
                      ? " (in a shallow clone, run 'git fetch --unshallow' first)"
                      : ""));
        }
        checkType(entry, repository.readType(location));
      }
    }
  }

  private List<Entry> selectEntries(Predicate<Entry> condition) {
    List<Entry> selected = new ArrayList<>();
    for (Entry entry : entries) {
      if (condition.test(entry)) {
        selected.add(entry);
      }
    }
    return selected;
  }

  private Entry expectObject(AnyObjectId id, int type) throws IOException {
    Entry entry = entriesById.get(id);
    if (entry == null) {
      repository.getMemory().reserveBytes(BYTES_PER_OBJECT);
      entry = new Entry(id);
      entry.setType(type);
      entriesById.add(entry);
      entries.add(entry);
    }
    checkType(entry, type);
    return entry;
  }

  private static void checkType(Entry entry, int type) throws InvalidRequestException {
    if (entry.getType() != type) {
      throw new InvalidRequestException(
          "object %s is used both as a %s and as a %s"
              .formatted(
                  entry.name(), Constants.typeString(entry.getType()), Constants.typeString(type)));
    }
  }
}
