package dev.mover.faults.recovery;

import dev.mover.faults.fixture.GatewayClient;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** A repository or a volume, with its client and independent access to its replicas' files. */
interface TestResource extends RecordingClient {
  /** The kinds of resource, with their API paths. */
  enum Kind {
    REPOSITORY("/repositories"),
    VOLUME("/volumes");

    final String apiPath;

    Kind(String apiPath) {
      this.apiPath = apiPath;
    }
  }

  Kind getKind();

  String getName();

  /** Returns a client of the finished copy {@code copyName}, which expects the writes so far. */
  TestResource openCopy(GatewayClient gateway, String copyName) throws IOException;

  /** Writes incompressible data, and fails unless the write is acknowledged. */
  void writeData(int sizeBytes) throws IOException;

  /** Makes one acknowledged write that no check expects, because the test is going to lose it. */
  void writeUnrecordedData() throws IOException;

  /** Returns whether the files of {@code replica} hold every acknowledged write. */
  boolean isReplicaComplete(Path replica) throws IOException;

  /** Inverts one byte of the first write, which must be the largest. */
  void corruptReplica(Path replica) throws IOException;

  /** Inverts the byte at {@code offset} of the file that holds the first write. */
  void corruptReplica(Path replica, long offset) throws IOException;

  /** Adds a ref or a block to {@code replica} that the log did not write. */
  void addForeignWrite(Path replica) throws IOException;

  boolean hasForeignWrite(Path replica) throws IOException;

  static void invertByte(Path file, long offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rwd")) {
      content.seek(offset);
      int value = content.read();
      content.seek(offset);
      content.write(~value);
    }
  }
}
