package dev.mover.git.pack.write;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.DeviceReadException;
import dev.mover.git.pack.object.GitObject;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Writes a pack by copying stored entries without recompressing them. A delta is reused if its base
 * is in the new pack or the receiver has it; otherwise it gets a new base, or is written whole.
 */
public final class PackWriter {
  /** The heap that offset deltas need for each object of the pack. */
  public static final int OFFSET_BYTES_PER_OBJECT = Long.BYTES;

  /** The heap that {@link #enableParallelHashing} needs. */
  public static final int PARALLEL_HASHING_BYTES = 2 * TrailerOutput.PARALLEL_BLOCK_BYTES;

  private static final int NO_ENTRY = -1;
  private static final int CHECKPOINT_INTERVAL_BYTES = 4 << 20;
  private static final int MAX_CACHED_OBJECT_BYTES = 1 << 20;

  /** One response adds at most this much to the cache. */
  private static final int MAX_CACHED_BYTES = 32 << 20;

  /**
   * Supplies the rest of a pack after a stored entry has turned out to be damaged or unreadable.
   */
  @FunctionalInterface
  public interface EntryFallback {
    EntryFallback NONE =
        (damage, _, _) -> {
          throw damage;
        };

    /** Writes what {@link #writeEntries} writes for {@code ids} from an intact replica. */
    void writeEntries(IOException damage, List<? extends ObjectId> ids, OutputStream output)
        throws IOException;
  }

  /** The bases that a thin pack may omit. */
  @FunctionalInterface
  public interface ReceiverObjects {
    boolean containsObject(ObjectId id) throws IOException;
  }

  /** Is called between two entries, after the output was flushed. */
  @FunctionalInterface
  public interface CheckpointListener {
    /** {@code writtenEntries} has indexes in the plan, and is valid only during the call. */
    void recordCheckpoint(BitSet writtenEntries) throws IOException;
  }

  /** A merge, which may choose any occurrence of an object and needs an index of its output. */
  interface Indexer {
    @Nullable ObjectLocation findChosenEntry(ObjectId id);

    void recordEntry(ObjectId id, long offset, int checksum);
  }

  /** A whole object, or a new delta against the written entry {@code base}. */
  private record DecodedEntry(int type, int base, @Nullable ObjectId baseId, DecodedData data) {}

  private final ObjectReader reader;
  private final PackPlan plan;
  private final ReceiverObjects receiverHas;
  private final BitSet writtenEntries;
  private final DeltaRebaser rebaser;
  private final ByteCursor dataCursor = new ByteCursor();
  private final ByteCursor indexCursor = new ByteCursor();

  /** The offset of each written entry, or null if deltas name their bases by id. */
  private final long @Nullable [] offsets;

  private @Nullable Indexer indexer;
  private @Nullable CheckpointListener checkpointListener;
  private long cachedBytes;
  private boolean hashesInParallel;

  /** The output ends with part of an entry, so nothing can continue it. */
  private boolean insideEntry;

  /**
   * Creates a writer that is used once.
   *
   * @param offsetDeltas whether to write offset deltas, which the receiver must support
   * @param receiverHas selects the bases that a thin pack may omit
   */
  public PackWriter(
      ObjectReader reader, PackPlan plan, boolean offsetDeltas, ReceiverObjects receiverHas) {
    this.reader = reader;
    this.plan = plan;
    this.receiverHas = receiverHas;
    writtenEntries = new BitSet(plan.getObjectCount());
    rebaser = new DeltaRebaser(reader, plan, this::findWrittenEntry);
    offsets = offsetDeltas ? new long[plan.getObjectCount()] : null;
  }

  public void enableParallelHashing() {
    hashesInParallel = true;
  }

  public void setCheckpointListener(CheckpointListener listener) {
    checkpointListener = listener;
  }

  /** Writes the raw ids of all objects, in the order of the plan. */
  public void writeIds(OutputStream output) throws IOException {
    for (int index = 0; index < plan.getObjectCount(); index++) {
      readId(plan.getPack(index), plan.getRank(index)).copyRawTo(output);
    }
  }

  void setIndexer(Indexer indexer) {
    this.indexer = indexer;
  }

  /** Writes the pack and returns its SHA-1 trailer. */
  public byte[] writePack(OutputStream output, EntryFallback fallback) throws IOException {
    TrailerOutput content =
        new TrailerOutput(output, plan.getStoredBytes() + PackData.HEADER_BYTES, hashesInParallel);
    content.write(PackEncoder.encodePackHeader(plan.getObjectCount()));
    writeEntries(content, fallback);
    return content.writeTrailer();
  }

  /** Writes only the entries. Delta offsets are relative, so they are valid anywhere in a pack. */
  public void writeEntries(OutputStream output, EntryFallback fallback) throws IOException {
    try (PackEncoder encoder = new PackEncoder(output, PackData.HEADER_BYTES)) {
      if (indexer == null) {
        encoder.disableChecksums();
      }
      long checkpointPosition = CHECKPOINT_INTERVAL_BYTES;
      for (int index = 0; index < plan.getObjectCount(); index++) {
        if (writtenEntries.get(index)) {
          continue;
        }
        if (checkpointListener != null && encoder.getPosition() >= checkpointPosition) {
          output.flush();
          checkpointListener.recordCheckpoint(writtenEntries);
          checkpointPosition = encoder.getPosition() + CHECKPOINT_INTERVAL_BYTES;
        }
        int unwrittenBase = tryWriteEntry(index, encoder);
        if (unwrittenBase != NO_ENTRY) {
          writeChain(new ArrayDeque<>(List.of(unwrittenBase, index)), encoder);
        }
      }
    } catch (CorruptCopyException | DeviceReadException e) {
      if (insideEntry) {
        throw e;
      }
      if (reader.isResponseInWorkPool()) {
        reader.beginResponse();
      }
      fallback.writeEntries(e, listUnwrittenIds(), output);
    }
  }

  private List<ObjectId> listUnwrittenIds() throws IOException {
    List<ObjectId> ids = new ArrayList<>();
    for (int index = 0; index < plan.getObjectCount(); index++) {
      if (!writtenEntries.get(index)) {
        ids.add(readId(plan.getPack(index), plan.getRank(index)));
      }
    }
    return ids;
  }

  private void writeChain(Deque<Integer> chain, PackEncoder encoder) throws IOException {
    while (!chain.isEmpty()) {
      int unwrittenBase = tryWriteEntry(chain.element(), encoder);
      if (unwrittenBase == NO_ENTRY) {
        chain.pop();
      } else if (chain.size() >= plan.getObjectCount()) {
        throw dataCursor.createFormatError("delta chain is cyclic");
      } else {
        chain.push(unwrittenBase);
      }
    }
  }

  /** Writes an entry and returns {@link #NO_ENTRY}, or returns the base to write first. */
  private int tryWriteEntry(int index, PackEncoder encoder) throws IOException {
    Pack pack = plan.getPack(index);
    int rank = plan.getRank(index);
    Pack.ReverseIndex order = reader.getReverseIndex(pack);
    EntryHeader header = reader.readHeader(pack, order, rank, dataCursor);
    ObjectId baseId = header.baseId();
    int base = NO_ENTRY;
    if (header.baseOffset() >= 0) {
      int baseRank = order.findRankBefore(rank, header.baseOffset());
      base = plan.findIndex(pack, baseRank);
      baseId = base == NO_ENTRY || offsets == null ? readId(pack, baseRank) : null;
    }
    if (base == NO_ENTRY && baseId != null) {
      base = findEntry(baseId);
    }
    if (base != NO_ENTRY && !writtenEntries.get(base)) {
      return base;
    }
    boolean baseUnavailable =
        baseId != null && base == NO_ENTRY && !receiverHas.containsObject(baseId);
    long offset = encoder.getPosition();
    if (baseUnavailable) {
      writeWithNewBase(index, header, encoder);
    } else {
      insideEntry = true;
      writeHeader(header.type(), header.sizeBytes(), base, baseId, encoder);
      dataCursor.copyTo(encoder, order.getOffset(rank + 1));
    }
    insideEntry = false;
    recordEntry(index, offset, encoder.getEntryChecksum());
    return NO_ENTRY;
  }

  private void writeWithNewBase(int index, EntryHeader header, PackEncoder encoder)
      throws IOException {
    Pack pack = plan.getPack(index);
    if (indexer != null || reader.readSizeBytes(pack, header.offset()) > MAX_CACHED_OBJECT_BYTES) {
      writeDecodedEntry(decodeEntry(index, header), encoder);
      return;
    }
    int base = rebaser.findBase(index, header);
    Pack basePack = base == NO_ENTRY ? null : plan.getPack(base);
    EncodedEntry.Key key =
        new EncodedEntry.Key(
            pack.getData().getId(),
            header.offset(),
            basePack == null ? 0 : basePack.getData().getId(),
            basePack == null ? 0 : reader.getReverseIndex(basePack).getOffset(plan.getRank(base)));
    EncodedEntry entry = EncodedEntry.findCached(key);
    if (entry == null) {
      entry = encodeEntry(key, reader.readEntry(pack, header.offset()), base, encoder);
      if (reader.isResponseInWorkPool()) {
        reader.beginResponse();
      }
    }
    ObjectId baseId =
        entry.isDelta && basePack != null ? readId(basePack, plan.getRank(base)) : null;
    insideEntry = true;
    writeHeader(entry.type, entry.inflatedBytes, entry.isDelta ? base : NO_ENTRY, baseId, encoder);
    encoder.write(entry.deflated);
  }

  private EncodedEntry encodeEntry(
      EncodedEntry.Key key, GitObject whole, int base, PackEncoder encoder) throws IOException {
    DeltaRebaser.NewDelta delta = base == NO_ENTRY ? null : rebaser.encodeDelta(base, whole);
    byte[] data = delta == null ? whole.content() : delta.instructions();
    EncodedEntry entry =
        new EncodedEntry(key, whole.type(), delta != null, data.length, encoder.deflate(data));
    cachedBytes += entry.deflated.length;
    if (cachedBytes <= MAX_CACHED_BYTES) {
      entry.addToCache();
    }
    return entry;
  }

  private DecodedEntry decodeEntry(int index, EntryHeader header) throws IOException {
    Pack pack = plan.getPack(index);
    GitObject whole = reader.readEntry(pack, header.offset());
    DeltaRebaser.NewDelta delta = rebaser.createDelta(index, header, whole);
    if (delta == null) {
      return new DecodedEntry(
          whole.type(),
          NO_ENTRY,
          null,
          new DecodedData(
              reader, whole.content(), () -> reader.readEntry(pack, header.offset()).content()));
    }
    int base = delta.baseIndex();
    return new DecodedEntry(
        whole.type(),
        base,
        readId(plan.getPack(base), plan.getRank(base)),
        new DecodedData(
            reader,
            delta.instructions(),
            () ->
                Objects.requireNonNull(
                        rebaser.encodeDelta(base, reader.readEntry(pack, header.offset())))
                    .instructions()));
  }

  private void writeDecodedEntry(DecodedEntry entry, PackEncoder encoder) throws IOException {
    try (DecodedData data = entry.data()) {
      insideEntry = true;
      writeHeader(entry.type(), data.getSizeBytes(), entry.base(), entry.baseId(), encoder);
      DeflaterOutputStream compressed = encoder.openDeflater(4096);
      data.writeTo(compressed);
      compressed.finish();
    }
  }

  private void writeHeader(
      int type, long sizeBytes, int base, @Nullable ObjectId baseId, PackEncoder encoder)
      throws IOException {
    long offset = encoder.getPosition();
    if (base != NO_ENTRY && offsets != null) {
      encoder.beginEntry(OBJ_OFS_DELTA, sizeBytes);
      encoder.writeBaseDistance(offset - offsets[base]);
    } else if (baseId != null) {
      encoder.beginEntry(OBJ_REF_DELTA, sizeBytes);
      baseId.copyRawTo(encoder);
    } else {
      encoder.beginEntry(type, sizeBytes);
    }
  }

  private void recordEntry(int index, long offset, int checksum) throws IOException {
    writtenEntries.set(index);
    if (offsets != null) {
      offsets[index] = offset;
    }
    if (indexer != null) {
      indexer.recordEntry(readId(plan.getPack(index), plan.getRank(index)), offset, checksum);
    }
  }

  private int findWrittenEntry(Pack pack, long offset) throws IOException {
    int index = plan.findIndex(pack, reader.getReverseIndex(pack).findRank(offset));
    return index != NO_ENTRY && writtenEntries.get(index) ? index : NO_ENTRY;
  }

  private int findEntry(ObjectId id) throws IOException {
    ObjectLocation location = indexer != null ? indexer.findChosenEntry(id) : reader.findObject(id);
    if (location == null) {
      return NO_ENTRY;
    }
    int rank = reader.getReverseIndex(location.pack()).findRank(reader.getOffset(location));
    return plan.findIndex(location.pack(), rank);
  }

  private ObjectId readId(Pack pack, int rank) throws IOException {
    return pack.getId(reader.getReverseIndex(pack).getPosition(rank), indexCursor);
  }
}
