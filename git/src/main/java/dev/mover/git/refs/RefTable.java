package dev.mover.git.refs;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of refs in name order. It is a persistent B+ tree: an update copies one path, so
 * readers keep a consistent snapshot and writers try out updates at logarithmic cost.
 *
 * <p>The leaves are the ref advertisement. A listing copies them, and the garbage collector sees no
 * object per ref.
 */
public final class RefTable implements Iterable<Ref> {
  public static final RefTable EMPTY = new RefTable(RefLeaf.EMPTY);

  /** Copying the path of one update costs about as much as rebuilding this many refs. */
  private static final int REBUILT_REFS_PER_UPDATE = 4;

  /** Builds a table, in linear time from the refs that arrive in name order. */
  public static final class Builder {
    private final List<RefNode> leaves = new ArrayList<>();
    private final List<Ref> lastLeafRefs = new ArrayList<>();
    private final List<Ref> unorderedRefs = new ArrayList<>();

    /** Has the effect of {@link RefTable#withValue}. */
    public void addRef(Ref ref) {
      if (!unorderedRefs.isEmpty()
          || ref.getId().equals(ObjectId.zeroId())
          || (!lastLeafRefs.isEmpty()
              && ref.getName().compareTo(lastLeafRefs.getLast().getName()) <= 0)) {
        unorderedRefs.add(ref);
        return;
      }
      if (lastLeafRefs.size() == RefNode.MAX_ENTRY_COUNT) {
        leaves.add(RefLeaf.encodeRefs(lastLeafRefs));
        lastLeafRefs.clear();
      }
      lastLeafRefs.add(ref);
    }

    public RefTable build() {
      List<RefNode> nodes = new ArrayList<>(leaves);
      nodes.add(RefLeaf.encodeRefs(lastLeafRefs));
      RefTable table = fromNodes(nodes);
      for (Ref ref : unorderedRefs) {
        table = table.withValue(ref.getName(), ref.getId());
      }
      return table;
    }
  }

  private final RefNode root;

  private RefTable(RefNode root) {
    this.root = root;
  }

  public int getRefCount() {
    return root.getRefCount();
  }

  public @Nullable Ref findRef(String name) {
    ObjectId id = getValue(name);
    return id.equals(ObjectId.zeroId()) ? null : new Ref(name, id);
  }

  /** Returns the ref's value, or the zero id if it is absent. */
  public ObjectId getValue(String name) {
    return root.getValue(name);
  }

  /** Returns a table in which {@code name} has the value {@code id}; the zero id removes it. */
  public RefTable withValue(String name, ObjectId id) {
    return fromNodes(root.withValue(name, id));
  }

  /** Returns the table after {@code updates}. If they are many, it is rebuilt. */
  public RefTable withUpdates(List<RefUpdate> updates) {
    if (updates.size() < RefNode.MAX_ENTRY_COUNT + getRefCount() / REBUILT_REFS_PER_UPDATE) {
      RefTable table = this;
      for (RefUpdate update : updates) {
        table = table.withValue(update.name(), update.newId());
      }
      return table;
    }
    SortedMap<String, ObjectId> values = new TreeMap<>();
    forEach(ref -> values.put(ref.getName(), ref.getId()));
    updates.forEach(update -> values.put(update.name(), update.newId()));
    values.values().removeIf(ObjectId.zeroId()::equals);
    Builder builder = new Builder();
    values.forEach((name, id) -> builder.addRef(new Ref(name, id)));
    return builder.build();
  }

  /** Returns whether {@code name} is a directory of an existing ref, or the reverse. */
  public boolean hasPathConflict(String name) {
    for (int slash = name.indexOf('/'); slash >= 0; slash = name.indexOf('/', slash + 1)) {
      if (findRef(name.substring(0, slash)) != null) {
        return true;
      }
    }
    return !selectPrefix(name + '/').isEmpty();
  }

  /** Returns the refs that start with {@code prefix}, in name order. No range is empty. */
  public List<RefRange> selectPrefix(String prefix) {
    List<RefRange> ranges = new ArrayList<>();
    root.collectRanges(prefix, prefix + Character.MAX_VALUE, ranges);
    return ranges;
  }

  /** Memoizes the target of every ref, so that no listing or fetch has to read their objects. */
  public void peelAllRefs(TagPeeler peeler) throws IOException {
    for (RefRange range : selectPrefix("")) {
      for (int index = 0; index < range.getRefCount(); index++) {
        var _ = range.findTagTarget(index, peeler);
      }
    }
  }

  @Override
  public Iterator<Ref> iterator() {
    return root.iterator();
  }

  private static RefTable fromNodes(List<RefNode> nodes) {
    if (nodes.size() <= 1) {
      return nodes.isEmpty() ? EMPTY : new RefTable(nodes.getFirst());
    }
    return fromNodes(
        Lists.partition(nodes, RefNode.MAX_ENTRY_COUNT).stream()
            .<RefNode>map(children -> new RefInnerNode(new ArrayList<>(children)))
            .toList());
  }
}
