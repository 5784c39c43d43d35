package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;

/** A connection to one {@link CopySnapshot} on another node. Thread-safe. */
public interface SnapshotSource {
  /**
   * Streams the snapshot's answer to {@code request}, at most 4 MiB long, within the bandwidth
   * limit. The stream throws if the source fails, so it is never silently truncated.
   */
  InputStream fetch(ByteString request) throws IOException;

  /**
   * Reports that a pass has ended with {@code remainingBytes} overwritten at the source meanwhile.
   * The storage node slows the resource's writers if the remainder does not shrink.
   */
  void reportRemainder(long remainingBytes);
}
