package dev.mover.cli.importer;

import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.io.InputStream;

/** Receives the pushes of an import. */
interface PushTarget {
  /** Sends a receive-pack request and returns its status report. */
  InputStream sendPush(RequestBody request) throws IOException;
}
