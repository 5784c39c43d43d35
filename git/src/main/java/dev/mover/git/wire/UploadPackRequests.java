package dev.mover.git.wire;

import dev.mover.storage.spi.InvalidRequestException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;

/** Tells a gateway which state of a repository the response to a request depends on. */
public final class UploadPackRequests {
  public enum Kind {
    /** The response lists refs. */
    REF_LISTING,
    /** The request names only object ids. Its pack depends on no refs but the tags. */
    FETCH_BY_IDS,
    /** The request names a ref, or is malformed. */
    FETCH_BY_REFS
  }

  private UploadPackRequests() {}

  /** Reads the decompressed body of an upload-pack request, in either protocol version. */
  public static Kind classify(InputStream request) throws IOException {
    PushbackInputStream input = new PushbackInputStream(request);
    try {
      for (int firstByte; (firstByte = input.read()) >= 0; ) {
        input.unread(firstByte);
        String line = PacketLines.readLine(input);
        if ("command=ls-refs".equals(line)) {
          return Kind.REF_LISTING;
        }
        if (line != null && (line.startsWith("deepen-not ") || line.startsWith("want-ref "))) {
          return Kind.FETCH_BY_REFS;
        }
      }
      return Kind.FETCH_BY_IDS;
    } catch (InvalidRequestException _) {
      return Kind.FETCH_BY_REFS; // Storage reports the error.
    }
  }
}
