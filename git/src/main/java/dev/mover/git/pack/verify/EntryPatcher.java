package dev.mover.git.pack.verify;

import static org.eclipse.jgit.lib.Constants.OBJ_OFS_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;

import com.google.common.collect.Iterables;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the damaged entries of a pack in place, from replicas whose packs are merged
 * differently. A merge copies an entry's compressed data, so only the header has to be encoded
 * again. An entry is overwritten only after its replacement has passed the CRC-32 in the pack's
 * index.
 */
public final class EntryPatcher {
  private static final Logger LOG = LoggerFactory.getLogger(EntryPatcher.class);
  private static final int WINDOW_BYTES = 1 << 20;

  /** Each entry costs several calls, so a restore is tried after this many, and then a repeat. */
  private static final int MAX_ENTRIES_PER_ATTEMPT = 4096;

  /** Another replica. */
  public interface Peer {
    /** Returns what {@link StoredEntry#listEntries} returns there. */
    List<StoredEntry> listEntries(ObjectId id) throws IOException;

    /** Returns a range of the compressed data of the listed entry at {@code entryIndex}. */
    byte[] readData(ObjectId id, int entryIndex, long offset, int length) throws IOException;
  }

  /** One version of an entry's bytes. Offsets are relative to the start of the entry. */
  private interface Candidate {
    byte[] readWindow(long offset, int length) throws IOException;
  }

  private final Pack pack;
  private final RandomAccessFile file;
  private final List<Peer> peers;
  private final ByteCursor indexCursor = new ByteCursor();

  /** {@code pack} must be retained, and {@code file} is its data. */
  public EntryPatcher(Pack pack, RandomAccessFile file, List<Peer> peers) {
    this.pack = pack;
    this.file = file;
    this.peers = peers;
  }

  /**
   * Returns whether the file was modified. The index may be damaged too: no replacement passes the
   * CRC-32 of a damaged row.
   */
  public boolean patchEntries() throws IOException {
    Pack.ReverseIndex order = pack.getReverseIndex();
    List<Integer> damagedRanks = listDamagedRanks(order);
    // Entries that no peer has must not keep every repeat from reaching the others.
    Collections.shuffle(damagedRanks);
    boolean isModified = false;
    for (int rank : Iterables.limit(damagedRanks, MAX_ENTRIES_PER_ATTEMPT)) {
      try {
        isModified |= patchEntry(order, rank);
      } catch (IOException e) {
        LOG.debug("Cannot patch the entry at offset {}", order.getOffset(rank), e);
      }
    }
    isModified |= writeIfDifferent(0, PackEncoder.encodePackHeader(pack.getObjectCount()));
    try {
      pack.verifyIndex();
    } catch (CorruptCopyException _) {
      return isModified;
    }
    // The index ends with the pack's trailer and its own.
    indexCursor.seek(pack.getIndex(), pack.getIndex().getSizeBytes() - 2 * PackData.TRAILER_BYTES);
    isModified |= writeIfDifferent(order.getOffset(pack.getObjectCount()), indexCursor.readRawId());
    return isModified;
  }

  /** Returns each byte that at least two of the arrays agree on, in {@code first}. */
  public static byte[] computeMajority(byte[] first, byte[] second, byte[] third) {
    for (int index = 0; index < first.length; index++) {
      first[index] = second[index] == third[index] ? second[index] : first[index];
    }
    return first;
  }

  private List<Integer> listDamagedRanks(Pack.ReverseIndex order) throws IOException {
    List<Integer> ranks = new ArrayList<>();
    ByteCursor dataCursor = new ByteCursor();
    for (int rank = 0; rank < pack.getObjectCount(); rank++) {
      try {
        pack.verifyEntry(rank, order, dataCursor, indexCursor);
      } catch (CorruptCopyException _) {
        ranks.add(rank);
      }
    }
    return ranks;
  }

  private boolean patchEntry(Pack.ReverseIndex order, int rank) throws IOException {
    long start = order.getOffset(rank);
    long sizeBytes = order.getOffset(rank + 1) - start;
    ObjectId id = pack.getId(order.getPosition(rank), indexCursor);
    int expectedChecksum = pack.getEntryChecksum(order.getPosition(rank), indexCursor);
    Candidate local = (offset, length) -> readFile(start + offset, length);
    List<Candidate> damaged = new ArrayList<>(List.of(local));
    for (Peer peer : peers) {
      for (Candidate candidate : listCandidates(peer, id, start, sizeBytes)) {
        if (tryReplaceEntry(candidate, start, sizeBytes, expectedChecksum)) {
          return true;
        }
        damaged.add(candidate);
      }
    }
    Candidate majority =
        (offset, length) ->
            computeMajority(
                local.readWindow(offset, length),
                damaged.get(1).readWindow(offset, length),
                damaged.getLast().readWindow(offset, length));
    return damaged.size() >= 3 && tryReplaceEntry(majority, start, sizeBytes, expectedChecksum);
  }

  /** Returns the peer's entries for {@code id} that have {@code sizeBytes} at {@code start}. */
  private List<Candidate> listCandidates(Peer peer, ObjectId id, long start, long sizeBytes) {
    List<Candidate> candidates = new ArrayList<>();
    try {
      List<StoredEntry> entries = peer.listEntries(id);
      for (int index = 0; index < entries.size(); index++) {
        int entryIndex = index;
        findHeader(entries.get(index), start, sizeBytes)
            .ifPresent(header -> candidates.add(createCandidate(peer, id, entryIndex, header)));
      }
    } catch (IOException e) {
      LOG.debug("A peer cannot list the entries of {}", id.name(), e);
    }
    return candidates;
  }

  private static Candidate createCandidate(Peer peer, ObjectId id, int entryIndex, byte[] header) {
    return (offset, length) -> {
      int headerBytes = offset == 0 ? header.length : 0;
      byte[] window = Arrays.copyOf(header, length);
      byte[] data =
          peer.readData(id, entryIndex, offset + headerBytes - header.length, length - headerBytes);
      System.arraycopy(data, 0, window, headerBytes, data.length);
      return window;
    };
  }

  private Optional<byte[]> findHeader(StoredEntry entry, long start, long sizeBytes)
      throws IOException {
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    ByteArrayOutputStream relative = new ByteArrayOutputStream();
    try (PackEncoder plainEncoder = new PackEncoder(plain, start);
        PackEncoder relativeEncoder = new PackEncoder(relative, start)) {
      ObjectId baseId = entry.baseId();
      plainEncoder.beginEntry(baseId == null ? entry.type() : OBJ_REF_DELTA, entry.sizeBytes());
      if (baseId != null) {
        baseId.copyRawTo(plainEncoder);
        long baseOffset = pack.findOffset(baseId, indexCursor);
        if (baseOffset >= 0 && baseOffset < start) {
          relativeEncoder.beginEntry(OBJ_OFS_DELTA, entry.sizeBytes());
          relativeEncoder.writeBaseDistance(start - baseOffset);
        }
      }
    }
    return Stream.of(plain.toByteArray(), relative.toByteArray())
        .filter(header -> header.length > 0 && header.length + entry.dataBytes() == sizeBytes)
        .findFirst();
  }

  /** Reads the candidate twice, so that an entry of any size needs little memory. */
  private boolean tryReplaceEntry(
      Candidate candidate, long start, long sizeBytes, int expectedChecksum) throws IOException {
    CRC32 checksum = new CRC32();
    try {
      for (long offset = 0; offset < sizeBytes; offset += WINDOW_BYTES) {
        checksum.update(readWindow(candidate, offset, sizeBytes));
      }
    } catch (IOException e) {
      LOG.debug("A peer cannot supply the entry at offset {}", start, e);
      return false;
    }
    if ((int) checksum.getValue() != expectedChecksum) {
      return false;
    }
    for (long offset = 0; offset < sizeBytes; offset += WINDOW_BYTES) {
      var _ = writeIfDifferent(start + offset, readWindow(candidate, offset, sizeBytes));
    }
    return true;
  }

  private static byte[] readWindow(Candidate candidate, long offset, long sizeBytes)
      throws IOException {
    return candidate.readWindow(offset, (int) Math.min(WINDOW_BYTES, sizeBytes - offset));
  }

  private boolean writeIfDifferent(long position, byte[] content) throws IOException {
    if (position + content.length <= file.length()
        && Arrays.equals(readFile(position, content.length), content)) {
      return false;
    }
    file.seek(position);
    file.write(content);
    return true;
  }

  /** Bytes past the end of a truncated file are zero. */
  private byte[] readFile(long position, int length) throws IOException {
    byte[] content = new byte[length];
    file.seek(position);
    file.readFully(content, 0, Math.clamp(file.length() - position, 0, length));
    return content;
  }
}
