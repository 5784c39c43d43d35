package dev.mover.cli.exporter;

import dev.mover.cli.output.ErrorMessages;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The outcome for one repository. {@code error} is set exactly if the status is FAILED. */
public record ExportResult(
    String name,
    String id,
    String path,
    Status status,
    int refCount,
    long receivedBytes,
    @Nullable String error) {
  public enum Status {
    /** The export was created or updated. */
    EXPORTED,
    UNCHANGED,
    /** The cluster has no such repository any longer. Its export is kept in place. */
    OBSOLETE,
    /** An obsolete export was moved to {@code path}, where an import does not find it. */
    ARCHIVED,
    FAILED
  }

  static ExportResult create(RepositoryIdentity repository, Path path, Status status) {
    return new ExportResult(
        repository.name(), repository.id(), path.toString(), status, 0, 0, null);
  }

  ExportResult withCounts(int newRefCount, long newReceivedBytes) {
    return new ExportResult(name, id, path, status, newRefCount, newReceivedBytes, error);
  }

  static ExportResult createFailure(RepositoryIdentity repository, Path path, Exception failure) {
    return new ExportResult(
        repository.name(),
        repository.id(),
        path.toString(),
        Status.FAILED,
        0,
        0,
        ErrorMessages.describe(failure));
  }
}
