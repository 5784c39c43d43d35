package dev.mover.storage.replica;

import dev.mover.storage.payload.PayloadStore;
import dev.mover.storage.spi.ResourceStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Creates replicas without a storage node. */
public final class TestReplicas {
  private TestReplicas() {}

  /** Returns the empty replica set of a ready member with no reserved disk space. */
  public static ReplicaSet createReplicaSet(Path directory, ResourceStore... stores)
      throws IOException {
    return createReplicaSet(directory, new DiskSpace(directory, 0), stores);
  }

  static ReplicaSet createReplicaSet(Path directory, DiskSpace diskSpace, ResourceStore... stores)
      throws IOException {
    return new ReplicaSet(
        new ReplicaLayout(directory),
        List.of(stores),
        (_, _) -> {},
        new PayloadStore(directory),
        diskSpace,
        () -> true);
  }
}
