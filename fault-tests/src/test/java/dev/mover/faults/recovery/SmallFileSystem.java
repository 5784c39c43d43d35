package dev.mover.faults.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.faults.injection.FaultCluster;
import dev.mover.faults.injection.NodeDisk;
import dev.mover.faults.injection.Subprocesses;
import dev.mover.runtime.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Moves a node's data to a tmpfs of 256 MiB until it is closed. Both steps kill the node. */
final class SmallFileSystem implements Closeable {
  private final FaultCluster cluster;
  private final String nodeId;
  private final NodeDisk disk;

  SmallFileSystem(FaultCluster cluster, String nodeId) throws IOException {
    this.cluster = cluster;
    this.nodeId = nodeId;
    disk = cluster.getDisk(nodeId);
    cluster.killNode(nodeId);
    Path original =
        Files.move(disk.dataDirectory(), disk.dataDirectory().resolveSibling("data-original"));
    mountTmpfs(Files.createDirectory(disk.dataDirectory()));
    Subprocesses.runCommand(
        "cp", "-a", "--sparse=always", original + "/.", disk.dataDirectory().toString());
    DurableFiles.deleteRecursively(original);
  }

  /** Returns whether this process may mount a tmpfs, and the kernel supports direct I/O on it. */
  static boolean isSupported(Path emptyDirectory) {
    try {
      mountTmpfs(emptyDirectory);
      try {
        Subprocesses.runCommand(
            "dd",
            "if=/dev/zero",
            "of=" + emptyDirectory.resolve("probe"),
            "bs=4096",
            "count=1",
            "oflag=direct");
      } finally {
        Subprocesses.runCommand("umount", emptyDirectory.toString());
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** A repeat appends, so that no space is free meanwhile. */
  void exhaustSpace() {
    assertThatThrownBy(
            () ->
                Subprocesses.runCommand(
                    "dd",
                    "if=/dev/zero",
                    "of=" + getFillerFile(),
                    "bs=1M",
                    "oflag=append",
                    "conv=notrunc"))
        .isInstanceOf(IOException.class);
    assertThat(getFillerFile()).isNotEmptyFile();
  }

  /** Allocates all but {@code remainingBytes} in one step. */
  void reduceSpace(long remainingBytes) throws IOException {
    long fillerBytes = Files.getFileStore(disk.dataDirectory()).getUsableSpace() - remainingBytes;
    Subprocesses.runCommand(
        "fallocate", "--length", Long.toString(fillerBytes), getFillerFile().toString());
  }

  void releaseSpace() throws IOException {
    Files.deleteIfExists(getFillerFile());
  }

  @Override
  public void close() throws IOException {
    cluster.killNode(nodeId);
    try {
      releaseSpace();
      disk.saveSnapshot();
    } finally {
      Subprocesses.runCommand("umount", "--lazy", disk.dataDirectory().toString());
    }
    disk.restoreSnapshot();
  }

  private Path getFillerFile() {
    return disk.dataDirectory().resolve("filler");
  }

  private static void mountTmpfs(Path directory) throws IOException {
    Subprocesses.runCommand(
        "mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", directory.toString());
  }
}
