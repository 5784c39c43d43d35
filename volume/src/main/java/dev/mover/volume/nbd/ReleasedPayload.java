package dev.mover.volume.nbd;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.mover.volume.ByteStrings;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The unsent end of a read's data, of which only hashes remain in memory. Each part is read again
 * when its turn comes, and must be unchanged, so that the reply still shows one instant.
 */
final class ReleasedPayload {
  /** Reads a part of the payload again, and passes it to {@code consumer} while it is reserved. */
  @FunctionalInterface
  interface PartReader {
    void readPart(int startIndex, int length, PartConsumer consumer) throws IOException;
  }

  @FunctionalInterface
  interface PartConsumer {
    void acceptPart(ByteString part) throws IOException;
  }

  private record Part(int startIndex, int length, HashCode hash) {}

  private final List<Part> parts = new ArrayList<>();

  ReleasedPayload(ByteString payload, int startIndex) {
    for (int start = startIndex; start < payload.size(); start += NbdReply.PART_BYTES) {
      int end = Math.min(start + NbdReply.PART_BYTES, payload.size());
      parts.add(new Part(start, end - start, computeHash(payload.substring(start, end))));
    }
  }

  /** Runs {@code progressListener} after each part. A failure leaves the reply incomplete. */
  void writeTo(OutputStream output, PartReader reader, Runnable progressListener)
      throws IOException {
    for (Part part : parts) {
      reader.readPart(
          part.startIndex,
          part.length,
          data -> {
            if (!computeHash(data).equals(part.hash)) {
              throw new IOException("the range was written while a slow client received its data");
            }
            ByteStrings.writeWithoutCopy(data, output);
          });
      progressListener.run();
    }
  }

  private static HashCode computeHash(ByteString data) {
    return Hashing.sha256().hashBytes(data.asReadOnlyByteBuffer());
  }
}
