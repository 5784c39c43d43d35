package dev.mover.git.pack.object;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectIdOwnerMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries by object id, for one thread. An empty {@link ObjectIdOwnerMap} takes 12 KB and most
 * requests have a few objects, so a small table is a list.
 */
public final class ObjectIdTable<V extends ObjectIdOwnerMap.Entry> implements Iterable<V> {
  private static final int MAX_LISTED_COUNT = 32;

  private final List<V> firstEntries = new ArrayList<>();
  private @Nullable ObjectIdOwnerMap<V> entriesById;

  public @Nullable V get(AnyObjectId id) {
    if (entriesById != null) {
      return entriesById.get(id);
    }
    int index = firstEntries.indexOf(id);
    return index < 0 ? null : firstEntries.get(index);
  }

  public boolean contains(AnyObjectId id) {
    return get(id) != null;
  }

  @Override
  public Iterator<V> iterator() {
    return entriesById != null ? entriesById.iterator() : firstEntries.iterator();
  }

  /** Adds an entry whose id is not in the table. */
  public void add(V entry) {
    if (entriesById != null) {
      entriesById.add(entry);
      return;
    }
    firstEntries.add(entry);
    if (firstEntries.size() > MAX_LISTED_COUNT) {
      entriesById = new ObjectIdOwnerMap<>();
      firstEntries.forEach(entriesById::add);
    }
  }
}
