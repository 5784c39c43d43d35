package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.mover.git.pack.Delta;
import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.object.TreeDifference;
import dev.mover.git.pack.verify.EntryScanner.ScannedEntry;
import dev.mover.git.pack.verify.ReconstructedPack.WrittenObject;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a {@link ReconstructedPack} the entries that an {@link EntryScanner} finds.
 *
 * <p>If the base of an offset delta is damaged, nothing says which object it was. The delta is then
 * applied to each object of the size that it declares, and a result counts only if it is missing: a
 * ref or another object links to its id.
 */
public final class UnindexedEntries {
  private record Entry(ByteSource data, Map<Long, ObjectId> idsByOffset, ScannedEntry scanned) {}

  private final ReconstructedPack output;
  private final ObjectReader reader;
  private final Set<ObjectId> missingIds = new HashSet<>();
  private final ByteCursor cursor = new ByteCursor();
  private List<Entry> pendingEntries = new ArrayList<>();

  /** The number of objects of {@link #output} whose links are in {@link #missingIds}. */
  private int visitedCount;

  /** {@code reader} has the replica's intact packs. */
  public UnindexedEntries(ReconstructedPack output, ObjectReader reader) {
    this.output = output;
    this.reader = reader;
  }

  /** The caller retains the data of {@code damagedPacks}. {@code roots} are the refs' values. */
  public void addEntries(List<ByteSource> damagedPacks, Iterable<ObjectId> roots)
      throws IOException {
    for (ByteSource data : damagedPacks) {
      Map<Long, ObjectId> idsByOffset = new HashMap<>();
      for (ScannedEntry scanned : new EntryScanner(data, reader).listEntries()) {
        pendingEntries.add(new Entry(data, idsByOffset, scanned));
      }
    }
    addEntriesWithKnownBases();
    if (!pendingEntries.isEmpty()) {
      expectIntactLinks(roots);
    }
    while (!pendingEntries.isEmpty() && tryAddEntriesWithUnknownBases()) {
      addEntriesWithKnownBases();
    }
  }

  /** Repeats, because the base of a ref delta can follow it, or be in another member's pack. */
  private void addEntriesWithKnownBases() throws IOException {
    List<Entry> entries;
    do {
      entries = pendingEntries;
      pendingEntries = new ArrayList<>();
      for (Entry entry : entries) {
        EntryHeader header = entry.scanned().header();
        ObjectId baseId = entry.idsByOffset().getOrDefault(header.baseOffset(), header.baseId());
        if (header.isDelta() && (baseId == null || !output.containsObject(baseId))) {
          pendingEntries.add(entry);
        } else {
          addEntry(entry, baseId, _ -> true);
        }
      }
    } while (pendingEntries.size() < entries.size());
  }

  /** Returns whether an object was added. */
  private boolean tryAddEntriesWithUnknownBases() throws IOException {
    expectOutputLinks();
    if (missingIds.isEmpty()) {
      return false;
    }
    ListMultimap<Long, Entry> entriesByBaseSize = ArrayListMultimap.create();
    for (Entry entry : pendingEntries) {
      entriesByBaseSize.put(readBaseSize(entry), entry);
    }
    for (WrittenObject base : List.copyOf(output.getObjects().values())) {
      for (Entry entry : entriesByBaseSize.get(base.sizeBytes())) {
        if (!isResolved(entry)) {
          addEntry(entry, base.id(), missingIds::contains);
        }
      }
    }
    return pendingEntries.removeIf(UnindexedEntries::isResolved);
  }

  private static boolean isResolved(Entry entry) {
    return entry.idsByOffset().containsKey(entry.scanned().header().offset());
  }

  private void addEntry(Entry entry, @Nullable ObjectId baseId, Predicate<ObjectId> isAccepted)
      throws IOException {
    EntryHeader header = entry.scanned().header();
    long dataBytes = entry.scanned().endOffset() - header.dataOffset();
    ObjectId id =
        output.tryAddEntry(
            new StoredEntry(header.type(), header.sizeBytes(), baseId, dataBytes),
            (offset, length) -> {
              byte[] window = new byte[length];
              entry.data().readFully(header.dataOffset() + offset, window, length);
              return window;
            },
            isAccepted);
    if (id != null) {
      entry.idsByOffset().put(header.offset(), id);
    }
  }

  /** Returns -1 if {@code entry} is not a valid delta. */
  private long readBaseSize(Entry entry) throws IOException {
    byte[] prefix = new byte[Delta.MAX_HEADER_BYTES];
    cursor.seek(entry.data(), entry.scanned().header().dataOffset());
    try {
      cursor.inflate(reader.resetInflater(), prefix, prefix.length);
      return new Delta(prefix, entry.data()).getBaseBytes();
    } catch (CorruptCopyException _) {
      return -1;
    }
  }

  private void expectIntactLinks(Iterable<ObjectId> roots) throws IOException {
    for (ObjectId root : roots) {
      expectObject(root);
    }
    for (Pack pack : reader.getPacks()) {
      for (int position = 0; position < pack.getObjectCount(); position++) {
        ObjectLocation location = new ObjectLocation(pack, position);
        if (reader.readType(location) != OBJ_BLOB) {
          expectLinks(reader.readObject(location));
        }
      }
    }
  }

  private void expectOutputLinks() throws IOException {
    List<WrittenObject> objects = List.copyOf(output.getObjects().values());
    for (WrittenObject object : objects.subList(visitedCount, objects.size())) {
      missingIds.remove(object.id());
      if (object.type() != OBJ_BLOB) {
        expectLinks(output.readObject(object));
      }
    }
    visitedCount = objects.size();
  }

  private void expectLinks(GitObject object) throws IOException {
    ObjectParser.visitLinks(object, TreeDifference.EMPTY_TREE, (id, _) -> expectObject(id));
  }

  private void expectObject(AnyObjectId id) throws IOException {
    ObjectId copy = id.copy();
    if (!output.containsObject(copy) && reader.findObject(id) == null) {
      missingIds.add(copy);
    }
  }
}
