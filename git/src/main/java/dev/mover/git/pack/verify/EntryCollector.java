package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;

import com.google.common.collect.Multiset;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.write.PackEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the data of a new pack from the intact entries of damaged replicas. An entry is intact if
 * it inflates to its size and, unless it is a delta, to its id. The pack's indexer computes the ids
 * of deltas, so a wrong delta can only leave an object missing.
 *
 * <p>A damaged index row lists an intact delta under a wrong id. So the ids of only one row are
 * tried last, and one whose delta is already written becomes an alias of the first id.
 */
public final class EntryCollector {
  private static final Logger LOG = LoggerFactory.getLogger(EntryCollector.class);
  private static final int WINDOW_BYTES = 1 << 20;

  private final RandomAccessFile file;
  private final List<EntryPatcher.Peer> sources;
  private final Set<ObjectId> attemptedIds = new HashSet<>();
  private final Set<ObjectId> writtenIds = new HashSet<>();

  /** The key is the hash of the base's id and the inflated delta. */
  private final Map<ObjectId, ObjectId> idsByDeltaHash = new HashMap<>();

  private final Map<ObjectId, ObjectId> idsByAlias = new HashMap<>();
  private final byte[] buffer = new byte[64 << 10];
  private long endOffset = PackData.HEADER_BYTES;

  /** {@code file} is empty. {@code sources} are tried in order. */
  public EntryCollector(RandomAccessFile file, List<EntryPatcher.Peer> sources) {
    this.file = file;
    this.sources = sources;
  }

  /**
   * Writes each of {@code ids} that a source has intact, and returns the number of objects. {@code
   * ids} has one occurrence for each index row.
   */
  public int writePack(Multiset<ObjectId> ids) throws IOException {
    ids.elementSet().stream().filter(id -> ids.count(id) == 1).forEach(attemptedIds::add);
    for (ObjectId id : ids.elementSet()) {
      addObject(id);
    }
    attemptedIds.retainAll(writtenIds);
    for (ObjectId id : ids.elementSet()) {
      addObject(id);
    }
    file.setLength(endOffset);
    file.seek(0);
    file.write(PackEncoder.encodePackHeader(writtenIds.size()));
    file.seek(0);
    MessageDigest digest = Constants.newMessageDigest();
    for (int length; (length = file.read(buffer)) > 0; ) {
      digest.update(buffer, 0, length);
    }
    file.write(digest.digest());
    return writtenIds.size();
  }

  /** A delta follows its base. */
  private void addObject(ObjectId id) throws IOException {
    if (!attemptedIds.add(id)) {
      return;
    }
    for (EntryPatcher.Peer source : sources) {
      List<StoredEntry> entries = listEntries(source, id);
      for (int index = 0; index < entries.size(); index++) {
        ObjectId baseId = entries.get(index).baseId();
        if (baseId != null) {
          addObject(baseId);
          baseId = idsByAlias.getOrDefault(baseId, baseId);
          if (!writtenIds.contains(baseId)) {
            continue;
          }
        }
        ObjectId hash = tryCopyEntry(source, id, index, entries.get(index), baseId);
        if (hash == null) {
          continue;
        }
        ObjectId firstId = baseId == null ? null : idsByDeltaHash.putIfAbsent(hash, id);
        if (firstId == null) {
          writtenIds.add(id);
          endOffset = file.getFilePointer();
        } else {
          idsByAlias.put(id, firstId);
        }
        return;
      }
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

  /**
   * Returns the object's id or the delta's hash, or null if the entry is damaged. A damaged index
   * can overstate {@code dataBytes}, so the zlib stream determines the end.
   */
  private @Nullable ObjectId tryCopyEntry(
      EntryPatcher.Peer source,
      ObjectId id,
      int index,
      StoredEntry entry,
      @Nullable ObjectId baseId)
      throws IOException {
    MessageDigest digest = Constants.newMessageDigest();
    if (baseId != null) {
      digest.update(Constants.encodeASCII(baseId.name()));
    } else {
      if (entry.type() < OBJ_COMMIT || entry.type() > OBJ_TAG) {
        return null;
      }
      digest.update(
          Constants.encodeASCII(
              Constants.typeString(entry.type()) + " " + entry.sizeBytes() + "\0"));
    }
    file.seek(endOffset);
    file.write(encodeHeader(entry, baseId));
    try (Inflater inflater = new Inflater()) {
      while (!inflater.finished()) {
        long offset = inflater.getBytesRead();
        byte[] window =
            readWindow(
                source, id, index, offset, Math.clamp(entry.dataBytes() - offset, 0, WINDOW_BYTES));
        if (window.length == 0 || inflater.needsDictionary()) {
          return null;
        }
        inflater.setInput(window);
        for (int length; (length = inflater.inflate(buffer)) > 0; ) {
          digest.update(buffer, 0, length);
        }
        file.write(window, 0, window.length - inflater.getRemaining());
      }
      ObjectId hash = ObjectId.fromRaw(digest.digest());
      return inflater.getBytesWritten() == entry.sizeBytes() && (baseId != null || id.equals(hash))
          ? hash
          : null;
    } catch (DataFormatException e) {
      LOG.debug("An entry of {} is damaged", id.name(), e);
      return null;
    }
  }

  /** Returns no bytes if {@code source} fails. */
  private static byte[] readWindow(
      EntryPatcher.Peer source, ObjectId id, int index, long offset, int length) {
    try {
      return length == 0 ? new byte[0] : source.readData(id, index, offset, length);
    } catch (IOException e) {
      LOG.debug("A source cannot supply an entry of {}", id.name(), e);
      return new byte[0];
    }
  }

  private static byte[] encodeHeader(StoredEntry entry, @Nullable ObjectId baseId)
      throws IOException {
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
