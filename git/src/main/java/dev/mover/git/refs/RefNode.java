package dev.mover.git.refs;

import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** An immutable subtree of a {@link RefTable}. Only the root may be empty. */
sealed interface RefNode extends Iterable<Ref> permits RefBlock, RefInnerNode {
  /** The limit for the refs of a leaf and for the children of an inner node. */
  int MAX_ENTRY_COUNT = 32;

  int getRefCount();

  /** Returns the heap that the refs would take if none were in a page. */
  long getContentBytes();

  /** Returns the heap that the subtree takes, without what the cache holds for its pages. */
  long getHeapBytes();

  RefBlock getFirstBlock();

  /** Returns the ref's value, or the zero id if it is absent. */
  ObjectId getValue(String name);

  /**
   * Returns the nodes that replace this one once {@code name} has the value {@code id}: none if it
   * becomes empty, and two if it overflows. The zero id removes the ref.
   */
  List<RefNode> withValue(String name, ObjectId id);

  /** Adds the blocks that may have refs from {@code startName} up to {@code endName}. */
  void collectBlocks(String startName, String endName, List<RefBlock> blocks);
}
