package dev.mover.cli.exporter;

import java.nio.file.Path;

/** The form of a repository's export. */
public enum ExportFormat {
  BARE(".git"),
  BUNDLE("@bundles");

  /** Ends the directory that has the first part of a segment that is too long for a file name. */
  public static final String SEGMENT_CONTINUATION = "@/";

  private static final int MAX_FILE_NAME_LENGTH = 255;
  private static final int SPLIT_INDEX = 128;

  private final String directorySuffix;

  ExportFormat(String directorySuffix) {
    this.directorySuffix = directorySuffix;
  }

  /** No segment of a name has this suffix, so one export is never inside another. */
  String getDirectorySuffix() {
    return directorySuffix;
  }

  /** Returns the path of the export of {@code name}, relative to the output directory. */
  String formatPath(String name) {
    StringBuilder path = new StringBuilder(name).append(directorySuffix);
    int segmentStart = name.lastIndexOf('/') + 1;
    if (path.length() - segmentStart > MAX_FILE_NAME_LENGTH) {
      path.insert(segmentStart + SPLIT_INDEX, SEGMENT_CONTINUATION);
    }
    return path.toString();
  }

  ExportTarget openTarget(Path directory, TemporaryFiles temporaryFiles) {
    return switch (this) {
      case BARE -> new BareRepository(directory, temporaryFiles);
      case BUNDLE -> new BundleChain(directory, temporaryFiles);
    };
  }
}
