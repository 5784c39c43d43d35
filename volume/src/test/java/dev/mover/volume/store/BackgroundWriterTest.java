package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundWriterTest {
  @TempDir Path directory;

  @Test
  void onlyDisjointDirectWriteOvertakesBlockedWrite() throws IOException {
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<Long> startChunks = new CopyOnWriteArrayList<>();
    try (SparseFile file = SparseFile.open(directory.resolve("data"), SparseFile.Mode.CREATE)) {
      BackgroundWriter writer = new BackgroundWriter(file);
      Consumer<ChunkRun> action =
          run -> {
            if (run.getStartChunk() == 0) {
              release.join();
            }
            startChunks.add(run.getStartChunk());
          };

      writer.startWrites(
          createWrites(
              action, createRun(0, 64), createRun(63, 64), createRun(200, 64), createRun(300, 1)));
      writer.startWrites(createWrites(action, createRun(400, 64)));
      writer.awaitWrites(new ChunkRange(263, 300));
      assertThat(startChunks).containsExactly(200L);

      release.complete(null);
      writer.awaitWrites(new ChunkRange(400, 401));
      assertThat(startChunks).containsExactly(200L, 0L, 63L, 300L, 400L);
    }
  }

  @Test
  void failedWriteFailsEveryLaterAccess() throws IOException {
    try (SparseFile file = SparseFile.open(directory.resolve("data"), SparseFile.Mode.CREATE)) {
      BackgroundWriter writer = new BackgroundWriter(file);

      writer.startWrites(
          List.of(
              new BackgroundWriter.Write(
                  createRun(0, 1),
                  _ -> {
                    throw new IOException("injected failure");
                  })));

      assertThatThrownBy(() -> writer.awaitWrites(ChunkRange.ALL))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("injected failure");
      assertThatThrownBy(() -> writer.startWrites(createWrites(_ -> {}, createRun(1, 1))))
          .hasMessageContaining("injected failure");
    }
  }

  private static List<BackgroundWriter.Write> createWrites(
      Consumer<ChunkRun> action, ChunkRun... runs) {
    return Stream.of(runs)
        .map(run -> new BackgroundWriter.Write(run, _ -> action.accept(run)))
        .toList();
  }

  private static ChunkRun createRun(long startChunk, int chunkCount) {
    return ChunkRun.newBuilder()
        .setStartChunk(startChunk)
        .setChunkCount(chunkCount)
        .setData(ByteString.copyFrom(new byte[chunkCount * CHUNK_BYTES]))
        .build();
  }
}
