package dev.mover.git.lfs;

import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.receive.ReceivedPack;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.git.proto.LfsObject;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.TemporaryStorage;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;

/**
 * Checks an uploaded LFS object against its oid and size while it writes it as a pack of {@link
 * LfsChunks}. The content is not compressed: most files in LFS already are. For one object.
 */
public final class LfsPackWriter {
  /** A larger object travels outside the log, and makes a move repeat its incremental copy. */
  private static final int MAX_INLINE_OBJECT_BYTES = 1 << 20;

  /** An entry of the index, and three copies of one of the tree. */
  private static final int HEAP_BYTES_PER_CHUNK = 200;

  private static final int BUFFER_BYTES = 64 << 10;

  /** A bound on the bytes of an inline pack that are not content. */
  private static final int MAX_INLINE_OVERHEAD_BYTES = 1024;

  /** The result: {@code object} has its content id. */
  public record PackedObject(LfsObject object, ReceivedPack pack) {}

  private final LfsObject object;
  private final HashingInputStream content;
  private final List<PackedObjectInfo> entries = new ArrayList<>();

  /** {@code object} has the oid and the size that the client declares. */
  public LfsPackWriter(LfsObject object, InputStream content) throws InvalidRequestException {
    if (object.getOid().size() != LfsOids.OID_BYTES
        || object.getSizeBytes() < 0
        || object.getSizeBytes() > LfsChunks.MAX_OBJECT_BYTES) {
      throw new InvalidRequestException(
          "an LFS object needs a SHA-256 oid and at most " + LfsChunks.MAX_OBJECT_BYTES + " bytes");
    }
    this.object = object;
    this.content = new HashingInputStream(Hashing.sha256(), content);
  }

  /** Like {@link #writePack}, but stores nothing. */
  public void verifyContent() throws IOException {
    checkEnd(ByteStreams.exhaust(content) - object.getSizeBytes());
  }

  /**
   * Reads the content to its end. The caller deletes the files of {@code storage}.
   *
   * @throws InvalidRequestException if the content has another size or oid
   */
  public PackedObject writePack(TemporaryStorage storage, WorkingMemory memory) throws IOException {
    if (object.getSizeBytes() <= MAX_INLINE_OBJECT_BYTES) {
      ByteArrayOutputStream data =
          new ByteArrayOutputStream((int) object.getSizeBytes() + MAX_INLINE_OVERHEAD_BYTES);
      var _ = writeEntries(data);
      LfsObject stored = describeObject();
      return new PackedObject(
          stored,
          new ReceivedPack.InMemory(
              UnsafeByteOperations.unsafeWrap(data.toByteArray()),
              UnsafeByteOperations.unsafeWrap(PackEncoder.encodeCompactIndex(entries))));
    }
    memory.reserveBytes((long) LfsChunks.countChunks(object) * HEAP_BYTES_PER_CHUNK);
    Path dataFile = storage.allocateTemporaryPath();
    Path indexFile = storage.allocateTemporaryPath();
    byte[] trailer;
    try (OutputStream data =
        new BufferedOutputStream(storage.openChargedOutput(dataFile), LfsChunks.CHUNK_BYTES)) {
      trailer = writeEntries(data);
    }
    LfsObject stored = describeObject();
    try (OutputStream index = storage.openChargedOutput(indexFile)) {
      PackEncoder.writeGitIndex(entries, trailer, index);
    }
    return new PackedObject(stored, new ReceivedPack.InFiles(dataFile, indexFile, entries.size()));
  }

  /** Must precede the writing of an index, which sorts the entries. */
  private LfsObject describeObject() {
    return object.toBuilder().setContentId(LfsSegments.encodeId(entries.getLast())).build();
  }

  /** Writes the whole pack, and returns its trailer. */
  private byte[] writeEntries(OutputStream output) throws IOException {
    MessageDigest checksum = Constants.newMessageDigest();
    int chunkCount = LfsChunks.countChunks(object);
    boolean hasTree = LfsChunks.hasTree(object);
    byte[] buffer = new byte[Math.clamp(object.getSizeBytes(), 1024, BUFFER_BYTES)];
    try (PackEncoder encoder = new PackEncoder(new DigestOutputStream(output, checksum), 0);
        Deflater deflater = new Deflater(Deflater.NO_COMPRESSION)) {
      encoder.write(PackEncoder.encodePackHeader(chunkCount + (hasTree ? 1 : 0)));
      DeflaterOutputStream stored = new DeflaterOutputStream(encoder, deflater, buffer.length);
      for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
        long offset = encoder.getPosition();
        deflater.reset();
        addEntry(writeChunk(chunkIndex, encoder, stored, buffer), offset, encoder);
      }
      checkEnd(ByteStreams.exhaust(content));
      if (hasTree) {
        long offset = encoder.getPosition();
        GitObject tree = new GitObject(OBJ_TREE, LfsChunks.encodeTree(entries));
        encoder.writeWholeObject(tree);
        addEntry(tree.computeId(), offset, encoder);
      }
    }
    byte[] trailer = checksum.digest();
    output.write(trailer);
    return trailer;
  }

  private ObjectId writeChunk(
      int chunkIndex, PackEncoder encoder, DeflaterOutputStream stored, byte[] buffer)
      throws IOException {
    byte[] prefix = LfsChunks.encodePrefix(object, chunkIndex);
    int remainingBytes = LfsChunks.getContentBytes(object, chunkIndex);
    MessageDigest idHasher =
        GitObject.createIdHasher(OBJ_BLOB, (long) prefix.length + remainingBytes);
    encoder.beginEntry(OBJ_BLOB, (long) prefix.length + remainingBytes);
    idHasher.update(prefix);
    stored.write(prefix);
    while (remainingBytes > 0) {
      int length = content.readNBytes(buffer, 0, Math.min(remainingBytes, buffer.length));
      if (length == 0) {
        throw createSizeError();
      }
      idHasher.update(buffer, 0, length);
      stored.write(buffer, 0, length);
      remainingBytes -= length;
    }
    stored.finish();
    return ObjectId.fromRaw(idHasher.digest());
  }

  private void addEntry(ObjectId id, long offset, PackEncoder encoder) {
    PackedObjectInfo entry = new PackedObjectInfo(id);
    entry.setOffset(offset);
    entry.setCRC(encoder.getEntryChecksum());
    entries.add(entry);
  }

  private void checkEnd(long excessBytes) throws InvalidRequestException {
    if (excessBytes != 0) {
      throw createSizeError();
    }
    ByteString actualOid = ByteString.copyFrom(content.hash().asBytes());
    if (!actualOid.equals(object.getOid())) {
      throw new InvalidRequestException(
          "the content of LFS object %s has the SHA-256 %s"
              .formatted(LfsOids.formatOid(object.getOid()), LfsOids.formatOid(actualOid)));
    }
  }

  private InvalidRequestException createSizeError() {
    return new InvalidRequestException(
        "the content of LFS object %s does not have %d bytes"
            .formatted(LfsOids.formatOid(object.getOid()), object.getSizeBytes()));
  }
}
