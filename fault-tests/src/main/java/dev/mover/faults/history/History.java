package dev.mover.faults.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Records calls in a file with one JSON object per line. Thread-safe. */
public final class History implements Closeable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Path file;
  private final BufferedWriter writer;
  private final long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  public History(Path file) throws IOException {
    this.file = file;
    this.writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
  }

  /** Returns the monotonic time, offset to the epoch so that it can be compared with node logs. */
  public long getTimeMicros() {
    return originMicros + System.nanoTime() / 1000;
  }

  /** Records a call that began at {@code startMicros} and has just ended. */
  public void recordCall(
      long startMicros,
      String resource,
      String gateway,
      Operation operation,
      Outcome outcome,
      String detail) {
    writeCall(
        new Call(startMicros, getTimeMicros(), resource, gateway, operation, outcome, detail));
  }

  /** Records a state of {@code resource} that held between the two times. */
  public void recordInterval(long startMicros, long endMicros, String resource, Operation state) {
    writeCall(new Call(startMicros, endMicros, resource, "", state, Outcome.OK, ""));
  }

  private void writeCall(Call call) {
    try {
      writer.write(MAPPER.writeValueAsString(call) + "\n");
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the recorded calls. No call may be in progress. */
  public List<Call> readCalls() throws IOException {
    try (MappingIterator<Call> calls = MAPPER.readerFor(Call.class).readValues(file.toFile())) {
      return calls.readAll();
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
