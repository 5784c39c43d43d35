package dev.mover.runtime;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Identifies the running build. */
public final class BuildVersion {
  /** The release, then "+" and the fingerprint of the sources if bin/mover has built the jars. */
  public static final String CURRENT = readVersion();

  private BuildVersion() {}

  public static String getRelease() {
    return Objects.requireNonNullElse(
        BuildVersion.class.getPackage().getImplementationVersion(), "(unpackaged)");
  }

  private static String readVersion() {
    try {
      Path jar =
          Path.of(BuildVersion.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      return getRelease() + "+" + Files.readString(jar.resolveSibling("fingerprint")).strip();
    } catch (IOException | URISyntaxException e) {
      return getRelease();
    }
  }
}
