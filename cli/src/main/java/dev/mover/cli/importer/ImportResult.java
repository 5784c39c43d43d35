package dev.mover.cli.importer;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome for one repository.
 *
 * @param warnings what the source contains that the import omits or converts
 * @param error the reason if the status is FAILED
 * @param resourceId the destination, if an import has succeeded
 */
public record ImportResult(
    String name,
    String path,
    Status status,
    int refCount,
    long sentBytes,
    List<String> warnings,
    @Nullable String error,
    @JsonIgnore @Nullable String resourceId) {
  /**
   * IMPORTABLE is the result of a successful inspection; UNCHANGED means that there was nothing to
   * send; FINALIZED means that the source permanently refuses writes.
   */
  public enum Status {
    IMPORTABLE,
    IMPORTED,
    UNCHANGED,
    FINALIZED,
    FAILED
  }

  ImportResult withStatus(Status newStatus, long newSentBytes) {
    return new ImportResult(
        name, path, newStatus, refCount, newSentBytes, warnings, null, resourceId);
  }

  ImportResult withResourceId(String newResourceId) {
    return new ImportResult(
        name, path, status, refCount, sentBytes, warnings, error, newResourceId);
  }

  ImportSource toSource() {
    return new ImportSource(name, Path.of(path));
  }

  ImportResult withWarnings(Collection<String> newWarnings) {
    return new ImportResult(
        name, path, status, refCount, sentBytes, List.copyOf(newWarnings), error, resourceId);
  }

  ImportResult withError(String reason) {
    return new ImportResult(name, path, Status.FAILED, refCount, sentBytes, warnings, reason, null);
  }
}
