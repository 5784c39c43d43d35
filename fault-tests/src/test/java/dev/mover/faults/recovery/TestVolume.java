package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.mover.faults.fixture.GatewayClient;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/** Writes each extent after the previous one, over one NBD connection each. Thread-safe. */
final class TestVolume implements TestResource {
  private static final long SIZE_BYTES = 1 << 30;
  private static final long FOREIGN_OFFSET = SIZE_BYTES - 1;
  private static final int MAX_EXTENT_BYTES = 4 << 20;

  private final String name;
  private URI uri;
  private final Map<Long, byte[]> acknowledgedExtents = new TreeMap<>();
  private long nextOffset;

  TestVolume(GatewayClient gateway, String name, String namespace) {
    this.name = name;
    gateway.postJson(
        "/volumes", Map.of("name", name, "namespace", namespace, "sizeBytes", SIZE_BYTES));
    uri = URI.create(gateway.attachVolume(name).nbdUri());
  }

  private TestVolume(GatewayClient gateway, String name, TestVolume original) {
    this.name = name;
    uri = URI.create(gateway.attachVolume(name).nbdUri());
    original.acknowledgedExtents.forEach(
        (offset, data) -> acknowledgedExtents.put(offset, data.clone()));
    nextOffset = original.nextOffset;
  }

  @Override
  public synchronized TestVolume openCopy(GatewayClient gateway, String copyName) {
    return new TestVolume(gateway, copyName, this);
  }

  /** Writes the last block of the size that a new connection sees, and returns that size. */
  synchronized long writeLastBlock() throws IOException {
    byte[] data = new byte[4096];
    ThreadLocalRandom.current().nextBytes(data);
    try (NbdClient client = NbdClient.connect(uri)) {
      client.write(client.getSizeBytes() - data.length, data);
      acknowledgedExtents.put(client.getSizeBytes() - data.length, data);
      return client.getSizeBytes();
    }
  }

  synchronized void attachAgain(GatewayClient gateway) {
    uri = URI.create(gateway.attachVolume(name).nbdUri());
  }

  synchronized URI getUri() {
    return uri;
  }

  synchronized NbdClient openConnection() throws IOException {
    return NbdClient.connect(uri);
  }

  @Override
  public Kind getKind() {
    return Kind.VOLUME;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean tryWrite() {
    try {
      writeData(4096);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public synchronized void writeData(int sizeBytes) throws IOException {
    try (NbdClient client = NbdClient.connect(uri)) {
      long endOffset = nextOffset + sizeBytes;
      while (nextOffset < endOffset) {
        long offset = nextOffset;
        byte[] data = new byte[(int) Math.min(endOffset - offset, MAX_EXTENT_BYTES)];
        ThreadLocalRandom.current().nextBytes(data);
        nextOffset += data.length;
        client.write(offset, data);
        acknowledgedExtents.put(offset, data);
      }
    }
  }

  @Override
  public synchronized void writeUnrecordedData() throws IOException {
    byte[] data = new byte[4096];
    ThreadLocalRandom.current().nextBytes(data);
    try (NbdClient client = NbdClient.connect(uri)) {
      client.write(SIZE_BYTES / 2, data);
    }
  }

  /** Writes one chunk that shares no group with an earlier write. */
  synchronized void writeDistantData() throws IOException {
    nextOffset += MAX_EXTENT_BYTES;
    writeData(4096);
  }

  /** Replaces the data of the first write with other random data. */
  synchronized void overwriteFirstExtent() throws IOException {
    byte[] data = acknowledgedExtents.get(0L);
    ThreadLocalRandom.current().nextBytes(data);
    try (NbdClient client = NbdClient.connect(uri)) {
      client.write(0, data);
    }
  }

  @Override
  public synchronized void assertContent() throws IOException {
    assertThat(acknowledgedExtents).isNotEmpty();
    try (NbdClient client = NbdClient.connect(uri)) {
      for (Map.Entry<Long, byte[]> extent : acknowledgedExtents.entrySet()) {
        byte[] expected = extent.getValue();
        assertThat(Arrays.mismatch(client.read(extent.getKey(), expected.length), expected))
            .as("first mismatch in the extent at offset %d", extent.getKey())
            .isEqualTo(-1);
      }
    }
  }

  @Override
  public synchronized boolean isReplicaComplete(Path replica) throws IOException {
    for (Map.Entry<Long, byte[]> extent : acknowledgedExtents.entrySet()) {
      byte[] expected = extent.getValue();
      if (!Arrays.equals(readReplica(replica, extent.getKey(), expected.length), expected)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void corruptReplica(Path replica) throws IOException {
    corruptReplica(replica, 0);
  }

  @Override
  public void corruptReplica(Path replica, long offset) throws IOException {
    TestResource.invertByte(replica.resolve("data"), offset);
  }

  @Override
  public void addForeignWrite(Path replica) throws IOException {
    TestResource.invertByte(replica.resolve("data"), FOREIGN_OFFSET);
  }

  @Override
  public boolean hasForeignWrite(Path replica) throws IOException {
    return readReplica(replica, FOREIGN_OFFSET, 1)[0] != 0;
  }

  private static byte[] readReplica(Path replica, long offset, int length) throws IOException {
    return MoreFiles.asByteSource(replica.resolve("data")).slice(offset, length).read();
  }
}
