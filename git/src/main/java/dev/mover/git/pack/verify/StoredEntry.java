package dev.mover.git.pack.verify;

import dev.mover.git.pack.EntryHeader;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteCursor;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is equal in every pack that has copied an entry. Nothing is verified, since {@link
 * EntryPatcher} can use a damaged entry.
 *
 * @param sizeBytes the inflated size of the object, or of the delta
 * @param baseId the base, if the entry is a delta
 * @param dataBytes the size of the compressed data
 */
public record StoredEntry(int type, long sizeBytes, @Nullable ObjectId baseId, long dataBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(StoredEntry.class);

  private record Location(Pack pack, EntryHeader header, long endOffset) {}

  /** Returns the entries for {@code id}, one for each retained pack in which it can be located. */
  public static List<StoredEntry> listEntries(List<Pack> packs, ObjectId id) throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    for (Location location : listLocations(packs, id)) {
      EntryHeader header = location.header();
      ObjectId baseId = header.baseId();
      if (header.baseOffset() >= 0) {
        Pack.ReverseIndex order = location.pack().getReverseIndex();
        int position = order.getPosition(order.findRank(header.baseOffset()));
        baseId = location.pack().getId(position, new ByteCursor());
      }
      entries.add(
          new StoredEntry(
              header.type(),
              header.sizeBytes(),
              baseId,
              location.endOffset() - header.dataOffset()));
    }
    return entries;
  }

  /** Copies a range of the compressed data of the listed entry at {@code entryIndex}. */
  public static void copyData(
      List<Pack> packs, ObjectId id, int entryIndex, long offset, int length, OutputStream output)
      throws IOException {
    List<Location> locations = listLocations(packs, id);
    if (entryIndex < 0 || entryIndex >= locations.size()) {
      throw new InvalidRequestException("object " + id.name() + " has no entry " + entryIndex);
    }
    Location location = locations.get(entryIndex);
    long start = location.header().dataOffset() + offset;
    // The patcher checks one read and writes a second, so neither may come from the block cache.
    byte[] data = new byte[Math.clamp(location.endOffset() - start, 0, length)];
    location.pack().getData().readFully(start, data, data.length);
    output.write(data);
  }

  private static List<Location> listLocations(List<Pack> packs, ObjectId id) throws IOException {
    List<Location> locations = new ArrayList<>();
    ByteCursor cursor = new ByteCursor();
    for (Pack pack : packs) {
      try {
        long offset = pack.findOffset(id, cursor);
        if (offset >= 0) {
          Pack.ReverseIndex order = pack.getReverseIndex();
          locations.add(
              new Location(
                  pack,
                  EntryHeader.read(cursor, pack.getData(), offset),
                  order.getOffset(order.findRank(offset) + 1)));
        }
      } catch (CorruptCopyException e) {
        LOG.debug("A damaged pack is not searched for {}", id.name(), e);
      }
    }
    return locations;
  }
}
