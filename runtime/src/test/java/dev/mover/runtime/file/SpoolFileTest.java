package dev.mover.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpoolFileTest {
  @TempDir Path directory;
  private final Random random = new Random(1);
  private final byte[] content = new byte[200_000];

  @BeforeEach
  void fillContent() {
    random.nextBytes(content);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 65_536, 100_000, 199_000})
  void zeroedBytesAreNeverReturned(int position) throws IOException {
    try (SpoolFile file = createFile();
        RandomAccessFile disk = reopenFile()) {
      disk.seek(position);
      disk.write(new byte[512]);

      assertReadFails(file);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 65_536, 199_999})
  void truncationFailsTheRead(int sizeBytes) throws IOException {
    try (SpoolFile file = createFile();
        RandomAccessFile disk = reopenFile()) {
      disk.setLength(sizeBytes);

      assertReadFails(file);
    }
  }

  @Test
  void unalignedWritesReadBack() throws IOException {
    try (SpoolFile file = new SpoolFile(directory.resolve("spool"))) {
      for (int offset = 0; offset < content.length; offset += 1000) {
        file.writeBytes(offset, content, offset, 1000);
      }
      byte[] part = new byte[70_000];
      for (int index = 0; index < 20; index++) {
        random.nextBytes(part);
        int position = random.nextInt(content.length - part.length);
        int length = random.nextInt(part.length);
        file.writeBytes(position, part, 0, length);
        System.arraycopy(part, 0, content, position, length);
        assertThat(file.openStream(0).readAllBytes()).isEqualTo(content);
      }
    }
  }

  @Test
  void blockedCallsShareABoundedNumberOfThreads() throws Exception {
    CountDownLatch diskResumption = new CountDownLatch(1);
    List<FutureTask<Thread>> calls = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      FutureTask<Thread> call =
          new FutureTask<>(
              () ->
                  SpoolFile.callOnWorker(
                      () -> {
                        diskResumption.await();
                        return Thread.currentThread();
                      }));
      calls.add(call);
      Thread caller = Thread.ofVirtual().start(call);
      while (caller.isAlive() && caller.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
    }
    diskResumption.countDown();

    Set<Thread> workers = new HashSet<>();
    for (FutureTask<Thread> call : calls) {
      workers.add(call.get());
    }
    assertThat(workers).hasSizeLessThanOrEqualTo(64).noneMatch(Thread::isVirtual);
  }

  private void assertReadFails(SpoolFile file) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    assertThatIOException().isThrownBy(() -> file.openStream(0).transferTo(output));
    assertThat(output.toByteArray()).isEqualTo(Arrays.copyOf(content, output.size()));
  }

  private SpoolFile createFile() throws IOException {
    SpoolFile file = new SpoolFile(directory.resolve("spool"));
    file.writeBytes(0, content, 0, content.length);
    return file;
  }

  /** The file is unlinked, so only its descriptor leads to it. */
  private RandomAccessFile reopenFile() throws IOException {
    Path parent = directory.toRealPath();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (parent.equals(Files.readSymbolicLink(descriptor).getParent())) {
            return new RandomAccessFile(descriptor.toFile(), "rw");
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    throw new AssertionError("no open file in " + directory);
  }
}
