package dev.mover.cli.importer;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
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

  record Content(String sourcePath, Baseline baseline, SourceIdentity identity) {}

  private final Path file;
  private final String sourcePath;
  private final Closeable lock;
  private final long storedTimeMillis;
  private @Nullable Content content;

  BaselineFile(Path stateDirectory, String resourceId, Path gitDirectory) throws IOException {
    file = stateDirectory.resolve(resourceId + ".json");
    sourcePath = gitDirectory.toRealPath().toString();
    lock = FileLocks.acquireLock(stateDirectory, resourceId + ".lock");
    try {
      content = readContent(stateDirectory, resourceId);
      storedTimeMillis =
          content == null ? Long.MAX_VALUE : Files.getLastModifiedTime(file).toMillis();
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Needs no lock, because the file is replaced atomically. Returns null if it is absent. */
  static @Nullable Content readContent(Path stateDirectory, String resourceId) throws IOException {
    Path file = stateDirectory.resolve(resourceId + ".json");
    if (!DurableFiles.exists(file)) {
      return null;
    }
    try {
      JsonNode fields = MAPPER.readTree(file.toFile());
      if (fields instanceof ObjectNode object) {
        object.putIfAbsent("identity", MAPPER.valueToTree(SourceIdentity.UNKNOWN));
      }
      if (fields.path("identity") instanceof ObjectNode identity) {
        identity.putIfAbsent("shadowedValues", MAPPER.createObjectNode());
      }
      Content content = MAPPER.treeToValue(fields, Content.class);
      if (content == null) {
        throw new IOException(file + " is empty; delete it and pass --adopt");
      }
      return content;
    } catch (JacksonException e) {
      throw new IOException(file + " is corrupt; delete it and pass --adopt", e);
    }
  }

  /** Returns null unless the destination was imported from this source's path. */
  @Nullable Baseline getBaseline() {
    return content != null && content.sourcePath().equals(sourcePath) ? content.baseline() : null;
  }

  /** Returns the identity of the source of {@link #getBaseline}. */
  SourceIdentity getIdentity() {
    return content != null && getBaseline() != null ? content.identity() : SourceIdentity.UNKNOWN;
  }

  /** Returns the modification time of the file when it was opened. */
  long getStoredTimeMillis() {
    return storedTimeMillis;
  }

  void saveBaseline(Baseline baseline, SourceIdentity identity) throws IOException {
    Content newContent = new Content(sourcePath, baseline, identity);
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
