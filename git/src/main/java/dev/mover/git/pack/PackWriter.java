package dev.mover.git.pack;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/**
 * Builds a pack by copying stored entries without recompressing them. A delta is reused if its base
 * is in the new pack or the receiver has it; otherwise the object is written whole.
 */
public final class PackWriter {
  /** The heap that each added object takes. */
  public static final int BYTES_PER_OBJECT = 96;

  private static final Comparator<Entry> SOURCE_ORDER =
      Comparator.<Entry>comparingLong(entry -> entry.pack.getData().getId())
          .thenComparingLong(entry -> entry.sourceOffset);

  /** An object to write. Its inherited offset is 0 until it has been written. */
  @SuppressWarnings("serial")
  static final class Entry extends PackedObjectInfo {
    Pack pack;
    long sourceOffset;
    int deltaDepth;

    Entry(AnyObjectId id, Pack pack, long sourceOffset) {
      super(id);
      this.pack = pack;
      this.sourceOffset = sourceOffset;
    }
  }

  /** Supplies the rest of a pack after a stored entry has turned out to be damaged. */
  @FunctionalInterface
  public interface EntryFallback {
    EntryFallback NONE =
        (damage, _, _) -> {
          throw damage;
        };

    /** Writes what {@link #writeEntries} writes for {@code ids} from an intact replica. */
    void writeEntries(
        CorruptCopyException damage, List<? extends ObjectId> ids, OutputStream output)
        throws IOException;
  }

  private final ObjectReader reader;
  private final boolean offsetDeltas;
  private final Predicate<ObjectId> receiverHas;
  private final ObjectIdTable<Entry> entriesById = new ObjectIdTable<>();
  private final List<Entry> entries = new ArrayList<>();
  private final ByteCursor dataCursor = new ByteCursor();
  private final ByteCursor indexCursor = new ByteCursor();

  /** The output ends with part of an entry, so nothing can continue it. */
  private boolean insideEntry;

  /**
   * Creates a writer for an empty pack.
   *
   * @param offsetDeltas whether the receiver supports offset deltas
   * @param receiverHas selects the bases that a thin pack may omit
   */
  public PackWriter(ObjectReader reader, boolean offsetDeltas, Predicate<ObjectId> receiverHas) {
    this.reader = reader;
    this.offsetDeltas = offsetDeltas;
    this.receiverHas = receiverHas;
  }

  public boolean containsObject(AnyObjectId id) {
    return entriesById.contains(id);
  }

  public int getObjectCount() {
    return entries.size();
  }

  /**
   * Adds an object that the pack does not contain yet, and returns its location. The reader finds
   * each object in the first pack that has it, so the reused deltas cannot form a cycle.
   */
  public ObjectLocation addObject(AnyObjectId id) throws IOException {
    ObjectLocation location = reader.locateObject(id);
    reader.getMemory().reserveBytes(BYTES_PER_OBJECT);
    addEntry(new Entry(id, location.pack(), reader.getOffset(location)));
    return location;
  }

  /** Writes the pack and returns its SHA-1 trailer. */
  public byte[] writePack(OutputStream output) throws IOException {
    return writePack(output, EntryFallback.NONE);
  }

  /** Like {@link #writePack(OutputStream)}, with a source for what follows a damaged entry. */
  public byte[] writePack(OutputStream output, EntryFallback fallback) throws IOException {
    MessageDigest checksum = Constants.newMessageDigest();
    OutputStream content = new DigestOutputStream(output, checksum);
    content.write(PackEncoder.encodePackHeader(entries.size()));
    writeEntries(content, fallback);
    byte[] trailer = checksum.digest();
    output.write(trailer);
    return trailer;
  }

  /** Writes only the entries. Delta offsets are relative, so they are valid anywhere in a pack. */
  public void writeEntries(OutputStream output, EntryFallback fallback) throws IOException {
    entries.sort(SOURCE_ORDER);
    try (PackEncoder encoder = new PackEncoder(output, PackData.HEADER_BYTES)) {
      Deque<Entry> chain = new ArrayDeque<>();
      for (Entry entry : entries) {
        if (entry.getOffset() == 0) {
          chain.push(entry);
          writeChain(chain, encoder);
        }
      }
    } catch (CorruptCopyException e) {
      if (insideEntry) {
        throw e;
      }
      fallback.writeEntries(
          e, entries.stream().filter(entry -> entry.getOffset() == 0).toList(), output);
    }
  }

  void writeIndex(byte[] packChecksum, OutputStream output) throws IOException {
    PackEncoder.writeGitIndex(entries, packChecksum, output);
  }

  @Nullable Entry findEntry(AnyObjectId id) {
    return entriesById.get(id);
  }

  void addEntry(Entry entry) {
    entriesById.add(entry);
    entries.add(entry);
  }

  private void writeChain(Deque<Entry> chain, PackEncoder encoder) throws IOException {
    while (!chain.isEmpty()) {
      Entry unwrittenBase = tryWriteEntry(chain.element(), encoder);
      if (unwrittenBase == null) {
        chain.pop();
      } else if (chain.size() == entries.size()) {
        throw dataCursor.createFormatError("delta chain is cyclic");
      } else {
        chain.push(unwrittenBase);
      }
    }
  }

  /** Writes {@code entry} and returns null, or returns the base that has to be written first. */
  private @Nullable Entry tryWriteEntry(Entry entry, PackEncoder encoder) throws IOException {
    Pack.ReverseIndex order = entry.pack.getReverseIndex();
    EntryHeader header = reader.readHeader(entry.pack, entry.sourceOffset, dataCursor);
    ObjectId baseId = header.baseId();
    if (header.baseOffset() >= 0) {
      int basePosition = order.getPosition(order.findRank(header.baseOffset()));
      baseId = entry.pack.getId(basePosition, indexCursor);
    }
    Entry base = baseId == null ? null : findEntry(baseId);
    if (base != null && base.getOffset() == 0) {
      return base;
    }
    boolean baseUnavailable = baseId != null && base == null && !receiverHas.test(baseId);
    GitObject whole = baseUnavailable ? reader.readEntry(entry.pack, entry.sourceOffset) : null;
    entry.setOffset(encoder.getPosition());
    insideEntry = true;
    if (whole != null) {
      encoder.writeWholeObject(whole);
    } else {
      if (baseId == null) {
        encoder.beginEntry(header.type(), header.sizeBytes());
      } else if (base != null && offsetDeltas) {
        encoder.beginEntry(OBJ_OFS_DELTA, header.sizeBytes());
        encoder.writeBaseDistance(entry.getOffset() - base.getOffset());
      } else {
        encoder.beginEntry(OBJ_REF_DELTA, header.sizeBytes());
        baseId.copyRawTo(encoder);
      }
      dataCursor.copyTo(encoder, order.getOffset(order.findRank(entry.sourceOffset) + 1));
    }
    insideEntry = false;
    entry.setCRC(encoder.getEntryChecksum());
    return null;
  }
}
