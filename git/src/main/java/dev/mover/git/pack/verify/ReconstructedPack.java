package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import dev.mover.git.pack.Delta;
import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.object.ObjectParser;
import dev.mover.git.pack.object.TreeDifference;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data of a new pack, which receives entries of damaged replicas. The id of each entry is
 * computed from its content, so no object appears twice, whatever an index says. For one thread.
 */
public final class ReconstructedPack implements PackData, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ReconstructedPack.class);
  private static final int WINDOW_BYTES = 1 << 20;

  /** The compressed data of an entry. */
  @FunctionalInterface
  interface EntryData {
    /** Returns no bytes if the range is unavailable. */
    byte[] readRange(long offset, int length) throws IOException;
  }

  /** {@code type} and {@code sizeBytes} are those of the object, also if the entry is a delta. */
  record WrittenObject(ObjectId id, long offset, int type, long sizeBytes) {}

  private final Path path;
  private final RandomAccessFile file;
  private final ObjectReader reader;
  private final long cacheKey;
  private final Map<ObjectId, WrittenObject> objects = new LinkedHashMap<>();
  private final ByteCursor cursor = new ByteCursor();
  private final byte[] buffer = new byte[64 << 10];
  private long endOffset = HEADER_BYTES;

  /** Replaced after each write, because the blocks of a source are cached. */
  private ByteSource data;

  /** Overwrites {@code path}. {@code reader} decodes the bases of deltas. */
  public ReconstructedPack(Path path, ObjectReader reader) throws IOException {
    this.path = path;
    this.reader = reader;
    file = new RandomAccessFile(path.toFile(), "rw");
    data = ByteSource.wrapFile(path, 0);
    data.retain();
    cacheKey = data.getId();
  }

  @Override
  public ByteSource getData() {
    return data;
  }

  @Override
  public long getCacheKey() {
    return cacheKey;
  }

  @Override
  public long findOffset(AnyObjectId id, ByteCursor indexCursor) {
    WrittenObject object = objects.get(id.toObjectId());
    return object == null ? -1 : object.offset();
  }

  public int getObjectCount() {
    return objects.size();
  }

  /** Writes the header and the trailer. */
  public void finishFile() throws IOException {
    file.setLength(endOffset);
    file.seek(0);
    file.write(PackEncoder.encodePackHeader(objects.size()));
    file.seek(0);
    MessageDigest digest = Constants.newMessageDigest();
    for (int length; (length = file.read(buffer)) > 0; ) {
      digest.update(buffer, 0, length);
    }
    file.write(digest.digest());
  }

  @Override
  public void close() throws IOException {
    try (file) {
      data.release();
    }
  }

  Map<ObjectId, WrittenObject> getObjects() {
    return Collections.unmodifiableMap(objects);
  }

  boolean containsObject(ObjectId id) {
    return objects.containsKey(id);
  }

  GitObject readObject(WrittenObject object) throws IOException {
    return reader.readEntry(this, object.offset());
  }

  /**
   * Appends {@code entry} unless its object is present, and returns the object's id. Returns null
   * if the entry is damaged, its base is absent, or {@code isAccepted} rejects the id.
   */
  @Nullable ObjectId tryAddEntry(
      StoredEntry entry, EntryData entryData, Predicate<ObjectId> isAccepted) throws IOException {
    ObjectId baseId = entry.baseId();
    if (baseId == null
        ? entry.type() < OBJ_COMMIT || entry.type() > OBJ_TAG
        : !containsObject(baseId)) {
      return null;
    }
    WrittenObject object;
    try {
      object = baseId == null ? copyWholeObject(entry, entryData) : copyDelta(entry, entryData);
    } catch (DataFormatException | CorruptCopyException | CorruptObjectException e) {
      LOG.debug("The entry {} is damaged", entry, e);
      return null;
    }
    if (!isAccepted.test(object.id())) {
      return null;
    }
    if (objects.putIfAbsent(object.id(), object) == null) {
      endOffset = file.getFilePointer();
    }
    return object.id();
  }

  private WrittenObject copyWholeObject(StoredEntry entry, EntryData entryData)
      throws IOException, DataFormatException {
    DigestOutputStream content = beginHash(entry.type(), entry.sizeBytes());
    copyEntry(entry, entryData, content);
    if (entry.type() != OBJ_BLOB) {
      // Rejects a blob whose header has a damaged type.
      GitObject object = new GitObject(entry.type(), inflateCopiedEntry());
      ObjectParser.visitLinks(object, TreeDifference.EMPTY_TREE, (_, _) -> {});
    }
    return new WrittenObject(finishHash(content), endOffset, entry.type(), entry.sizeBytes());
  }

  private WrittenObject copyDelta(StoredEntry entry, EntryData entryData)
      throws IOException, DataFormatException {
    copyEntry(entry, entryData, OutputStream.nullOutputStream());
    GitObject base = readObject(Objects.requireNonNull(objects.get(entry.baseId())));
    Delta delta = new Delta(inflateCopiedEntry(), data);
    DigestOutputStream content = beginHash(base.type(), delta.getResultBytes());
    delta.applyTo(ByteSource.wrapArray(base.content()), new ByteCursor(), content);
    return new WrittenObject(finishHash(content), endOffset, base.type(), delta.getResultBytes());
  }

  /**
   * Writes {@code entry} at {@link #endOffset}, and its inflated data to {@code content}. A damaged
   * index can overstate {@code dataBytes}, so the zlib stream determines the end.
   */
  private void copyEntry(StoredEntry entry, EntryData entryData, OutputStream content)
      throws IOException, DataFormatException {
    file.seek(endOffset);
    file.write(encodeHeader(entry));
    try (Inflater inflater = new Inflater()) {
      while (!inflater.finished()) {
        long offset = inflater.getBytesRead();
        int windowBytes = Math.clamp(entry.dataBytes() - offset, 0, WINDOW_BYTES);
        byte[] window = windowBytes == 0 ? new byte[0] : entryData.readRange(offset, windowBytes);
        if (window.length == 0 || inflater.needsDictionary()) {
          throw new DataFormatException("the zlib stream ends after " + offset + " bytes");
        }
        inflater.setInput(window);
        for (int length; (length = inflater.inflate(buffer)) > 0; ) {
          content.write(buffer, 0, length);
        }
        file.write(window, 0, window.length - inflater.getRemaining());
      }
      if (inflater.getBytesWritten() != entry.sizeBytes()) {
        throw new DataFormatException("it inflates to " + inflater.getBytesWritten() + " bytes");
      }
    }
    ByteSource previousData = data;
    data = ByteSource.wrapFile(path, file.getFilePointer());
    data.retain();
    previousData.release();
  }

  private byte[] inflateCopiedEntry() throws IOException {
    return reader.inflateEntry(this, EntryHeader.read(cursor, data, endOffset), cursor);
  }

  private static DigestOutputStream beginHash(int type, long sizeBytes) {
    MessageDigest digest = Constants.newMessageDigest();
    digest.update(Constants.encodeASCII(Constants.typeString(type) + " " + sizeBytes + "\0"));
    return new DigestOutputStream(OutputStream.nullOutputStream(), digest);
  }

  private static ObjectId finishHash(DigestOutputStream content) {
    return ObjectId.fromRaw(content.getMessageDigest().digest());
  }

  private static byte[] encodeHeader(StoredEntry entry) throws IOException {
    ObjectId baseId = entry.baseId();
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    try (PackEncoder encoder = new PackEncoder(header, 0)) {
      encoder.beginEntry(baseId == null ? entry.type() : OBJ_REF_DELTA, entry.sizeBytes());
      if (baseId != null) {
        baseId.copyRawTo(encoder);
      }
    }
    return header.toByteArray();
  }
}
