package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.collect.Iterables;
import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.object.TreeDifference;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Checks that the roots, and every link of every stored object, resolve. Pushes maintain this for
 * unreachable objects too, so the check can read packs in file order, where a delta's base is still
 * cached. A traversal from the refs would decode most of a delta chain for each tree.
 */
public final class ConnectivityCheck {
  private static final int CONCURRENCY =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  private static final int ITEMS_PER_TASK = 1 << 16;

  private record EntryRange(Pack pack, int startRank, int endRank) {}

  private final List<Pack> packs;
  private final Set<Pack> verifiedPacks;
  private final MemoryBudget budget;
  private final LongConsumer waitListener;

  /** The links of objects in {@code verifiedPacks}, a subset of {@code packs}, are not checked. */
  public ConnectivityCheck(List<Pack> packs, Collection<Pack> verifiedPacks) {
    this(packs, verifiedPacks, MemoryBudget.PROCESS, _ -> {});
  }

  /** {@code waitListener} receives the working memory that any of the threads begins to await. */
  public ConnectivityCheck(
      List<Pack> packs,
      Collection<Pack> verifiedPacks,
      MemoryBudget budget,
      LongConsumer waitListener) {
    this.budget = budget;
    this.waitListener = waitListener;
    this.packs = List.copyOf(packs);
    this.verifiedPacks = Set.copyOf(verifiedPacks);
  }

  /** Throws {@link CorruptCopyException} if an object is missing or cannot be parsed. */
  public void checkRoots(Iterable<ObjectId> roots) throws IOException {
    try {
      checkPresence(roots);
      ParallelTasks.runAll(createTasks(), CONCURRENCY, this::checkRanges);
    } catch (CorruptObjectException e) {
      throw new CorruptCopyException("a stored object is malformed: " + e.getMessage(), e);
    }
  }

  private void checkPresence(Iterable<ObjectId> ids) throws IOException {
    try (ObjectReader reader = new ObjectReader(packs, List.of())) {
      for (ObjectId id : ids) {
        reader.locateObject(id);
      }
    }
  }

  /** Splits large packs and groups small ones, so that a small repository needs no thread. */
  private List<List<EntryRange>> createTasks() {
    List<List<EntryRange>> tasks = new ArrayList<>();
    int entryCount = ITEMS_PER_TASK;
    for (Pack pack : Iterables.filter(packs, pack -> !verifiedPacks.contains(pack))) {
      for (int startRank = 0; startRank < pack.getObjectCount(); startRank += ITEMS_PER_TASK) {
        int endRank = Math.min(startRank + ITEMS_PER_TASK, pack.getObjectCount());
        if (entryCount + endRank - startRank > ITEMS_PER_TASK) {
          tasks.add(new ArrayList<>());
          entryCount = 0;
        }
        tasks.getLast().add(new EntryRange(pack, startRank, endRank));
        entryCount += endRank - startRank;
      }
    }
    return tasks;
  }

  private void checkRanges(List<EntryRange> ranges) throws IOException {
    for (EntryRange range : ranges) {
      List<Pack> searchOrder = new ArrayList<>(packs);
      // Most links stay within their pack.
      Collections.swap(searchOrder, 0, packs.indexOf(range.pack()));
      try (ObjectReader reader =
          new ObjectReader(
              searchOrder, List.of(), budget.getAccount(MemoryPool.WORK, "background"))) {
        reader.getMemory().setWaitListener(waitListener);
        checkLinks(range, reader);
      }
    }
  }

  /** Skips the entries that a tree shares with its base, or else with the previous base. */
  private static void checkLinks(EntryRange range, ObjectReader reader) throws IOException {
    Pack pack = range.pack();
    Pack.ReverseIndex entries = reader.getReverseIndex(pack);
    ByteCursor dataCursor = new ByteCursor();
    ByteCursor indexCursor = new ByteCursor();
    BitSet blobRanks = new BitSet();
    byte[] previousBaseTree = TreeDifference.EMPTY_TREE;
    for (int rank = range.startRank(); rank < range.endRank(); rank++) {
      EntryHeader header = EntryHeader.read(dataCursor, pack.getData(), entries.getOffset(rank));
      long baseOffset = header.findBaseOffset(pack, indexCursor);
      int baseRank = header.isDelta() ? entries.findRank(baseOffset) : -1;
      boolean isBlob =
          (baseRank >= range.startRank() && baseRank < rank)
              ? blobRanks.get(baseRank)
              : reader.readType(new ObjectLocation(pack, entries.getPosition(rank))) == OBJ_BLOB;
      if (isBlob) {
        blobRanks.set(rank);
        continue;
      }
      GitObject object = reader.readEntry(pack, header.offset());
      byte[] knownTree =
          header.isDelta() ? reader.readEntry(pack, baseOffset).content() : previousBaseTree;
      ObjectParser.visitLinks(object, knownTree, (id, _) -> reader.locateObject(id));
      previousBaseTree = header.type() == OBJ_TREE ? object.content() : previousBaseTree;
    }
  }
}
