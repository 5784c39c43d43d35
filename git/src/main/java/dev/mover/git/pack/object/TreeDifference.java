package dev.mover.git.pack.object;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import java.io.IOException;
import java.util.Arrays;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.MutableObjectId;

/**
 * Iterates over the blob and tree entries of a tree, skipping runs of entries that a known tree
 * also has. Successive versions of a directory differ in few entries, so this saves most lookups.
 * Unsorted trees only make it skip less.
 */
public final class TreeDifference {
  public static final byte[] EMPTY_TREE = {};

  private static final int ID_BYTES = Constants.OBJECT_ID_LENGTH;

  private final Entry entry;
  private final Entry knownEntry;
  private final MutableObjectId id = new MutableObjectId();
  private boolean checksNames;
  private boolean hasDotGitEntry;

  public TreeDifference(byte[] tree, byte[] knownTree) {
    entry = new Entry(tree);
    knownEntry = new Entry(knownTree);
  }

  public boolean findNextEntry() throws CorruptObjectException {
    while (skipSharedEntries()) {
      entry.parseNext();
      if (advanceKnownTree()) {
        continue;
      }
      hasDotGitEntry |=
          checksNames
              && DotGitEntries.isAlias(entry.tree, entry.nameStart, entry.end - ID_BYTES - 1);
      if (getType() != Constants.OBJ_BAD) {
        id.fromRaw(entry.tree, entry.end - ID_BYTES);
        return true;
      }
    }
    return false;
  }

  /** Visits the remaining entries, and returns whether one, or a submodule, is an alias of .git. */
  public boolean visitEntriesAndCheckNames(ObjectParser.LinkVisitor visitor) throws IOException {
    checksNames = true;
    while (findNextEntry()) {
      visitor.visitLink(id, getType());
    }
    return hasDotGitEntry;
  }

  public AnyObjectId getId() {
    return id;
  }

  /** Git treats every other mode as a submodule, which links to nothing in this repository. */
  public int getType() {
    return switch (entry.mode & FileMode.TYPE_MASK) {
      case FileMode.TYPE_TREE -> OBJ_TREE;
      case FileMode.TYPE_FILE, FileMode.TYPE_SYMLINK -> OBJ_BLOB;
      default -> Constants.OBJ_BAD;
    };
  }

  public int computePathHash(int parentHash) {
    int hash = parentHash * 31 + '/';
    for (int index = entry.nameStart; index < entry.end - ID_BYTES; index++) {
      hash = hash * 31 + entry.tree[index];
    }
    return hash;
  }

  /**
   * Returns a hash that sorts the entries by the end of their names, as git's delta search does.
   */
  public int computeNameHash() {
    int hash = 0;
    for (int index = entry.nameStart; index < entry.end - ID_BYTES - 1; index++) {
      hash = (hash >>> 2) + (entry.tree[index] << 24);
    }
    return hash;
  }

  /** Skips the entries in the common prefix of both remainders; returns whether any remain. */
  private boolean skipSharedEntries() throws CorruptObjectException {
    byte[] tree = entry.tree;
    int start = entry.end;
    int sharedBytes =
        Arrays.mismatch(
            tree, start, tree.length, knownEntry.tree, knownEntry.end, knownEntry.tree.length);
    if (sharedBytes < 0) {
      return false;
    }
    for (int end; entry.end < tree.length && (end = entry.findNextEnd()) <= start + sharedBytes; ) {
      entry.end = end;
    }
    knownEntry.end += entry.end - start;
    return entry.end < tree.length;
  }

  /** Consumes known entries up to the current name; returns whether one equals the current. */
  private boolean advanceKnownTree() throws CorruptObjectException {
    while (knownEntry.end < knownEntry.tree.length) {
      int start = knownEntry.end;
      knownEntry.parseNext();
      int comparison = knownEntry.compareFromName(entry, ID_BYTES);
      if (comparison == 0) {
        return knownEntry.mode == entry.mode && knownEntry.compareFromName(entry, 0) == 0;
      } else if (comparison > 0) {
        knownEntry.end = start;
        break;
      }
    }
    return false;
  }

  /** The most recently parsed entry of one tree: an octal mode, a space, a name, NUL and an id. */
  private static final class Entry {
    final byte[] tree;
    int mode;
    int nameStart;
    int end;

    Entry(byte[] tree) {
      this.tree = tree;
    }

    int findNextEnd() throws CorruptObjectException {
      for (int index = end; index < tree.length - ID_BYTES; index++) {
        if (tree[index] == 0) {
          return index + 1 + ID_BYTES;
        }
      }
      throw new CorruptObjectException("truncated tree entry");
    }

    void parseNext() throws CorruptObjectException {
      int nextEnd = findNextEnd();
      int index = end;
      for (mode = 0; tree[index] >= '0' && tree[index] <= '7'; index++) {
        mode = (mode << 3) + tree[index] - '0';
      }
      if (index == end || tree[index] != ' ' || tree[index + 1] == 0) {
        throw new CorruptObjectException("tree entry has an invalid mode or an empty name");
      }
      nameStart = index + 1;
      end = nextEnd;
    }

    int compareFromName(Entry other, int excludedSuffixBytes) {
      return Arrays.compareUnsigned(
          tree,
          nameStart,
          end - excludedSuffixBytes,
          other.tree,
          other.nameStart,
          other.end - excludedSuffixBytes);
    }
  }
}
