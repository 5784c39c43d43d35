package dev.mover.storage.state;

import static java.util.stream.Collectors.toSet;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.peer.CheckpointHeader;
import dev.mover.storage.replica.ReplicaLayout;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * This member's checkpoint file and its {@link TombstoneStore}, which together hold every record. A
 * checkpoint lists a DELETED copy only while this member has yet to unlink its replica.
 */
final class CheckpointStore {
  static final String FILE_NAME = "checkpoint";
  private static final int TOMBSTONE_BATCH_SIZE = 4096;

  private final Path file;
  private final Path receivedFile;
  private final Path repairFile;
  private final ReplicaLayout layout;
  private final TombstoneStore tombstones;

  CheckpointStore(Path dataDirectory, ReplicaLayout layout) throws IOException {
    this.layout = layout;
    file = dataDirectory.resolve(FILE_NAME);
    receivedFile = dataDirectory.resolve("checkpoint.received");
    Files.deleteIfExists(receivedFile);
    repairFile = dataDirectory.resolve("checkpoint.repair");
    Files.deleteIfExists(repairFile);
    tombstones = TombstoneStore.open(dataDirectory, readHeader(file).getTombstoneBytes());
  }

  /** Returns the header of a checkpoint file, or the default one if the file does not exist. */
  static CheckpointHeader readHeader(Path file) throws IOException {
    return DurableFiles.exists(file)
        ? CheckpointFormat.read(MoreFiles.asByteSource(file), file.toString(), _ -> {})
        : CheckpointHeader.getDefaultInstance();
  }

  TombstoneStore getTombstones() {
    return tombstones;
  }

  /**
   * A file with every tombstone does not say which deletions are unfinished, so only a quarantined
   * directory counts as a replica. Any other may have been put back.
   */
  Optional<NamespaceCheckpoint> loadCheckpoint() throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    boolean isLocal = readHeader(file).getFormatVersion() == CheckpointFormat.LOCAL_VERSION;
    return Optional.of(
        readCheckpoint(file, file.toString(), id -> isLocal || layout.isQuarantined(id)));
  }

  synchronized void saveCheckpoint(NamespaceCheckpoint checkpoint) throws IOException {
    DurableFiles.replace(
        file, output -> checkpoint.writeTo(output, tombstones.getExtent().sizeBytes()));
  }

  /** Writes the stored checkpoint and every tombstone, in the format that all builds read. */
  void sendCheckpoint(OutputStream output) throws IOException {
    if (!tombstones.isComplete()) {
      throw new IOException("the tombstones of this member are being repaired");
    }
    List<CopyCheckpoint> copies = new ArrayList<>();
    CheckpointHeader header =
        CheckpointFormat.read(
            ByteSource.wrap(Files.readAllBytes(file)), file.toString(), copies::add);
    copies.removeIf(copy -> isSuperseded(copy.getRecord()));
    // Read last, so that it includes the tombstone of every copy that was left out.
    TombstoneStore.Extent extent = tombstones.getExtent();
    CheckpointFormat.write(
        header.toBuilder()
            .setFormatVersion(CheckpointFormat.COMPLETE_VERSION)
            .setCopyCount(copies.size() + extent.entryCount())
            .clearTombstoneBytes()
            .build(),
        consumer -> {
          for (CopyCheckpoint copy : copies) {
            consumer.acceptCopy(copy);
          }
          tombstones.visitEntries(
              0,
              extent,
              (_, record) -> {
                consumer.acceptCopy(CopyCheckpoint.newBuilder().setRecord(record).build());
                return true;
              });
        },
        output);
  }

  /** Reads what {@link #sendCheckpoint} wrote. It stores the tombstones but not the checkpoint. */
  NamespaceCheckpoint receiveCheckpoint(
      InputStream input, String origin, Predicate<CopyId> hasReplica) throws IOException {
    try {
      Files.copy(input, receivedFile, StandardCopyOption.REPLACE_EXISTING);
      return readCheckpoint(
          receivedFile,
          origin,
          id -> hasReplica.test(id) || !Files.notExists(layout.locateReplica(id)));
    } finally {
      Files.deleteIfExists(receivedFile);
    }
  }

  /** Repairs the tombstones in place from what {@link #sendCheckpoint} wrote. */
  void repairTombstones(InputStream input, String origin) throws IOException {
    // A lookup that starts a repair may hold this monitor already, so no other lock will do.
    synchronized (tombstones) {
      try {
        Files.copy(input, repairFile, StandardCopyOption.REPLACE_EXISTING);
        tombstones.repairEntries(MoreFiles.asByteSource(repairFile), origin);
      } finally {
        Files.deleteIfExists(repairFile);
      }
    }
  }

  /**
   * Completes the tombstones from what {@link #sendCheckpoint} wrote at the index of the stored
   * checkpoint or a later one. It omits the copies that the stored checkpoint lists, whose deletion
   * this member has yet to apply or finish.
   */
  synchronized void completeTombstones(InputStream input, String origin) throws IOException {
    NamespaceCheckpoint stored = readStoredCheckpoint();
    Set<CopyId> listedIds =
        stored.copies().stream().map(copy -> copy.getRecord().getId()).collect(toSet());
    List<CopyRecord> batch = new ArrayList<>();
    try {
      Files.copy(input, repairFile, StandardCopyOption.REPLACE_EXISTING);
      CheckpointFormat.read(
          MoreFiles.asByteSource(repairFile),
          origin,
          copy -> {
            CopyRecord record = copy.getRecord();
            if (record.getState() == CopyState.DELETED && !listedIds.contains(record.getId())) {
              batch.add(record);
            }
            if (batch.size() == TOMBSTONE_BATCH_SIZE) {
              tombstones.addTombstones(batch);
              batch.clear();
            }
          });
    } finally {
      Files.deleteIfExists(repairFile);
    }
    tombstones.addTombstones(batch);
    // The header has the size of the damaged file.
    saveCheckpoint(stored);
    tombstones.markComplete();
  }

  private NamespaceCheckpoint readStoredCheckpoint() throws IOException {
    List<CopyCheckpoint> copies = new ArrayList<>();
    return NamespaceCheckpoint.fromHeader(
        CheckpointFormat.read(MoreFiles.asByteSource(file), file.toString(), copies::add), copies);
  }

  /** Moves each DELETED copy to the tombstones, unless it {@code needsUnlink}. */
  private NamespaceCheckpoint readCheckpoint(
      Path source, String origin, Predicate<CopyId> needsUnlink) throws IOException {
    Map<CopyId, CopyCheckpoint> copies = new LinkedHashMap<>();
    List<CopyRecord> batch = new ArrayList<>();
    CheckpointHeader header =
        CheckpointFormat.read(
            MoreFiles.asByteSource(source),
            origin,
            copy -> {
              CopyRecord record = copy.getRecord();
              if (record.getState() == CopyState.DELETED && !needsUnlink.test(record.getId())) {
                copies.remove(record.getId());
                batch.add(record);
              } else if (!isSuperseded(record)) {
                copies.put(record.getId(), copy);
              }
              if (batch.size() == TOMBSTONE_BATCH_SIZE) {
                tombstones.addTombstones(batch);
                batch.clear();
              }
            });
    tombstones.addTombstones(batch);
    return NamespaceCheckpoint.fromHeader(header, List.copyOf(copies.values()));
  }

  private boolean isSuperseded(CopyRecord record) {
    return record.getState() != CopyState.DELETED
        && tombstones.findTombstone(record.getId()).isPresent();
  }
}
