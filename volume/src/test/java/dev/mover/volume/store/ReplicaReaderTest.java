package dev.mover.volume.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import dev.mover.runtime.time.Conditions;
import dev.mover.storage.spi.ReadFallback;
import dev.mover.storage.spi.ReadOrigin;
import dev.mover.volume.BlockRead;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ReplicaReaderTest {
  private static final int READ_BYTES = 8 << 20;

  /** Blocks until the gateway resumes. */
  private static final class FrozenOutput extends OutputStream {
    final CompletableFuture<Void> firstWrite = new CompletableFuture<>();
    private final CompletableFuture<Void> resumption;

    FrozenOutput(CompletableFuture<Void> resumption) {
      this.resumption = resumption;
    }

    @Override
    public void write(int value) {
      write(new byte[1], 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      firstWrite.complete(null);
      resumption.join();
    }
  }

  @Test
  void frozenGatewayLeavesMemoryForAnother(@TempDir Path directory) throws Exception {
    MemoryBudget budget = MemoryBudget.PROCESS;
    byte[] request =
        TestVolume.encodeBody(new BlockRead(BlockRead.Type.DATA, 0, READ_BYTES)::writeTo);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    List<FutureTask<Boolean>> reads = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      try {
        while (budget.getWaiterCount(MemoryPool.VOLUME_READS) == 0) {
          TestVolume volume =
              closer.register(
                  TestVolume.create(directory.resolve("replica-" + reads.size()), READ_BYTES));
          FrozenOutput output = new FrozenOutput(resumption);
          reads.add(
              new FutureTask<>(
                  () ->
                      ScopedValue.where(ReadOrigin.GATEWAY_ID, "frozen")
                          .call(
                              () -> {
                                volume
                                    .getStore()
                                    .read(
                                        new ByteArrayInputStream(request),
                                        output,
                                        ReadFallback.NONE);
                                return true;
                              })));
          Thread.startVirtualThread(reads.getLast());
          Conditions.waitUntil(
              () ->
                  output.firstWrite.isDone() || budget.getWaiterCount(MemoryPool.VOLUME_READS) > 0,
              Duration.ofSeconds(30));
        }
        TestVolume other =
            closer.register(TestVolume.create(directory.resolve("other"), READ_BYTES));

        byte[] data =
            ScopedValue.where(ReadOrigin.GATEWAY_ID, "live").call(() -> other.read(0, READ_BYTES));

        assertThat(data).hasSize(READ_BYTES);
      } finally {
        resumption.complete(null);
        for (FutureTask<Boolean> read : reads) {
          read.get();
        }
      }
    }
  }
}
