package dev.mover.git.store;

import dev.mover.git.pack.Pack;
import dev.mover.git.pack.io.ByteSource;
import dev.mover.git.proto.PackRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where the two files of the pack {@code id} are. */
record PackPaths(String id, Path data, Path index) {
  /** Returns a pack whose files are opened on demand. */
  StoredPack openPack(PackRecord record) {
    return new StoredPack(
        record,
        Pack.withGitIndex(
            ByteSource.wrapFile(data, record.getData().getSizeBytes()),
            ByteSource.wrapFile(index, record.getIndex().getSizeBytes()),
            record.getObjectCount()));
  }

  void deleteFiles() throws IOException {
    Files.deleteIfExists(index);
    Files.deleteIfExists(data);
  }
}
