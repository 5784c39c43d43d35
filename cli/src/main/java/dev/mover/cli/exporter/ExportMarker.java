package dev.mover.cli.exporter;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Preconditions;
import com.google.common.primitives.Longs;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The file that identifies a directory as the export of one repository. A directory without it is
 * never modified.
 *
 * @param refsHashes for a bare repository, the hashes of its refs before and after the last update.
 *     Refs with any other hash were changed by another program
 */
public record ExportMarker(
    int formatVersion, RepositoryIdentity repository, List<String> refsHashes) {
  public static final String FILE_NAME = "mover-export.json";

  /** Beside the marker of a bare export, it tells a newer backup from an older one. */
  private static final String UPDATE_TIME_FILE_NAME = "mover-export.time";

  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public ExportMarker {
    Preconditions.checkArgument(
        formatVersion == FORMAT_VERSION,
        "formatVersion is %s; this build reads version %s",
        formatVersion,
        FORMAT_VERSION);
    Objects.requireNonNull(repository, "repository is required");
    Objects.requireNonNull(refsHashes, "refsHashes is required");
  }

  static ExportMarker create(RepositoryIdentity repository, String... refsHashes) {
    return new ExportMarker(FORMAT_VERSION, repository, List.of(refsHashes));
  }

  /** Returns empty if the marker is absent or damaged, which must not prevent a restore. */
  public static Optional<String> findRepositoryId(Path directory) {
    try {
      return Optional.of(readFrom(directory).repository().id());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Returns 0 if the time is not recorded, as by version 0.2.0. */
  public static long readUpdateTimeMillis(Path directory) throws IOException {
    return readTimeMillis(getUpdateTimeFile(directory));
  }

  static Path getUpdateTimeFile(Path directory) {
    return directory.resolve(UPDATE_TIME_FILE_NAME);
  }

  /** Returns the current time, or a later one than {@code previousFile} has if that is greater. */
  static long computeNextTimeMillis(Path previousFile) throws IOException {
    return Math.max(System.currentTimeMillis(), readTimeMillis(previousFile) + 1);
  }

  static void writeTimeMillis(Path file, long timeMillis, TemporaryFiles temporaryFiles)
      throws IOException {
    temporaryFiles.replaceFile(file, Long.toString(timeMillis).getBytes(StandardCharsets.US_ASCII));
  }

  /** Returns 0 if {@code file} is absent or damaged. */
  static long readTimeMillis(Path file) throws IOException {
    return DurableFiles.exists(file)
        ? Objects.requireNonNullElse(
            Longs.tryParse(Files.readString(file, StandardCharsets.ISO_8859_1)), 0L)
        : 0;
  }

  static boolean isPresent(Path directory) throws IOException {
    return !Files.isSymbolicLink(directory) && DurableFiles.exists(directory.resolve(FILE_NAME));
  }

  static ExportMarker readFrom(Path directory) throws IOException {
    return JsonFiles.read(directory.resolve(FILE_NAME), ExportMarker.class);
  }

  ExportMarker withRepository(RepositoryIdentity newRepository) {
    return new ExportMarker(formatVersion, newRepository, refsHashes);
  }

  byte[] encodeJson() throws IOException {
    return MAPPER.writeValueAsBytes(this);
  }

  void writeTo(Path directory, TemporaryFiles temporaryFiles) throws IOException {
    temporaryFiles.replaceFile(directory.resolve(FILE_NAME), encodeJson());
  }
}
