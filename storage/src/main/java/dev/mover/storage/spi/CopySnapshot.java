package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;

/** The source side of a restore. It retains what it needs until it is closed. Thread-safe. */
public interface CopySnapshot extends Closeable {
  /** Answers one {@link SnapshotSource#fetch}. The kind of resource defines both encodings. */
  void serve(ByteString request, OutputStream response) throws IOException;

  /** Returns the request of a restore to an absent directory, if that restore makes only one. */
  default Optional<ByteString> findSoleRequest() {
    return Optional.empty();
  }

  @Override
  void close();
}
