package dev.mover.cli.importer;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mover.protocol.plan.ImportPlanner.Baseline;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The durable baseline of one destination. While it is open, no other importer writes to that. */
final class BaselineFile implements Closeable {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  record Content(String sourcePath, Baseline baseline) {}

  private final Path file;
  private final String sourcePath;
  private final Closeable lock;
  private @Nullable Content content;

  BaselineFile(Path stateDirectory, String resourceId, Path gitDirectory) throws IOException {
    file = stateDirectory.resolve(resourceId + ".json");
    sourcePath = gitDirectory.toRealPath().toString();
    lock = FileLocks.acquireLock(stateDirectory, resourceId + ".lock");
    try {
      content = Files.exists(file) ? MAPPER.readValue(file.toFile(), Content.class) : null;
    } catch (IOException e) {
      lock.close();
      throw e instanceof JacksonException
          ? new IOException(file + " is corrupt; delete it and pass --adopt", e)
          : e;
    }
  }

  /** Returns null unless the destination was imported from this source. */
  @Nullable Baseline getBaseline() {
    return content != null && content.sourcePath().equals(sourcePath) ? content.baseline() : null;
  }

  void saveBaseline(Baseline baseline) throws IOException {
    Content newContent = new Content(sourcePath, baseline);
    if (!newContent.equals(content)) {
      DurableFiles.replace(file, MAPPER.writeValueAsBytes(newContent));
      content = newContent;
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
