package dev.mover.faults.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** Reads and writes one resource from one thread, and records every call. */
interface ResourceClient extends Closeable {
  static ResourceClient create(ClientContext context, Resource resource) {
    return switch (resource.kind()) {
      case REPOSITORY -> new RepositoryClient(context, resource);
      case VOLUME -> new VolumeClient(context, resource);
    };
  }

  Resource getResource();

  /** Performs one random read. */
  void readData() throws IOException;

  /** Performs one random write. A volume supports only one writing client. */
  void writeData() throws IOException;

  /** Restricts later writes to a few KiB, which bounds the size of the resource. */
  void disableLargeWrites();

  /**
   * Fences every pending write with a new one, reads and verifies the whole resource, and returns
   * its content in the form of {@link #readReplica}.
   */
  String readFinalContent(Path scratchDirectory) throws IOException;

  /** Verifies the files of a replica without the servers' code, and returns its content. */
  String readReplica(Path replicaPath, Path scratchDirectory) throws IOException;
}
