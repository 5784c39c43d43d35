package dev.mover.git.refs;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Subtrees in name order. A subtree is removed when it becomes empty, and is never merged. */
final class RefInnerNode implements RefNode {
  private final List<RefNode> children;
  private final RefBlock firstBlock;
  private final int refCount;
  private final long contentBytes;
  private final long heapBytes;

  /** Takes ownership of {@code children}. */
  RefInnerNode(List<RefNode> children) {
    this.children = children;
    this.firstBlock = children.getFirst().getFirstBlock();
    int totalCount = 0;
    long totalContentBytes = 0;
    long totalHeapBytes = 0;
    for (RefNode child : children) {
      totalCount += child.getRefCount();
      totalContentBytes += child.getContentBytes();
      totalHeapBytes += child.getHeapBytes();
    }
    this.refCount = totalCount;
    this.contentBytes = totalContentBytes;
    this.heapBytes = totalHeapBytes;
  }

  @Override
  public int getRefCount() {
    return refCount;
  }

  @Override
  public long getContentBytes() {
    return contentBytes;
  }

  @Override
  public long getHeapBytes() {
    return heapBytes;
  }

  @Override
  public RefBlock getFirstBlock() {
    return firstBlock;
  }

  @Override
  public ObjectId getValue(String name) {
    return children.get(findChildIndex(name)).getValue(name);
  }

  @Override
  public List<RefNode> withValue(String name, ObjectId id) {
    int index = findChildIndex(name);
    List<RefNode> nodes = new ArrayList<>(children);
    nodes.addAll(index, nodes.remove(index).withValue(name, id));
    if (nodes.size() <= MAX_ENTRY_COUNT) {
      return nodes.isEmpty() ? List.of() : List.of(new RefInnerNode(nodes));
    }
    int middle = nodes.size() / 2;
    return List.of(
        new RefInnerNode(new ArrayList<>(nodes.subList(0, middle))),
        new RefInnerNode(new ArrayList<>(nodes.subList(middle, nodes.size()))));
  }

  @Override
  public void collectBlocks(String startName, String endName, List<RefBlock> blocks) {
    int lastIndex = findChildIndex(endName);
    for (int index = findChildIndex(startName); index <= lastIndex; index++) {
      children.get(index).collectBlocks(startName, endName, blocks);
    }
  }

  @Override
  public Iterator<Ref> iterator() {
    return Iterables.concat(children).iterator();
  }

  /** Returns the last child that starts at or before {@code name}, or else the first. */
  private int findChildIndex(String name) {
    int low = 1;
    int high = children.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (children.get(middle).getFirstBlock().compareFirstName(name) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
