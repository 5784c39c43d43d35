package dev.mover.storage.state;

import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.EntryTerm;
import dev.mover.protocol.SealCheck;
import dev.mover.storage.peer.CheckpointHeader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** The records of a namespace at one log index, other than this member's stored tombstones. */
record NamespaceCheckpoint(
    long index,
    EntryTerm term,
    List<CopyCheckpoint> copies,
    List<CopyId> faultyReplicas,
    DirectoryBackup directoryBackup,
    SealCheck sealCheck) {
  static NamespaceCheckpoint fromHeader(CheckpointHeader header, List<CopyCheckpoint> copies) {
    return new NamespaceCheckpoint(
        header.getIndex(),
        header.getTerm(),
        copies,
        header.getFaultyReplicasList(),
        header.getDirectoryBackup(),
        header.getSealCheck());
  }

  /** Writes the stored form, which needs the first {@code tombstoneBytes} of the tombstones. */
  void writeTo(OutputStream output, long tombstoneBytes) throws IOException {
    CheckpointFormat.write(
        CheckpointHeader.newBuilder()
            .setFormatVersion(CheckpointFormat.LOCAL_VERSION)
            .setIndex(index)
            .setTerm(term)
            .setCopyCount(copies.size())
            .addAllFaultyReplicas(faultyReplicas)
            .setDirectoryBackup(directoryBackup)
            .setSealCheck(sealCheck)
            .setTombstoneBytes(tombstoneBytes)
            .build(),
        consumer -> {
          for (CopyCheckpoint copy : copies) {
            consumer.acceptCopy(copy);
          }
        },
        output);
  }
}
