package dev.mover.cli.exporter;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Preconditions;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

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
