package dev.mover.volume.nbd;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.UnsafeByteOperations;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.tls.TlsTrust;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.BulkTasks;
import dev.mover.volume.Extent;
import dev.mover.volume.VolumeGeometry;
import dev.mover.volume.file.SparseFile;
import dev.mover.volume.store.ReplicaImages;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Copies raw disk images to and from volumes with several NBD requests in flight, skipping holes.
 *
 * <p>Each {@code progress} callback receives the total number of bytes processed so far, holes
 * included, from one thread at a time.
 */
public final class RawImages {
  private static final int REQUEST_BYTES = BlockWrite.MAX_DATA_BYTES;
  private static final long SEGMENT_BYTES = 256L << 20;

  /** Copies a prefix of a range and returns its extents. */
  @FunctionalInterface
  private interface PrefixCopier {
    List<Extent> copyPrefix(long startOffset, long endOffset) throws IOException;
  }

  /** Runs about once a second and after the last read of an export, and throws to discard it. */
  @FunctionalInterface
  public interface ExportCheck {
    void checkExport() throws IOException;
  }

  private final LongConsumer progress;
  private long processedBytes;
  private long dataBytes;

  private RawImages(LongConsumer progress) {
    this.progress = progress;
  }

  /** Returns the size of the smallest volume that holds {@code image}. */
  public static long getVolumeSizeBytes(Path image) throws IOException {
    if (!Files.isRegularFile(image)) {
      throw new IOException("image " + image + " does not exist or is not a regular file");
    }
    return Math.ceilDiv(ReplicaImages.getUnpaddedSizeBytes(image), VolumeGeometry.SECTOR_BYTES)
        * VolumeGeometry.SECTOR_BYTES;
  }

  /**
   * Overwrites the start of a volume with {@code image}, padded to a sector, and returns the data
   * bytes sent.
   */
  public static long importImage(Path image, URI nbdUri, TlsTrust trust, LongConsumer progress)
      throws IOException {
    long requiredBytes = getVolumeSizeBytes(image);
    RawImages copy = new RawImages(progress);
    try (SparseFile file = SparseFile.open(image, SparseFile.Mode.READ_ONLY);
        NbdClient client = NbdClient.connect(nbdUri, trust)) {
      long volumeBytes = client.getSizeBytes();
      if (requiredBytes > volumeBytes) {
        throw new IOException(
            "image %s needs %d bytes, but the volume has %d"
                .formatted(image, requiredBytes, volumeBytes));
      }
      long imageBytes = Math.min(file.getSizeBytes(), requiredBytes);
      if (imageBytes < requiredBytes) {
        client.writeZeroes(imageBytes, requiredBytes - imageBytes);
      }
      return copy.copySegments(imageBytes, (start, end) -> importPrefix(file, client, start, end));
    }
  }

  /** Checks that {@code image} is a new file in an existing directory. */
  public static void validateExportTarget(Path image) throws IOException {
    if (Files.exists(image, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(image.toString(), null, "the file already exists");
    }
    Path directory = DurableFiles.getParent(image);
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString(), null, "no such directory");
    }
  }

  /**
   * Writes a volume to the new sparse file {@code image} and returns the data bytes received. The
   * file appears only when it is complete and durable, and {@code check} has passed.
   */
  public static long exportImage(
      URI nbdUri, TlsTrust trust, Path image, LongConsumer progress, ExportCheck check)
      throws IOException {
    validateExportTarget(image);
    Path directory = DurableFiles.getParent(image);
    Path temporaryFile = Files.createTempFile(directory, "export-", ".partial");
    RawImages copy = new RawImages(progress);
    try (SparseFile file = SparseFile.open(temporaryFile, SparseFile.Mode.READ_WRITE);
        NbdClient client = NbdClient.connect(nbdUri, trust)) {
      long volumeBytes = client.getSizeBytes();
      file.setSizeBytes(volumeBytes);
      RateLimiter checkRate = RateLimiter.create(1);
      long receivedBytes =
          copy.copySegments(
              volumeBytes,
              (start, end) -> {
                if (checkRate.tryAcquire()) {
                  check.checkExport();
                }
                return exportPrefix(file, client, start, end);
              });
      check.checkExport();
      DurableFiles.sync(List.of(temporaryFile));
      Files.move(temporaryFile, image);
      DurableFiles.sync(List.of(directory));
      return receivedBytes;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static List<Extent> importPrefix(
      SparseFile file, NbdClient client, long startOffset, long endOffset) throws IOException {
    long holeBytes = Math.min(file.findData(startOffset), endOffset) - startOffset;
    if (holeBytes > 0) {
      client.writeZeroes(startOffset, holeBytes);
      return List.of(new Extent(holeBytes, false));
    }
    int length =
        (int)
            Math.min(REQUEST_BYTES, Math.min(file.findHole(startOffset), endOffset) - startOffset);
    client.write(startOffset, file.read(startOffset, length));
    return List.of(new Extent(length, true));
  }

  private static List<Extent> exportPrefix(
      SparseFile file, NbdClient client, long startOffset, long endOffset) throws IOException {
    List<Extent> extents = client.getExtents(startOffset, endOffset - startOffset);
    long offset = startOffset;
    for (Extent extent : extents) {
      long extentEnd = offset + extent.lengthBytes();
      for (; extent.allocated() && offset < extentEnd; offset += REQUEST_BYTES) {
        byte[] data = client.read(offset, (int) Math.min(REQUEST_BYTES, extentEnd - offset));
        file.write(offset, UnsafeByteOperations.unsafeWrap(data));
      }
      offset = extentEnd;
    }
    return extents;
  }

  private long copySegments(long sizeBytes, PrefixCopier copier) throws IOException {
    BulkTasks.runAll(
        LongStream.iterate(0, start -> start < sizeBytes, start -> start + SEGMENT_BYTES)
            .iterator(),
        start -> copySegment(start, Math.min(sizeBytes, start + SEGMENT_BYTES), copier));
    return dataBytes;
  }

  private void copySegment(long startOffset, long endOffset, PrefixCopier copier)
      throws IOException {
    for (long offset = startOffset; offset < endOffset; ) {
      for (Extent extent : copier.copyPrefix(offset, endOffset)) {
        offset += extent.lengthBytes();
        recordProgress(extent);
      }
    }
  }

  private synchronized void recordProgress(Extent extent) {
    processedBytes += extent.lengthBytes();
    dataBytes += extent.allocated() ? extent.lengthBytes() : 0;
    progress.accept(processedBytes);
  }
}
