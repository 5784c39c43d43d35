package dev.mover.storage.state;

import com.google.common.hash.Hashing;
import dev.mover.protocol.CopyCheckpoint;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.storage.peer.CheckpointHeader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The records of a namespace at one log index. The stored and wire form is a length-delimited
 * header, the length-delimited copies, and the CRC32C of both.
 */
record NamespaceCheckpoint(
    long index,
    List<CopyCheckpoint> copies,
    List<CopyId> faultyReplicas,
    DirectoryBackup directoryBackup) {
  private static final int FORMAT_VERSION = 1;

  static Optional<NamespaceCheckpoint> load(Path file) throws IOException {
    return Files.exists(file)
        ? Optional.of(parse(Files.readAllBytes(file), file.toString()))
        : Optional.empty();
  }

  static NamespaceCheckpoint parse(byte[] bytes, String origin) throws IOException {
    int length = bytes.length - Integer.BYTES;
    if (length <= 0
        || ByteBuffer.wrap(bytes).getInt(length)
            != Hashing.crc32c().hashBytes(bytes, 0, length).asInt()) {
      throw new IOException("the checkpoint from " + origin + " does not match its checksum");
    }
    InputStream input = new ByteArrayInputStream(bytes, 0, length);
    CheckpointHeader header = CheckpointHeader.parseDelimitedFrom(input);
    if (header.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "the checkpoint from %s has format version %d; this build reads version %d"
              .formatted(origin, header.getFormatVersion(), FORMAT_VERSION));
    }
    List<CopyCheckpoint> copies = new ArrayList<>();
    while (copies.size() < header.getCopyCount()) {
      CopyCheckpoint copy = CopyCheckpoint.parseDelimitedFrom(input);
      if (copy == null) {
        throw new IOException(
            "the checkpoint from %s ends after %d of %d copies"
                .formatted(origin, copies.size(), header.getCopyCount()));
      }
      copies.add(copy);
    }
    return new NamespaceCheckpoint(
        header.getIndex(), copies, header.getFaultyReplicasList(), header.getDirectoryBackup());
  }

  byte[] toBytes() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CheckedOutputStream output = new CheckedOutputStream(bytes, new CRC32C());
    CheckpointHeader.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setIndex(index)
        .setCopyCount(copies.size())
        .addAllFaultyReplicas(faultyReplicas)
        .setDirectoryBackup(directoryBackup)
        .build()
        .writeDelimitedTo(output);
    for (CopyCheckpoint copy : copies) {
      copy.writeDelimitedTo(output);
    }
    new DataOutputStream(bytes).writeInt((int) output.getChecksum().getValue());
    return bytes.toByteArray();
  }
}
