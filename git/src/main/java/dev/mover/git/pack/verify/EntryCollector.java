package dev.mover.git.pack.verify;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a {@link ReconstructedPack} with the intact entries that the indexes of damaged replicas
 * list. A damaged row lists an entry under a wrong id, which becomes an alias of the computed one.
 */
public final class EntryCollector {
  private static final Logger LOG = LoggerFactory.getLogger(EntryCollector.class);

  private final ReconstructedPack output;
  private final List<EntryPatcher.Peer> sources;
  private final Set<ObjectId> attemptedIds = new HashSet<>();
  private final Map<ObjectId, ObjectId> idsByAlias = new HashMap<>();

  /** {@code sources} are tried in order. */
  public EntryCollector(ReconstructedPack output, List<EntryPatcher.Peer> sources) {
    this.output = output;
    this.sources = sources;
  }

  /**
   * Adds each of {@code ids} that a source has intact. Members can store deltas in opposite
   * directions, so an id is tried again after other objects have been added.
   */
  public void addObjects(Set<ObjectId> ids) throws IOException {
    int previousCount;
    do {
      previousCount = output.getObjectCount();
      attemptedIds.clear();
      for (ObjectId id : ids) {
        addObject(id);
      }
    } while (output.getObjectCount() > previousCount);
  }

  /** A delta follows its base. */
  private void addObject(ObjectId id) throws IOException {
    if (output.containsObject(id) || !attemptedIds.add(id)) {
      return;
    }
    for (EntryPatcher.Peer source : sources) {
      List<StoredEntry> entries = listEntries(source, id);
      for (int index = 0; index < entries.size(); index++) {
        ObjectId baseId = entries.get(index).baseId();
        if (baseId != null) {
          addObject(baseId);
        }
        addEntry(source, id, index, entries.get(index));
        if (output.containsObject(id)) {
          return;
        }
      }
    }
  }

  private void addEntry(EntryPatcher.Peer source, ObjectId id, int index, StoredEntry entry)
      throws IOException {
    ObjectId baseId = entry.baseId();
    if (baseId != null && !output.containsObject(baseId)) {
      baseId = idsByAlias.getOrDefault(baseId, baseId);
    }
    ObjectId computedId =
        output.tryAddEntry(
            new StoredEntry(entry.type(), entry.sizeBytes(), baseId, entry.dataBytes()),
            (offset, length) -> readWindow(source, id, index, offset, length),
            // Only the id shows whether the type in the header of a whole object is damaged.
            candidateId -> entry.baseId() != null || candidateId.equals(id));
    if (computedId != null && !computedId.equals(id)) {
      idsByAlias.put(id, computedId);
    }
  }

  private static List<StoredEntry> listEntries(EntryPatcher.Peer source, ObjectId id) {
    try {
      return source.listEntries(id);
    } catch (IOException e) {
      LOG.debug("A source cannot list the entries of {}", id.name(), e);
      return List.of();
    }
  }

  /** Returns no bytes if {@code source} fails. */
  private static byte[] readWindow(
      EntryPatcher.Peer source, ObjectId id, int index, long offset, int length) {
    try {
      return source.readData(id, index, offset, length);
    } catch (IOException e) {
      LOG.debug("A source cannot supply an entry of {}", id.name(), e);
      return new byte[0];
    }
  }
}
