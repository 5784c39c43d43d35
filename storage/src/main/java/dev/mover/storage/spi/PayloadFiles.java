package dev.mover.storage.spi;

import dev.mover.protocol.Payload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The immutable files that changes refer to. They are on the same file system as the replicas. */
public interface PayloadFiles extends TemporaryStorage {
  /** Returns an unused path. The caller passes the file to {@link #addPayload} or deletes it. */
  @Override
  Path allocateTemporaryPath();

  /** Takes over a temporary file: checksums it, fsyncs it and renames it to {@link #getPath}. */
  Payload addPayload(Path temporaryFile) throws IOException;

  /** Returns a payload's file. To keep it after {@link CopyStore#apply} returns, hard-link it. */
  Path getPath(Payload payload);

  /**
   * Copies {@code payloads} to a majority now, so that the commit of their write need not wait for
   * it.
   */
  default void replicateEarly(List<Payload> payloads) throws IOException {}
}
