package dev.mover.volume;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.Digest;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.storage.spi.CopyStore;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.storage.spi.WriteDecision;
import dev.mover.volume.store.VolumeResourceStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Drives a replica as a storage node does, without a log. */
public final class TestVolume implements Closeable {
  private final CopyStore store;

  public TestVolume(CopyStore store) {
    this.store = store;
  }

  public static TestVolume create(Path directory, long sizeBytes) throws IOException {
    return new TestVolume(new VolumeResourceStore().create(directory, createSpec(sizeBytes)));
  }

  public static TestVolume open(Path directory, long sizeBytes) throws IOException {
    return new TestVolume(
        new VolumeResourceStore().open(directory, createSpec(sizeBytes)).orElseThrow());
  }

  public static ResourceSpec createSpec(long sizeBytes) {
    return ResourceSpec.newBuilder()
        .setKind(ResourceKind.VOLUME)
        .setVolumeSizeBytes(sizeBytes)
        .setVolumeHashKey(ByteString.copyFrom(createBytes(Digest.HASH_KEY_BYTES, 7)))
        .build();
  }

  public static byte[] createBytes(int length, int value) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }

  public static BlockWrite createWrite(long offset, int length, int value) {
    return BlockWrite.ofData(offset, ByteString.copyFrom(createBytes(length, value)));
  }

  public static byte[] encodeBody(ResourceAccess.RequestBody body) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    body.writeTo(output);
    return output.toByteArray();
  }

  public CopyStore getStore() {
    return store;
  }

  public Change write(BlockWrite... writes) throws IOException {
    return writeBatches(List.of(List.of(writes))).getFirst();
  }

  /** Decides all batches together, and then applies them. */
  public List<Change> writeBatches(List<List<BlockWrite>> batches) throws IOException {
    List<PreparedWrite> prepared = new ArrayList<>();
    for (List<BlockWrite> batch : batches) {
      prepared.add(prepareWrite(encodeBody(output -> BlockWrite.writeBatch(batch, output))));
    }
    return commitWrites(prepared);
  }

  public PreparedWrite prepareWrite(byte[] body) throws IOException {
    return store.prepareWrite(new ByteArrayInputStream(body), null, ProgressListener.NONE);
  }

  public synchronized List<Change> commitWrites(List<PreparedWrite> prepared) throws IOException {
    List<Change> changes = new ArrayList<>();
    for (WriteDecision decision : store.decideWrites(prepared)) {
      assertThat(prepared.get(changes.size()).getMaxBodyBytes())
          .isBetween(decision.body().size(), PreparedWrite.MAX_BODY_BYTES);
      Receipt.Builder receipt =
          Receipt.newBuilder().setVersion(store.getVersionedDigest().version() + 1);
      changes.add(Change.newBuilder().setReceipt(receipt).setBody(decision.body()).build());
      applyChange(changes.getLast());
    }
    return changes;
  }

  public synchronized Change resize(long sizeBytes) throws IOException {
    Change.Builder change = Change.newBuilder();
    change.getReceiptBuilder().setVersion(store.getVersionedDigest().version() + 1);
    change.getAttributesBuilder().setVolumeSizeBytes(sizeBytes);
    applyChange(change.build());
    return change.build();
  }

  public void applyChange(Change change) throws IOException {
    store.apply(change, null);
  }

  public byte[] read(long offset, int length) throws IOException {
    ByteBuffer data = ByteBuffer.allocate(length);
    while (data.hasRemaining()) {
      int partBytes = Math.min(data.remaining(), BlockRead.MAX_BATCH_BYTES);
      data.put(
          serveRead(
              new BlockRead(BlockRead.Type.DATA, offset + data.position(), partBytes)::writeTo));
    }
    return data.array();
  }

  public List<Extent> readExtents(long offset, long length) throws IOException {
    byte[] response = serveRead(new BlockRead(BlockRead.Type.EXTENTS, offset, length)::writeTo);
    return Extent.readList(new DataInputStream(new ByteArrayInputStream(response)));
  }

  public byte[] serveRead(ResourceAccess.RequestBody request) throws IOException {
    return encodeBody(
        response ->
            store.read(new ByteArrayInputStream(encodeBody(request)), response, ReadFallback.NONE));
  }

  /** Makes the files hold every applied change, none of them durably. */
  public void writeBack() throws IOException {
    try {
      store.verifyOverwrittenData();
    } catch (CorruptCopyException _) {
      // The tests that expect this call the check themselves.
    }
  }

  /** Leaves what a crash would after the write-back of every applied change. */
  @Override
  public void close() {
    try {
      writeBack();
    } catch (IOException _) {
      // Some tests make the files unwritable.
    }
    store.close();
  }
}
