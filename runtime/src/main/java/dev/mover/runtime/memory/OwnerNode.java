package dev.mover.runtime.memory;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One owner in a pool's hierarchy, or its root. A node exists while its subtree holds or awaits
 * memory. Not thread-safe.
 */
final class OwnerNode {
  /** The turn of a subtree or of one request. */
  sealed interface Turn {}

  record ChildTurn(OwnerNode child) implements Turn {}

  record Waiter(
      MemoryReservation reservation, long sizeBytes, CompletableFuture<MemoryReservation> grant)
      implements Turn {}

  final @Nullable OwnerNode parent;

  /** This node's own waiters, and the children that have any, in round-robin order. */
  final SequencedSet<Turn> turns = new LinkedHashSet<>(0);

  /** The memory that the subtree holds. */
  long usedBytes;

  /** The part of {@link #usedBytes} that was granted out of turn. */
  long headroomBytes;

  private final String name;
  private final Map<String, OwnerNode> childrenByName = new HashMap<>(0);

  OwnerNode(@Nullable OwnerNode parent, String name) {
    this.parent = parent;
    this.name = name;
  }

  /** Creates missing nodes. The caller ends with {@link #pruneUnused} or makes the result used. */
  OwnerNode getDescendant(List<String> path) {
    OwnerNode node = this;
    for (String childName : path) {
      OwnerNode owner = node;
      node = owner.childrenByName.computeIfAbsent(childName, _ -> new OwnerNode(owner, childName));
    }
    return node;
  }

  void addUsedBytes(long byteCount, long headroomByteCount) {
    for (OwnerNode node = this; node != null; node = node.parent) {
      node.usedBytes += byteCount;
      node.headroomBytes += headroomByteCount;
    }
  }

  void addWaiter(Waiter waiter) {
    turns.add(waiter);
    for (OwnerNode node = this; node.parent != null; node = node.parent) {
      node.parent.turns.add(new ChildTurn(node));
    }
  }

  /** If {@code endsTurn}, each owner on the path moves behind its siblings. */
  boolean removeWaiter(Waiter waiter, boolean endsTurn) {
    if (!turns.remove(waiter)) {
      return false;
    }
    for (OwnerNode node = this; node.parent != null; node = node.parent) {
      if (node.turns.isEmpty()) {
        node.parent.turns.remove(new ChildTurn(node));
      } else if (endsTurn) {
        node.parent.turns.addLast(new ChildTurn(node));
      }
    }
    return true;
  }

  void pruneUnused() {
    for (OwnerNode node = this; node.parent != null && node.isUnused(); node = node.parent) {
      node.parent.childrenByName.remove(node.name);
    }
  }

  boolean isUnused() {
    return usedBytes == 0 && turns.isEmpty() && childrenByName.isEmpty();
  }
}
