package dev.mover.git.pack.repack;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectLocation;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackLimits;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.object.GitObject;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.internal.storage.pack.CachedPack;
import org.eclipse.jgit.internal.storage.pack.ObjectReuseAsIs;
import org.eclipse.jgit.internal.storage.pack.ObjectToPack;
import org.eclipse.jgit.internal.storage.pack.PackOutputStream;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.internal.storage.pack.StoredObjectRepresentation;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.BitmapIndex;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ProgressMonitor;
import org.eclipse.jgit.revwalk.ObjectWalk;
import org.eclipse.jgit.revwalk.RevBlob;
import org.eclipse.jgit.revwalk.RevObject;
import org.jspecify.annotations.Nullable;

/**
 * Presents {@link SelectedObject}s to JGit's pack writer, which passes them back as the ids that it
 * reads. For one thread.
 */
final class JGitObjectSource extends org.eclipse.jgit.lib.ObjectReader implements ObjectReuseAsIs {
  /** A smaller object of a small push is compressed again. */
  private static final int MIN_COPIED_BYTES = 1 << 20;

  /**
   * JGit's writer searches only the objects that its walk yields as trees or blobs. So this stands
   * for an object of any type.
   */
  @SuppressWarnings("serial")
  private static final class WalkedObject extends RevBlob {
    final SelectedObject object;

    WalkedObject(SelectedObject object) {
      super(object);
      this.object = object;
    }
  }

  private static final class Representation extends StoredObjectRepresentation {
    private final int format;
    private final @Nullable ObjectId baseId;
    private final boolean isFinal;

    Representation(int format, @Nullable ObjectId baseId, boolean isFinal) {
      this.format = format;
      this.baseId = baseId;
      this.isFinal = isFinal;
    }

    @Override
    public int getFormat() {
      return format;
    }

    @Override
    public @Nullable ObjectId getDeltaBase() {
      return baseId;
    }

    @Override
    public boolean wasDeltaAttempted() {
      return isFinal;
    }
  }

  private final ObjectReader reader;
  private final boolean ownsReader;
  private final long maxSearchedBytes;
  private final SearchedEntries searchedEntries;
  private final ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
  private final ByteCursor dataCursor = new ByteCursor();
  private final ByteCursor indexCursor = new ByteCursor();

  /** An object of {@code maxSearchedBytes} or more keeps its stored entry if it can. */
  JGitObjectSource(ObjectReader reader, long maxSearchedBytes) {
    this(reader, /* ownsReader= */ false, maxSearchedBytes);
  }

  private JGitObjectSource(ObjectReader reader, boolean ownsReader, long maxSearchedBytes) {
    this.reader = reader;
    this.ownsReader = ownsReader;
    this.maxSearchedBytes = maxSearchedBytes;
    searchedEntries = new SearchedEntries(reader);
  }

  /**
   * Returns a walk that yields {@code objects}. It is the only way to give JGit their sort keys.
   */
  ObjectWalk createWalk(List<SelectedObject> objects) {
    return new ObjectWalk(this) {
      private int index = -1;

      @Override
      public @Nullable RevObject nextObject() {
        return ++index < objects.size() ? new WalkedObject(objects.get(index)) : null;
      }

      @Override
      public int getPathHashCode() {
        return objects.get(index).getSortKey();
      }
    };
  }

  /**
   * The writer has reserved the memory of its threads. They would deadlock if they waited for more,
   * so they use a budget of their own.
   */
  @Override
  public JGitObjectSource newReader() {
    MemoryAccount reserved =
        new MemoryBudget(8L * PackLimits.MAX_DECODED_BYTES).getAccount(MemoryPool.WORK);
    ObjectReader threadReader = new ObjectReader(List.of(), List.of(), reserved);
    threadReader.setProgressListener(reader.getProgressListener());
    return new JGitObjectSource(threadReader, /* ownsReader= */ true, maxSearchedBytes);
  }

  @Override
  public ObjectLoader open(AnyObjectId id, int typeHint) throws IOException {
    meter.awaitSliceIfDue();
    GitObject object = reader.readObject(((SelectedObject) id).getLocation());
    return new ObjectLoader.SmallObject(object.type(), object.content());
  }

  /** JGit leaves an object of size 0 out of the search. */
  @Override
  public long getObjectSize(AnyObjectId id, int typeHint) throws IOException {
    meter.awaitSliceIfDue();
    SelectedObject object = (SelectedObject) id;
    return object.isOpaque() ? 0 : reader.readSizeBytes(object.getLocation());
  }

  @Override
  public ObjectToPack newObjectToPack(AnyObjectId id, int type) {
    return ((WalkedObject) id).object;
  }

  @Override
  public void selectObjectRepresentation(
      PackWriter writer, ProgressMonitor monitor, Iterable<ObjectToPack> objects)
      throws IOException {
    for (ObjectToPack object : objects) {
      meter.awaitSliceIfDue();
      writer.select(object, findRepresentation((SelectedObject) object));
    }
  }

  @Override
  public void writeObjects(PackOutputStream output, List<ObjectToPack> objects) throws IOException {
    for (ObjectToPack object : objects) {
      meter.awaitSliceIfDue();
      output.writeObject(object);
    }
  }

  @Override
  public void copyObjectAsIs(PackOutputStream output, ObjectToPack object, boolean validates)
      throws IOException {
    ObjectLocation location = ((SelectedObject) object).getLocation();
    Pack.ReverseIndex order = reader.getReverseIndex(location.pack());
    EntryHeader header = readHeader(location);
    output.writeHeader(object, header.sizeBytes());
    dataCursor.copyTo(output, order.getOffset(order.findRank(header.offset()) + 1));
  }

  @Override
  public void copyPackAsIs(PackOutputStream output, CachedPack pack) {
    throw new UnsupportedOperationException("there is no cached pack");
  }

  @Override
  public Collection<CachedPack> getCachedPacksAndUpdate(BitmapIndex.BitmapBuilder bitmap) {
    return List.of();
  }

  @Override
  public Collection<ObjectId> resolve(AbbreviatedObjectId id) {
    throw new UnsupportedOperationException("a pack writer resolves no abbreviation");
  }

  @Override
  public Set<ObjectId> getShallowCommits() {
    return Set.of();
  }

  @Override
  public void close() {
    if (ownsReader) {
      reader.close();
    }
  }

  /** The writer encodes a delta anew if the new pack lacks its base. */
  private Representation findRepresentation(SelectedObject object) throws IOException {
    Pack pack = object.getLocation().pack();
    EntryHeader header = readHeader(object.getLocation());
    boolean isSearched = searchedEntries.containsEntry(pack, header.offset());
    if (!header.isDelta()) {
      boolean isLarge = header.sizeBytes() >= Math.min(MIN_COPIED_BYTES, maxSearchedBytes);
      return new Representation(
          isSearched || isLarge || object.isOpaque()
              ? StoredObjectRepresentation.PACK_WHOLE
              : StoredObjectRepresentation.FORMAT_OTHER,
          null,
          /* isFinal= */ isSearched && isLarge);
    }
    if (!isSearched && reader.readSizeBytes(object.getLocation()) < maxSearchedBytes) {
      return new Representation(StoredObjectRepresentation.FORMAT_OTHER, null, false);
    }
    Pack.ReverseIndex order = reader.getReverseIndex(pack);
    int basePosition = order.getPosition(order.findRank(header.findBaseOffset(pack, indexCursor)));
    return new Representation(
        StoredObjectRepresentation.PACK_DELTA, pack.getId(basePosition, indexCursor), false);
  }

  private EntryHeader readHeader(ObjectLocation location) throws IOException {
    return EntryHeader.read(dataCursor, location.pack().getData(), reader.getOffset(location));
  }
}
