package dev.mover.volume.store;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Finds what another program has added to a replica's directory. No move carries that. */
final class ForeignEntries {
  private static final Set<String> OWN_NAMES =
      Set.of(
          VolumeFiles.DATA_FILE,
          VolumeFiles.HASH_FILE,
          VolumeFiles.SUM_FILE,
          VolumeState.FILE_NAME,
          VolumeState.NEXT_FILE_NAME,
          DirtyMarker.FILE_NAME,
          UndoLog.DIRECTORY_NAME,
          OverwrittenChunks.FILE_NAME);

  private ForeignEntries() {}

  static List<String> listNames(Path directory) throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .map(entry -> String.valueOf(entry.getFileName()))
        .filter(name -> !OWN_NAMES.contains(name))
        .sorted()
        .toList();
  }
}
