package dev.mover.volume.store;

import static dev.mover.volume.VolumeGeometry.CHUNK_BYTES;
import static dev.mover.volume.VolumeGeometry.SECTOR_BYTES;

import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The data file of a replica as a raw image. It is padded to a whole chunk. */
public final class ReplicaImages {
  private ReplicaImages() {}

  /**
   * Returns the size of {@code image}, less its padding if it is a replica's data file, the state
   * file beside it is valid, and the padding is all zeros.
   */
  public static long getUnpaddedSizeBytes(Path image) throws IOException {
    long fileBytes = Files.size(image);
    Path file = image.toAbsolutePath();
    Path stateFile = file.resolveSibling(VolumeState.FILE_NAME);
    if (!file.endsWith(VolumeFiles.DATA_FILE)
        || !Files.isRegularFile(stateFile)
        || !Files.isReadable(stateFile)
        || fileBytes == 0
        || fileBytes % CHUNK_BYTES != 0
        || fileBytes > VolumeGeometry.MAX_SIZE_BYTES) {
      return fileBytes;
    }
    for (int paddingBytes = SECTOR_BYTES;
        paddingBytes < CHUNK_BYTES;
        paddingBytes += SECTOR_BYTES) {
      long sizeBytes = fileBytes - paddingBytes;
      if (hasStateOfSize(file.resolveSibling(""), sizeBytes)) {
        try (SparseFile data = SparseFile.open(file, SparseFile.Mode.READ_ONLY)) {
          return Arrays.equals(data.read(sizeBytes, paddingBytes), new byte[paddingBytes])
              ? sizeBytes
              : fileBytes;
        }
      }
    }
    return fileBytes;
  }

  private static boolean hasStateOfSize(Path directory, long sizeBytes) throws IOException {
    try {
      return VolumeState.readFile(directory, new VolumeGeometry(sizeBytes)).isPresent();
    } catch (CorruptCopyException e) {
      return false;
    }
  }
}
