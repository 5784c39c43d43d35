package dev.mover.git.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import dev.mover.git.pack.ReachabilityIndex.Kind;
import dev.mover.git.pack.ReachabilityLookup.PackValues;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Derives one {@link ReachabilityIndex} from another, and walks only what that one lacks. */
public final class ReachabilityIndexer {
  /** Neither a flush nor a snapshot merges a larger pack. */
  private static final long MAX_SMALL_PACK_BYTES = 1 << 20;

  private static final int BYTES_PER_PENDING_COMMIT = 200;

  private final ObjectReader reader;
  private final ByteCursor cursor = new ByteCursor();
  private final List<PackValues> packs = new ArrayList<>();
  private final Map<ObjectId, Integer> valuesById = new HashMap<>();

  /** The slot that {@link #findValue} found empty, or null if no large pack has that object. */
  private @Nullable PackValues freePack;

  private int freePosition;
  private int generation;

  private ReachabilityIndexer(ObjectReader reader) throws IOException {
    this.reader = reader;
    for (Pack pack : reader.getPacks()) {
      if (isLarge(pack) && findPack(pack.getIndexId()) == null) {
        reader.getMemory().reserveBytes((long) pack.getObjectCount() * Integer.BYTES);
        packs.add(new PackValues(pack, new int[pack.getObjectCount()]));
      }
    }
  }

  /**
   * Returns the index of the commit {@code tip}. It keeps the generations of {@code previous} up to
   * the last commit that their chains share. Reserves from the memory of {@code reader}.
   *
   * @param listener is called for each commit
   */
  public static ReachabilityIndex indexHistory(
      ObjectId tip,
      @Nullable ReachabilityLookup previous,
      ObjectReader reader,
      ProgressListener listener)
      throws IOException {
    ReachabilityIndexer indexer = new ReachabilityIndexer(reader);
    record ChainCommit(ObjectId id, ObjectParser.Commit commit) {}
    List<ChainCommit> newCommits = new ArrayList<>();
    for (ObjectId id = tip; id != null; ) {
      int value = previous == null ? 0 : previous.findValue(id, indexer.cursor);
      if (previous != null && ReachabilityIndex.hasKind(value, Kind.CHAIN_COMMIT)) {
        indexer.copyValues(previous, ReachabilityIndex.getGeneration(value));
        break;
      }
      reader.getMemory().reserveBytes(BYTES_PER_PENDING_COMMIT);
      ObjectParser.Commit commit = indexer.readCommit(id, listener);
      newCommits.add(new ChainCommit(id, commit));
      id = commit.parents().isEmpty() ? null : commit.parents().getFirst();
    }
    TreeWalker walker = new TreeWalker(reader, (id, type, _) -> indexer.visitEntry(id, type));
    while (!newCommits.isEmpty()) {
      ChainCommit next = newCommits.removeLast();
      indexer.addGeneration(next.id(), next.commit(), walker, listener);
    }
    return indexer.createIndex(tip.copy());
  }

  /**
   * Returns {@code previous} for the packs of {@code reader}, which hold the same objects. The
   * packs of {@code previous} must still be readable.
   */
  public static ReachabilityIndex followMerge(ReachabilityLookup previous, ObjectReader reader)
      throws IOException {
    ReachabilityIndexer indexer = new ReachabilityIndexer(reader);
    indexer.copyValues(previous, previous.getIndex().generationCount());
    return indexer.createIndex(previous.getIndex().tip());
  }

  static boolean isLarge(Pack pack) {
    return pack.getSizeBytes() > MAX_SMALL_PACK_BYTES;
  }

  private void copyValues(ReachabilityLookup previous, int maxGeneration) throws IOException {
    generation = maxGeneration;
    ByteCursor idCursor = new ByteCursor();
    for (PackValues source : previous.getPacks()) {
      PackValues target = findPack(source.pack().getIndexId());
      if (target == null) {
        source.pack().verifyIndex();
      }
      for (int position = 0; position < source.values().length; position++) {
        int value = source.values()[position];
        if (value == 0 || ReachabilityIndex.getGeneration(value) > maxGeneration) {
          continue;
        }
        if (target != null) {
          target.values()[position] = value;
        } else {
          var _ = addIfAbsent(source.pack().getId(position, idCursor), value);
        }
      }
    }
    for (Map.Entry<ObjectId, Integer> entry : previous.getIndex().valuesById().entrySet()) {
      if (ReachabilityIndex.getGeneration(entry.getValue()) <= maxGeneration) {
        var _ = addIfAbsent(entry.getKey(), entry.getValue());
      }
    }
  }

  private void addGeneration(
      ObjectId chainId,
      ObjectParser.Commit chainCommit,
      TreeWalker walker,
      ProgressListener listener)
      throws IOException {
    generation++;
    var _ = addIfAbsent(chainId, ReachabilityIndex.encodeValue(generation, Kind.CHAIN_COMMIT));
    List<ObjectId> trees = new ArrayList<>(List.of(chainCommit.tree()));
    Deque<ObjectId> pending = new ArrayDeque<>(chainCommit.parents());
    while (!pending.isEmpty()) {
      ObjectId id = pending.remove();
      if (addIfAbsent(id, ReachabilityIndex.encodeValue(generation, Kind.OTHER_COMMIT))) {
        reader.getMemory().reserveBytes(BYTES_PER_PENDING_COMMIT / 4);
        ObjectParser.Commit commit = readCommit(id, listener);
        trees.add(commit.tree());
        pending.addAll(commit.parents());
      }
    }
    for (ObjectId tree : trees.reversed()) {
      listener.reportProgress();
      walker.walkTree(tree, 0);
    }
  }

  private ObjectParser.Commit readCommit(ObjectId id, ProgressListener listener)
      throws IOException {
    listener.reportProgress();
    return ObjectParser.parseCommit(reader.readObject(id).content());
  }

  private @Nullable ObjectLocation visitEntry(AnyObjectId id, int type) throws IOException {
    Kind kind = type == OBJ_TREE ? Kind.TREE : Kind.BLOB;
    if (!addIfAbsent(id, ReachabilityIndex.encodeValue(generation, kind)) || type != OBJ_TREE) {
      return null;
    }
    return freePack == null
        ? reader.locateObject(id)
        : new ObjectLocation(freePack.pack(), freePosition);
  }

  private boolean addIfAbsent(AnyObjectId id, int value) throws IOException {
    if (findValue(id) != 0) {
      return false;
    }
    if (freePack != null) {
      freePack.values()[freePosition] = value;
    } else {
      reader.getMemory().reserveBytes(ReachabilityIndex.BYTES_PER_ID);
      valuesById.put(id.copy(), value);
    }
    return true;
  }

  private int findValue(AnyObjectId id) throws IOException {
    freePack = null;
    for (PackValues candidate : packs) {
      int position = candidate.pack().findPosition(id, cursor);
      if (position >= 0 && candidate.values()[position] != 0) {
        return candidate.values()[position];
      }
      if (position >= 0 && freePack == null) {
        freePack = candidate;
        freePosition = position;
      }
    }
    return freePack == null ? valuesById.getOrDefault(id, 0) : 0;
  }

  private @Nullable PackValues findPack(ObjectId indexId) throws IOException {
    for (PackValues candidate : packs) {
      if (candidate.pack().getIndexId().equals(indexId)) {
        return candidate;
      }
    }
    return null;
  }

  private ReachabilityIndex createIndex(ObjectId tip) throws IOException {
    // A damaged id would have given its object's value to another position.
    reader.verifyIndexes();
    Map<ObjectId, ReachabilityIndex.Section> sections = new HashMap<>();
    for (PackValues pack : packs) {
      ReachabilityIndex.Section section = ReachabilityIndex.Section.create(pack.values());
      if (section.objectCount() > 0) {
        sections.put(pack.pack().getIndexId(), section);
      }
    }
    return new ReachabilityIndex(tip, generation, sections, valuesById);
  }
}
