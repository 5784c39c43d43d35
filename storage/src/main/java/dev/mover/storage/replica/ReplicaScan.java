package dev.mover.storage.replica;

import com.google.common.collect.Comparators;
import dev.mover.protocol.ResourceKind;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.file.FileTree;
import dev.mover.runtime.file.OpenFiles;
import dev.mover.runtime.file.OpenFiles.Writers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One traversal of a replica's directory, which precedes a check of its files.
 *
 * @param tree empty if the directory is absent or cannot be listed
 * @param stamp {@link FileStamp#UNKNOWN} if a process could write the files without altering it
 * @param writers as found after the stamp was taken. Only a volume's files are tested
 */
public record ReplicaScan(Optional<FileTree> tree, FileStamp stamp, Writers writers) {
  /** First closes a volume's store if that has its files open for writing and no handle. */
  public static ReplicaScan take(Replica replica) {
    boolean isVolume = replica.getRecord().getSpec().getKind() == ResourceKind.VOLUME;
    if (isVolume && replica.hasWritableFiles()) {
      replica.closeIfIdle(replica.getLastUseNanos());
    }
    Path directory = replica.getPath();
    try {
      FileTree tree = BackgroundScheduler.PROCESS.runMetadataRead(() -> FileTree.read(directory));
      FileStamp stamp = FileStamp.take(tree);
      Writers writers = isVolume ? findWriters(tree) : Writers.UNKNOWN;
      return new ReplicaScan(
          Optional.of(tree), writers == Writers.SOME ? FileStamp.UNKNOWN : stamp, writers);
    } catch (IOException e) {
      // The check that follows meets the same failure, and classifies it.
      return new ReplicaScan(Optional.empty(), FileStamp.UNKNOWN, Writers.UNKNOWN);
    }
  }

  /** Returns whether the kernel has confirmed that no process had a file open for writing. */
  boolean excludesWriters() {
    return writers == Writers.NONE;
  }

  private static Writers findWriters(FileTree tree) throws IOException {
    Writers writers = Writers.NONE;
    for (FileTree.Entry entry : tree.entries()) {
      if (!entry.isDirectory()) {
        // The attributes of a symbolic link say nothing about its target.
        writers =
            Comparators.max(
                writers,
                entry.isRegularFile()
                    ? OpenFiles.findWriters(tree.getPath(entry))
                    : Writers.UNKNOWN);
      }
    }
    return writers;
  }
}
