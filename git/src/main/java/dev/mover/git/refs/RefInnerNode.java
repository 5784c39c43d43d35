package dev.mover.git.refs;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Subtrees in name order. A subtree is removed when it becomes empty, and is never merged. */
final class RefInnerNode implements RefNode {
  private final List<RefNode> children;
  private final RefLeaf firstLeaf;
  private final int refCount;

  /** Takes ownership of {@code children}. */
  RefInnerNode(List<RefNode> children) {
    this.children = children;
    this.firstLeaf = children.getFirst().getFirstLeaf();
    int totalCount = 0;
    for (RefNode child : children) {
      totalCount += child.getRefCount();
    }
    this.refCount = totalCount;
  }

  @Override
  public int getRefCount() {
    return refCount;
  }

  @Override
  public RefLeaf getFirstLeaf() {
    return firstLeaf;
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
  public void collectRanges(String startName, String endName, List<RefRange> ranges) {
    int lastIndex = findChildIndex(endName);
    for (int index = findChildIndex(startName); index <= lastIndex; index++) {
      children.get(index).collectRanges(startName, endName, ranges);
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
      if (children.get(middle).getFirstLeaf().compareName(0, name) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
