package dev.mover.runtime.config;

import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The namespace that a spare has joined. It is kept in the spare's data directory. */
public record SpareAssignment(String namespace, List<NodeConfig.Peer> peers) {
  private static final String FILE_NAME = "assignment.json";

  public void save(Path dataDirectory) throws IOException {
    JsonFiles.write(dataDirectory.resolve(FILE_NAME), this);
  }

  /** Returns {@code config}, with the namespace and the peers of a spare that has an assignment. */
  public static NodeConfig applyStored(NodeConfig config) throws IOException {
    Path file = config.dataDirectory().resolve(FILE_NAME);
    if (!config.isUnassignedSpare() || !DurableFiles.exists(file)) {
      return config;
    }
    SpareAssignment assignment = JsonFiles.read(file, SpareAssignment.class);
    return config.toBuilder()
        .setNamespace(assignment.namespace())
        .setPeers(assignment.peers())
        .build();
  }
}
