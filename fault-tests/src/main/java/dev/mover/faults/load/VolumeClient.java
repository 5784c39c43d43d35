package dev.mover.faults.load;

import static dev.mover.faults.load.BlockCodec.BLOCK_BYTES;
import static dev.mover.faults.load.BlockCodec.BLOCK_COUNT;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Operation.BlockWrite;
import dev.mover.faults.history.Outcome;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Writes through an attachment and reads through a read-only export. After a failure it reconnects
 * to a random gateway, usually with the same attachment, so that only the session fences the failed
 * write.
 */
final class VolumeClient implements ResourceClient {
  private static final int HOT_BLOCK_COUNT = 16;
  private static final int LARGE_WRITE_BLOCKS = 1100;
  private static final int MAX_CONCURRENT_WRITE_COUNT = 8;
  private static final int MAX_SMALL_WRITE_BLOCKS = 4;

  /** The gateway sends a write of this size while earlier batches are in flight. */
  private static final int BULK_WRITE_BLOCKS = 256;

  /** A second hot range spans the boundary between the first two chunk groups. */
  private static final int BOUNDARY_FIRST_BLOCK =
      Operation.BlockRead.CHUNK_GROUP_BLOCKS - HOT_BLOCK_COUNT / 2;

  private final ClientContext context;
  private final Resource resource;
  private final BlockCodec codec;
  private @Nullable NbdClient reader;
  private @Nullable NbdClient writer;
  private String exportName = "";
  private long attachment;
  private long sequence;
  private volatile int lastAcknowledgedBlock;
  private boolean hasLargeWrites = true;

  VolumeClient(ClientContext context, Resource resource) {
    this.context = context;
    this.resource = resource;
    this.codec = new BlockCodec(resource.id());
  }

  @Override
  public Resource getResource() {
    return resource;
  }

  @Override
  public void readData() throws IOException {
    if (context.random().nextInt(5) == 0) {
      int startBlock = context.random().nextInt(4) == 0 ? 0 : BOUNDARY_FIRST_BLOCK;
      readBlocks(startBlock, BOUNDARY_FIRST_BLOCK + HOT_BLOCK_COUNT - startBlock);
      return;
    }
    int firstBlock =
        context.random().nextInt(4) == 0
            ? context.random().nextInt(BLOCK_COUNT)
            : lastAcknowledgedBlock;
    readBlocks(Math.min(firstBlock, BLOCK_COUNT - HOT_BLOCK_COUNT), HOT_BLOCK_COUNT);
  }

  @Override
  public void writeData() throws IOException {
    Random random = context.random();
    NbdClient connection = connectWriter();
    if (random.nextInt(200) == 0) {
      writeAfterReattach(connection);
      return;
    }
    if (random.nextInt(10) == 0) {
      writeBlocks(connection, drawConcurrentWrites(), Outcome.UNKNOWN);
      return;
    }
    if (random.nextInt(10) == 0) {
      writeBlocks(connection, drawOverlappingWrites(), Outcome.UNKNOWN);
      return;
    }
    int blockCount =
        hasLargeWrites && random.nextInt(300) == 0
            ? LARGE_WRITE_BLOCKS
            : 1 + random.nextInt(MAX_SMALL_WRITE_BLOCKS);
    int firstBlock =
        random.nextInt(random.nextBoolean() ? HOT_BLOCK_COUNT : BLOCK_COUNT - blockCount);
    writeBlocks(
        connection,
        List.of(
            new BlockWrite(
                attachment, ++sequence, firstBlock, blockCount, random.nextInt(10) == 0)),
        Outcome.UNKNOWN);
  }

  @Override
  public void disableLargeWrites() {
    hasLargeWrites = false;
  }

  @Override
  public String readFinalContent(Path scratchDirectory) throws IOException {
    close();
    readBlocks(0, BLOCK_COUNT);
    attachVolume();
    writeBlocks(
        connectWriter(),
        List.of(new BlockWrite(attachment, ++sequence, 0, 1, false)),
        Outcome.UNKNOWN);
    return Hashing.sha256().hashBytes(readBlocks(0, BLOCK_COUNT)).toString();
  }

  @Override
  public String readReplica(Path replicaPath, Path scratchDirectory) throws IOException {
    return Hashing.sha256().hashBytes(Files.readAllBytes(replicaPath.resolve("data"))).toString();
  }

  @Override
  public void close() throws IOException {
    try (NbdClient _ = reader;
        NbdClient _ = writer) {
      reader = null;
      writer = null;
    }
  }

  /** Sends a write on a connection whose attachment has been replaced. It must have no effect. */
  private void writeAfterReattach(NbdClient connection) throws IOException {
    try {
      long staleAttachment = attachment;
      attachVolume();
      writeBlocks(
          connection,
          List.of(new BlockWrite(staleAttachment, ++sequence, 0, HOT_BLOCK_COUNT, false)),
          Outcome.REFUSED);
    } finally {
      close();
    }
  }

  /** The ranges are disjoint, so sequence numbers still order the writes of each block. */
  private List<BlockWrite> drawConcurrentWrites() {
    Random random = context.random();
    boolean isBulk = hasLargeWrites && random.nextInt(30) == 0;
    int writeCount = random.nextInt(2, MAX_CONCURRENT_WRITE_COUNT + 1);
    int firstBlock = random.nextInt(HOT_BLOCK_COUNT);
    List<BlockWrite> writes = new ArrayList<>();
    while (writes.size() < writeCount) {
      int blockCount = isBulk ? BULK_WRITE_BLOCKS : 1 + random.nextInt(MAX_SMALL_WRITE_BLOCKS);
      writes.add(
          new BlockWrite(attachment, ++sequence, firstBlock, blockCount, random.nextInt(10) == 0));
      firstBlock += blockCount;
    }
    return writes;
  }

  /** Every range contains the two blocks at the boundary between the first two chunk groups. */
  private List<BlockWrite> drawOverlappingWrites() {
    Random random = context.random();
    long rank = sequence + 1;
    List<BlockWrite> writes = new ArrayList<>();
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      int blocksBefore = random.nextInt(1, HOT_BLOCK_COUNT / 2);
      int blockCount = blocksBefore + random.nextInt(1, HOT_BLOCK_COUNT / 2);
      int firstBlock = Operation.BlockRead.CHUNK_GROUP_BLOCKS - blocksBefore;
      writes.add(new BlockWrite(attachment, ++sequence, firstBlock, blockCount, false, rank));
    }
    return writes;
  }

  /** Sends {@code writes} concurrently, and disconnects once all have ended if any has failed. */
  private void writeBlocks(NbdClient connection, List<BlockWrite> writes, Outcome failureOutcome)
      throws IOException {
    try {
      ParallelTasks.runAll(
          writes, writes.size(), write -> sendWrite(connection, write, failureOutcome));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void sendWrite(NbdClient connection, BlockWrite write, Outcome failureOutcome)
      throws IOException {
    long offset = (long) write.firstBlock() * BLOCK_BYTES;
    long startMicros = context.history().getTimeMicros();
    try {
      if (write.trim()) {
        connection.trim(offset, (long) write.blockCount() * BLOCK_BYTES);
      } else {
        connection.write(
            offset, codec.encodeBlocks(write.sequence(), write.firstBlock(), write.blockCount()));
      }
    } catch (IOException e) {
      recordCall(startMicros, write, failureOutcome, e.toString());
      throw e;
    }
    recordCall(startMicros, write, Outcome.OK, "");
    lastAcknowledgedBlock = write.firstBlock();
  }

  @CanIgnoreReturnValue
  private byte[] readBlocks(int firstBlock, int blockCount) throws IOException {
    if (reader == null) {
      reader = NbdClient.connect(requestReadOnlyUri(), context.getTrust());
    }
    long startMicros = context.history().getTimeMicros();
    try {
      byte[] data = reader.read((long) firstBlock * BLOCK_BYTES, blockCount * BLOCK_BYTES);
      recordCall(startMicros, codec.decodeBlocks(firstBlock, data), Outcome.OK, "");
      return data;
    } catch (IOException e) {
      recordCall(
          startMicros,
          new Operation.BlockRead(firstBlock, List.of()),
          Outcome.UNKNOWN,
          e.toString());
      close();
      throw e;
    }
  }

  private NbdClient connectWriter() throws IOException {
    if (writer == null) {
      if (exportName.isEmpty() || context.random().nextInt(4) == 0) {
        attachVolume();
      }
      // A lost write must be read before a new write hides the loss.
      readBlocks(lastAcknowledgedBlock, 1);
      writer =
          NbdClient.connect(requestReadOnlyUri().resolve("/" + exportName), context.getTrust());
    }
    return writer;
  }

  private void attachVolume() throws IOException {
    exportName = "";
    JsonNode response =
        context.postRequest(
            resource.getHistoryKey(),
            "/volumes/attach",
            Map.of("name", resource.name()),
            result ->
                new Operation.Attach(
                    result.map(json -> json.path("attachment").asLong()).orElse(0L)));
    exportName = response.path("exportName").asText();
    attachment = response.path("attachment").asLong();
  }

  private URI requestReadOnlyUri() throws IOException {
    String path = "/volumes/attach-read-only";
    return URI.create(
        context
            .postRequest(
                resource.getHistoryKey(),
                path,
                Map.of("name", resource.name()),
                _ -> new Operation.ApiRequest(path, ""))
            .path("nbdUri")
            .asText());
  }

  private void recordCall(long startMicros, Operation operation, Outcome outcome, String detail) {
    context
        .history()
        .recordCall(startMicros, resource.getHistoryKey(), "", operation, outcome, detail);
  }
}
