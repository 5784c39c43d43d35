package dev.mover.runtime.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Checks the permissions of files that hold secrets. */
public final class SecretFiles {
  private SecretFiles() {}

  /** Fails if the group or others have any permission on {@code secretFile}. */
  public static void requireOwnerOnly(Path secretFile) throws IOException {
    String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(secretFile));
    if (!mode.endsWith("------")) {
      throw new IOException(
          "%s holds a secret but has mode %s; make it owner-only with 'chmod 600'"
              .formatted(secretFile, mode));
    }
  }
}
