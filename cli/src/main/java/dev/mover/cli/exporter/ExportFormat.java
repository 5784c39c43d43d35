package dev.mover.cli.exporter;

import java.nio.file.Path;

/** The form of a repository's export. */
public enum ExportFormat {
  BARE(".git"),
  BUNDLE("@bundles");

  private final String directorySuffix;

  ExportFormat(String directorySuffix) {
    this.directorySuffix = directorySuffix;
  }

  /** No segment of a name has this suffix, so one export is never inside another. */
  String getDirectorySuffix() {
    return directorySuffix;
  }

  ExportTarget openTarget(Path directory, TemporaryFiles temporaryFiles) {
    return switch (this) {
      case BARE -> new BareRepository(directory, temporaryFiles);
      case BUNDLE -> new BundleChain(directory, temporaryFiles);
    };
  }
}
