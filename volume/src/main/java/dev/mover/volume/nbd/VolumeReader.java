package dev.mover.volume.nbd;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.mover.protocol.CopyRecord;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess;
import dev.mover.volume.BlockRead;
import dev.mover.volume.ByteStrings;
import dev.mover.volume.Extent;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one export from storage, and repeats a read whose node fails during the response. */
final class VolumeReader {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  @FunctionalInterface
  private interface ResponseParser<T> {
    T parseResponse(DataInputStream response) throws IOException;
  }

  private final ResourceAccess access;
  private final NbdExport export;

  /** Null for a read-only export. */
  private final @Nullable WriteSession session;

  VolumeReader(ResourceAccess access, NbdExport export, @Nullable WriteSession session) {
    this.session = session;
    this.access = access;
    this.export = export;
  }

  /** Returns the data of each of {@code reads}, which have the type DATA. */
  List<ByteString> readData(List<BlockRead> reads, Deadline deadline) throws IOException {
    return sendReads(
        reads,
        deadline,
        response -> {
          List<ByteString> results = new ArrayList<>(reads.size());
          for (BlockRead read : reads) {
            results.add(ByteStrings.readExactly(response, (int) read.length()));
          }
          return results;
        });
  }

  List<Extent> readExtents(long offset, long length, Deadline deadline) throws IOException {
    return sendReads(
        List.of(new BlockRead(BlockRead.Type.EXTENTS, offset, length)), deadline, Extent::readList);
  }

  /** Throws if a read would be refused, because the export is stale or its volume is closed. */
  void checkCurrent(Deadline deadline) throws IOException {
    awaitSession(deadline);
    var _ = readRecord(access, export, deadline);
  }

  /** Returns the volume's record, or throws if {@code export} is stale or the volume is closed. */
  static CopyRecord readRecord(ResourceAccess access, NbdExport export, Deadline deadline)
      throws IOException {
    return access.readRecord(
        export.resourceId(),
        export.attachment(),
        new BlockRead(BlockRead.Type.EXTENTS, 0, 1)::writeTo,
        deadline);
  }

  private void awaitSession(Deadline deadline) throws AccessException {
    if (session != null) {
      session.awaitFence(deadline);
    }
  }

  private <T> T sendReads(List<BlockRead> reads, Deadline deadline, ResponseParser<T> parser)
      throws IOException {
    awaitSession(deadline);
    int failureCount = 0;
    while (true) {
      try (InputStream response =
          access.read(
              export.resourceId(),
              export.attachment(),
              output -> {
                for (BlockRead read : reads) {
                  read.writeTo(output);
                }
              },
              deadline)) {
        T result = parser.parseResponse(new DataInputStream(response));
        if (response.read() >= 0) {
          throw new IOException("the response to " + reads + " has trailing bytes");
        }
        return result;
      } catch (IOException e) {
        // A gateway that was suspended finds its response aborted and its deadline expired.
        if (e instanceof AccessException || (failureCount++ > 0 && deadline.isExpired())) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
