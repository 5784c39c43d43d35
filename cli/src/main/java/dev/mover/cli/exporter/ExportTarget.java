package dev.mover.cli.exporter;

import java.io.IOException;

/** The files of one repository's export. */
interface ExportTarget {
  /** Returns the exported version, or {@link RefSnapshot#ABSENT} before the first update. */
  RefSnapshot readSnapshot() throws IOException;

  /** Fetches the objects that {@code next} adds, and then durably replaces {@code previous}. */
  void updateSnapshot(RefSnapshot previous, RefSnapshot next, FetchClient source)
      throws IOException;
}
