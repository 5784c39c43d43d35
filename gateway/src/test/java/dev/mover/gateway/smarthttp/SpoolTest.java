package dev.mover.gateway.smarthttp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.gateway.auth.SharedLimit;
import dev.mover.runtime.file.SpoolFile;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SpoolTest {
  private static final int SPOOL_BYTES = 100_000;
  private static final int PART_BYTES = 30_000;
  private static final List<String> FILE_EVENTS = List.of("jdk.FileRead", "jdk.FileWrite");

  @TempDir Path directory;
  private final byte[] content = new byte[SPOOL_BYTES + 8 * PART_BYTES];
  private final MemoryAccount memory =
      new MemoryBudget(0).getAccount(MemoryPool.HTTP_BODIES, "ns-1", "web");

  @BeforeEach
  void fillContent() {
    new Random(1).nextBytes(content);
  }

  @Test
  void virtualThreadsDoNoFileIo() throws Exception {
    Path dump = directory.resolve("events.jfr");
    try (Recording recording = new Recording();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      FILE_EVENTS.forEach(
          name -> recording.enable(name).withoutThreshold().with("throttle", "off"));
      recording.start();
      assertThat(executor.submit(() -> rotateResponse(createSpool())).get()).isEqualTo(content);
      assertThat(executor.submit(this::parseRequest).get()).isEqualTo(content);
      recording.stop();
      recording.dump(dump);
    }

    List<RecordedEvent> events =
        RecordingFile.readAllEvents(dump).stream()
            .filter(event -> FILE_EVENTS.contains(event.getEventType().getName()))
            .filter(event -> String.valueOf(event.getString("path")).startsWith(directory + "/"))
            .toList();
    assertThat(events).extracting(event -> event.getEventType().getName()).containsAll(FILE_EVENTS);
    assertThat(events).extracting(event -> event.getThread().isVirtual()).containsOnly(false);
  }

  /** Write 0 fills the spool, write 4 ends at the end of the file, and write 5 wraps around. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 7})
  void responseIsCompleteAfterAWriteErrorDuringRotation(int failingWriteIndex) throws IOException {
    Spool spool =
        new Spool(directory, memory, createUsage(), _ -> true) {
          @Override
          SpoolFile createFile() throws IOException {
            return new SpoolFile(directory.resolve("failing")) {
              private int writeCount;

              @Override
              public void writeBytes(long position, byte[] source, int offset, int length)
                  throws IOException {
                if (writeCount++ >= failingWriteIndex) {
                  super.writeBytes(position, source, offset, length / 2);
                  throw new IOException("injected write error");
                }
                super.writeBytes(position, source, offset, length);
              }
            };
          }
        };

    assertThat(rotateResponse(spool)).isEqualTo(content);
  }

  private byte[] rotateResponse(Spool spool) throws IOException {
    ByteArrayOutputStream client = new ByteArrayOutputStream();
    try (spool) {
      assertThat(spool.tryAppend(content, 0, SPOOL_BYTES)).isTrue();
      for (int offset = SPOOL_BYTES; offset < content.length; offset += PART_BYTES) {
        spool.rotateContent(content, offset, PART_BYTES, client);
      }
      spool.writeTo(client);
    }
    return client.toByteArray();
  }

  private byte[] parseRequest() throws IOException {
    try (Spool spool = createSpool()) {
      spool.readFrom(new ByteArrayInputStream(content), content.length, content.length);
      return spool.openForParsing().readAllBytes();
    }
  }

  private Spool createSpool() {
    return new Spool(directory, memory, createUsage(), _ -> true);
  }

  private SharedLimit.Usage createUsage() {
    return new SharedLimit(content.length).createUsage(List.of());
  }
}
